#pragma once

#include <array>
#include <cstdint>
#include <utility>
#include <vector>

#include <boost/unordered/unordered_flat_map.hpp>

#include "base/clock.h"
#include "base/fifo.h"
#include "flowring/verdict.h"
#include "packet/ip_protocol.h"
#include "packet/packet_kind.h"
#include "packet/stored_request.h"

namespace flowring {

/// Decides which packets of a connection a client may have in flight together (rule 17): only those
/// of one class, whose attempts change no verdict and no record in any order and number. The others
/// wait in submission order. Not thread-safe. See journal/bug-resent-packet-acts-twice.md.
class ConnectionSequencer {
 public:
  /// Equal for both directions.
  using ConnectionKey = std::uint64_t;
  /// The key of a packet that reads and changes no connection's record.
  static constexpr ConnectionKey kNoConnection = 0;
  /// Each run of one class takes a round trip. If a connection has more runs waiting, they
  /// are released together, so that a flood on one tuple cannot fill the client's buffer.
  static constexpr std::size_t kMaxWaitingRunCount = 32;

  struct Access {
    ConnectionKey key = kNoConnection;
    /// kExclusiveClass, kBarrierClass, or the kind and direction as in FlowKey::flags.
    std::uint8_t packet_class = 0;
    /// Ingresses that share a bit count as one.
    std::uint8_t ingress_bit = 0;
  };

  struct ReleasedPacket {
    std::uint64_t id;
    /// It is in flight with other classes, so a failure must end it with `timeout`.
    bool is_single_attempt;
  };

  /// `request` is the packet's first step.
  static Access classify_request(const ShortRequest& request, std::uint8_t protocol,
                                 std::size_t ingress_index, bool is_pickup_enabled) {
    const auto ingress_bit = static_cast<std::uint8_t>(1U << ingress_index % 8);
    const ConnectionKey key = request.id.words[0] | 1U;
    if (request.get_kind() != PacketKind::kData) [[unlikely]] {
      return classify_control_packet(key, request, ingress_bit);
    }
    // Unless a TCP data segment can create a record, neither direction's verdict needs the other.
    const bool has_direction = protocol != ip_protocol::kTcp || is_pickup_enabled;
    return {key, static_cast<std::uint8_t>(request.flags * static_cast<unsigned>(has_direction)),
            ingress_bit};
  }

  /// Returns true if the packet is now in flight, and false if it must wait.
  bool try_start_packet(Access access) {
    if (access.key == kNoConnection) [[unlikely]] {
      return true;
    }
    const auto [position, is_new] = connections_.try_emplace(access.key);
    Connection& connection = position->second;
    if (is_new) [[likely]] {
      connection.packet_class = access.packet_class;
    } else if (connection.has_queue || !connection.can_add_packet(access)) {
      return false;
    }
    connection.add_packet(access);
    return true;
  }

  /// Requires that try_start_packet() has just failed. Returns false if the packet must be refused.
  /// `submission_time` never decreases.
  bool enqueue_packet(Access access, std::uint64_t id, Duration submission_time);

  /// Ends a packet in flight, which can release others.
  void finish_packet(ConnectionKey key, Verdict verdict) {
    if (key == kNoConnection) [[unlikely]] {
      return;
    }
    const auto position = connections_.find(key);
    if (--position->second.in_flight_count == 0 && !position->second.has_queue) [[likely]] {
      connections_.erase(position);
    } else {
      advance_connection(key, position->second, verdict);
    }
  }

  bool has_waiting_packets() const { return !queues_.empty(); }
  /// Released packets count as in flight. The caller queues them before any later packet.
  bool has_released_packets() const { return !released_packets_.empty(); }
  std::vector<ReleasedPacket> take_released_packets() {
    return std::exchange(released_packets_, {});
  }

  /// Releases the payloads that were submitted until `submission_time` and wait only for those of
  /// the opposite direction. Nearly all belong to replied flows, whose delay at a slow card would
  /// otherwise double.
  void release_overdue_payloads(Duration submission_time);
  /// Removes the packets that have waited for `max_hold` in a queue that did not advance, and
  /// returns their ids.
  std::vector<std::uint64_t> take_expired_packets(Duration polling_time, Duration max_hold);

 private:
  static constexpr std::uint8_t kDirectionFlag = FlowKey<Ipv4Address>::kReversedFlag;
  /// The packet is in flight alone.
  static constexpr std::uint8_t kExclusiveClass = 0xFE;
  /// As kExclusiveClass, and its second step changes the record, so no later packet is ever
  /// released with it.
  static constexpr std::uint8_t kBarrierClass = 0xFF;

  static bool is_payload_class(std::uint8_t packet_class) {
    return is_payload_kind(static_cast<PacketKind>(packet_class & FlowKey<Ipv4Address>::kKindMask));
  }

  /// Exists while the connection has a packet in flight.
  struct Connection {
    bool can_add_packet(Access access) const {
      if (!is_payload_class(access.packet_class)) {
        return access.packet_class == packet_class && packet_class < kExclusiveClass;
      }
      // The payloads of different ingresses have no order.
      const std::uint8_t opposite_mask = ingress_masks[1 - access.packet_class / kDirectionFlag];
      return ((access.packet_class ^ packet_class) & ~kDirectionFlag) == 0 &&
             (mixes_directions || (opposite_mask & access.ingress_bit) == 0);
    }
    void add_packet(Access access) {
      ++in_flight_count;
      ingress_masks[access.packet_class / kDirectionFlag] |= access.ingress_bit;
    }

    std::uint32_t in_flight_count = 0;
    std::uint8_t packet_class = 0;
    /// By direction.
    std::array<std::uint8_t, 2> ingress_masks{};
    /// A payload's verdict has shown that the record is replied, or neither direction has created
    /// one, or a payload was overdue.
    bool mixes_directions : 1 = false;
    bool has_queue : 1 = false;
    /// The previous payloads created no record, and had the opposite direction of `packet_class`.
    bool follows_denial : 1 = false;
  };

  struct WaitingPacket {
    std::uint64_t id;
    Duration submission_time;
    std::uint8_t packet_class;
    std::uint8_t ingress_bit;
    bool starts_run;
  };

  struct Queue {
    void remove_first_packets(std::size_t packet_count);

    Fifo<WaitingPacket> packets;
    std::size_t run_count = 0;
    /// A verdict has released a packet since the last take_expired_packets(), which sets
    /// `progress_time`.
    bool has_advanced = false;
    Duration progress_time{};
  };

  static Access classify_control_packet(ConnectionKey key, const ShortRequest& request,
                                        std::uint8_t ingress_bit);
  void advance_connection(ConnectionKey key, Connection& connection, Verdict verdict);
  /// `follows_failure`: the last packet in flight was refused or timed out.
  void release_packets(ConnectionKey key, Connection& connection, bool follows_failure);

  boost::unordered_flat_map<ConnectionKey, Connection> connections_;
  /// No queue is empty.
  boost::unordered_flat_map<ConnectionKey, Queue> queues_;
  std::vector<ReleasedPacket> released_packets_;
};

}  // namespace flowring
