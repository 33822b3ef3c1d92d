#include "service/partition/partition_store.h"

#include <unistd.h>

#include "conntrack/result_log_size.h"

namespace flowring {
namespace {

/// The record limit can rise, so the address space covers the machine's memory. Only what is
/// allocated becomes resident.
std::size_t compute_arena_size() {
  return static_cast<std::size_t>(::sysconf(_SC_PHYS_PAGES)) * ::sysconf(_SC_PAGESIZE);
}

/// Huge pages shorten the page walks of each write, but make all 18 MiB of the partitions and the
/// views resident. That is under 4% of the tables of a large card. See
/// journal/decisions/write-path.md.
std::pmr::memory_resource& select_index_memory(const TableContext& context) {
  constexpr std::uint64_t kMinRecordLimit = 8'000'000;
  return context.get_entry_limit() >= kMinRecordLimit ? context.get_memory()
                                                      : *std::pmr::new_delete_resource();
}

}  // namespace

PartitionStore::PartitionStore(const HashKey& hash_key, std::uint64_t record_limit, bool uses_arena)
    : arena_(uses_arena ? std::make_unique<Arena>(compute_arena_size()) : nullptr),
      context_(arena_.get(), hash_key, record_limit),
      result_log_(compute_max_result_count(record_limit)),
      headers_(select_index_memory(context_)),
      partitions_(select_index_memory(context_)),
      views_(&select_index_memory(context_)) {}

void PartitionStore::set_record_limit(std::uint64_t record_limit) {
  context_.set_entry_limit(record_limit);
  result_log_.set_max_count(compute_max_result_count(record_limit));
}

void PartitionStore::set_partition_count(std::uint32_t partition_count) {
  if (std::exchange(partition_count_, partition_count) == partition_count) {
    return;
  }
  partitions_.reset_size(partition_count);
  headers_.reset_size(partition_count);
  views_.resize(get_table_index(partition_count, false));
  terms_.resize(partition_count);
  fence_counts_.resize(partition_count);
}

Partition& PartitionStore::create_partition(PartitionId id, RingVersion created_version) {
  Partition& partition =
      partitions_.emplace_value(id, id, headers_.emplace_value(id), context_, created_version);
  partition.set_fenced(is_fenced(id));
  ++live_copy_count_;
  return partition;
}

void PartitionStore::remove_partition(Partition& partition, bool is_retired) {
  const PartitionId id = partition.get_id();
  get_role_counts(partition.get_role()).add_counts(partition.get_record_counts(), -1);
  owned_partition_count_ -= is_assigned_owner(partition.get_role()) ? 1 : 0;
  views_[get_table_index(id, false)] = {};
  views_[get_table_index(id, true)] = {};
  ++view_version_;
  if (is_retired) {
    const std::pair name(id, partition.get_copy().created_version);
    retired_copies_.emplace(name, partition.extract_copy());
  }
  partitions_.erase_value(id);
  headers_.erase_value(id);
  --live_copy_count_;
}

const PartitionCopy* PartitionStore::find_retired_copy(PartitionId id,
                                                       RingVersion created_version) const {
  const auto found = retired_copies_.find({id, created_version});
  return found == retired_copies_.end() ? nullptr : &found->second;
}

void PartitionStore::set_role(Partition& partition, PartitionRole role) {
  get_role_counts(partition.get_role()).add_counts(partition.get_record_counts(), -1);
  get_role_counts(role).add_counts(partition.get_record_counts());
  owned_partition_count_ +=
      int{is_assigned_owner(role)} - int{is_assigned_owner(partition.get_role())};
  partition.set_role(role);
  terms_[partition.get_id()] = partition.get_term();
  refresh_views(partition);
}

void PartitionStore::add_fence_count(PartitionId id, int count) {
  fence_counts_[id] += count;
  if (Partition* partition = find_partition(id)) {
    partition->set_fenced(is_fenced(id));
    refresh_views(*partition);
  }
}

void PartitionStore::refresh_views(Partition& partition) {
  std::array<PeerIndex, 2> leases{kNoPeer, kNoPeer};
  if (partition.admits_steady_path() && partition.is_promotion_applied()) {
    leases = {partition.get_remote_copies().front().peer,
              partition.get_remote_copies().back().peer};
  }
  views_[get_table_index(partition.get_id(), false)].tags = leases;
  views_[get_table_index(partition.get_id(), true)].tags = leases;
  ++view_version_;
}

Slot& PartitionStore::make_room(Partition& partition, bool is_ipv6, Slot& empty_slot,
                                const FlowId& id) {
  Slot* slot = nullptr;
  update_table(partition, is_ipv6,
               [&](RecordTable& table) { slot = &table.make_room(empty_slot, id); });
  return *slot;
}

void PartitionStore::erase_tombstones(Partition& partition) {
  if (std::cmp_equal(partition.get_copy().get_entry_count(),
                     partition.get_record_counts().live_count)) {
    return;
  }
  for (const RecordTable& table : partition.get_copy().tables) {
    for (Slot& slot : table.get_slots()) {
      while (slot.value.state == RecordState::kTombstone) {
        erase_entry(partition, table.is_ipv6(), slot);
      }
    }
  }
}

}  // namespace flowring
