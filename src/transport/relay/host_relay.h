#pragma once

#include <atomic>
#include <deque>
#include <vector>

#include <boost/container_hash/hash.hpp>
#include <boost/unordered/unordered_flat_map.hpp>

#include "transport/relay/remote_host.h"
#include "transport/shared_memory/shared_memory_endpoint.h"

namespace flowring {

/// One of a host's relays. Carries the envelopes of the host's nodes over one authenticated UDP
/// link for each other host, and delivers those of the other relays. Control messages never wait
/// behind data, and a slow node delays no other. Not thread-safe.
class HostRelay {
 public:
  /// Listens at `config.relay_port + relay_index`. A full datagram leaves at once, and the others
  /// of all `config.relay_count` relays at `partial_datagram_rate` per second. Throws as Transport
  /// does.
  HostRelay(const TransportConfig& config, std::uint32_t relay_index,
            std::uint32_t partial_datagram_rate);

  /// Moves envelopes in both directions without blocking. Returns whether there were any.
  bool run_once(TimePoint now);
  /// Notices `is_stopped` within 100 ms.
  void run_until_stopped(const std::atomic<bool>& is_stopped);

  const TransportCounters& get_counters() const { return context_.counters; }

 private:
  RemoteHost& find_or_add_host(const SocketAddress& address);
  RelayMessageWriter* find_or_add_writer(NodeId node_id);
  bool receive_local_messages();
  void handle_local_message(const InboundMessage& message);
  bool receive_remote_messages();
  void handle_remote_message(const InboundMessage& message);
  void deliver_envelope(Channel channel, const RelayMessageHeader& header,
                        const Envelope& envelope);
  void send_notices();
  void flush_local_output();
  void flush_remote_output();
  void wait_for_input();

  /// Has a random node id, so that a restart repeats no key.
  LinkContext context_;
  /// Has the node id that the local nodes can compute.
  LinkContext local_context_;
  Duration partial_datagram_interval_;
  UdpEndpoint udp_;
  SharedMemoryEndpoint shared_memory_;
  std::vector<InboundMessage> messages_;
  boost::unordered_flat_map<NodeId, RelayMessageWriter> writers_;
  std::deque<RemoteHost> hosts_;
  boost::unordered_flat_map<RelayAddressKey, RemoteHost*> hosts_by_address_;
  /// The hosts that share the datagram rate.
  int active_host_count_ = 0;
  TimePoint next_socket_poll_time_{};
  TimePoint next_notice_time_{};
  bool has_recent_notice_ = false;
  TimePoint next_flush_time_ = TimePoint::max();
  bool has_backlog_ = false;
};

}  // namespace flowring
