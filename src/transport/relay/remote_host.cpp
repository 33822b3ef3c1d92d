#include "transport/relay/remote_host.h"

#include <algorithm>

#include "transport/udp/reliable_link.h"

namespace flowring {
namespace {

using namespace std::chrono_literals;

/// About what one system call sends with segmentation offload.
constexpr std::size_t kFlushSize = std::size_t{52} * 1024;
constexpr Duration kMaxAdaptiveFlushInterval = 10ms;
constexpr Duration kSearchInterval = 20ms;
/// A slow counterpart must answer every query in time for this long.
constexpr Duration kRecoveryDuration = 1s;
constexpr Duration kMinNoticeDelay = 20ms;
/// After this time without an answer, the envelopes for a host are dropped.
constexpr Duration kUnreachableTimeout = 30s;

}  // namespace

RemoteHost::RemoteHost(LinkContext& context, UdpEndpoint& udp, const SocketAddress& local_address,
                       const SocketAddress& address)
    : context_(context),
      udp_(udp),
      local_address_(local_address),
      socket_address_(address),
      address_(address.with_port(context.config.address.port).to_node_address()) {}

bool RemoteHost::add_envelope(Channel channel, const Envelope& envelope) {
  constexpr std::size_t kMaxBatchSize = kMaxLinkMessageSize - sizeof(RelayMessageHeader);
  static_assert(EnvelopeEncoder::kMaxHeaderSize + kMaxMessageSize <= kMaxBatchSize);
  const std::size_t max_size = EnvelopeEncoder::kMaxHeaderSize + envelope.message.size();
  std::deque<Batch>& queue = queues_[to_index(channel)];
  if (queue.empty() || queue.back().bytes.size() + max_size > kMaxBatchSize) {
    if (queue.size() * kMaxBatchSize >= kMaxRelayBacklogSize) {
      return false;
    }
    queue.push_back({{}, context_.now});
    queue.back().bytes.reserve(kMaxBatchSize);
  }
  std::vector<std::byte>& bytes = queue.back().bytes;
  const std::size_t old_size = bytes.size();
  encoders_[to_index(channel)].append_envelope(envelope, bytes);
  added_size_ += bytes.size() - old_size;
  is_urgent_ |= envelope.header.is_urgent;
  if (next_search_time_ == TimePoint::max()) {
    next_search_time_ = context_.now;
  }
  return true;
}

EnvelopeDecoder& RemoteHost::record_message(const InboundMessage& message, Duration inbound_delay) {
  inbound_delay_ = {inbound_delay, context_.now};
  if (std::exchange(decoded_node_id_, message.sender) != message.sender) {
    decoders_ = {};
  }
  if (message.sender != node_id_) [[unlikely]] {
    // A frame of an earlier incarnation can arrive late, so only discovery replaces a known one.
    if (node_id_ == kNoNode) {
      node_id_ = message.sender;
    } else {
      udp_.discover_peer(address_);
    }
  }
  return decoders_[to_index(message.channel)];
}

void RemoteHost::handle_malformed_message(NodeId sender) {
  decoders_ = {};
  udp_.remove_peer(sender);
  if (sender == node_id_) {
    discard_envelopes();
  }
}

void RemoteHost::handle_peer_event(const PeerEvent& event) {
  if (event.kind != PeerEvent::Kind::kDiscovered) {
    if (event.peer == node_id_) {
      node_id_ = event.kind == PeerEvent::Kind::kExited ? kNoNode : node_id_;
      discard_envelopes();
    }
  } else if (event.address == address_) {
    if (const NodeId old_id = std::exchange(node_id_, event.peer);
        old_id != kNoNode && old_id != node_id_) {
      udp_.remove_peer(old_id);
      discard_envelopes();
    }
    record_answer();
  } else if (event.address.ip_address == address_.ip_address &&
             unreachable_time_ != TimePoint::max()) {
    sibling_answer_time_ = std::min(sibling_answer_time_, context_.now);
    unreachable_time_ = context_.now;
  }
}

void RemoteHost::record_answer() {
  unreachable_time_ = sibling_answer_time_ = TimePoint::max();
  has_state_change_ |= std::exchange(is_counterpart_down_, false);
}

/// The queued envelopes depend on those that the closed link had.
void RemoteHost::discard_envelopes() {
  queues_ = {};
  encoders_ = {};
  added_size_ = 0;
  is_blocked_ = false;
  has_lost_envelopes_ = has_state_change_ = true;
}

TimePoint RemoteHost::flush_envelopes(Duration min_interval) {
  if (context_.now >= next_search_time_) {
    search_for_relay(min_interval);
    if (has_state_change_) {
      return context_.now;  // The notice is due.
    }
  }
  if (node_id_ == kNoNode || !has_envelopes()) {
    return next_search_time_;
  }
  if (context_.now >= flush_time_ + flush_interval_ || added_size_ >= kFlushSize || is_urgent_ ||
      is_blocked_) {
    send_batches(min_interval);
  }
  return has_envelopes() ? std::min(flush_time_ + flush_interval_, next_search_time_)
                         : next_search_time_;
}

/// A restarted relay ignores frames for its predecessor, so silence starts a discovery. The
/// counterpart is down only if another relay of its host answers: a stall of the host, or of the
/// network, must not move any link.
void RemoteHost::search_for_relay(Duration min_flush_interval) {
  const TimePoint now = context_.now;
  const ReliableLink* link = udp_.find_streams(node_id_);
  const Duration silence = link == nullptr ? Duration{} : link->get_silence(now);
  const Duration round_trip = udp_.get_round_trip_time(node_id_).value_or(Duration{});
  const Duration timeout = kSearchInterval + 2 * (round_trip + flush_interval_);
  const bool has_output = silence != Duration{} || has_envelopes() || is_counterpart_down_;
  const bool is_unreachable = has_output && (node_id_ == kNoNode || silence >= timeout);
  // A slow counterpart inflates `round_trip` and `flush_interval_`, and so never reaches `timeout`.
  const Duration time_until_late = kSearchInterval + min_flush_interval - silence;
  const bool is_late = time_until_late <= Duration{} || is_counterpart_slow_;
  const Duration interval = is_late ? kSearchInterval : std::min(kSearchInterval, time_until_late);
  next_search_time_ = has_output || is_late ? now + interval : TimePoint::max();
  if (!is_unreachable && !is_late) {
    record_answer();
    return;
  }
  update_slow_state();
  query_relays();
  unreachable_time_ = std::min(unreachable_time_, now);
  if (is_unreachable && now - timeout >= sibling_answer_time_) {
    has_state_change_ |= !std::exchange(is_counterpart_down_, true);
  }
  if (now - unreachable_time_ >= kUnreachableTimeout) {
    udp_.remove_peer(std::exchange(node_id_, kNoNode));
    discard_envelopes();
    record_answer();
  }
}

void RemoteHost::update_slow_state() {
  if (context_.now - kSearchInterval / 2 >= sibling_answer_time_) {
    slow_end_time_ = context_.now + kRecoveryDuration;
  }
  const bool is_slow = context_.now < slow_end_time_;
  has_state_change_ |= std::exchange(is_counterpart_slow_, is_slow) != is_slow;
}

void RemoteHost::query_relays() {
  NodeAddress address = address_;
  for (std::uint32_t index = 0; index < context_.config.relay_count; ++index) {
    address.port = context_.config.relay_port + index;
    udp_.discover_peer(address);
  }
}

void RemoteHost::send_batches(Duration min_interval) {
  const TimePoint now = context_.now;
  Link* link = udp_.find_link(node_id_);
  link = link != nullptr ? link : udp_.open_link(node_id_, address_);
  // Retries for a blocked link must not give each control message a datagram of its own.
  const bool is_retry = is_blocked_ && !is_urgent_ && now < flush_time_ + flush_interval_;
  const RelayMessageHeader header{local_address_,
                                  static_cast<std::uint32_t>(get_queueing_delay() / 1us)};
  for (const Channel channel : std::span(kChannels).last(is_retry ? 1 : kChannels.size())) {
    std::deque<Batch>& queue = queues_[to_index(channel)];
    for (; !queue.empty() && link->send_message(channel, {to_bytes(header), queue.front().bytes});
         queue.pop_front()) {
      if (channel == Channel::kData) {
        queueing_delay_ = {now - queue.front().start_time - flush_interval_, now};
      }
    }
  }
  is_blocked_ = !queues_[0].empty() || !queues_[1].empty();
  if (!is_retry) {
    // A slow host has a long round trip, and so gets fewer and larger datagrams.
    ReliableLink& streams = *udp_.find_streams(node_id_);
    const Duration round_trip = streams.get_round_trip_time().value_or(Duration{});
    flush_interval_ = std::max(min_interval, std::min(round_trip / 2, kMaxAdaptiveFlushInterval));
    streams.set_batch_interval(flush_interval_);
    flush_time_ = now;
    added_size_ = 0;
    is_urgent_ = false;
  }
}

Duration RemoteHost::get_queueing_delay() const {
  return queueing_delay_.get_current_delay(context_.now) + udp_.get_queueing_delay(node_id_);
}

std::optional<RouteNotice> RemoteHost::take_notice(bool is_repetition_due) {
  if (!has_state_change_ && !is_repetition_due) {
    return std::nullopt;
  }
  const ReliableLink* link = udp_.find_streams(node_id_);
  const Duration delay = get_queueing_delay() + inbound_delay_.get_current_delay(context_.now);
  // A cut link is not congested.
  const bool is_congested =
      delay >= kMinNoticeDelay && link != nullptr && link->get_silence(context_.now) < delay;
  if (!std::exchange(has_state_change_, false) && !is_congested && !is_counterpart_down_ &&
      !is_counterpart_slow_) {
    return std::nullopt;
  }
  return RouteNotice{{socket_address_, is_congested ? static_cast<std::uint32_t>(delay / 1us) : 0},
                     static_cast<std::uint8_t>(is_counterpart_down_),
                     static_cast<std::uint8_t>(is_counterpart_slow_),
                     static_cast<std::uint16_t>(std::exchange(has_lost_envelopes_, false))};
}

}  // namespace flowring
