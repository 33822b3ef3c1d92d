#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <memory>
#include <vector>

#include "transport/data_reader.h"
#include "transport/relay/relay_client.h"
#include "transport/udp/delay_window.h"

namespace flowring {

/// Opens and closes a node's links through the relays, which authenticate them. Not thread-safe.
///
/// A link needs no handshake. Both nodes count the links between them that were closed, and each
/// envelope carries that generation: a lower one is stale, and a higher one ends the open link.
/// Only a node ends a link: it outlasts any exit, overflow or change of a relay.
class RelayedEndpoint {
 public:
  /// Both arguments must outlive the endpoint. Requires `context.config.relay_port` != 0.
  RelayedEndpoint(LinkContext& context, SharedMemoryEndpoint& shared_memory);
  ~RelayedEndpoint();

  /// A link stays valid until remove_peer() or a kReset or kExited event for its peer.
  Link* find_link(NodeId peer) const;
  /// Returns nullptr unless `address` is that of a member on another host. See also
  /// TransportConfig::waits_for_relays.
  Link* open_link(NodeId peer, const NodeAddress& address);
  void remove_peer(NodeId peer);
  /// Returns the sum of the send offsets of the link to `peer`, which must exist.
  std::uint32_t get_final_offset(NodeId peer) const;
  /// The notice of an exit overtakes the envelopes in the relays. So the link ends once they have
  /// arrived up to the peer's `final_offset`, or none has arrived for three ticks.
  void handle_peer_exit(NodeId peer, std::uint32_t final_offset);

  /// As RelayClient::consume_events().
  void consume_relay_events();
  /// Moves the relays' `messages` to the links, which invalidates the messages read so far.
  void take_envelopes(std::vector<InboundMessage>& messages);
  void read_messages(std::vector<InboundMessage>& messages);
  /// Sends acknowledgements, probes and retransmissions.
  void flush_output();
  /// Returns when read_messages() or flush_output() next has work.
  TimePoint get_deadline() const;

  std::size_t get_link_count() const { return links_.size(); }
  /// As MessageSink::get_queueing_delay().
  Duration get_queueing_delay(NodeId peer) const;
  /// Returns the delay of a recent notice for the host of `peer`, which may be silent.
  Duration get_host_queueing_delay(NodeId peer) const;

 private:
  struct RelayedLink;
  struct Route;

  RelayedLink* find_relayed_link(NodeId peer) const;
  Route& find_or_add_route(const SocketAddress& host_address);
  RelayedLink& add_link(NodeId peer, Route& route);
  void close_link(RelayedLink& link);
  void handle_link_end(RelayedLink& link, PeerEvent::Kind kind);
  void end_exited_links();
  void send_reset(NodeId peer, const Route& route);
  bool send_envelope(const Route& route, Channel channel, EnvelopeHeader header, ByteSpan message);
  void request_ticks(RelayedLink& link);

  void flush_relays();
  void handle_relay_change(std::uint32_t relay_index);
  void update_routes();
  void handle_relay_message(std::size_t relay_index, const InboundMessage& message);
  void handle_notice(std::size_t relay_index, const RouteNotice& notice);
  RelayedLink* accept_generation(const EnvelopeHeader& header, const SocketAddress& host_address);

  LinkContext& context_;
  std::vector<RelayClient> relays_;
  RelayMask closed_relays_;
  /// A route may have to change its relay or resynchronize its links.
  bool has_route_change_ = false;
  std::map<RelayAddressKey, std::unique_ptr<Route>> routes_;
  boost::unordered_flat_map<NodeId, std::unique_ptr<RelayedLink>> links_;
  /// The generation of each peer's open or next link.
  boost::unordered_flat_map<NodeId, std::uint32_t> generations_;
  std::vector<RelayedLink*> readable_links_;
  DataReader<RelayedLink> data_reader_;
  /// The links that had messages in this cycle.
  std::vector<RelayedLink*> read_links_;
  std::vector<RelayedLink*> ticking_links_;
  /// The links that wait for the last envelopes of an exited peer.
  std::vector<RelayedLink*> exited_links_;
  /// Kept until the messages that were read from them are invalid.
  std::vector<std::unique_ptr<RelayedLink>> closed_links_;
  TimePoint next_tick_time_{};
};

}  // namespace flowring
