#pragma once

#include <algorithm>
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

  /// This and the following methods are the steps of run_lookups().
  void prefetch_first_buckets() const {
    for (const auto& lookup : get_lookups().first(std::min(lookups_.size(), kPrefetchDistance))) {
      prefetch_line(lookup.slot);
    }
  }

  /// A prefetch retires only after its page walk, so the walks overlap only as far as the reorder
  /// buffer spans this loop. Keep it short. See journal/table-layout.md.
  [[gnu::noinline]] void probe_home_buckets() {
    unfinished_.resize(lookups_.size(), boost::container::default_init);
    Lookup<Address>** unfinished_end = unfinished_.data();
    Lookup<Address>* lookup = lookups_.data();
    for (std::size_t count = lookups_.size(); count != 0; --count, ++lookup) {
      if (count > kPrefetchDistance) {
        prefetch_line(lookup[kPrefetchDistance].slot);
      }
      if (!probe_bucket(*lookup)) [[unlikely]] {
        lookup->slot += lookup->slot->get_probe_step(lookup->request->hash);
        prefetch_line(lookup->slot);
        *unfinished_end++ = lookup;
      }
    }
    unfinished_.resize(unfinished_end - unfinished_.data());
  }

  /// Advances each unfinished probe by up to `bucket_count` buckets, and prefetches the next
  /// kBucketsPerRound.
  void probe_next_buckets(std::size_t bucket_count) {
    Lookup<Address>** unfinished_end = unfinished_.data();
    for (Lookup<Address>* lookup : unfinished_) {
      std::size_t remaining_count = bucket_count;
      for (; remaining_count != 0 && !probe_bucket(*lookup); --remaining_count) {
        ++lookup->slot;
      }
      if (remaining_count == 0) {
        for (std::size_t index = 0; index < kBucketsPerRound; ++index) {
          prefetch_line(lookup->slot + index * kSlotsPerBucket<Address>);
        }
        *unfinished_end++ = lookup;
      }
    }
    unfinished_.resize(unfinished_end - unfinished_.data());
  }

  bool has_unfinished_probes() const { return !unfinished_.empty(); }

  template <typename Visitor>
  [[gnu::noinline]] void visit_lookups(Visitor visit) {
    Lookup<Address>* unhandled_end = lookups_.data();
    const Lookup<Address>* lookup = lookups_.data();
    for (std::size_t count = lookups_.size(); count != 0; --count, ++lookup) {
      if (count > kRefetchDistance) {
        prefetch_line(lookup[kRefetchDistance].slot);
        prefetch_line(&lookup[kRefetchDistance].request->sequence);
      }
      if (!visit(*lookup)) [[unlikely]] {
        *unhandled_end++ = *lookup;
      }
    }
    lookups_.resize(unhandled_end - lookups_.data());
  }

 private:
  static constexpr std::size_t kPrefetchDistance = 96;
  /// The lines of a large batch leave the first-level cache before they are visited.
  static constexpr std::size_t kRefetchDistance = 8;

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

  boost::container::vector<Lookup<Address>> lookups_;
  boost::container::vector<Lookup<Address>*> unfinished_;
};

/// Calls `bool visit(const Lookup&)` for each lookup of `batches` in order, and removes those for
/// which it returns true. It may change the slot's value. The batches take turns, so that one
/// computes while the other's lines arrive.
template <typename Visitor, typename... Addresses>
void run_lookups(const Visitor& visit, LookupBatch<Addresses>&... batches) {
  (batches.prefetch_first_buckets(), ...);
  (batches.probe_home_buckets(), ...);
  (batches.probe_next_buckets(1), ...);
  while ((batches.has_unfinished_probes() || ...)) {
    (batches.probe_next_buckets(kBucketsPerRound), ...);
  }
  (batches.visit_lookups(visit), ...);
}

}  // namespace flowring
