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
  /// In bytes from `id`, or 0 if the request has no remainder.
  std::uint16_t remainder_offset;
  /// As FlowKey::flags.
  std::uint8_t flags;
  bool is_ipv6;
  /// See LookupBatch::add_requests().
  bool is_authorized;
  /// `slot` was empty at the end of the probe.
  bool is_miss = false;

  bool is_reversed() const { return (flags & request_format::kReversed) != 0; }
  bool is_resent() const { return (flags & FlowKey<Ipv4Address>::kResentFlag) != 0; }
  const KeyRemainder* find_remainder() const {
    return remainder_offset == 0 ? nullptr
                                 : reinterpret_cast<const KeyRemainder*>(
                                       reinterpret_cast<const std::byte*>(id) + remainder_offset);
  }
};

/// Looks up many requests with overlapping cache misses. Not thread-safe. No entry
/// may be inserted or erased from add_requests() until the end of run_lookups().
class LookupBatch {
 public:
  /// Adds requests with consecutive tags. See get_table_index() for `tables`.
  /// `is_authorized(const FlowId&, const TableTags&)` gives Lookup::is_authorized.
  template <typename Predicate>
  [[gnu::noinline]] void add_requests(const RequestColumns& requests,
                                      std::span<const TableView> tables, std::uint32_t first_tag,
                                      Predicate is_authorized) {
    using namespace request_format;
    ::new (messages_.extend_back(1))
        Message{requests.ids, requests.sequences, requests.details, first_tag};
    Probe* probe = probes_.extend_back(requests.ids.size());
    const std::uint8_t* formats = requests.formats;
    const auto partition_count = static_cast<std::uint32_t>(tables.size() / 2);
    for (const FlowId& id : requests.ids) {
      prefetch_line(&tables[get_table_index(get_partition(id.get_hash(), partition_count), false)]);
    }
    for (const FlowId& id : requests.ids) {
      const std::uint32_t format = *formats++;
      const TableView& table = tables[get_table_index(get_partition(id.get_hash(), partition_count),
                                                      (format & kIpv6) != 0)];
      probe->bucket = table.get_home_slot(id.get_position());
      probe->format = format;
      if (!is_authorized(id, table.tags)) [[unlikely]] {
        probe->format |= kUnauthorized;
      }
      ++probe;
    }
  }

  /// Calls `bool visit(const Lookup&)` for the requests that have an entry, those of one entry in
  /// order. It may change the slot's value. If it returns false, it may be called again. Leaves the
  /// requests for which it has not returned true in get_lookups(), in order.
  template <typename Visitor>
  void run_lookups(const Visitor& visit) {
    const std::size_t count = probes_.get_size();
    probes_.extend_back(kRefetchDistance);  // Their addresses are only prefetched.
    Probe* probes = probes_.get_values().data();
    for (const Message& message : messages_.get_values()) {
      prefetch_home_buckets(message, probes);
      probes += message.ids.size();
    }
    lookup_end_ = lookups_.extend_back(count);
    unfinished_end_ = unfinished_.extend_back(count);
    probes = probes_.get_values().data();
    for (Message& message : messages_.get_values()) {
      probe_home_buckets(message, probes, visit);
      probes += message.ids.size();
    }
    lookups_.truncate_at(lookup_end_);
    unfinished_.truncate_at(unfinished_end_);
    messages_.clear();
    probes_.clear();
    if (!unfinished_.is_empty()) {
      while (!unfinished_.is_empty()) {
        probe_next_buckets();
      }
      visit_lookups(visit);
    }
  }

  /// The last step of run_lookups(), which may be repeated.
  template <typename Visitor>
  [[gnu::noinline, gnu::flatten]] void visit_lookups(Visitor visit) {
    Lookup* unhandled_end = lookups_.get_values().data();
    for (const Lookup& lookup : lookups_.get_values()) {
      if (lookup.slot->is_empty() || !visit(lookup)) {
        *unhandled_end++ = lookup;
      }
    }
    lookups_.truncate_at(unhandled_end);
  }

  std::span<const Lookup> get_lookups() const { return lookups_.get_values(); }
  /// Calls `predicate` once for each of get_lookups(), in order.
  template <typename Predicate>
  void erase_lookups(const Predicate& predicate) {
    lookups_.erase_if(predicate);
  }
  void clear() { lookups_.clear(); }

 private:
  struct Message {
    std::span<const FlowId> ids;
    const std::uint32_t* sequences;
    /// Of the next full request.
    const std::uint8_t* details;
    std::uint32_t first_tag;
  };

  /// What the lookup of most requests needs besides the id.
  struct Probe {
    Slot* bucket;
    std::uint32_t sequence;
    std::uint32_t format;
  };

  /// A bit of Probe::format.
  static constexpr std::uint32_t kUnauthorized = 0x100;
  /// The lines of a large batch leave the first-level cache before they are probed.
  static constexpr std::size_t kRefetchDistance = 8;

  /// Also reads the sequences. A prefetch retires only after its page walk, so the walks overlap
  /// only as far as the reorder buffer spans this loop. Keep it short. See journal/table-layout.md.
  [[gnu::noinline]] static void prefetch_home_buckets(const Message& message, Probe* probes) {
    using request_format::kHasSequence;
    const auto* sequence_end = reinterpret_cast<const std::byte*>(message.sequences);
    for (Probe& probe : std::span(probes, message.ids.size())) {
      prefetch_line(probe.bucket);
      static_assert(kHasSequence == sizeof probe.sequence);
      const std::uint32_t size = probe.format & kHasSequence;
      sequence_end += size;
      probe.sequence =
          reinterpret_cast<const std::uint32_t*>(sequence_end)[-1] * (size / kHasSequence);
    }
  }

  template <typename Visitor>
  [[gnu::noinline, gnu::flatten]] void probe_home_buckets(Message& message, const Probe* probe,
                                                          const Visitor& visit) {
    using namespace request_format;
    for (const FlowId& id : message.ids) {
      prefetch_line(probe[kRefetchDistance].bucket);
      const __m128i id_block = load_id(id);
      Slot* const slot = select_slot(probe->bucket, id_block);
      const std::uint32_t format = probe->format;
      if ((format & (kFull | kUnauthorized)) != 0 || !holds_id(*slot, id_block) ||
          !visit(make_lookup(message, id, slot, probe->sequence, format & ~kUnauthorized)))
          [[unlikely]] {
        add_lookup(message, id, *probe, slot, visit);
      }
      ++probe;
    }
  }

  /// Omits the details of a full request.
  static Lookup make_lookup(const Message& message, const FlowId& id, Slot* slot,
                            std::uint32_t sequence, std::uint32_t format) {
    return {&id,
            slot,
            sequence,
            static_cast<std::uint32_t>(message.first_tag + (&id - message.ids.data())),
            0,
            static_cast<std::uint8_t>(format & request_format::kReversed),
            (format & request_format::kIpv6) != 0,
            (format & kUnauthorized) == 0};
  }

  /// `slot` is the result of select_slot() for the home bucket.
  template <typename Visitor>
  [[gnu::noinline, gnu::flatten]] void add_lookup(Message& message, const FlowId& id,
                                                  const Probe& probe, Slot* slot,
                                                  const Visitor& visit) {
    using namespace request_format;
    const std::uint32_t format = probe.format;
    Lookup& lookup =
        *::new (lookup_end_) Lookup(make_lookup(message, id, slot, probe.sequence, format));
    // Branch-free. A short request reads its own id in place of the flags, and discards it.
    const std::size_t is_full = format / kFull & 1U;
    const std::size_t has_remainder = is_full & format / kIpv6;
    const auto* id_bytes = reinterpret_cast<const std::uint8_t*>(&id);
    const std::size_t offset = (message.details - id_bytes) * is_full;
    lookup.flags ^= (lookup.flags ^ id_bytes[offset]) * is_full;
    lookup.remainder_offset = (offset + 1) * has_remainder;
    message.details += is_full + has_remainder * sizeof(KeyRemainder);
    if (!holds_id(*slot, load_id(id))) {
      ++lookup_end_;
      unfinished_end_ = advance_probe(lookup, probe.bucket, false, unfinished_end_);
    } else if (!visit(lookup)) {
      ++lookup_end_;
    }
  }

  /// Unless `is_found`, moves `lookup.slot` from the last slot of `bucket` to its first empty one,
  /// or else to the next bucket, and then appends the lookup at `unfinished_end`. Returns the new
  /// end. Branch-free.
  static Lookup** advance_probe(Lookup& lookup, const Slot* bucket, bool is_found,
                                Lookup** unfinished_end) {
    const std::ptrdiff_t is_missing = is_found ? 0 : 1;
    const std::ptrdiff_t continues = is_missing & (bucket[1].is_empty() ? 0 : 1);
    lookup.is_miss = !is_found;
    lookup.slot += continues - (is_missing & (bucket[0].is_empty() ? 1 : 0));
    prefetch_line(lookup.slot);
    prefetch_line(lookup.slot + continues * kSlotsPerBucket);
    *unfinished_end = &lookup;
    return unfinished_end + continues;
  }

  /// Advances each unfinished probe by one bucket.
  void probe_next_buckets() {
    Lookup** unfinished_end = unfinished_.get_values().data();
    for (Lookup* lookup : unfinished_.get_values()) {
      const __m128i id = load_id(*lookup->id);
      Slot* const bucket = lookup->slot;
      lookup->slot = select_slot(bucket, id);
      unfinished_end = advance_probe(*lookup, bucket, holds_id(*lookup->slot, id), unfinished_end);
    }
    unfinished_.truncate_at(unfinished_end);
  }

  static __m128i load_id(const FlowId& id) {
    return _mm_loadu_si128(reinterpret_cast<const __m128i_u*>(&id));
  }
  /// An empty slot has an id of zeros, and is the right result for that id too.
  static bool holds_id(const Slot& slot, __m128i id) {
    const __m128i difference = id ^ _mm_load_si128(reinterpret_cast<const __m128i*>(&slot));
    return _mm_testz_si128(difference, difference) != 0;
  }
  /// Returns the first slot of `bucket` if it holds `id`, and else the second.
  static Slot* select_slot(Slot* bucket, __m128i id) {
    static_assert(kSlotsPerBucket == 2);
    return bucket + (holds_id(*bucket, id) ? 0 : 1);
  }

  Fifo<Message> messages_;
  Fifo<Probe> probes_;
  Fifo<Lookup> lookups_;
  Fifo<Lookup*> unfinished_;
  /// The ends of those two during run_lookups().
  Lookup* lookup_end_ = nullptr;
  Lookup** unfinished_end_ = nullptr;
};

}  // namespace flowring
