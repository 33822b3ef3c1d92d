#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "base/clock.h"
#include "conntrack/tracker.h"
#include "packet/request_columns.h"
#include "table/table_view.h"

// The state of a LookupBatch, and the kernels that advance it. Each kernel has a portable version
// and one for AVX-512, with equal results. See journal/decisions/vector-lookups.md.

namespace flowring {

/// A request is authorized if `now` precedes the deadlines of both tags of its table.
struct TagDeadlines {
  /// By tag.
  std::span<const TimePoint> deadlines;
  TimePoint now;

  bool is_authorized(const TableTags& tags) const {
    return now < deadlines[tags[0]] && now < deadlines[tags[1]];
  }
};

/// Selects the authorized short or expanded requests to which the batch applies
/// update_steady_record() itself. The default selects none.
struct SteadyFilter {
  std::uint32_t now_ms = 0;
  std::uint32_t min_timeout_ms = 0;
  std::array<std::uint16_t, 2> policy_generations{};
  /// If not null: the side of each request's device path, or kUnknownSide, by its index in the
  /// batch.
  const std::uint8_t* sides = nullptr;

  static constexpr std::uint8_t kUnknownSide = UINT8_MAX;

  /// True if `value` has a side generation of `generation`, and a request on `side` suits it.
  static bool matches_side(const RecordValue& value, std::uint8_t generation, bool is_reversed,
                           std::uint8_t side) {
    return value.policy_generation == generation + 1 + (side ^ static_cast<int>(is_reversed));
  }

  /// `kHasSides` requires `sides`.
  template <bool kHasSides>
  bool matches_record(const RecordValue& value, bool is_reversed, std::size_t index) const {
    return now_ms - value.last_seen_ms < min_timeout_ms &&
           ((kHasSides && matches_side(value, policy_generations[0], is_reversed, sides[index])) ||
            value.policy_generation == policy_generations[0] ||
            value.policy_generation == policy_generations[1]);
  }
};

/// What a probe needs of its request besides the id.
struct ProbeRequest {
  std::uint32_t sequence;
  std::uint8_t format;
  bool is_unauthorized;
  /// In the batch.
  std::uint16_t index;
};

/// Where the rest of a request is.
struct RequestSource {
  /// From RequestColumns::details.
  std::uint16_t detail_offset;
  std::uint16_t message_index;
};

inline constexpr std::size_t kMaxLookupCount = 2048;

/// A kernel may write a whole vector after the last element. That padding also puts the columns
/// into different cache sets.
template <typename Value>
using LookupColumn = std::array<Value, kMaxLookupCount + 72>;

struct alignas(kCacheLineSize) ProbeColumns {
  /// By the index in FlowId::words.
  std::array<LookupColumn<std::uint64_t>, 2> id_words;
  LookupColumn<ProbeRequest> requests;
  /// The bucket that each probe reads next.
  LookupColumn<Slot*> slots;
  std::size_t count = 0;
};

struct ProbeState {
  /// By ProbeRequest::index. An unanswered request ends with the result of TableView::find_slot().
  ProbeColumns all;
  /// The probes that have passed a bucket, in order.
  ProbeColumns unfinished;
  LookupColumn<RequestSource> sources;
  std::array<std::uint64_t, kMaxLookupCount / 64> unanswered_bits{};
  /// Takes the stores of the lanes that must change no record.
  Slot scratch_slot;

  void mark_unanswered(std::size_t index, Slot* slot) {
    all.slots[index] = slot;
    unanswered_bits[index / 64] |= std::uint64_t{1} << index % 64;
  }
};

struct ProbeArguments {
  /// By get_table_index().
  std::span<const TableView> tables;
  TagDeadlines tag_deadlines;
  SteadyFilter steady_filter;
};

/// Receives the hits that a kernel has not answered, those of one entry in order.
class HitHandler {
 public:
  virtual void handle_hit(std::size_t index, Slot* slot) = 0;

 protected:
  ~HitHandler() = default;
};

struct ProbeKernels {
  /// Appends `requests` to `state.all`, without their slots, and prefetches their views.
  void (*decode_requests)(ProbeState& state, const RequestColumns& requests,
                          std::span<const TableView> tables, std::uint16_t message_index);
  /// Finishes all probes, and marks those that miss as unanswered.
  void (*run_probes)(ProbeState& state, const ProbeArguments& arguments, HitHandler& handler);
};

extern const ProbeKernels kPortableProbeKernels;
/// Returns the portable kernels if the CPU lacks AVX-512.
const ProbeKernels& select_probe_kernels();

/// Applies a request that `filter` selects to its record, and passes any other to `handler`.
template <bool kHasSides>
inline void answer_hit(ProbeRequest request, Slot* slot, const SteadyFilter& filter,
                       HitHandler& handler) {
  using namespace request_format;
  const bool is_reversed = (request.format & kReversed) != 0;
  if ((request.format & (kFull | kExpanded)) != kFull && !request.is_unauthorized &&
      is_steady_sequence(slot->value, is_reversed, request.sequence) &&
      filter.matches_record<kHasSides>(slot->value, is_reversed, request.index)) [[likely]] {
    update_steady_record(slot->value, is_reversed, request.sequence, filter.now_ms);
  } else {
    handler.handle_hit(request.index, slot);
  }
}

}  // namespace flowring
