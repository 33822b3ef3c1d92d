#pragma once

#include <algorithm>
#include <cstdint>
#include <span>

#include "base/fifo.h"
#include "base/prefetch.h"
#include "packet/request_columns.h"
#include "table/table_view.h"

namespace flowring {

/// A decoded request. It points into its message.
struct Lookup {
  const FlowId* id;
  /// The probe's position, and finally the result of TableView::find_slot().
  Slot* slot;
  std::uint32_t sequence;
  /// For the caller.
  std::uint32_t tag;
  TableTags table_tags;
  /// As FlowKey::flags.
  std::uint8_t flags;
  bool is_ipv6;
  /// In bytes from `id`, or 0 if the request has no remainder.
  std::uint16_t remainder_offset;

  bool is_reversed() const { return (flags & request_format::kReversed) != 0; }
  bool is_resent() const { return (flags & FlowKey<Ipv4Address>::kResentFlag) != 0; }
  const KeyRemainder* find_remainder() const {
    return remainder_offset == 0 ? nullptr
                                 : reinterpret_cast<const KeyRemainder*>(
                                       reinterpret_cast<const std::byte*>(id) + remainder_offset);
  }
};

/// The buckets that a long probe loads at once, after its first two.
inline constexpr std::size_t kBucketsPerRound = 3;

/// Looks up many requests with overlapping cache misses. Not thread-safe. No entry
/// may be inserted or erased from add_requests() until the end of run_lookups().
class LookupBatch {
 public:
  /// Adds lookups with consecutive tags, and returns them. See get_table_index() for `tables`.
  [[gnu::noinline]] std::span<Lookup> add_requests(RequestColumns requests,
                                                   std::span<const TableView> tables,
                                                   std::uint32_t first_tag) {
    using namespace request_format;
    const std::span added(lookups_.extend_back(requests.ids.size()), requests.ids.size());
    const auto partition_count = static_cast<std::uint32_t>(tables.size() / 2);
    for (const FlowId& id : requests.ids) {
      prefetch_line(&tables[get_table_index(get_partition(id.get_hash(), partition_count), false)]);
    }
    Lookup* lookup = added.data();
    for (const FlowId& id : requests.ids) {
      const unsigned format = *requests.formats++;
      const bool is_ipv6 = (format & kIpv6) != 0;
      const std::uint32_t has_sequence = format / kHasSequence & 1U;
      requests.sequences += has_sequence;
      const TableView& table =
          tables[get_table_index(get_partition(id.get_hash(), partition_count), is_ipv6)];
      *lookup = {.id = &id,
                 .slot = table.get_home_slot(id.get_position()),
                 .sequence = requests.sequences[-1] & -has_sequence,
                 .tag = first_tag++,
                 .table_tags = table.tags,
                 .flags = static_cast<std::uint8_t>(format & kReversed),
                 .is_ipv6 = is_ipv6,
                 .remainder_offset = 0};
      if ((format & kFull) != 0) [[unlikely]] {
        lookup->flags = *requests.details++;
        lookup->remainder_offset =
            (requests.details - reinterpret_cast<const std::uint8_t*>(&id)) * (format & kIpv6);
        requests.details += sizeof(KeyRemainder) * (format & kIpv6);
      }
      ++lookup;
    }
    return added;
  }

  /// Calls `bool visit(const Lookup&)` for each lookup in order, and removes those for which it
  /// returns true. It may change the slot's value.
  template <typename Visitor>
  void run_lookups(const Visitor& visit) {
    prefetch_first_buckets();
    probe_home_buckets();
    probe_next_buckets(1);
    while (!unfinished_.is_empty()) {
      probe_next_buckets(kBucketsPerRound);
    }
    visit_lookups(visit);
  }

  /// The last step of run_lookups(), which may be repeated.
  template <typename Visitor>
  [[gnu::noinline]] void visit_lookups(Visitor visit) {
    Lookup* unhandled_end = lookups_.get_values().data();
    const Lookup* lookup = lookups_.get_values().data();
    for (std::size_t count = lookups_.get_size(); count != 0; --count, ++lookup) {
      if (count > kRefetchDistance) {
        prefetch_line(lookup[kRefetchDistance].slot);
      }
      if (!visit(*lookup)) [[unlikely]] {
        *unhandled_end++ = *lookup;
      }
    }
    lookups_.truncate_at(unhandled_end);
  }

  std::span<const Lookup> get_lookups() const { return lookups_.get_values(); }
  void clear() { lookups_.clear(); }

 private:
  void prefetch_first_buckets() const {
    for (const auto& lookup :
         get_lookups().first(std::min(lookups_.get_size(), kPrefetchDistance))) {
      prefetch_line(lookup.slot);
    }
  }

  /// A prefetch retires only after its page walk, so the walks overlap only as far as the reorder
  /// buffer spans this loop. Keep it short. See journal/table-layout.md.
  [[gnu::noinline]] void probe_home_buckets() {
    Lookup** unfinished_end = unfinished_.extend_back(lookups_.get_size());
    Lookup* lookup = lookups_.get_values().data();
    for (std::size_t count = lookups_.get_size(); count != 0; --count, ++lookup) {
      if (count > kPrefetchDistance) {
        prefetch_line(lookup[kPrefetchDistance].slot);
      }
      if (!probe_bucket(*lookup)) [[unlikely]] {
        prefetch_line(++lookup->slot);
        *unfinished_end++ = lookup;
      }
    }
    unfinished_.truncate_at(unfinished_end);
  }

  /// Advances each unfinished probe by up to `bucket_count` buckets, and prefetches the next
  /// kBucketsPerRound.
  void probe_next_buckets(std::size_t bucket_count) {
    Lookup** unfinished_end = unfinished_.get_values().data();
    for (Lookup* lookup : unfinished_.get_values()) {
      std::size_t remaining_count = bucket_count;
      for (; remaining_count != 0 && !probe_bucket(*lookup); --remaining_count) {
        ++lookup->slot;
      }
      if (remaining_count == 0) {
        for (std::size_t index = 0; index < kBucketsPerRound; ++index) {
          prefetch_line(lookup->slot + index * kSlotsPerBucket);
        }
        *unfinished_end++ = lookup;
      }
    }
    unfinished_.truncate_at(unfinished_end);
  }

  static constexpr std::size_t kPrefetchDistance = 96;
  /// The lines of a large batch leave the first-level cache before they are visited.
  static constexpr std::size_t kRefetchDistance = 8;

  /// Moves `lookup.slot` from the start of a bucket to the end of the probe and returns true, or
  /// else to the bucket's last slot.
  [[gnu::always_inline]] static bool probe_bucket(Lookup& lookup) {
    static_assert(kSlotsPerBucket == 2);
    const auto id = _mm_loadu_si128(reinterpret_cast<const __m128i_u*>(lookup.id));
    const auto holds_id = [&](const Slot* slot) {
      const __m128i difference = id ^ _mm_load_si128(reinterpret_cast<const __m128i*>(slot));
      return static_cast<unsigned>(_mm_testz_si128(difference, difference));
    };
    Slot* const first_slot = lookup.slot;
    Slot* const last_slot = first_slot + (kSlotsPerBucket - 1);
    // An empty slot has an id of zeros, and is the right result for that id too.
    const auto is_first = holds_id(first_slot);
    const auto is_last = holds_id(last_slot);
    if (is_first + is_last != 0) [[likely]] {
      lookup.slot = last_slot - (last_slot - first_slot) * is_first;
      return true;
    }
    lookup.slot = first_slot->is_empty() ? first_slot : last_slot;
    return last_slot->is_empty();
  }

  Fifo<Lookup> lookups_;
  Fifo<Lookup*> unfinished_;
};

}  // namespace flowring
