#include "service/partition/partition_store.h"

namespace flowring {
namespace {

/// Address space for sparse IPv6 tables, retired copies, and backfills beyond the limit after
/// several failures. Only what is allocated becomes resident.
std::size_t compute_arena_size(std::uint64_t record_limit) {
  return (std::size_t{1} << 30U) + record_limit * 16 * get_slot_size(true);
}

}  // namespace

PartitionStore::PartitionStore(const HashKey& hash_key, std::uint64_t record_limit, bool uses_arena)
    : arena_(uses_arena ? std::make_unique<Arena>(compute_arena_size(record_limit)) : nullptr),
      context_(arena_.get(), hash_key, record_limit) {}

void PartitionStore::set_partition_count(std::uint32_t partition_count) {
  if (std::exchange(partition_count_, partition_count) == partition_count) {
    return;
  }
  partitions_.reset_size(partition_count);
  views_.resize(get_table_index(partition_count, false));
  terms_.resize(partition_count);
  fence_counts_.resize(partition_count);
}

Partition& PartitionStore::create_partition(PartitionId id, RingVersion created_version) {
  Partition& partition = partitions_.emplace_value(id, id, context_, created_version);
  partition.is_fenced = is_fenced(id);
  ++live_copy_count_;
  return partition;
}

void PartitionStore::remove_partition(Partition& partition, bool is_retired) {
  const PartitionId id = partition.id;
  get_role_counts(partition.role).add_counts(partition.copy.counts, -1);
  owned_partition_count_ -= is_assigned_owner(partition.role) ? 1 : 0;
  views_[get_table_index(id, false)] = {};
  views_[get_table_index(id, true)] = {};
  if (is_retired) {
    const std::pair name(id, partition.copy.created_version);
    retired_copies_.emplace(name, std::move(partition.copy));
  }
  partitions_.erase_value(id);
  --live_copy_count_;
}

const PartitionCopy* PartitionStore::find_retired_copy(PartitionId id,
                                                       RingVersion created_version) const {
  const auto found = retired_copies_.find({id, created_version});
  return found == retired_copies_.end() ? nullptr : &found->second;
}

void PartitionStore::set_role(Partition& partition, PartitionRole role) {
  get_role_counts(partition.role).add_counts(partition.copy.counts, -1);
  get_role_counts(role).add_counts(partition.copy.counts);
  owned_partition_count_ += int{is_assigned_owner(role)} - int{is_assigned_owner(partition.role)};
  partition.role = role;
  terms_[partition.id] = partition.term;
  refresh_views(partition);
}

void PartitionStore::add_fence_count(PartitionId id, int count) {
  fence_counts_[id] += count;
  if (Partition* partition = find_partition(id)) {
    partition->is_fenced = is_fenced(id);
    refresh_views(*partition);
  }
}

void PartitionStore::refresh_views(Partition& partition) {
  std::array<PeerIndex, 2> leases{kNoPeer, kNoPeer};
  if (partition.role == PartitionRole::kOwner && partition.hold_state == HoldState::kNone &&
      partition.copy.is_complete() && !is_fenced(partition.id) &&
      !partition.remote_copies.empty() && partition.is_promotion_applied()) {
    leases = {partition.remote_copies.front().peer, partition.remote_copies.back().peer};
  }
  views_[get_table_index(partition.id, false)].tags = leases;
  views_[get_table_index(partition.id, true)].tags = leases;
}

void PartitionStore::erase_tombstones(Partition& partition) {
  if (partition.copy.get_entry_count() == partition.copy.counts.live_count) {
    return;
  }
  for (const RecordTable& table : partition.copy.tables) {
    for (Slot& slot : table.get_slots()) {
      while (slot.value.state == RecordState::kTombstone) {
        erase_entry(partition, table.is_ipv6(), slot);
      }
    }
  }
}

}  // namespace flowring
