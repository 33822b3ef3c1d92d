#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>

#include "base/clock.h"
#include "transport/transport_config.h"
#include "wire/message.h"
#include "wire/state_machine.h"

namespace flowring {

/// The links of one node: shared memory within a host, authenticated UDP otherwise.
///
/// Not thread-safe, except for interrupt_wait(); it may move between threads. No call but
/// wait_until() blocks. Peers on this host see its destruction as PeerEvent::Kind::kExited.
/// Construct it before starting other threads, if possible: it grows the descriptor table, which
/// otherwise takes tens of milliseconds.
/// DutyCycle calls receive_input(), transmit_output() and wait_until().
class Transport final : public MessageSink {
 public:
  /// Valid until the next receive_input(), even if its senders are removed. At most one of the two
  /// is non-empty.
  struct Input {
    std::span<const InboundMessage> messages;
    std::span<const PeerEvent> events;
  };

  /// Binds the UDP port. Throws std::invalid_argument or std::system_error (port in use).
  explicit Transport(const TransportConfig& config);
  ~Transport() override;

  /// Returns the configured address with the bound port.
  const NodeAddress& get_address() const;

  void add_peer(NodeId peer, const NodeAddress& address) override;
  void remove_peer(NodeId peer) override;
  void discover_peer(const NodeAddress& address) override;
  bool send_message(NodeId peer, Channel channel, std::initializer_list<ByteSpan> parts) override;
  void prefetch_links(std::span<const NodeId> peers) const override;
  Duration get_queueing_delay(NodeId peer) const override;
  bool is_congested(NodeId peer, Duration timeout) const override;

  /// Releases the previous input and takes a bounded amount from each link.
  Input receive_input(TimePoint now);

  /// Sends queued messages, acknowledgements and retransmissions, and wakes sleeping receivers.
  void transmit_output(TimePoint now);

  /// Sleeps until input arrives, a link timer is due, interrupt_wait() is called, or `deadline`.
  void wait_until(TimePoint deadline);

  /// Records that other threads had the CPU for `duration`, so that the periodic system calls take
  /// a fixed share of this thread's time.
  void record_yield(Duration duration);

  /// Ends the current or the next wait_until(). Thread-safe and async-signal-safe. It makes a
  /// system call only if the transport's thread is sleeping.
  void interrupt_wait();

  /// Returns whether interrupt_wait() was called since the previous call of this function.
  bool consume_interrupt();

  /// Returns whether a direct UDP link has a message on Channel::kData that an exit could lose.
  bool has_unacknowledged_data() const;

  /// Returns monotonic counters by name, such as "udp_dropped_forged".
  std::map<std::string, std::uint64_t> get_counters() const;

  /// Returns current values by name, such as "udp_links" and "udp_max_round_trip_us".
  std::map<std::string, std::uint64_t> get_gauges() const;

  /// Returns the smoothed round-trip time of the UDP link to `peer`, if it has been measured.
  std::optional<Duration> get_round_trip_time(NodeId peer) const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace flowring
