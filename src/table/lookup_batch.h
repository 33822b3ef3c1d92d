#pragma once

#include <bit>
#include <cstdint>
#include <span>

#include <boost/container/vector.hpp>

#include "base/prefetch.h"
#include "table/table_view.h"

namespace flowring {

template <typename Address>
struct Lookup {
  const Request<Address>* request;
  /// The probe's position, and finally the result of TableView::find_slot().
  Slot<Address>* slot;
  /// For the caller.
  std::uint32_t tag;
  TableTags table_tags;
};

/// The buckets that a long probe loads at once, after its first two.
inline constexpr std::size_t kBucketsPerRound = 3;

/// Looks up many requests of one family with overlapping cache misses. Not thread-safe. No entry
/// may be inserted or erased from add_requests() until the end of run_lookups().
///
/// A visitor is `bool(const Lookup&)`, and returns whether it has handled the lookup. It may change
/// the slot's value. Lookups of one key reach it in order; other keys may overtake a displaced key.
template <typename Address>
class LookupBatch {
 public:
  /// Adds lookups with consecutive tags, and returns them. `tables` is indexed by partition.
  std::span<Lookup<Address>> add_requests(std::span<const Request<Address>> requests,
                                          std::span<const TableView<Address>> tables,
                                          std::uint32_t first_tag) {
    const std::size_t first_index = lookups_.size();
    lookups_.resize(first_index + requests.size(), boost::container::default_init);
    const std::span added(lookups_.data() + first_index, requests.size());
    const auto partition_count = static_cast<std::uint32_t>(tables.size());
    for (const Request<Address>& request : requests) {
      prefetch_line(&tables[get_partition(request.hash, partition_count)]);
    }
    Lookup<Address>* lookup = added.data();
    for (const Request<Address>& request : requests) {
      const TableView<Address>& table = tables[get_partition(request.hash, partition_count)];
      *lookup++ = {&request, table.get_home_slot(request.hash), first_tag++, table.tags};
    }
    return added;
  }

  std::span<const Lookup<Address>> get_lookups() const {
    return {lookups_.data(), lookups_.size()};
  }
  void clear() { lookups_.clear(); }

  /// This and the following methods are the steps of run_lookups(). A prefetch retires only after
  /// its page walk, so the walks overlap only in a tight loop.
  void prefetch_group(std::size_t start) {
#pragma GCC unroll 4
    for (const Lookup<Address>& lookup : get_group(start)) {
      prefetch_line(lookup.slot);
    }
  }

  /// Visits the lookups that end in their home bucket.
  template <typename Visitor>
  void probe_home_buckets(Visitor visit) {
    unhandled_masks_.assign((lookups_.size() + kMaskSize - 1) / kMaskSize, 0);
    unfinished_.resize(lookups_.size(), boost::container::default_init);
    Lookup<Address>** unfinished_end = unfinished_.data();
    for (std::size_t start = 0; start < lookups_.size(); start += kGroupSize) {
      prefetch_group(start + kGroupSize);
      for (Lookup<Address>& lookup : get_group(start)) {
        if (probe_bucket(lookup)) [[likely]] {
          finish_lookup(lookup, visit);
        } else {
          lookup.slot += lookup.slot->get_probe_step(lookup.request->hash);
          prefetch_line(lookup.slot);
          *unfinished_end++ = &lookup;
        }
      }
    }
    unfinished_.resize(unfinished_end - unfinished_.data());
  }

  /// Advances each unfinished probe by up to `bucket_count` buckets, and prefetches the next
  /// kBucketsPerRound. Returns the number that are still unfinished.
  template <typename Visitor>
  std::size_t probe_next_buckets(std::size_t bucket_count, Visitor visit) {
    Lookup<Address>** unfinished_end = unfinished_.data();
    for (Lookup<Address>* lookup : unfinished_) {
      std::size_t remaining_count = bucket_count;
      for (; remaining_count != 0 && !probe_bucket(*lookup); --remaining_count) {
        ++lookup->slot;
      }
      if (remaining_count != 0) {
        finish_lookup(*lookup, visit);
        continue;
      }
      for (std::size_t index = 0; index < kBucketsPerRound; ++index) {
        prefetch_line(lookup->slot + index * kSlotsPerBucket<Address>);
      }
      *unfinished_end++ = lookup;
    }
    unfinished_.resize(unfinished_end - unfinished_.data());
    return unfinished_.size();
  }

  void remove_handled_lookups() {
    Lookup<Address>* const lookups = lookups_.data();
    std::size_t count = 0;
    for (std::size_t index = 0; index < unhandled_masks_.size(); ++index) {
      for (std::uint64_t mask = unhandled_masks_[index]; mask != 0; mask &= mask - 1) {
        lookups[count++] = lookups[index * kMaskSize + std::countr_zero(mask)];
      }
    }
    lookups_.resize(count);
  }

 private:
  static constexpr std::size_t kGroupSize = 64;
  static constexpr std::size_t kMaskSize = 64;

  std::span<Lookup<Address>> get_group(std::size_t start) {
    return {lookups_.data() + std::min(start, lookups_.size()),
            lookups_.data() + std::min(start + kGroupSize, lookups_.size())};
  }

  /// Moves `lookup.slot` from the start of a bucket to the end of the probe and returns true, or
  /// else to the bucket's last slot.
  [[gnu::always_inline]] static bool probe_bucket(Lookup<Address>& lookup) {
    static_assert(kSlotsPerBucket<Address> <= 2);
    const FlowKey<Address>& key = lookup.request->key;
    Slot<Address>* const first_slot = lookup.slot;
    Slot<Address>* const last_slot = first_slot + (kSlotsPerBucket<Address> - 1);
    // An empty slot has a key of zeros, and is the right result for that key too.
    const auto is_first = static_cast<unsigned>(is_same_flow(first_slot->key, key));
    const auto is_last = static_cast<unsigned>(is_same_flow(last_slot->key, key));
    if (is_first + is_last != 0) [[likely]] {
      lookup.slot = last_slot - (last_slot - first_slot) * is_first;
      return true;
    }
    lookup.slot = first_slot->value.state == RecordState::kEmpty ? first_slot : last_slot;
    return last_slot->value.state == RecordState::kEmpty;
  }

  template <typename Visitor>
  [[gnu::always_inline]] void finish_lookup(const Lookup<Address>& lookup, Visitor& visit) {
    if (!visit(lookup)) [[unlikely]] {
      const auto index = static_cast<std::size_t>(&lookup - lookups_.data());
      unhandled_masks_[index / kMaskSize] |= std::uint64_t{1} << index % kMaskSize;
    }
  }

  boost::container::vector<Lookup<Address>> lookups_;
  boost::container::vector<Lookup<Address>*> unfinished_;
  /// One bit per lookup.
  boost::container::vector<std::uint64_t> unhandled_masks_;
};

/// Calls `visit` for each lookup of `batches`, and leaves in them, in their order, the lookups that
/// it has not handled. The batches take turns, so that one computes while the other's lines arrive.
template <typename Visitor, typename... Addresses>
void run_lookups(const Visitor& visit, LookupBatch<Addresses>&... batches) {
  (batches.prefetch_group(0), ...);
  (batches.probe_home_buckets(visit), ...);
  for (std::size_t bucket_count = 1;; bucket_count = kBucketsPerRound) {
    std::size_t unfinished_count = 0;
    ((unfinished_count += batches.probe_next_buckets(bucket_count, visit)), ...);
    if (unfinished_count == 0) {
      break;
    }
  }
  (batches.remove_handled_lookups(), ...);
}

}  // namespace flowring
