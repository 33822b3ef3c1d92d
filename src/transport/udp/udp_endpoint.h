#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>
#include <optional>
#include <vector>

#include "transport/data_reader.h"
#include "transport/link.h"
#include "transport/process_reference.h"
#include "transport/udp/frame.h"
#include "transport/udp/udp_socket.h"

namespace flowring {

class ReliableLink;

/// Opens, authenticates and closes a node's UDP links, and answers discovery. Not thread-safe.
///
/// A link needs no handshake. Each side names it by an epoch of its own, which selects the key of
/// its frames. A node remembers the last epoch of every peer whose link it has closed, and accepts
/// only higher ones, so a closed link cannot be replayed.
class UdpEndpoint {
 public:
  using ExitHandler = std::function<void(NodeId peer, std::uint32_t final_offset)>;

  /// `exit_handler` is told of the exits that peers announce. Throws as UdpSocket does.
  explicit UdpEndpoint(LinkContext& context, ExitHandler exit_handler = {});
  /// Tells the peers, unreliably, that this node has exited, unless a forked process still has it.
  ~UdpEndpoint();

  /// A link stays valid until remove_peer() or a kReset or kExited event for its peer.
  Link* find_link(NodeId peer) const;
  /// Returns nullptr, with a warning, if `address` is invalid.
  Link* open_link(NodeId peer, const NodeAddress& address);
  void remove_peer(NodeId peer);
  void discover_peer(const NodeAddress& address);
  /// Does for a peer without a link here what the destructor does for the others.
  void announce_exit(NodeId peer, const NodeAddress& address, std::uint32_t final_offset);

  /// Follows a change of the key file. No link is reset.
  void refresh_keys();
  /// Returns whether a recent frame had the key that the rotation is about to retire.
  bool has_peer_with_previous_key() const;

  /// Frees closed links, which invalidates the messages received from them.
  void release_closed_links();
  /// Moves datagrams from the socket to the links, which invalidates the messages read so far.
  void poll_socket();
  void read_messages(std::vector<InboundMessage>& messages);
  void transmit_frames();

  int get_descriptor() const { return socket_.get_descriptor(); }
  /// Returns whether a link has had traffic recently, so that every cycle should poll the socket.
  bool is_active() const { return context_.now < active_deadline_; }
  /// Returns when read_messages() or transmit_frames() next has work.
  TimePoint get_deadline() const;

  std::size_t get_link_count() const { return links_.size(); }
  /// Returns the protocol state of find_link(), or nullptr.
  ReliableLink* find_streams(NodeId peer) const;
  /// As MessageSink::get_queueing_delay().
  Duration get_queueing_delay(NodeId peer) const;
  std::optional<Duration> get_round_trip_time(NodeId peer) const;
  Duration get_max_round_trip_time() const;
  bool has_unacknowledged_data() const;

 private:
  struct UdpLink;

  UdpLink* find_udp_link(NodeId peer) const;
  std::optional<SocketAddress> parse_peer_address(const NodeAddress& address);
  UdpLink& add_link(NodeId peer, const SocketAddress& address);
  void close_link(UdpLink& link);
  void handle_link_end(UdpLink& link, PeerEvent::Kind kind);
  void schedule_link(UdpLink& link);
  void transmit_link_frames(UdpLink& link);
  void send_unlinked_frame(FrameType type, NodeId receiver, LinkEpoch receiver_epoch,
                           const SocketAddress& address, const AccessKey& key);
  const AccessKey* find_key(KeyId key_id) const;
  const AccessKey& choose_send_key(const UdpLink& link) const;
  void update_send_key(UdpLink& link);
  void record_previous_key_use(const UdpLink& link);

  void handle_datagram(const ReceivedDatagram& datagram);
  /// `cipher` is null if this node lacks the frame's key.
  bool decrypt_datagram(const FrameCipher* cipher, const FrameHeader& header,
                        const ReceivedDatagram& datagram);
  UdpLink* accept_epoch(const FrameHeader& header, const ReceivedDatagram& datagram);
  void handle_stream_frame(UdpLink& link, const ParsedFrame& frame,
                           const ReceivedDatagram& datagram);
  void handle_unlinked_frame(const FrameHeader& header, const SocketAddress& source,
                             const AccessKey& key);

  LinkContext& context_;
  ExitHandler exit_handler_;
  boost::unordered_flat_map<NodeId, std::unique_ptr<UdpLink>> links_;
  std::vector<UdpLink*> readable_links_;
  DataReader<UdpLink> data_reader_;
  /// The links that have output or a running timer.
  std::vector<UdpLink*> scheduled_links_;
  std::vector<std::unique_ptr<UdpLink>> closed_links_;
  TimePoint transmit_deadline_ = TimePoint::max();
  TimePoint active_deadline_{};
  TimePoint previous_key_deadline_{};
  TimePoint next_key_check_time_{};

  boost::unordered_flat_map<NodeId, LinkEpoch> closed_peer_epochs_;
  std::map<LinkEpoch, NodeAddress> discovery_queries_;
  LinkEpoch last_epoch_ = kNoEpoch;
  LinkEpoch last_query_id_ = 0;
  std::uint64_t unlinked_frame_number_ = 0;
  UdpSocket socket_;
  ProcessReference process_reference_;
};

}  // namespace flowring
