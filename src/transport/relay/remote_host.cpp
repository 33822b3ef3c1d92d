#include "transport/relay/remote_host.h"

#include <algorithm>

#include "transport/udp/reliable_link.h"

namespace flowring {
namespace {

using namespace std::chrono_literals;

/// About what one system call sends with segmentation offload.
constexpr std::size_t kFlushSize = std::size_t{52} * 1024;
constexpr Duration kMaxAdaptiveFlushInterval = 10ms;
constexpr Duration kSearchInterval = 50ms;
/// After this time without an answer, the envelopes for a host are dropped.
constexpr Duration kUnreachableTimeout = 30s;

}  // namespace

RemoteHost::RemoteHost(LinkContext& context, UdpEndpoint& udp, const SocketAddress& local_address,
                       const SocketAddress& address)
    : context_(context),
      udp_(udp),
      local_address_(local_address),
      socket_address_(address),
      address_(address.to_node_address()) {}

bool RemoteHost::add_envelope(Channel channel, const Envelope& envelope) {
  constexpr std::size_t kMaxBatchSize = kMaxLinkMessageSize - sizeof(RelayMessageHeader);
  std::deque<Batch>& queue = queues_[to_index(channel)];
  if (queue.empty() || queue.back().bytes.size() + envelope.bytes.size() > kMaxBatchSize) {
    if (queue.size() * kMaxBatchSize >= kMaxRelayBacklogSize) {
      return false;
    }
    queue.push_back({{}, context_.now});
    queue.back().bytes.reserve(kMaxBatchSize);
  }
  queue.back().bytes.insert(queue.back().bytes.end(), envelope.bytes.begin(), envelope.bytes.end());
  added_size_ += envelope.bytes.size();
  is_urgent_ |= (envelope.header.flags & EnvelopeHeader::kIsUrgent) != 0;
  if (next_search_time_ == TimePoint::max()) {
    next_search_time_ = context_.now;
  }
  return true;
}

void RemoteHost::record_message(NodeId sender, Duration inbound_delay) {
  inbound_delay_ = {inbound_delay, context_.now};
  // A frame of an earlier incarnation can arrive late, so only discovery replaces a known one.
  node_id_ = node_id_ == kNoNode ? sender : node_id_;
}

void RemoteHost::handle_peer_event(const PeerEvent& event) {
  if (event.kind == PeerEvent::Kind::kExited && event.peer == node_id_) {
    node_id_ = kNoNode;
  } else if (event.kind == PeerEvent::Kind::kDiscovered && event.address == address_ &&
             event.peer != node_id_) {
    udp_.remove_peer(std::exchange(node_id_, event.peer));
  }
}

TimePoint RemoteHost::flush_envelopes(Duration min_interval) {
  if (context_.now >= next_search_time_) {
    search_for_relay();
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

/// A restarted relay ignores frames for its predecessor, so silence starts a discovery.
void RemoteHost::search_for_relay() {
  const TimePoint now = context_.now;
  const ReliableLink* link = udp_.find_streams(node_id_);
  const Duration silence = link == nullptr ? Duration{} : link->get_silence(now);
  const bool has_output = silence != Duration{} || has_envelopes();
  next_search_time_ = has_output ? now + kSearchInterval : TimePoint::max();
  if (!has_output || (node_id_ != kNoNode && silence < kSearchInterval)) {
    unreachable_time_ = TimePoint::max();
    return;
  }
  udp_.discover_peer(address_);
  unreachable_time_ = std::min(unreachable_time_, now);
  if (now - unreachable_time_ >= kUnreachableTimeout) {
    udp_.remove_peer(std::exchange(node_id_, kNoNode));
    queues_ = {};
    added_size_ = 0;
    is_blocked_ = false;
    unreachable_time_ = TimePoint::max();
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

RelayMessageHeader RemoteHost::make_congestion_notice() const {
  const ReliableLink* link = udp_.find_streams(node_id_);
  const Duration delay = get_queueing_delay() + inbound_delay_.get_current_delay(context_.now);
  const bool is_moving = link != nullptr && link->get_silence(context_.now) < delay;
  return {socket_address_, is_moving ? static_cast<std::uint32_t>(delay / 1us) : 0};
}

}  // namespace flowring
