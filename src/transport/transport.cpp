#include "transport/transport.h"

#include <fmt/core.h>

#include <atomic>
#include <boost/unordered/unordered_flat_map.hpp>

#include "base/check.h"
#include "transport/relay/relayed_endpoint.h"
#include "transport/shared_memory/shared_memory_endpoint.h"
#include "transport/udp/reliable_link.h"
#include "transport/udp/udp_endpoint.h"

namespace flowring {
namespace {

using namespace std::chrono_literals;

/// How long a node that does not sleep runs before it looks for new and closed links, which takes
/// two system calls. The time of its yields does not count, up to the second limit.
constexpr Duration kSocketPollInterval = 200us;
constexpr Duration kMaxSocketPollInterval = 10ms;
/// A shared memory reader does not signal that it has made room, so a blocked sender polls.
constexpr Duration kBlockedSendRetryInterval = 500us;

}  // namespace

struct Transport::State {
  explicit State(const TransportConfig& config)
      : context{config},
        relay(config.relay_port == 0 ? nullptr
                                     : std::make_unique<RelayedEndpoint>(context, shared_memory)),
        udp(context,
            [this](NodeId peer, std::uint32_t final_offset) {
              if (relay) {
                relay->handle_peer_exit(peer, final_offset);
              }
            }),
        shared_memory(context) {}

  Link* find_or_open_link(NodeId peer);
  Duration get_link_delay(NodeId peer) const {
    return std::max(udp.get_queueing_delay(peer),
                    relay ? relay->get_queueing_delay(peer) : Duration{});
  }
  Duration get_host_delay(NodeId peer) const {
    return relay ? relay->get_host_queueing_delay(peer) : Duration{};
  }
  void poll_sockets();
  void remove_closed_routes();
  void publish_events();
  void sleep_until(TimePoint deadline);

  LinkContext context;
  /// The link on which each peer's messages are sent. It never changes while that link is open.
  boost::unordered_flat_map<NodeId, Link*> routes;
  std::map<NodeId, NodeAddress> addresses;
  std::vector<InboundMessage> messages;
  std::vector<PeerEvent> events;
  TimePoint next_socket_poll_time{};
  TimePoint max_socket_poll_time{};
  bool has_blocked_send = false;
  std::atomic<bool> is_interrupted = false;
  std::unique_ptr<RelayedEndpoint> relay;
  UdpEndpoint udp;
  SharedMemoryEndpoint shared_memory;
};

Link* Transport::State::find_or_open_link(NodeId peer) {
  if (context.has_pending_event(peer)) {
    return nullptr;  // The state machine must learn of a reset before it uses the next link.
  }
  for (Link* link : {shared_memory.find_link(peer), relay ? relay->find_link(peer) : nullptr,
                     udp.find_link(peer)}) {
    if (link != nullptr) {
      return link;
    }
  }
  const auto entry = addresses.find(peer);
  if (entry == addresses.end()) {
    return nullptr;
  }
  const NodeAddress& address = entry->second;
  Link* link = nullptr;
  try {
    const bool is_local =
        context.config.uses_shared_memory && address.host == context.config.address.host;
    link = is_local ? shared_memory.open_link(peer) : nullptr;
  } catch (const std::system_error& error) {
    // The descriptors of all links that a paused process has not accepted count against their
    // user's RLIMIT_NOFILE, even after the senders' exits. So no retry would succeed.
    const bool uses_udp = error.code().value() == ETOOMANYREFS;
    ++context.counters.shared_memory_open_errors;
    context.log_warning(LinkContext::Warning::kOpen,
                        fmt::format("cannot open a shared memory link: {}{}", error.what(),
                                    uses_udp ? "; using UDP; look for a paused card" : ""));
    if (!uses_udp) {
      return nullptr;
    }
  }
  link = link == nullptr && relay ? relay->open_link(peer, address) : link;
  return link != nullptr || address.port == 0 ? link : udp.open_link(peer, address);
}

void Transport::State::poll_sockets() {
  const bool is_due = context.now >= next_socket_poll_time;
  if (is_due) {
    next_socket_poll_time = context.now + kSocketPollInterval;
    max_socket_poll_time = context.now + kMaxSocketPollInterval;
    udp.refresh_keys();
    shared_memory.poll_sockets(messages);
    if (relay) {
      relay->consume_relay_events();
      relay->take_envelopes(messages);  // The last ones of an exited relay.
    }
  }
  if (is_due || udp.is_active()) {
    udp.poll_socket();
  }
  remove_closed_routes();
}

void Transport::State::remove_closed_routes() {
  for (const PeerEvent& event : context.pending_events) {
    if (event.kind != PeerEvent::Kind::kDiscovered) {
      routes.erase(event.peer);
    }
  }
}

void Transport::State::publish_events() {
  events.swap(context.pending_events);
  for (PeerEvent& event : events) {
    const auto entry = addresses.try_emplace(event.peer, event.address).first;
    if (event.kind == PeerEvent::Kind::kDiscovered) {
      continue;
    }
    event.address = entry->second;
    if (event.kind == PeerEvent::Kind::kExited) {
      addresses.erase(entry);
    } else {
      ++context.counters.links_reset;
    }
  }
}

void Transport::State::sleep_until(TimePoint deadline) {
  const TimePoint now = Clock::now();
  if (deadline <= now) {
    return;
  }
  if (shared_memory.begin_sleep() && !is_interrupted.load()) {
    wait_until_readable({shared_memory.get_descriptor(), udp.get_descriptor()},
                        std::min<Duration>(deadline - now, 1h));
    ++context.counters.sleeps;
    next_socket_poll_time = {};
  }
  shared_memory.end_sleep();
}

Transport::Transport(const TransportConfig& config) {
  if (config.node_id == kNoNode) {
    throw std::invalid_argument("node_id=0 is reserved");
  }
  state_ = std::make_unique<State>(config);
}

Transport::~Transport() {
  // The relay may be stopping too, so these notices go directly.
  for (const auto& [peer, address] : state_->addresses) {
    if (state_->relay && state_->relay->find_link(peer) != nullptr && address.port != 0) {
      state_->udp.announce_exit(peer, address, state_->relay->get_final_offset(peer));
    }
  }
}

const NodeAddress& Transport::get_address() const { return state_->context.config.address; }

void Transport::add_peer(NodeId peer, const NodeAddress& address) {
  state_->addresses[peer] = address;
}

void Transport::remove_peer(NodeId peer) {
  state_->addresses.erase(peer);
  state_->routes.erase(peer);
  state_->shared_memory.remove_peer(peer);
  state_->udp.remove_peer(peer);
  if (state_->relay) {
    state_->relay->remove_peer(peer);
  }
  std::erase_if(state_->context.pending_events,
                [peer](const PeerEvent& event) { return event.peer == peer; });
}

void Transport::discover_peer(const NodeAddress& address) { state_->udp.discover_peer(address); }

bool Transport::send_message(NodeId peer, Channel channel, std::initializer_list<ByteSpan> parts) {
  FLOWRING_CHECK(get_message_size(parts) <= kMaxMessageSize);
  State& state = *state_;
  auto route = state.routes.find(peer);
  if (route == state.routes.end()) [[unlikely]] {
    Link* link = state.find_or_open_link(peer);
    if (link == nullptr) {
      state.has_blocked_send |= state.addresses.contains(peer);
      return false;
    }
    route = state.routes.emplace(peer, link).first;
  }
  if (!route->second->send_message(channel, parts)) [[unlikely]] {
    ++state.context.counters.sends_blocked;
    state.has_blocked_send = true;
    return false;
  }
  ++state.context.counters.messages_sent;
  return true;
}

void Transport::prefetch_links(std::span<const NodeId> peers) const {
  for (const NodeId peer : peers) {
    if (const auto route = state_->routes.find(peer); route != state_->routes.end()) {
      prefetch_bytes(reinterpret_cast<const std::byte*>(route->second), 2 * kQueueLineSize);
    }
  }
}

Duration Transport::get_queueing_delay(NodeId peer) const {
  return std::max(state_->get_link_delay(peer), state_->get_host_delay(peer));
}

bool Transport::is_congested(NodeId peer, Duration timeout) const {
  const ReliableLink* streams = state_->udp.find_streams(peer);
  // A host's delay does not show that `peer` is running, so it must be longer.
  return state_->get_link_delay(peer) > timeout / 4 || state_->get_host_delay(peer) > timeout / 3 ||
         (streams != nullptr &&
          streams->get_backlog_progress_time() > state_->context.now - timeout);
}

Transport::Input Transport::receive_input(TimePoint now) {
  State& state = *state_;
  state.context.now = now;
  state.messages.clear();
  state.events.clear();
  state.shared_memory.release_closed_links();
  state.udp.release_closed_links();

  // Events get a cycle of their own: after the last messages of a closed link, and before the
  // first messages of its successor.
  if (state.context.pending_events.empty()) {
    state.poll_sockets();
  }
  if (state.context.pending_events.empty()) {
    state.shared_memory.read_messages(state.messages);
    if (state.relay) {
      state.relay->take_envelopes(state.messages);
      state.remove_closed_routes();
    }
    if (state.context.pending_events.empty()) {
      state.udp.read_messages(state.messages);
      if (state.relay) {
        state.relay->read_messages(state.messages);
      }
    }
  } else if (state.messages.empty() && state.context.final_messages.empty()) {
    state.publish_events();
  }
  for (const InboundMessage& message : std::exchange(state.context.final_messages, {})) {
    state.messages.push_back(message);
  }
  state.context.counters.messages_received += state.messages.size();
  return {state.messages, state.events};
}

void Transport::transmit_output(TimePoint now) {
  state_->context.now = now;
  if (state_->relay) {
    state_->relay->flush_output();
  }
  state_->shared_memory.notify_peers();
  state_->udp.transmit_frames();
}

void Transport::wait_until(TimePoint deadline) {
  State& state = *state_;
  if (std::exchange(state.has_blocked_send, false)) {
    deadline = std::min(deadline, state.context.now + kBlockedSendRetryInterval);
  }
  if (state.context.pending_events.empty()) {
    state.sleep_until(
        std::min({deadline, state.udp.get_deadline(), state.shared_memory.get_deadline(),
                  state.relay ? state.relay->get_deadline() : TimePoint::max()}));
  }
}

void Transport::record_yield(Duration duration) {
  state_->next_socket_poll_time =
      std::min(state_->next_socket_poll_time + duration, state_->max_socket_poll_time);
}

void Transport::interrupt_wait() {
  state_->is_interrupted.store(true);
  state_->shared_memory.wake_if_sleeping();
}

bool Transport::consume_interrupt() {
  return state_->is_interrupted.load() && state_->is_interrupted.exchange(false);
}

bool Transport::has_unacknowledged_data() const { return state_->udp.has_unacknowledged_data(); }

std::map<std::string, std::uint64_t> Transport::get_counters() const {
  return state_->context.counters.to_map();
}

std::map<std::string, std::uint64_t> Transport::get_gauges() const {
  std::map<std::string, std::uint64_t> gauges{
      {"shared_memory_links", state_->shared_memory.get_link_count()},
      {"shared_memory_polled_links", state_->shared_memory.get_polled_link_count()},
      {"relayed_links", state_->relay ? state_->relay->get_link_count() : 0},
      {"udp_links", state_->udp.get_link_count()},
      {"udp_max_round_trip_us", state_->udp.get_max_round_trip_time() / 1us}};
  if (const std::uint32_t fingerprint = state_->context.keys.get_ring().compute_fingerprint()) {
    gauges["key_fingerprint"] = fingerprint;
  }
  if (state_->udp.has_peer_with_previous_key()) {
    gauges["has_peer_with_previous_key"] = 1;
  }
  return gauges;
}

std::optional<Duration> Transport::get_round_trip_time(NodeId peer) const {
  return state_->udp.get_round_trip_time(peer);
}

}  // namespace flowring
