#include "service/maintenance/table_resizer.h"

#include <algorithm>
#include <map>

namespace flowring {
namespace {

constexpr std::uint32_t kPartitionsPerStep = 2048;
/// Packets wait for a step, which takes about 1.4 us for each KiB of small tables.
/// See journal/decisions/latency-tail.md.
constexpr std::size_t kBytesPerStep = std::size_t{8} << 10U;
constexpr Duration kIdleInterval = std::chrono::milliseconds(25);

/// Returns the fraction by which a card's tables grow when another card fails or leaves. That is 0
/// while one is unavailable, so that the reserve is used and not replaced under load.
double compute_reserve_fraction(std::span<const Member> members) {
  constexpr int kMinDivisor = 12;
  std::map<CardId, bool> availability;  // A dead incarnation may precede a live one.
  for (const Member& member : members) {
    if (member.role == MemberRole::kServiceCard) {
      availability[member.card_id] |= member.is_available();
    }
  }
  return std::ranges::all_of(availability, [](const auto& card) { return card.second; })
             ? 1.0 / std::max(static_cast<int>(availability.size()) - 1, kMinDivisor)
             : 0;
}

}  // namespace

void TableResizer::handle_member_change(std::span<const Member> members) {
  reserve_fraction_ = compute_reserve_fraction(members);
  store_.set_memory_reserve(0);  // Until the next step.
  double total_weight = 0;
  for (const Member& member : members) {
    if (member.role == MemberRole::kServiceCard && member.state != MemberState::kDead) {
      total_weight += member.weight;
    }
  }
  expected_copy_count_ = static_cast<std::uint32_t>(store_.get_partition_count() * weight_ /
                                                    std::max(total_weight / 2, weight_));
}

StepWork TableResizer::run_step(std::uint32_t /*entry_limit*/, TimePoint now) {
  next_step_time_ = now + (resize_tables() ? Duration(1) : kIdleInterval);
  return {};
}

void TableResizer::update_plan() {
  const std::uint32_t copy_count = store_.get_live_copy_count();
  store_.update_table_plan(std::max(copy_count, expected_copy_count_));
  // The copies that this card has yet to give back to a returning one occupy the reserve.
  const double copy_ratio = std::min(1.0, expected_copy_count_ / std::max<double>(copy_count, 1));
  store_.set_memory_reserve(std::max(0.0, (1 + reserve_fraction_) * copy_ratio - 1));
  const TableContext& context = store_.get_table_context();
  const bool has_moved = std::exchange(previous_copy_count_, copy_count) != copy_count;
  if (has_moved || context.get_entry_count() < base_entry_count_) {
    base_entry_count_ = context.get_entry_count();
  }
  if (has_moved) {
    ungrown_partition_count_ = store_.get_partition_count();
  }
  if (std::exchange(entry_limit_, context.get_entry_limit()) < context.get_entry_limit()) {
    base_entry_count_ = 0;  // The tables are too small for the new limit.
    ungrown_partition_count_ = store_.get_partition_count();
  }
  if (Arena* arena = context.get_arena()) {
    const std::size_t size_with_room = arena->get_used_size() + arena->get_used_size() / 16;
    const std::size_t previous_limit = std::exchange(memory_limit_, context.get_memory_limit());
    if (memory_limit_ < previous_limit) {  // What is resident stays so, and may as well be used.
      min_arena_limit_ = std::max(min_arena_limit_, std::min(previous_limit, size_with_room));
    }
    if (unchanged_partition_count_ >= store_.get_partition_count() && is_under_pressure()) {
      // Waiting longer would stop new connections and repairs for nothing.
      min_arena_limit_ = size_with_room;
    }
    arena->set_size_limit(std::max(memory_limit_, min_arena_limit_));
  }
}

/// Returns false if it has no work left.
bool TableResizer::resize_tables() {
  update_plan();
  const TableContext& context = store_.get_table_context();
  if (is_under_pressure()) {
    const bool has_resized = resize_next_tables() != 0;
    const bool is_compact = compact_arena();
    unchanged_partition_count_ =
        has_resized || !is_compact ? 0 : unchanged_partition_count_ + kPartitionsPerStep;
    return true;
  }
  unchanged_partition_count_ = 0;
  // Backfilled tables have room for this much growth. Until then, the page faults of resizing them
  // would only take time from a loaded machine.
  const bool has_grown = context.get_entry_count() > base_entry_count_ + base_entry_count_ / 8;
  const Arena* arena = context.get_arena();
  is_wasting_memory_ =
      has_grown && (context.exceeds_plan() || (arena != nullptr && arena->needs_compaction()));
  if (!context.has_plan()) {
    return false;
  }
  return !compact_arena() ||
         (has_grown && context.get_resident_headroom() >= kMinHeadroomForResizing &&
          resize_next_tables() != 0);
}

/// Returns the bytes of the tables that it has resized.
std::size_t TableResizer::resize_next_tables() {
  const TableContext& context = store_.get_table_context();
  const bool is_urgent = is_under_pressure();
  const bool must_shrink = is_urgent || context.exceeds_plan();
  std::size_t byte_count = 0;
  const auto resize_tables_of = [&](PartitionId id, Partition* partition, bool is_ipv6) {
    // The plan assumes equally full tables. Their entries alone always fit in the memory limit.
    const std::uint32_t min_slot_count = is_urgent ? 0 : context.get_planned_slot_count(is_ipv6);
    const auto resize_table = [&](RecordTable& table) {
      if (must_shrink ? table.shrink_table(min_slot_count) : table.resize_to_plan()) {
        byte_count += table.get_slots().size() * get_slot_size(is_ipv6);
      }
    };
    if (is_urgent) {
      store_.update_retired_tables(id, is_ipv6, resize_table);
    }
    // The views are read in sequence, whereas each partition is a cache miss.
    const TableView& view = store_.get_views()[get_table_index(id, is_ipv6)];
    if (partition != nullptr &&
        (must_shrink ? TableContext::is_oversized(view, min_slot_count)
                     : context.is_below_plan(view, is_ipv6)) &&
        partition->is_complete()) {
      store_.update_table(*partition, is_ipv6, resize_table);
    }
  };
  for (std::uint32_t count = std::min(kPartitionsPerStep, store_.get_partition_count());
       count != 0 && byte_count < kBytesPerStep; --count) {
    if (Partition* partition = store_.find_partition(next_partition_);
        partition != nullptr || is_urgent) {
      resize_tables_of(next_partition_, partition, false);
      resize_tables_of(next_partition_, partition, true);
    }
    next_partition_ = (next_partition_ + 1) & (store_.get_partition_count() - 1);
    if (ungrown_partition_count_ != 0 && !must_shrink && --ungrown_partition_count_ == 0) {
      store_.finish_table_growth();
    }
  }
  return byte_count;
}

/// Joins the gaps of the arena in the order of their addresses. Returns false if another step must
/// continue that.
bool TableResizer::compact_arena() {
  // Moving a table costs much less than rehashing it.
  constexpr std::size_t kMoveCostDivisor = 4;
  constexpr std::size_t kBlockCost = 256;
  const Arena* arena = store_.get_table_context().get_arena();
  for (std::size_t byte_count = 0; arena != nullptr && arena->needs_compaction();) {
    if (byte_count >= kBytesPerStep) {
      return false;
    }
    const std::optional<Arena::TaggedBlock> block =
        arena->find_block_after_gap(compaction_address_);
    if (!block) {
      compaction_address_ = nullptr;
      break;
    }
    std::span<std::byte> moved;
    const auto move_block = [&](RecordTable& table) {
      moved = moved.empty() ? table.move_into_gap(block->address) : moved;
    };
    const PartitionId id = block->tag / 2;
    const bool is_ipv6 = block->tag % 2 != 0;
    if (Partition* partition = store_.find_partition(id)) {
      store_.update_table(*partition, is_ipv6, move_block);
    }
    store_.update_retired_tables(id, is_ipv6, move_block);
    compaction_address_ = moved.empty() ? block->address : moved.data();
    byte_count += kBlockCost + moved.size() / kMoveCostDivisor;
  }
  return true;
}

}  // namespace flowring
