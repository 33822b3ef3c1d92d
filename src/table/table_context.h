#pragma once

#include <algorithm>
#include <cstdint>
#include <memory_resource>
#include <random>

#include "packet/flow_hasher.h"
#include "table/arena.h"
#include "table/memory_limit.h"
#include "table/table_view.h"

namespace flowring {

/// What all tables of one card share: memory, the hash function and the choice of their sizes.
///
/// The tables of a nearly empty card grow with their entries. From kPlanStartOccupancy on, each has
/// a planned size, which suffices up to `entry_limit`. See journal/decisions/table-growth.md.
class TableContext {
 public:
  /// Fractions of `entry_limit`.
  static constexpr double kPlanStartOccupancy = 0.05;
  static constexpr double kPlanEndOccupancy = 0.01;
  /// The load factor of a table of the planned size at `entry_limit`.
  static constexpr double kFinalLoadFactor = 0.8;
  /// The load factor above which a table grows at `entry_limit`.
  static constexpr double kMaxLoadFactor = 0.9;
  /// No table grows below this load.
  static constexpr std::uint32_t kMinGrowthLoadPercent = 62;

  /// Tables come from `arena`, which must outlive the context, or from the heap if it is nullptr.
  TableContext(Arena* arena, const HashKey& hash_key, std::uint64_t entry_limit);

  void set_entry_limit(std::uint64_t entry_limit);
  /// Call when no table is below its plan. Only that lowers get_max_load_factor(). If a higher
  /// limit or fewer partitions did, the next insert into each table would rehash it.
  void finish_growth() { min_max_load_factor_ = kMinGrowthLoadPercent / 100.0; }

  /// Plans for `table_count` tables per family, and for the present mix of the families.
  void update_plan(std::uint32_t table_count);
  bool has_plan() const { return has_plan_; }
  /// Returns true if `table` would have to grow before `entry_limit`.
  bool is_below_plan(const TableView& table, bool is_ipv6) const {
    constexpr double kMinPlanFraction = 1.01 * kFinalLoadFactor / kMaxLoadFactor;
    return table.get_home_slot_count() < kMinPlanFraction * get_planned_slot_count(is_ipv6);
  }
  /// Returns true if shrinking `table` to `slot_count` home slots is worth a rehash.
  static bool is_oversized(const TableView& table, std::uint32_t slot_count) {
    return table.get_home_slot_count() > slot_count + slot_count / 32 + kSlotsPerBucket;
  }
  /// Returns true if the tables together are so far above their plan that some must shrink.
  bool exceeds_plan() const { return has_plan_ && get_allocated_bytes() > max_allocated_bytes_; }
  /// Returns the size that the arena stays within. It follows the entries beyond `entry_limit`,
  /// which only a repair brings.
  std::uint64_t get_memory_limit() const {
    return compute_table_memory_limit(std::max(entry_limit_, get_entry_count()), table_count_);
  }
  /// Returns the planned number of home slots, or 0 if the table is to grow with its entries.
  std::uint32_t get_planned_slot_count(bool is_ipv6) const {
    return get_family(is_ipv6).planned_slot_count;
  }
  /// Returns the entries per planned table, or 0 without a plan.
  double get_mean_entry_count(bool is_ipv6) const {
    return get_planned_slot_count(is_ipv6) * kFinalLoadFactor * get_occupancy();
  }

  /// Returns the load factor above which a table grows.
  double get_max_load_factor() const {
    return std::max(min_max_load_factor_, kMaxLoadFactor * get_occupancy());
  }
  /// Returns the load factor for a table that grows by one step.
  double choose_growth_load_factor();
  /// Returns the load factor for a table that receives a copy of another one.
  double get_copy_load_factor() const { return std::max(0.52, kFinalLoadFactor * get_occupancy()); }

  void add_counts(bool is_ipv6, std::int64_t entry_count, std::int64_t slot_count) {
    Family& family = families_[static_cast<std::size_t>(is_ipv6)];
    family.entry_count += entry_count;
    family.slot_count += slot_count;
  }
  void add_attribute_array_count(int count) { attribute_array_count_ += count; }
  /// Returns false if no entry of any table has a device path or a mark.
  bool has_attributes() const { return attribute_array_count_ != 0; }
  const FlowHasher& get_hasher() const { return hasher_; }
  std::pmr::memory_resource& get_memory() const {
    return arena_ != nullptr ? *arena_ : *std::pmr::new_delete_resource();
  }
  /// Returns nullptr if the tables come from the heap.
  Arena* get_arena() const { return arena_; }
  /// See Arena::get_resident_headroom().
  double get_resident_headroom() const {
    return arena_ != nullptr ? arena_->get_resident_headroom() : 1;
  }
  MemoryPressure get_memory_pressure() const {
    return arena_ != nullptr ? arena_->get_pressure() : MemoryPressure::kNone;
  }
  std::uint64_t get_entry_limit() const { return entry_limit_; }
  std::uint64_t get_entry_count() const {
    return families_[0].entry_count + families_[1].entry_count;
  }
  std::uint64_t get_slot_count() const { return families_[0].slot_count + families_[1].slot_count; }
  std::uint64_t get_allocated_bytes() const {
    return families_[0].slot_count * get_slot_size(false) +
           families_[1].slot_count * get_slot_size(true);
  }

 private:
  /// Smaller tables differ too much in their entry counts, and are cheap to rehash.
  static constexpr double kMinPlannedSlotCount = 32;

  /// The totals of one address family's tables, and the planned size of each table.
  struct Family {
    std::uint64_t entry_count = 0;
    std::uint64_t slot_count = 0;
    std::uint32_t planned_slot_count = 0;
  };

  double get_occupancy() const {
    return std::min(1.0, static_cast<double>(get_entry_count()) * occupancy_per_entry_);
  }

  const Family& get_family(bool is_ipv6) const {
    return families_[static_cast<std::size_t>(is_ipv6)];
  }

  /// IPv4, then IPv6.
  std::array<Family, 2> families_;
  int attribute_array_count_ = 0;
  std::uint64_t entry_limit_;
  double occupancy_per_entry_;
  /// The lower bound of get_max_load_factor().
  double min_max_load_factor_ = kMinGrowthLoadPercent / 100.0;
  Arena* arena_;
  bool has_plan_ = false;
  std::uint32_t table_count_ = 0;
  std::uint64_t max_allocated_bytes_ = 0;
  std::minstd_rand random_;
  FlowHasher hasher_;
};

}  // namespace flowring
