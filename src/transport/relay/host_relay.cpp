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

TransportConfig make_relay_config(TransportConfig config, std::uint32_t relay_index) {
  config.node_id = generate_node_id();
  config.address.port = config.relay_port + relay_index;
  return config;
}

TransportConfig make_local_config(TransportConfig config) {
  config.node_id = compute_address_node_id(config.cluster_key, config.address);
  return config;
}

}  // namespace

HostRelay::HostRelay(const TransportConfig& config, std::uint32_t relay_index,
                     std::uint32_t partial_datagram_rate)
    : context_{make_relay_config(config, relay_index)},
      local_context_{make_local_config(context_.config)},
      partial_datagram_interval_(Duration(1s) * config.relay_count / partial_datagram_rate),
      udp_(context_),
      shared_memory_(local_context_) {}

bool HostRelay::run_once(TimePoint now) {
  context_.now = local_context_.now = now;
  const bool has_local_input = receive_local_messages();
  const bool has_remote_input = receive_remote_messages();
  send_notices();
  flush_local_output();
  flush_remote_output();
  return has_local_input || has_remote_input;
}

RemoteHost& HostRelay::find_or_add_host(const SocketAddress& address) {
  RemoteHost*& host = hosts_by_address_[make_address_key(address)];
  if (host == nullptr) {
    const auto local_address = SocketAddress::parse_address(context_.config.address);
    host = &hosts_.emplace_back(context_, udp_, local_address.value().with_port(0), address);
  }
  return *host;
}

RelayMessageWriter* HostRelay::find_or_add_writer(NodeId node_id) {
  if (const auto entry = writers_.find(node_id); entry != writers_.end()) [[likely]] {
    return &entry->second;
  }
  Link* link = shared_memory_.find_link(node_id);
  return link == nullptr ? nullptr : &writers_.try_emplace(node_id, *link).first->second;
}

bool HostRelay::receive_local_messages() {
  messages_.clear();
  shared_memory_.release_closed_links();
  if (context_.now >= next_socket_poll_time_) {
    next_socket_poll_time_ = context_.now + kSocketPollInterval;
    udp_.refresh_keys();
    local_context_.keys.refresh_ring(context_.now);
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
  find_or_add_writer(message.sender);  // A node that has received nothing needs notices too.
  ByteReader reader(message.bytes);
  const auto* header = reader.read_value<RelayMessageHeader>();
  const auto envelope = Envelope::parse_prefix(reader.get_remaining_bytes());
  const bool is_queued =
      header != nullptr && envelope &&
      find_or_add_host(header->host_address).add_envelope(message.channel, *envelope);
  ++(is_queued ? context_.counters.relay_frames_sent : context_.counters.relay_frames_dropped);
}

bool HostRelay::receive_remote_messages() {
  messages_.clear();
  udp_.release_closed_links();
  udp_.poll_socket();
  for (const InboundMessage& message : std::exchange(context_.final_messages, {})) {
    handle_remote_message(message);
  }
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
  if (source == nullptr || !source->host_address.has_valid_family()) {
    ++context_.counters.udp_dropped_malformed;
    return;
  }
  RemoteHost& host = find_or_add_host(source->host_address);
  EnvelopeDecoder& decoder = host.record_message(message, source->queueing_delay_us * 1us);
  RelayMessageHeader header = *source;
  header.queueing_delay_us += host.get_queueing_delay() / 1us;
  for (ByteSpan input = reader.get_remaining_bytes(); !input.empty();) {
    const std::optional<Envelope> envelope = decoder.read_envelope(input);
    if (!envelope) {
      ++context_.counters.udp_dropped_malformed;
      host.handle_malformed_message(message.sender);
      return;
    }
    deliver_envelope(message.channel, header, *envelope);
  }
}

void HostRelay::deliver_envelope(Channel channel, const RelayMessageHeader& header,
                                 const Envelope& envelope) {
  RelayMessageWriter* writer = find_or_add_writer(envelope.header.receiver);
  if (writer == nullptr) {
    ++context_.counters.udp_dropped_wrong_receiver;
  } else if (!writer->write_message(
                 channel, {to_bytes(header), to_bytes(envelope.header), envelope.message})) {
    ++context_.counters.relay_frames_dropped;
  }
}

void HostRelay::send_notices() {
  const bool is_repetition_due = context_.now >= next_notice_time_;
  if (is_repetition_due) {
    next_notice_time_ = context_.now + kRouteNoticeInterval;
    has_recent_notice_ = false;
  }
  for (RemoteHost& host : hosts_) {
    const bool is_change = host.has_state_change();
    if (const std::optional<RouteNotice> notice = host.take_notice(is_repetition_due)) {
      has_recent_notice_ = true;
      for (auto& [node_id, writer] : writers_) {
        if (is_change || !writer.has_backlog()) {  // A paused node must not collect repetitions.
          writer.write_message(Channel::kControl, {to_bytes(*notice)});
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
                next_flush_time_, has_recent_notice_ ? next_notice_time_ : TimePoint::max(),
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
