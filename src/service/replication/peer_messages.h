#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <cstring>

#include "conntrack/record.h"
#include "conntrack/result_log.h"
#include "wire/forwarded_message.h"
#include "wire/message.h"

// Messages between two service cards.

namespace flowring {

/// Orders all stream items that one card sends, to whichever peer. The first is 1.
using WriteNumber = std::uint64_t;

/// A replica's permission to create `added_count` records beyond the `received_count` creations
/// that it has applied, modulo 2^32.
struct CreateCredit {
  std::uint32_t received_count = 0;
  std::uint32_t added_count = 0;
};

/// kLeaseRequest, on Channel::kControl. At most one is unanswered, but a reset repeats it.
struct LeaseRequest {
  MessageHeader header;
  std::uint64_t request_id = 0;
  std::int64_t duration_ns = 0;
};

/// kLeaseGrant, on Channel::kControl.
struct LeaseGrant {
  /// `flags` is the sender's BacklogMonitor::get_refusal_state().
  MessageHeader header;
  std::uint64_t request_id = 0;
  CreateCredit credit;
};

/// kStreamData, on Channel::kData. Followed by any number of items.
struct StreamHeader {
  MessageHeader header;
  /// The position of the first item in the stream. The receiver skips what it already has.
  std::uint64_t byte_offset = 0;
  /// The number of the last item in this message, if it has any.
  WriteNumber last_write_number = 0;
  /// Acknowledges the opposite stream.
  WriteNumber acknowledged_write_number = 0;
  CreateCredit credit;
};

/// kForwarded: a StreamHeader without the credit, followed by any number of items.
struct ForwardedStreamHeader {
  ForwardedHeader forwarded;
  std::uint64_t byte_offset = 0;
  WriteNumber last_write_number = 0;
  WriteNumber acknowledged_write_number = 0;
};

enum class ItemType : std::uint8_t {
  // An EntryItem, and the KeyRemainder and the WriteResult that its `flags` announce. `argument` is
  // the version of a policy that permits the record, or 0.
  kWrite = 0,       ///< Rules 4 and 7.
  kCreate = 1,      ///< A kWrite that uses one CreateCredit.
  kMergeEntry = 2,  ///< Rule 10.

  // An ItemHeader, and `argument` times a LoggedResult. They precede the copy's entries (rule 18).
  kBackfillResults = 3,

  // An ItemHeader alone.
  /// Starts the results of a backfill. They omit those that are `argument` milliseconds old, or
  /// older, or none if it is UINT32_MAX.
  kResultsStart = 4,
  kReserveIpv4 = 5,  ///< `argument` entries follow.
  kReserveIpv6 = 6,
  kBackfillRequest = 7,
  kBackfillEnd = 8,
  kMergeRequest = 9,  ///< `argument` is the `created_version` of the retired copy.
  kMergeEnd = 10,     ///< As kMergeRequest; `term` is that copy's `covers_from`.
  kRelease = 11,      ///< Rule 8.
  /// Rule 18. `argument` is OrderHistory::get_age_ms(). It precedes the entries of those writes.
  kOrderDependentWrite = 12,
  kOrderHistory = 13,  ///< As kOrderDependentWrite, from a copy that knows all earlier ones.

  // A FlowLogItem. `argument` bytes follow its ItemHeader.
  kFlowLog = 32,
  kMergeFlowLog = 33,
};

struct ItemHeader {
  /// Bits of `flags`, which only an entry has.
  static constexpr std::uint8_t kIpv6Flag = 0x01;
  static constexpr std::uint8_t kRemainderFlag = 0x02;
  static constexpr std::uint8_t kResultFlag = 0x04;

  bool is_entry() const { return type <= ItemType::kMergeEntry; }
  bool is_flow_log() const { return type == ItemType::kFlowLog || type == ItemType::kMergeFlowLog; }
  bool is_ipv6() const { return (flags & kIpv6Flag) != 0; }
  bool has_remainder() const { return (flags & kRemainderFlag) != 0; }
  bool has_result() const { return (flags & kResultFlag) != 0; }

  ItemType type{};
  std::uint8_t flags = 0;
  std::uint16_t partition = 0;
  RingVersion term = 0;
  /// The `created_version` of the copy that receives, or requests, the data.
  RingVersion copy_version = 0;
  std::uint32_t argument = 0;
};

constexpr ItemHeader make_item_header(ItemType type, PartitionId partition, RingVersion term,
                                      RingVersion copy_version, std::uint32_t argument = 0) {
  return {type, 0, static_cast<std::uint16_t>(partition), term, copy_version, argument};
}

/// The replicated part of an Entry. From `max_ack` on, it has the layout of a RecordValue.
struct EntryItem {
  ItemHeader header;
  FlowId id;
  /// Holds an age in place of the time of RecordValue::has_change_time().
  std::array<std::uint32_t, 2> max_ack{};
  std::uint32_t idle_ms = 0;
  RecordState state : 5 {};
  std::uint8_t extra_flags : 3 = 0;
  std::uint8_t shared_flags = 0;
  /// Only RecordValue::kCarriedFlags.
  std::uint8_t local_flags = 0;
  std::uint8_t device_path_id = 0;

  // `now_ms` is of this card. Both are branch-free: the protocols of writes are unpredictable.
  void store_value(const RecordValue& value, DevicePathId path_id, std::uint32_t now_ms) {
    // Two clocks tick at different moments; rounding an age down keeps expiry from being early.
    const auto round_down = [](std::uint32_t age_ms) { return std::max(age_ms, 1U) - 1; };
    const std::uint32_t last_word = value.get_last_word();
    const std::uint32_t age_ms = round_down(now_ms - value.last_seen_ms);
    max_ack = {
        select_first_ack(last_word, value.max_ack[0], round_down(value.get_change_age_ms(now_ms))),
        value.max_ack[1]};
    idle_ms = age_ms;
    const std::uint32_t item_word =
        (last_word & (RecordValue::kCarriedFlags << 16U | 0xFFFFU)) | std::uint32_t{path_id} << 24U;
    std::memcpy(reinterpret_cast<std::byte*>(this) + kLastWordOffset, &item_word, sizeof item_word);
  }
  void load_value(RecordValue& value, std::uint8_t policy_generation, std::uint32_t now_ms) const {
    std::uint32_t last_word = 0;
    std::memcpy(&last_word, reinterpret_cast<const std::byte*>(this) + kLastWordOffset,
                sizeof last_word);
    RecordValue changed{};
    changed.set_change_time(now_ms - max_ack[0]);
    value = RecordValue::from_words(std::uint64_t{max_ack[1]} << 32U |
                                        select_first_ack(last_word, max_ack[0], changed.max_ack[0]),
                                    now_ms - idle_ms, last_word & 0xFFFFFFU, policy_generation);
  }

 private:
  static constexpr std::size_t kLastWordOffset = 32 + RecordValue::kLastWordOffset;

  /// Returns `time` if the value with `last_word` has_change_time(), and otherwise `ack`.
  static std::uint32_t select_first_ack(std::uint32_t last_word, std::uint32_t ack,
                                        std::uint32_t time) {
    static_assert(static_cast<unsigned>(RecordState::kUnreplied) == 2 &&
                  static_cast<unsigned>(RecordState::kReplied) == 3);
    constexpr std::uint32_t kFlagBit = RecordValue::kChangeTimeFlag << 16U;
    const bool has_time = (last_word & (kFlagBit | 0x1EU)) == (kFlagBit | 2U);
    return ack ^ ((ack ^ time) & -static_cast<std::uint32_t>(has_time));
  }
};

/// The state of one PartitionLog, followed by any number of its FlowRecord values.
struct FlowLogItem {
  ItemHeader header;
  RingVersion exporter_id = 0;
  /// A FlowLogKind.
  std::uint32_t kind = 0;
  std::uint64_t acknowledged_position = 0;
  std::uint64_t lost_count = 0;
};

/// Returns the size of an EntryItem and of what follows it. Branch-free.
constexpr std::size_t get_entry_size(std::uint8_t flags) {
  static_assert(sizeof(KeyRemainder) == sizeof(WriteResult));
  const unsigned part_flags = flags & (ItemHeader::kRemainderFlag | ItemHeader::kResultFlag);
  return sizeof(EntryItem) + std::popcount(part_flags) * sizeof(WriteResult);
}

static_assert(sizeof(LeaseRequest) == 24 && sizeof(LeaseGrant) == 24 && sizeof(StreamHeader) == 40);
static_assert(sizeof(ItemHeader) == 16);
static_assert(kMaxDevicePathId <= UINT8_MAX);
static_assert(sizeof(EntryItem) == 48 && offsetof(EntryItem, max_ack) == 32);
static_assert(offsetof(EntryItem, shared_flags) == 32 + offsetof(RecordValue, shared_flags) &&
              offsetof(EntryItem, local_flags) == 32 + offsetof(RecordValue, local_flags));

}  // namespace flowring
