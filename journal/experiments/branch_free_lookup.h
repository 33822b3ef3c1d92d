#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <span>
#include <utility>

#include "base/prefetch.h"
#include "table/table_view.h"

namespace flowring {

template <typename Address>
struct Lookup {
  const Request<Address>* request;
  const TableView<Address>* table;
  /// For the caller.
  std::uint32_t tag;
};

namespace lookup_detail {

inline constexpr std::size_t kChunkSize = 256;

/// Returns 1 if a probe for `request` continues past `slot`. May return 0 for another key.
template <typename Address>
inline std::size_t continues_probe(const Slot<Address>& slot, const Request<Address>& request) {
  bool is_other_key = false;
  if constexpr (requires { slot.hash; }) {
    is_other_key = slot.hash != request.hash;
  } else {
    is_other_key = !is_same_flow(slot.key, request.key);
  }
  return static_cast<std::size_t>(is_other_key) &
         static_cast<std::size_t>(slot.value.state != RecordState::kEmpty);
}

/// Advances `slot` by up to `BucketCount` buckets, without branches. Returns 1, and prefetches
/// `NextBucketCount` buckets, if the probe has not ended.
template <std::size_t BucketCount, std::size_t NextBucketCount, typename Address>
inline std::size_t advance_probe(Slot<Address>*& probe, const Request<Address>& request) {
  Slot<Address>* slot = probe;
  std::size_t is_unfinished = 0;
#pragma GCC unroll 8
  for (std::size_t step = 0; step < BucketCount * kSlotsPerBucket<Address>; ++step) {
    is_unfinished = continues_probe(*slot, request);
    slot += is_unfinished;
  }
#pragma GCC unroll 8
  for (std::size_t index = 0; index < NextBucketCount; ++index) {
    prefetch_line(slot + index * is_unfinished * kSlotsPerBucket<Address>);
  }
  probe = slot;
  return is_unfinished;
}

}  // namespace lookup_detail

/// Calls `visit(const Lookup&, Slot&)` with the result of find_slot() for each lookup, in order.
/// `visit` may change values, but must not insert or erase.
///
/// The probes of a chunk advance in rounds, each of which prefetches for the next and keeps only
/// the unfinished probes. A displaced key thus costs neither a stall nor a mispredicted branch.
template <typename Address, typename Visitor>
inline void run_lookups(std::span<const Lookup<Address>> lookups, Visitor&& visit) {
  using lookup_detail::advance_probe;
  using lookup_detail::kChunkSize;
  std::array<Slot<Address>*, kChunkSize> probes;
  std::array<std::uint16_t, kChunkSize> unfinished;
  while (!lookups.empty()) {
    const std::span chunk = lookups.first(std::min(lookups.size(), kChunkSize));
    lookups = lookups.subspan(chunk.size());
    // A prefetch retires only after its page walk, so the walks overlap best in a tight loop.
    for (std::size_t index = 0; index < chunk.size(); ++index) {
      probes[index] = chunk[index].table->get_home_slot(chunk[index].request->hash);
      prefetch_line(probes[index]);
    }

    std::size_t unfinished_count = 0;
    for (std::size_t index = 0; index < chunk.size(); ++index) {
      unfinished[unfinished_count] = static_cast<std::uint16_t>(index);
      unfinished_count += advance_probe<1, 1>(probes[index], *chunk[index].request);
    }
    const auto run_round = [&](auto advance) {
      for (const std::uint16_t index :
           std::span(unfinished.data(), std::exchange(unfinished_count, 0))) {
        unfinished[unfinished_count] = index;
        unfinished_count += advance(probes[index], *chunk[index].request);
      }
    };
    run_round(
        [](auto*& probe, const auto& request) { return advance_probe<1, 2>(probe, request); });
    run_round(
        [](auto*& probe, const auto& request) { return advance_probe<2, 4>(probe, request); });
    while (unfinished_count > 1)
      run_round(
          [](auto*& probe, const auto& request) { return advance_probe<4, 4>(probe, request); });

    for (std::size_t index = 0; index < chunk.size(); ++index) {
      const Request<Address>& request = *chunk[index].request;
      Slot<Address>* slot = probes[index];
      if (!is_same_flow(slot->key, request.key) || slot->value.state == RecordState::kEmpty)
          [[unlikely]] {
        slot = &chunk[index].table->find_slot(request.key, request.hash);
      }
      visit(chunk[index], *slot);
    }
  }
}

}  // namespace flowring
