#include "transport/relay/relayed_endpoint.h"

#include <algorithm>

#include "transport/relay/relay_selector.h"
#include "transport/relay/relayed_stream.h"

namespace flowring {

/// The way to one other host.
struct RelayedEndpoint::Route {
  RelayMessageHeader destination;
  RelaySelector selector;
  std::uint32_t relay_index = 0;
  /// A relay may have lost envelopes, in either direction.
  bool needs_resynchronization = false;
  DelaySample noticed_delay{};
};

struct RelayedEndpoint::RelayedLink final : Link, RelayedStream::Output {
  RelayedLink(RelayedEndpoint& owner, NodeId peer_id, Route& host_route)
      : endpoint(owner),
        route(host_route),
        peer(peer_id),
        generation(owner.generations_[peer_id]) {}

  bool send_message(Channel channel, MessageParts parts) override {
    endpoint.request_ticks(*this);
    return streams[to_index(channel)].send_message(parts);
  }

  bool send_envelope(Channel channel, EnvelopeHeader header, ByteSpan message) override {
    header.receiver = peer;
    header.generation = generation;
    return endpoint.send_envelope(route, channel, header, message);
  }

  NodeId get_peer() const { return peer; }
  bool has_message(Channel channel) const { return streams[to_index(channel)].has_message(); }
  std::size_t get_data_entry_size() const {
    return get_network_entry_size(streams[to_index(Channel::kData)].get_next_message_size());
  }
  static std::size_t get_min_read_budget() { return 0; }
  ByteSpan read_message(Channel channel) { return streams[to_index(channel)].read_message(); }

  /// Returns whether the peer has exited, and no further message is expected.
  bool has_ended() const {
    constexpr std::uint32_t kExitTickCount = 3;
    return peer_final_offset == streams[0].get_receive_offset() + streams[1].get_receive_offset() ||
           exit_tick_count >= kExitTickCount;
  }

  /// Returns whether the link needs another tick.
  bool process_tick() {
    exit_tick_count += peer_final_offset ? 1 : 0;
    return peer_final_offset || std::ranges::count_if(streams, &RelayedStream::process_tick) != 0;
  }

  RelayedEndpoint& endpoint;
  Route& route;
  NodeId peer;
  std::uint32_t generation;
  bool is_readable = false;                        ///< True exactly while in `readable_links_`.
  bool is_ticking = false;                         ///< True exactly while in `ticking_links_`.
  std::optional<std::uint32_t> peer_final_offset;  ///< Set exactly while in `exited_links_`.
  /// The ticks since the peer's exit or, if that came later, its last envelope.
  std::uint32_t exit_tick_count = 0;
  DelaySample queueing_delay;
  std::array<RelayedStream, kChannels.size()> streams{
      {{Channel::kControl, *this}, {Channel::kData, *this}}};
};

RelayedEndpoint::RelayedEndpoint(LinkContext& context, SharedMemoryEndpoint& shared_memory)
    : context_(context), closed_relays_((1U << context.config.relay_count) - 1) {
  for (std::uint32_t index = 0; index < context.config.relay_count; ++index) {
    relays_.emplace_back(context, shared_memory, index);
  }
}

RelayedEndpoint::~RelayedEndpoint() = default;

RelayedEndpoint::RelayedLink* RelayedEndpoint::find_relayed_link(NodeId peer) const {
  const auto entry = links_.find(peer);
  return entry == links_.end() ? nullptr : entry->second.get();
}

Link* RelayedEndpoint::find_link(NodeId peer) const { return find_relayed_link(peer); }

Link* RelayedEndpoint::open_link(NodeId peer, const NodeAddress& address) {
  // Only a member's address has a `host`. A client is not attached to a relay.
  if (address.host.empty() || address.ip_address == context_.config.address.ip_address) {
    return nullptr;
  }
  const auto host_address = SocketAddress::parse_address({"", address.ip_address, 0});
  if (routes_.empty()) {
    flush_relays();  // The first message can precede the first cycle's end.
  }
  if (closed_relays_ == (1U << relays_.size()) - 1 && !context_.config.waits_for_relays) {
    return nullptr;
  }
  return host_address ? &add_link(peer, find_or_add_route(*host_address)) : nullptr;
}

RelayedEndpoint::Route& RelayedEndpoint::find_or_add_route(const SocketAddress& host_address) {
  std::unique_ptr<Route>& route = routes_[make_address_key(host_address)];
  if (!route) {
    const auto local_address = SocketAddress::parse_address(context_.config.address);
    const RelaySelector selector(local_address.value().with_port(0), host_address, relays_.size());
    route = std::make_unique<Route>(
        Route{{host_address}, selector, selector.select_relay(closed_relays_)});
  }
  return *route;
}

RelayedEndpoint::RelayedLink& RelayedEndpoint::add_link(NodeId peer, Route& route) {
  return *(links_[peer] = std::make_unique<RelayedLink>(*this, peer, route));
}

void RelayedEndpoint::remove_peer(NodeId peer) {
  if (RelayedLink* link = find_relayed_link(peer)) {
    close_link(*link);
    send_reset(peer, link->route);
  }
}

std::uint32_t RelayedEndpoint::get_final_offset(NodeId peer) const {
  const auto& streams = links_.at(peer)->streams;
  return streams[0].get_send_offset() + streams[1].get_send_offset();
}

void RelayedEndpoint::handle_peer_exit(NodeId peer, std::uint32_t final_offset) {
  RelayedLink* link = find_relayed_link(peer);
  if (link != nullptr && !link->peer_final_offset) {
    link->peer_final_offset = final_offset;
    exited_links_.push_back(link);
    request_ticks(*link);
  }
}

void RelayedEndpoint::end_exited_links() {
  for (RelayedLink* link : std::vector(exited_links_)) {
    if (link->has_ended()) {
      read_final_messages(*link, context_);
      handle_link_end(*link, PeerEvent::Kind::kExited);
    }
  }
}

void RelayedEndpoint::close_link(RelayedLink& link) {
  generations_[link.peer] = link.generation + 1;
  for (auto* links : {&readable_links_, &read_links_, &ticking_links_, &exited_links_}) {
    std::erase(*links, &link);
  }
  closed_links_.push_back(std::move(links_.at(link.peer)));
  links_.erase(link.peer);
}

void RelayedEndpoint::handle_link_end(RelayedLink& link, PeerEvent::Kind kind) {
  NodeAddress address = link.route.destination.host_address.to_node_address();
  address.host = address.ip_address;  // Makes open_link() accept it.
  context_.pending_events.push_back({kind, link.peer, std::move(address)});
  close_link(link);
}

void RelayedEndpoint::send_reset(NodeId peer, const Route& route) {
  send_envelope(route, Channel::kControl,
                {.receiver = peer, .generation = generations_[peer], .type = EnvelopeType::kReset},
                {});
}

bool RelayedEndpoint::send_envelope(const Route& route, Channel channel, EnvelopeHeader header,
                                    ByteSpan message) {
  header.sender = context_.config.node_id;
  header.is_urgent = context_.config.sends_urgent_messages;
  header.failed_relays = route.selector.get_failed_relays(closed_relays_);
  return relays_[route.relay_index].send_message(
      channel, {to_bytes(route.destination), to_bytes(header), message});
}

void RelayedEndpoint::request_ticks(RelayedLink& link) {
  if (!std::exchange(link.is_ticking, true)) {
    ticking_links_.push_back(&link);
  }
}

void RelayedEndpoint::consume_relay_events() {
  for (std::uint32_t index = 0; index < relays_.size(); ++index) {
    if (relays_[index].consume_events()) {
      closed_relays_ |= 1U << index;
      handle_relay_change(index);
    }
  }
}

void RelayedEndpoint::flush_relays() {
  for (std::uint32_t index = 0; index < relays_.size(); ++index) {
    if (relays_[index].flush_output()) {
      closed_relays_ &= ~(1U << index);
      handle_relay_change(index);
    }
  }
}

/// Any host may have sent through the relay, which drops the envelopes for a node without a link.
void RelayedEndpoint::handle_relay_change(std::uint32_t relay_index) {
  has_route_change_ = true;
  for (const auto& [key, route] : routes_) {
    route->needs_resynchronization = true;
    route->selector.set_counterpart_state(relay_index, /*is_down=*/false, /*is_slow=*/false);
  }
}

void RelayedEndpoint::update_routes() {
  bool needs_resynchronization = false;
  for (const auto& [key, route] : routes_) {
    const std::uint32_t index = route->selector.select_relay(closed_relays_);
    route->needs_resynchronization |= std::exchange(route->relay_index, index) != index;
    needs_resynchronization |= route->needs_resynchronization;
  }
  if (!needs_resynchronization) {
    return;
  }
  for (const auto& [peer, link] : links_) {
    if (link->route.needs_resynchronization) {
      ++context_.counters.relay_resynchronizations;
      std::ranges::for_each(link->streams, &RelayedStream::resynchronize);
    }
  }
  for (const auto& [key, route] : routes_) {
    route->needs_resynchronization = false;
  }
}

void RelayedEndpoint::take_envelopes(std::vector<InboundMessage>& messages) {
  closed_links_.clear();
  std::erase_if(messages, [this](const InboundMessage& message) {
    const auto relay = std::ranges::find(relays_, message.sender, &RelayClient::get_relay_node_id);
    if (relay != relays_.end()) {
      handle_relay_message(relay - relays_.begin(), message);
    }
    return relay != relays_.end();
  });
  end_exited_links();
  if (std::exchange(has_route_change_, false)) {
    update_routes();
  }
}

void RelayedEndpoint::handle_relay_message(std::size_t relay_index, const InboundMessage& message) {
  ByteReader reader(message.bytes);
  if (message.bytes.size() == sizeof(RouteNotice)) {
    handle_notice(relay_index, *reader.read_value<RouteNotice>());
    return;
  }
  const auto* source = reader.read_value<RelayMessageHeader>();
  const auto envelope = Envelope::parse_prefix(reader.get_remaining_bytes());
  if (source == nullptr || !envelope) {
    ++context_.counters.udp_dropped_malformed;
    return;
  }
  const EnvelopeHeader& header = envelope->header;
  RelayedLink* link = accept_generation(header, source->host_address);
  if (link == nullptr) {
    return;
  }
  has_route_change_ |=
      link->route.selector.record_peer_failures(header.failed_relays, context_.now);
  const Duration delay = std::chrono::microseconds(source->queueing_delay_us);
  link->streams[to_index(message.channel)].handle_envelope(*envelope, delay, context_.now);
  link->queueing_delay = {delay, context_.now};
  link->exit_tick_count = 0;
  request_ticks(*link);
  if (!std::exchange(link->is_readable, true)) {
    readable_links_.push_back(link);
  }
}

void RelayedEndpoint::handle_notice(std::size_t relay_index, const RouteNotice& notice) {
  Route& route = find_or_add_route(notice.header.host_address);
  route.selector.set_counterpart_state(relay_index, notice.is_counterpart_down != 0,
                                       notice.is_counterpart_slow != 0);
  if (relay_index == route.relay_index) {
    route.needs_resynchronization |= notice.has_lost_envelopes != 0;
    route.noticed_delay = {std::chrono::microseconds(notice.header.queueing_delay_us),
                           context_.now};
  }
  has_route_change_ = true;
}

/// Returns the link whose stream takes the envelope, if any.
RelayedEndpoint::RelayedLink* RelayedEndpoint::accept_generation(
    const EnvelopeHeader& header, const SocketAddress& host_address) {
  const bool is_reset = header.type == EnvelopeType::kReset;
  RelayedLink* link = find_relayed_link(header.sender);
  if (link != nullptr && header.generation == link->generation) [[likely]] {
    return is_reset ? nullptr : link;
  }
  if (header.generation < generations_[header.sender]) {
    ++context_.counters.udp_dropped_closed_link;
    send_reset(header.sender, find_or_add_route(host_address));
    return nullptr;
  }
  if (link != nullptr) {
    handle_link_end(*link, PeerEvent::Kind::kReset);
  }
  generations_[header.sender] = header.generation;
  return is_reset ? nullptr : &add_link(header.sender, find_or_add_route(host_address));
}

void RelayedEndpoint::read_messages(std::vector<InboundMessage>& messages) {
  read_links_ = readable_links_;
  read_network_links(readable_links_, data_reader_, messages);
}

void RelayedEndpoint::flush_output() {
  flush_relays();
  for (RelayedLink* link : read_links_) {
    std::ranges::for_each(link->streams, &RelayedStream::flush_output);
  }
  read_links_.clear();
  if (context_.now >= next_tick_time_) {
    next_tick_time_ = context_.now + RelayedStream::kTickInterval;
    std::erase_if(ticking_links_, [](RelayedLink* link) {
      link->is_ticking = link->process_tick();
      return !link->is_ticking;
    });
  }
}

TimePoint RelayedEndpoint::get_deadline() const {
  if (!readable_links_.empty() || has_route_change_ ||
      std::ranges::any_of(exited_links_, &RelayedLink::has_ended)) {
    return TimePoint::min();
  }
  TimePoint deadline = ticking_links_.empty() ? TimePoint::max() : next_tick_time_;
  for (const RelayClient& relay : relays_) {
    deadline = std::min(deadline, relay.get_deadline());
  }
  return deadline;
}

Duration RelayedEndpoint::get_queueing_delay(NodeId peer) const {
  const RelayedLink* link = find_relayed_link(peer);
  return link == nullptr ? Duration{} : link->queueing_delay.get_current_delay(context_.now);
}

Duration RelayedEndpoint::get_host_queueing_delay(NodeId peer) const {
  const RelayedLink* link = find_relayed_link(peer);
  const bool is_recent =
      link != nullptr && context_.now - link->route.noticed_delay.time < 3 * kRouteNoticeInterval;
  return is_recent ? link->route.noticed_delay.delay : Duration{};
}

}  // namespace flowring
