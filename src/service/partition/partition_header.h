#pragma once

#include <array>
#include <cstdint>

#include "cluster/assignment.h"
#include "conntrack/result_log.h"
#include "service/replication/service_peer.h"
#include "table/record_table.h"

namespace flowring {

template <typename Count>
struct BasicRecordCounts {
  Count live_count = 0;
  Count unconfirmed_count = 0;

  template <typename OtherCount>
  void add_counts(const BasicRecordCounts<OtherCount>& other, Count factor = 1) {
    live_count += factor * other.live_count;
    unconfirmed_count += factor * other.unconfirmed_count;
  }
};

/// Of a card.
using RecordCounts = BasicRecordCounts<std::int64_t>;
using PartitionRecordCounts = BasicRecordCounts<std::int32_t>;

enum class PartitionRole : std::uint8_t {
  kReplica,
  kAwaitingRelease,  ///< The new owner of an open transfer, before the release (rule 8).
  kOwner,
  kReleasing,  ///< The old owner of an open transfer, before it sends the release.
};

/// Returns true if the log names this card as the owner.
constexpr bool is_assigned_owner(PartitionRole role) {
  return role == PartitionRole::kOwner || role == PartitionRole::kAwaitingRelease;
}

/// The members of a Partition that an ordinary write needs, on the owner and on a replica. The
/// headers of a card are a dense array, so that a write loads one cache line of its partition, from
/// one of few pages. See journal/decisions/short-write-path.md.
struct alignas(kCacheLineSize) PartitionHeader {
  bool has_ordinary_replica() const { return sole_replica != kNoPeer && !is_repairing; }
  /// Returns true if `value` may have had no packet since the partition's last promotion. Otherwise
  /// Partition::may_lack_packets() is false.
  bool may_precede_promotion(const RecordValue& value, std::uint32_t now_ms) const {
    return now_ms - value.last_seen_ms >= now_ms - promotion_ms;
  }

  // Writes change these.
  /// IPv4, then IPv6.
  std::array<TableLoad, 2> table_loads;
  PartitionRecordCounts counts;
  /// An entry with kDirtyFlag is clean once every remote copy has acknowledged this item.
  WriteNumber last_write_number = 0;
  ResultChainEnd results;

  // Only the Partition changes these.
  /// to_tick_ms() of the last Partition::record_promotion(), if there was one.
  std::uint32_t promotion_ms = 0;
  RingVersion term = 0;
  /// Of this card's copy.
  RingVersion created_version = 0;
  /// The RemoteCopy::created_version of `sole_replica`.
  RingVersion replica_version = 0;
  /// The only remote copy, if it is complete. Otherwise kNoPeer.
  PeerIndex sole_replica = kNoPeer;
  PartitionRole role = PartitionRole::kReplica;
  /// Rule 9: from a repair until the new replica acknowledges its backfill.
  bool is_repairing = false;
};

// PartitionStore::prefetch_header() loads one line.
static_assert(sizeof(PartitionHeader) == kCacheLineSize);

}  // namespace flowring
