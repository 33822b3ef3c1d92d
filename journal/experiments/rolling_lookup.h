#pragma once

#include <algorithm>
#include <cstdint>
#include <span>

#include "base/prefetch.h"
#include "table/table_view.h"

namespace flowring {

template <typename Address>
struct Lookup {
  const Request<Address>* request;
  const TableView<Address>* table;
  /// For the caller.
  std::uint32_t tag;
  /// The expected distance of the key from its home slot. Set by run_lookups().
  std::uint32_t distance;
};

/// Calls `visit(const Lookup&, Slot&)` with the result of find_slot() for each lookup, in order.
///
/// Three stages run in one loop so that cache misses overlap with computation: prefetch the home
/// bucket; compare it, and prefetch the next two buckets if the key is displaced; visit. The first
/// two stages only produce hints, so `visit` may mutate a table if it also updates the view.
template <typename Address, typename Visitor>
inline void run_lookups(std::span<Lookup<Address>> lookups, Visitor&& visit) {
  constexpr std::size_t kPrefetchDistance = 40;
  constexpr std::size_t kCompareDistance = 16;

  const auto prefetch_home = [](const Lookup<Address>& lookup) {
    prefetch_line(lookup.table->get_home_slot(lookup.request->hash));
  };
  const auto compare_home = [](Lookup<Address>& lookup) {
    const Slot<Address>* home = lookup.table->get_home_slot(lookup.request->hash);
    std::uint32_t is_displaced = 1;
    std::uint32_t distance = 0;
    for (std::uint32_t index = 0; index < kSlotsPerBucket<Address>; ++index) {
      is_displaced &=
          static_cast<std::uint32_t>(home[index].value.state != RecordState::kEmpty) &
          static_cast<std::uint32_t>(!is_same_flow(home[index].key, lookup.request->key));
      distance += is_displaced;
    }
    lookup.distance = distance;
    const std::size_t stride = is_displaced * kSlotsPerBucket<Address>;
    prefetch_line(home + stride);
    prefetch_line(home + 2 * stride);
  };

  const std::size_t count = lookups.size();
  std::for_each_n(lookups.begin(), std::min(count, kPrefetchDistance), prefetch_home);
  std::for_each_n(lookups.begin(), std::min(count, kCompareDistance), compare_home);
  for (std::size_t index = 0; index < count; ++index) {
    if (index + kPrefetchDistance < count) {
      prefetch_home(lookups[index + kPrefetchDistance]);
    }
    if (index + kCompareDistance < count) {
      compare_home(lookups[index + kCompareDistance]);
    }
    const Lookup<Address>& lookup = lookups[index];
    const Request<Address>& request = *lookup.request;
    Slot<Address>* slot = lookup.table->get_home_slot(request.hash) + lookup.distance;
    if (!is_same_flow(slot->key, request.key) || slot->value.state == RecordState::kEmpty) {
      slot = &lookup.table->find_slot(request.key, request.hash);
    }
    visit(lookup, *slot);
  }
}

}  // namespace flowring
