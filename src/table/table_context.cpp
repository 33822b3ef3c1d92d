#include "table/table_context.h"

namespace flowring {
namespace {

/// Of the tables' planned bytes.
constexpr double kMaxExcess = 1.05;
// Each slot may also have a byte of attributes. The remainder is for the gaps.
static_assert(kMaxExcess * (get_slot_size(true) + 1) / TableContext::kFinalLoadFactor <
              kTableBytesPerRecord * 15.0 / 16);

}  // namespace

TableContext::TableContext(Arena* arena, const HashKey& hash_key, std::uint64_t entry_limit)
    : entry_limit_(std::max<std::uint64_t>(entry_limit, 1)),
      occupancy_per_entry_(1 / static_cast<double>(entry_limit_)),
      arena_(arena),
      hasher_(hash_key) {}

void TableContext::set_entry_limit(std::uint64_t entry_limit) {
  min_max_load_factor_ = get_max_load_factor();
  entry_limit_ = std::max<std::uint64_t>(entry_limit, 1);
  occupancy_per_entry_ = 1 / static_cast<double>(entry_limit_);
}

void TableContext::update_plan(std::uint32_t table_count) {
  has_plan_ = get_occupancy() >= (has_plan_ ? kPlanEndOccupancy : kPlanStartOccupancy);
  min_max_load_factor_ = has_plan_ ? get_max_load_factor() : kMinGrowthLoadPercent / 100.0;
  const double slots_per_entry = has_plan_ ? 1 / (kFinalLoadFactor * get_occupancy()) : 0;
  const auto plan_family = [&](Family& family, double slot_size) {
    const double slot_count = static_cast<double>(family.entry_count) * slots_per_entry;
    const double table_slot_count = slot_count / std::max(table_count, 1U);
    family.planned_slot_count =
        table_slot_count < kMinPlannedSlotCount ? 0 : static_cast<std::uint32_t>(table_slot_count);
    return slot_count * slot_size;
  };
  const double planned_bytes = plan_family(families_[0], get_slot_size(false)) +
                               plan_family(families_[1], get_slot_size(true));
  table_count_ = table_count;
  max_allocated_bytes_ = static_cast<std::uint64_t>(kMaxExcess * planned_bytes) +
                         compute_table_overhead(entry_limit_, table_count);
}

double TableContext::choose_growth_load_factor() {
  // Tables of equal size would all grow at the same moment.
  return std::max(std::uniform_real_distribution(0.34, 0.48)(random_),
                  kFinalLoadFactor * get_occupancy());
}

}  // namespace flowring
