#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/partition.h"
#include "flowring/descriptor.h"
#include "flowring/verdict.h"
#include "wire/node.h"

namespace flowring::simulation {

inline constexpr Verdict kAcceptNew = make_verdict(Action::kAccept, Reason::kNew);
inline constexpr Verdict kAcceptEstablished = make_verdict(Action::kAccept, Reason::kEstablished);
inline constexpr Verdict kDropUnknown = make_verdict(Action::kDrop, Reason::kUnknown);
inline constexpr Verdict kDropInvalid = make_verdict(Action::kDrop, Reason::kInvalid);
inline constexpr Verdict kDropPolicy = make_verdict(Action::kDrop, Reason::kPolicy);

/// The acknowledgement numbers of all segments. A failover may lose an advance from the first of a
/// pair to the second, but none between the pairs, which are over 512 MiB apart.
inline constexpr std::array<std::uint32_t, 4> kAckNumbers = {1000, 3000, 600'001'000, 600'003'000};

enum class FlowType : std::uint8_t { kTcp, kUdp };

struct Packet {
  PacketKind kind = PacketKind::kData;
  bool is_from_server = false;
  std::uint32_t sequence = kAckNumbers[0];

  bool is_reset() const {
    return kind == PacketKind::kTcpRst || kind == PacketKind::kTcpRstAtSegmentEnd;
  }
};

/// One packet and its result, as its client saw them. Times are simulated, not local.
struct Operation {
  /// Ingress id `n` is ingress index `n % kIngressesPerClient` of client `n / kIngressesPerClient`.
  static constexpr std::uint32_t kIngressesPerClient = 4;

  Packet packet;
  /// Equal for packets of the same client and ingress index.
  std::uint32_t ingress_id = 0;
  TimePoint start_time;
  TimePoint end_time = TimePoint::max();
  std::optional<Verdict> verdict = {};
  /// An attempt marked as re-sent was seen on a link.
  bool is_resent = false;
  /// It was given to a second interface card.
  bool is_resent_by_client = false;
  /// Of the last attempt that set `is_resent`.
  TimePoint resend_time = {};
  /// From `start_time` until the client, which may be paused, submitted it.
  Duration submission_delay{};

  std::uint32_t get_client_index() const { return ingress_id / kIngressesPerClient; }
  bool is_decided() const { return verdict && get_action(*verdict) <= Action::kDrop; }
};

/// The time that one item with a flow's entry spent in a replication stream.
struct Transit {
  NodeId sender = kNoNode;
  NodeId receiver = kNoNode;
  TimePoint start_time;
  TimePoint end_time;
};

/// One key and its history.
struct Flow {
  FlowType type = FlowType::kTcp;
  bool is_ipv6 = false;
  /// Of both endpoints, so that a policy treats both directions alike.
  std::uint16_t port = 443;
  /// Also the descriptors' zone, by which a message reveals its flow.
  std::uint16_t index = 0;
  PartitionId partition = 0;
  /// In order of `start_time`.
  std::vector<Operation> operations = {};
  /// Indexes of the operations without a verdict.
  std::vector<std::uint32_t> pending_indexes = {};
  /// In order of `start_time`.
  std::vector<Transit> transits = {};

  /// Returns a packet that reads the record without changing it.
  Packet make_lookup() const { return {PacketKind::kRelatedLookup}; }
};

inline bool is_lack_of_room(Reason reason) {
  return reason == Reason::kTableFull || reason == Reason::kReplicaFull ||
         reason == Reason::kUnconfirmedQuota;
}

std::string format_verdict(Verdict verdict);
std::string format_operation(const Flow& flow, const Operation& operation);

}  // namespace flowring::simulation
