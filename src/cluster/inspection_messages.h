#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <span>

#include "base/clock.h"
#include "base/device_path.h"
#include "base/fixed_string.h"
#include "conntrack/record_summary.h"
#include "flowring/verdict.h"
#include "ring/ring.h"
#include "wire/message.h"

// Messages between cards and a reader: a process that inspects records, and is not a member.
// All have ring version 0, so no receiver holds them.

namespace flowring {

/// A card removes the link of a reader that has been silent for this long.
inline constexpr Duration kReaderTimeout = std::chrono::seconds(10);

/// kCardListRequest, to an interface card, and its reply kCardList, which CardAddress values
/// follow: the service cards that are not dead among one page of the members.
/// This is a reader's handshake, so its layout belongs to kTransportVersion.
struct CardListHeader {
  MessageHeader header;
  /// Request: the version of the reader's list. Reply: the card's version; if equal, no cards
  /// follow.
  std::uint64_t list_version = 0;
  /// The page starts at the member with the next higher node id. In a reply: the value for the next
  /// request, or kNoNode after the last page.
  NodeId previous_node_id = kNoNode;
  /// Returned unchanged.
  std::uint64_t request_id = 0;
  /// In a reply: the active one.
  ProtocolVersion protocol_version = 0;
  std::array<std::uint16_t, 3> reserved{};
};

struct CardAddress {
  NodeId node_id = kNoNode;
  CardId card_id = 0;
  std::uint16_t port = 0;
  std::uint16_t is_interface_card = 0;
  FixedString<256> host;
  FixedString<64> ip_address;
};

/// The partition, then the low 16 bits of the flow hash. A key has the same position on every card
/// and in a table of any size, so a scan can continue from a position anywhere.
using RingPosition = std::uint64_t;
inline constexpr RingPosition kPositionsPerPartition = 65536;

constexpr RingPosition get_ring_position(FlowHash hash, std::uint32_t partition_count) {
  return get_partition(hash, partition_count) * kPositionsPerPartition +
         hash % kPositionsPerPartition;
}

/// The positions from `begin` up to, but excluding, `end`.
struct PositionRange {
  RingPosition begin = 0;
  RingPosition end = 0;
};

/// A packet that its owner shall decide without any effect.
struct TraceRequest {
  bool is_ipv6 = false;
  Ipv4Request ipv4_request{};
  Ipv6Request ipv6_request{};
  DevicePath device_path{};
};

/// kScanRequest, to any service card.
struct ScanRequest {
  /// In `header.flags`: the reply shall end with RecordDetails of its first record, if it has one.
  static constexpr std::uint8_t kDetailsFlag = 1;
  /// In `header.flags`: `range` is the position of `trace`. The reply shall have no records, and
  /// end with RecordDetails, without a rule, and PacketTrace.
  static constexpr std::uint8_t kTraceFlag = 2;
  /// In `header.flags`: the reply shall have no records, and end with a std::uint64_t, the number
  /// of records in the partitions that begin in its range. `filter` is ignored.
  static constexpr std::uint8_t kCountFlag = 4;
  /// In `header.flags`: the reader deletes the records, so the card may delay them for an exporter.
  static constexpr std::uint8_t kDeletionFlag = 8;

  MessageHeader header{.type = MessageType::kScanRequest};
  PositionRange range{};
  RecordFilter filter{};
  TraceRequest trace{};
};

/// kScanReply. Followed by every matching record in `range`, a possibly empty prefix of the
/// request's, and then by the cluster's DevicePath values if there is a record.
struct ScanReply {
  MessageHeader header{.type = MessageType::kScanReply};
  PositionRange range{};
  /// The owner of `range.end` according to the sender's log.
  NodeId next_owner = kNoNode;
  std::uint32_t record_count = 0;
  std::uint32_t device_path_count = 0;
};

struct RuleSource {
  std::uint32_t line = 0;  ///< 0 for a chain's default verdict.
  FixedString<512> text{};
  FixedString<512> file{};  ///< Empty unless the rule is in an included file.
};

struct RecordDetails {
  std::span<const CardId> get_replicas() const {
    return {replicas.data(), std::min<std::size_t>(replica_count, replicas.size())};
  }

  CardId owner = 0;
  std::uint32_t replica_count = 0;
  std::array<CardId, 2> replicas{};
  /// The rule of the active policy that admits the connection.
  RuleSource rule{};
};

struct PacketTrace {
  /// Before and after the packet. Their state is kEmpty if there is none.
  RecordSummary record{};
  RecordSummary next_record{};
  /// As RecordDetails::rule, if there is a record.
  RuleSource admitting_rule{};
  RuleSource rule{};
  Verdict verdict{};
};

/// kEventSubscription, to each service card. Starts or renews a subscription; an `event_mask` of 0
/// ends it. The card answers a start and an end with kEvents.
struct EventSubscription {
  MessageHeader header{.type = MessageType::kEventSubscription};
  RecordFilter filter{};
  std::uint64_t event_mask = 0;
};

/// kEvents. Followed by RecordSummary values.
struct EventsHeader {
  /// Bits of `header.flags`. kLateFlag accompanies kFirstFlag if the card has already written
  /// records.
  static constexpr std::uint8_t kFirstFlag = 1;
  static constexpr std::uint8_t kLateFlag = 2;
  static constexpr std::uint8_t kLastFlag = 4;

  MessageHeader header{.type = MessageType::kEvents};
  /// Matching events discarded since the previous message.
  std::uint64_t missed_event_count = 0;
};

inline constexpr std::size_t kMaxRecordsPerMessage =
    (kMaxMessageSize - sizeof(ScanReply) - sizeof(RecordDetails)) / sizeof(RecordSummary);

}  // namespace flowring
