#include "transport/relay/host_relay.h"

#include <sched.h>

#include <algorithm>

#include "transport/idle_strategy.h"

namespace flowring {
namespace {

using namespace std::chrono_literals;

constexpr Duration kSocketPollInterval = 100us;
constexpr Duration kMaxSleepDuration = 100ms;
constexpr Duration kHostActivityTimeout = 50ms;
constexpr Duration kMinNoticeDelay = 20ms;

TransportConfig replace_node_id(TransportConfig config, NodeId node_id) {
  config.node_id = node_id;
  return config;
}

}  // namespace

HostRelay::HostRelay(const TransportConfig& config, std::uint32_t partial_datagram_rate)
    : context_{replace_node_id(config, generate_node_id())},
      local_context_{
          replace_node_id(config, compute_address_node_id(config.cluster_key, config.address))},
      partial_datagram_interval_(Duration(1s) / partial_datagram_rate),
      udp_(context_),
      shared_memory_(local_context_) {}

bool HostRelay::run_once(TimePoint now) {
  context_.now = local_context_.now = now;
  const bool has_local_input = receive_local_messages();
  const bool has_remote_input = receive_remote_messages();
  if (now >= next_notice_time_) {
    send_congestion_notices();
  }
  flush_local_output();
  flush_remote_output();
  return has_local_input || has_remote_input;
}

RemoteHost& HostRelay::find_or_add_host(const SocketAddress& address) {
  RemoteHost*& host = hosts_by_address_[make_address_key(address)];
  if (host == nullptr) {
    const auto local_address = SocketAddress::parse_address(context_.config.address);
    host = &hosts_.emplace_back(context_, udp_, local_address.value(), address);
  }
  return *host;
}

bool HostRelay::receive_local_messages() {
  messages_.clear();
  shared_memory_.release_closed_links();
  if (context_.now >= next_socket_poll_time_) {
    next_socket_poll_time_ = context_.now + kSocketPollInterval;
    shared_memory_.poll_sockets(messages_);
    for (const PeerEvent& event : std::exchange(local_context_.pending_events, {})) {
      writers_.erase(event.peer);
    }
  }
  shared_memory_.read_messages(messages_);
  for (const InboundMessage& message : messages_) {
    handle_local_message(message);
  }
  return !messages_.empty();
}

void HostRelay::handle_local_message(const InboundMessage& message) {
  ByteReader reader(message.bytes);
  const auto* header = reader.read_value<RelayMessageHeader>();
  const auto envelope = Envelope::parse_prefix(reader.get_remaining_bytes());
  const bool is_queued =
      header != nullptr && envelope &&
      find_or_add_host(header->relay_address).add_envelope(message.channel, *envelope);
  ++(is_queued ? context_.counters.relay_frames_sent : context_.counters.relay_frames_dropped);
}

bool HostRelay::receive_remote_messages() {
  messages_.clear();
  udp_.release_closed_links();
  udp_.poll_socket();
  for (const PeerEvent& event : std::exchange(context_.pending_events, {})) {
    for (RemoteHost& host : hosts_) {
      host.handle_peer_event(event);
    }
  }
  udp_.read_messages(messages_);
  for (const InboundMessage& message : messages_) {
    handle_remote_message(message);
  }
  return !messages_.empty();
}

void HostRelay::handle_remote_message(const InboundMessage& message) {
  ByteReader reader(message.bytes);
  const auto* source = reader.read_value<RelayMessageHeader>();
  if (source != nullptr && source->relay_address.has_valid_family()) {
    RemoteHost& host = find_or_add_host(source->relay_address);
    host.record_message(message.sender, source->queueing_delay_us * 1us);
    RelayMessageHeader header = *source;
    header.queueing_delay_us += host.get_queueing_delay() / 1us;
    while (const auto envelope = Envelope::parse_prefix(reader.get_remaining_bytes())) {
      deliver_envelope(message.channel, header, *envelope);
      reader.read_array<std::byte>(envelope->bytes.size());
    }
  }
  context_.counters.udp_dropped_malformed += reader.get_remaining_bytes().empty() ? 0 : 1;
}

void HostRelay::deliver_envelope(Channel channel, const RelayMessageHeader& header,
                                 const Envelope& envelope) {
  const NodeId receiver = envelope.header.receiver;
  auto writer = writers_.find(receiver);
  if (writer == writers_.end()) {
    Link* link = shared_memory_.find_link(receiver);
    if (link == nullptr) {
      ++context_.counters.udp_dropped_wrong_receiver;
      return;
    }
    writer = writers_.try_emplace(receiver, *link).first;
  }
  if (!writer->second.write_message(channel, {to_bytes(header), envelope.bytes})) {
    ++context_.counters.relay_frames_dropped;
  }
}

void HostRelay::send_congestion_notices() {
  next_notice_time_ = context_.now + kCongestionNoticeInterval;
  is_congested_ = false;
  for (const RemoteHost& host : hosts_) {
    const RelayMessageHeader notice = host.make_congestion_notice();
    if (notice.queueing_delay_us * 1us >= kMinNoticeDelay) {
      is_congested_ = true;
      for (auto& [node_id, writer] : writers_) {
        if (!writer.has_backlog()) {  // A paused node must not collect them.
          writer.write_message(Channel::kControl, {to_bytes(notice)});
        }
      }
    }
  }
}

void HostRelay::flush_local_output() {
  has_backlog_ = false;
  for (auto& [node_id, writer] : writers_) {
    writer.flush_backlog();
    has_backlog_ |= writer.has_backlog();
  }
  shared_memory_.notify_peers();
}

void HostRelay::flush_remote_output() {
  const Duration interval = std::exchange(active_host_count_, 0) * partial_datagram_interval_;
  next_flush_time_ = TimePoint::max();
  for (RemoteHost& host : hosts_) {
    next_flush_time_ = std::min(next_flush_time_, host.flush_envelopes(interval));
    active_host_count_ +=
        context_.now - host.get_flush_time() < interval + kHostActivityTimeout ? 1 : 0;
  }
  udp_.transmit_frames();
}

void HostRelay::wait_for_input() {
  const TimePoint deadline =
      std::min({context_.now + (has_backlog_ ? kRelayBacklogRetryInterval : kMaxSleepDuration),
                next_flush_time_, is_congested_ ? next_notice_time_ : TimePoint::max(),
                udp_.get_deadline()});
  if (deadline > context_.now && shared_memory_.begin_sleep()) {
    wait_until_readable({shared_memory_.get_descriptor(), udp_.get_descriptor()},
                        deadline - context_.now);
    next_socket_poll_time_ = {};
  }
  shared_memory_.end_sleep();
}

void HostRelay::run_until_stopped(const std::atomic<bool>& is_stopped) {
  IdleStrategy idle_strategy({.max_polling_time = 200us});
  while (!is_stopped.load()) {
    const TimePoint now = Clock::now();
    if (run_once(now)) {
      idle_strategy.record_data_input(now);
    } else if (idle_strategy.get_idle_action(now) == IdleStrategy::Action::kSleep) {
      wait_for_input();
    } else {
      ::sched_yield();
      idle_strategy.record_yield(now, Clock::now());
    }
  }
}

}  // namespace flowring
