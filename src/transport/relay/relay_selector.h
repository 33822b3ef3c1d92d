#pragma once

#include "transport/relay/envelope.h"
#include "transport/udp/udp_socket.h"

namespace flowring {

/// Selects the relay through which a node sends to one other host. Performs no I/O.
///
/// The relays with the same index carry a pair of hosts, so that its datagrams are full. The hash
/// of the pair gives the index, and the following ones take over while a relay of that index is
/// down or slow.
class RelaySelector {
 public:
  /// The addresses have no port. Swapping them gives the same selection.
  RelaySelector(const SocketAddress& local_address, const SocketAddress& remote_address,
                std::uint32_t relay_count);

  /// Records whether the local relay `index` gets no answers, or late ones, from its counterpart.
  void set_counterpart_state(std::uint32_t index, bool is_down, bool is_slow);
  /// Records the EnvelopeHeader::failed_relays of a node of the other host. Returns whether
  /// select_relay() may now have another result.
  bool record_peer_failures(RelayMask failed_relays, TimePoint now) {
    return (failed_relays | peer_failures_) != 0 && update_peer_failures(failed_relays, now);
  }

  /// `closed_relays` are the local ones to which this node has no link. The result omits what the
  /// other host reported, so that two hosts do not confirm each other's outdated reports.
  /// Slow relays count as failed unless no other remains.
  RelayMask get_failed_relays(RelayMask closed_relays) const {
    const RelayMask down_relays = closed_relays | down_counterparts_;
    const RelayMask avoided_relays = down_relays | slow_counterparts_;
    return avoided_relays == (1U << relay_count_) - 1 ? down_relays : avoided_relays;
  }
  std::uint32_t select_relay(RelayMask closed_relays) const;

 private:
  bool update_peer_failures(RelayMask failed_relays, TimePoint now);

  std::uint32_t relay_count_;
  std::uint32_t preferred_index_;
  RelayMask down_counterparts_ = 0;
  RelayMask slow_counterparts_ = 0;
  /// The union of the other host's recent reports, and the last of them.
  RelayMask peer_failures_ = 0;
  RelayMask latest_peer_failures_ = 0;
  /// When a report last had all of `peer_failures_`.
  TimePoint peer_failure_time_{};
};

}  // namespace flowring
