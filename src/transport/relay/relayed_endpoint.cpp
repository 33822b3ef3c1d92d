#include "transport/relay/relayed_endpoint.h"

#include <algorithm>

#include "transport/relay/relayed_stream.h"

namespace flowring {

struct RelayedEndpoint::RelayedLink final : Link, RelayedStream::Output {
  RelayedLink(RelayedEndpoint& owner, NodeId peer_id, const SocketAddress& relay_address)
      : endpoint(owner),
        peer(peer_id),
        generation(owner.generations_[peer_id]),
        destination{relay_address} {}

  bool send_message(Channel channel, MessageParts parts) override {
    endpoint.request_ticks(*this);
    return streams[to_index(channel)].send_message(parts);
  }

  void send_envelope(Channel channel, EnvelopeHeader header, ByteSpan padded_message) override {
    const TransportConfig& config = endpoint.context_.config;
    header.sender = config.node_id;
    header.receiver = peer;
    header.generation = generation;
    header.flags |= config.sends_urgent_messages ? EnvelopeHeader::kIsUrgent : 0;
    endpoint.relay_.send_message(channel,
                                 {to_bytes(destination), to_bytes(header), padded_message});
  }

  NodeId get_peer() const { return peer; }
  bool has_message(Channel channel) const { return streams[to_index(channel)].has_message(); }
  std::size_t get_data_entry_size() const {
    return get_network_entry_size(streams[to_index(Channel::kData)].get_next_message_size());
  }
  static std::size_t get_min_read_budget() { return 0; }
  ByteSpan read_message(Channel channel) { return streams[to_index(channel)].read_message(); }

  RelayedEndpoint& endpoint;
  NodeId peer;
  std::uint32_t generation;
  bool is_readable = false;  ///< True exactly while in `readable_links_`.
  bool is_ticking = false;   ///< True exactly while in `ticking_links_`.
  RelayMessageHeader destination;
  DelaySample queueing_delay;
  std::array<RelayedStream, kChannels.size()> streams{
      {{Channel::kControl, *this}, {Channel::kData, *this}}};
};

RelayedEndpoint::RelayedEndpoint(LinkContext& context, SharedMemoryEndpoint& shared_memory)
    : context_(context), relay_(context, shared_memory) {}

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
  const auto relay_address =
      SocketAddress::parse_address({"", address.ip_address, context_.config.relay_port});
  return relay_address ? &add_link(peer, *relay_address) : nullptr;
}

RelayedEndpoint::RelayedLink& RelayedEndpoint::add_link(NodeId peer,
                                                        const SocketAddress& relay_address) {
  return *(links_[peer] = std::make_unique<RelayedLink>(*this, peer, relay_address));
}

void RelayedEndpoint::remove_peer(NodeId peer) {
  if (RelayedLink* link = find_relayed_link(peer)) {
    close_link(*link);
    send_reset(peer, link->destination.relay_address);
  }
}

void RelayedEndpoint::handle_peer_exit(NodeId peer) {
  if (RelayedLink* link = find_relayed_link(peer)) {
    handle_link_end(*link, PeerEvent::Kind::kExited);
  }
}

void RelayedEndpoint::close_link(RelayedLink& link) {
  generations_[link.peer] = link.generation + 1;
  for (auto* links : {&readable_links_, &read_links_, &ticking_links_}) {
    std::erase(*links, &link);
  }
  closed_links_.push_back(std::move(links_.at(link.peer)));
  links_.erase(link.peer);
}

void RelayedEndpoint::handle_link_end(RelayedLink& link, PeerEvent::Kind kind) {
  NodeAddress address = link.destination.relay_address.with_port(0).to_node_address();
  address.host = address.ip_address;  // Makes open_link() accept it.
  context_.pending_events.push_back({kind, link.peer, std::move(address)});
  close_link(link);
}

void RelayedEndpoint::send_reset(NodeId peer, const SocketAddress& relay_address) {
  const EnvelopeHeader header{.sender = context_.config.node_id,
                              .receiver = peer,
                              .generation = generations_[peer],
                              .type = EnvelopeType::kReset};
  relay_.send_message(Channel::kControl,
                      {to_bytes(RelayMessageHeader{relay_address}), to_bytes(header)});
}

void RelayedEndpoint::take_envelopes(std::vector<InboundMessage>& messages) {
  closed_links_.clear();
  std::erase_if(messages, [this](const InboundMessage& message) {
    const bool is_from_relay = message.sender == relay_.get_relay_node_id();
    if (is_from_relay) {
      handle_relay_message(message);
    }
    return is_from_relay;
  });
}

void RelayedEndpoint::handle_relay_message(const InboundMessage& message) {
  ByteReader reader(message.bytes);
  const auto* source = reader.read_value<RelayMessageHeader>();
  if (source != nullptr && reader.get_remaining_bytes().empty()) {
    congestion_notices_[make_address_key(source->relay_address)] = {
        std::chrono::microseconds(source->queueing_delay_us), context_.now};
    return;
  }
  const auto envelope = Envelope::parse_prefix(reader.get_remaining_bytes());
  if (source == nullptr || !envelope) {
    ++context_.counters.udp_dropped_malformed;
    return;
  }
  if (RelayedLink* link = accept_generation(envelope->header, source->relay_address)) {
    const Duration delay = std::chrono::microseconds(source->queueing_delay_us);
    link->queueing_delay = {delay, context_.now};
    link->streams[to_index(message.channel)].handle_envelope(*envelope, delay, context_.now);
    request_ticks(*link);
    if (!std::exchange(link->is_readable, true)) {
      readable_links_.push_back(link);
    }
  }
}

/// Returns the link whose stream takes the envelope, if any.
RelayedEndpoint::RelayedLink* RelayedEndpoint::accept_generation(
    const EnvelopeHeader& header, const SocketAddress& relay_address) {
  const bool is_reset = header.type == EnvelopeType::kReset;
  RelayedLink* link = find_relayed_link(header.sender);
  if (link != nullptr && header.generation == link->generation) [[likely]] {
    return is_reset ? nullptr : link;
  }
  if (header.generation < generations_[header.sender]) {
    ++context_.counters.udp_dropped_closed_link;
    send_reset(header.sender, relay_address);
    return nullptr;
  }
  if (link != nullptr) {
    handle_link_end(*link, PeerEvent::Kind::kReset);
  }
  generations_[header.sender] = header.generation;
  return is_reset ? nullptr : &add_link(header.sender, relay_address);
}

void RelayedEndpoint::read_messages(std::vector<InboundMessage>& messages) {
  read_links_ = readable_links_;
  read_network_links(readable_links_, data_reader_, messages);
}

void RelayedEndpoint::request_ticks(RelayedLink& link) {
  if (!std::exchange(link.is_ticking, true)) {
    ticking_links_.push_back(&link);
  }
}

void RelayedEndpoint::flush_output() {
  if (relay_.flush_output()) {
    for (RelayedLink* link : ticking_links_) {
      std::ranges::for_each(link->streams, &RelayedStream::resend_messages);
    }
  }
  for (RelayedLink* link : read_links_) {
    std::ranges::for_each(link->streams, &RelayedStream::send_requested_acknowledgement);
  }
  read_links_.clear();
  if (context_.now >= next_tick_time_) {
    next_tick_time_ = context_.now + RelayedStream::kTickInterval;
    std::erase_if(ticking_links_, [](RelayedLink* link) {
      link->is_ticking = std::ranges::count_if(link->streams, &RelayedStream::process_tick) != 0;
      return !link->is_ticking;
    });
  }
}

TimePoint RelayedEndpoint::get_deadline() const {
  if (!readable_links_.empty()) {
    return TimePoint::min();
  }
  return std::min(relay_.get_deadline(),
                  ticking_links_.empty() ? TimePoint::max() : next_tick_time_);
}

Duration RelayedEndpoint::get_queueing_delay(NodeId peer) const {
  const RelayedLink* link = find_relayed_link(peer);
  return link == nullptr ? Duration{} : link->queueing_delay.get_current_delay(context_.now);
}

Duration RelayedEndpoint::get_host_queueing_delay(NodeId peer) const {
  const RelayedLink* link = find_relayed_link(peer);
  if (link == nullptr) {
    return {};
  }
  const auto notice = congestion_notices_.find(make_address_key(link->destination.relay_address));
  const bool is_recent = notice != congestion_notices_.end() &&
                         context_.now - notice->second.time < 3 * kCongestionNoticeInterval;
  return is_recent ? notice->second.delay : Duration{};
}

}  // namespace flowring
