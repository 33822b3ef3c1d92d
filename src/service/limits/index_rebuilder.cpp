#include "service/limits/index_rebuilder.h"

namespace flowring {
namespace {

/// The index holds one segment more than a pass has. Dropping one is a single step.
constexpr std::uint32_t kMaxSegmentCount = 64;
/// After a step that only found partitions which wait for a release or a merge.
constexpr Duration kBlockedRetryInterval = std::chrono::milliseconds(1);

}  // namespace

void IndexRebuilder::handle_state_change(std::span<const PartitionRange> ranges,
                                         bool has_new_rules) {
  if (!counter_.is_enabled()) {
    is_owned_ = {};
    gained_partitions_.clear();
    due_partition_count_ = 0;
    next_appended_count_ = UINT64_MAX;
    return;
  }
  if (is_owned_.empty()) {
    is_owned_.resize(store_.get_partition_count());
    for (PartitionId id = 0; id < store_.get_partition_count(); ++id) {
      update_ownership(id);
    }
    next_appended_count_ = counter_.get_appended_count() + get_appends_per_partition();
  } else if (has_new_rules) {
    due_partition_count_ = store_.get_partition_count();
  }
  for (const PartitionRange range : ranges) {
    for (PartitionId id = range.begin; id < range.end; ++id) {
      update_ownership(id);
    }
  }
}

void IndexRebuilder::update_ownership(PartitionId id) {
  const PartitionHeader* header = store_.find_header(id);
  const bool is_owned = header != nullptr && is_assigned_owner(header->role);
  if (is_owned && !is_owned_[id]) {
    gained_partitions_.push_back(id);
  }
  is_owned_[id] = is_owned;
}

/// A pass takes new connections for half of the record limit.
std::uint64_t IndexRebuilder::get_appends_per_partition() const {
  return 1 + store_.get_table_context().get_entry_limit() / 2 / store_.get_partition_count();
}

StepWork IndexRebuilder::run_step(std::uint32_t entry_limit, TimePoint now) {
  return {!gained_partitions_.empty() && now >= retry_time_
              ? read_gained_partitions(entry_limit, now)
              : continue_pass(entry_limit, now)};
}

std::uint32_t IndexRebuilder::read_gained_partitions(std::uint32_t entry_limit, TimePoint now) {
  std::uint32_t entry_count = 0;
  while (entry_count < entry_limit && !gained_partitions_.empty()) {
    const PartitionId id = gained_partitions_.front();
    gained_partitions_.pop_front();
    const Partition* partition = is_owned_[id] ? store_.find_partition(id) : nullptr;
    ++entry_count;
    if (partition != nullptr &&
        (partition->get_role() != PartitionRole::kOwner || !partition->is_complete())) {
      gained_partitions_.push_back(id);
      if (++blocked_count_ >= gained_partitions_.size()) {
        blocked_count_ = 0;
        retry_time_ = now + kBlockedRetryInterval;
        break;
      }
    } else if (partition != nullptr) {
      blocked_count_ = 0;
      entry_count += read_partition(*partition, now);
    }
  }
  return entry_count;
}

std::uint32_t IndexRebuilder::continue_pass(std::uint32_t entry_limit, TimePoint now) {
  const std::uint32_t partition_count = store_.get_partition_count();
  const std::uint32_t segment_count = std::min(kMaxSegmentCount, partition_count);
  std::uint32_t entry_count = 0;
  // A step continues to the next owned partition, even if that is not due yet.
  for (bool has_read = false; entry_count < entry_limit && !has_read; ++entry_count) {
    if (is_owned_[next_partition_]) {
      const std::uint64_t appended_count = counter_.get_appended_count();
      entry_count += read_partition(store_.get_live_partition(next_partition_), now);
      next_appended_count_ += counter_.get_appended_count() - appended_count;
      has_read = true;
    }
    next_partition_ = (next_partition_ + 1) % partition_count;
    if (next_partition_ % (partition_count / segment_count) == 0) {
      counter_.get_index().start_segment(segment_count);
    }
    if (due_partition_count_ != 0) {
      --due_partition_count_;
    } else {
      next_appended_count_ += get_appends_per_partition();
    }
  }
  return entry_count;
}

std::uint32_t IndexRebuilder::read_partition(const Partition& partition, TimePoint now) {
  for (const RecordTable& table : partition.get_copy().tables) {
    const auto add_slot = [&](const Slot& slot) {
      if (may_count_again(slot.value)) {
        table.read_entry(slot,
                         [&](const auto& entry) { counter_.add_record(entry, slot.id, now); });
      }
    };
    if (table.get_entry_count() != 0) {
      table.visit_entries(add_slot, /*reads_keys=*/true);
    }
  }
  return partition.get_copy().get_entry_count();
}

}  // namespace flowring
