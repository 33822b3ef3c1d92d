#pragma once

#include <atomic>
#include <deque>
#include <vector>

#include <boost/container_hash/hash.hpp>
#include <boost/unordered/unordered_flat_map.hpp>

#include "transport/idle_strategy.h"
#include "transport/relay/relay_link.h"
#include "transport/shared_memory/shared_memory_endpoint.h"

namespace flowring {

/// Combines the frames of a host's nodes into one datagram for each destination host, and delivers
/// the frames of other relays. To the links it is part of the network: it keeps no protocol state,
/// may drop frames, and leaves authentication to them. Not thread-safe.
class HostRelay {
 public:
  /// Listens at `config.address`, whose port is that of every host's relay. A full datagram leaves
  /// at once, and the others at `partial_datagram_rate` per second. Throws as Transport does.
  HostRelay(const TransportConfig& config, std::uint32_t partial_datagram_rate);

  /// Moves frames in both directions without blocking. Returns whether there were any.
  bool run_once(TimePoint now);
  /// Notices `is_stopped` within 100 ms.
  void run_until_stopped(const std::atomic<bool>& is_stopped);

  const TransportCounters& get_counters() const { return context_.counters; }

 private:
  struct Bundle {
    SocketAddress destination;
    std::vector<std::byte> bytes;
    bool is_queued = false;
  };

  struct LocalNode {
    NodeId node_id;
    RelayMessageWriter writer;
  };

  using AddressKey = std::array<std::uint32_t, sizeof(SocketAddress) / sizeof(std::uint32_t)>;

  void poll_local_sockets();
  void handle_local_message(const InboundMessage& message);
  void append_frame(const RelayMessageHeader& header, ByteSpan frame);
  void send_bundle(Bundle& bundle);
  void send_partial_bundles();
  bool receive_bundles();
  void deliver_frames(const ReceivedDatagram& datagram);
  void wait_for_input();

  LinkContext context_;
  Duration partial_datagram_interval_;
  UdpSocket socket_;
  SharedMemoryEndpoint shared_memory_;
  std::vector<InboundMessage> messages_;
  boost::unordered_flat_map<std::uint16_t, LocalNode> nodes_by_port_;
  std::deque<Bundle> bundles_;
  boost::unordered_flat_map<AddressKey, Bundle*> bundles_by_address_;
  std::deque<Bundle*> queued_bundles_;
  TimePoint next_partial_send_time_{};
  TimePoint next_socket_poll_time_{};
  bool has_backlog_ = false;
};

}  // namespace flowring
