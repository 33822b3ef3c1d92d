#include <algorithm>
#include <bit>
#include <cstddef>
#include <utility>

#include "table/probe_kernels.h"

// GCC 12 warns about the deliberately undefined operands inside its own AVX-512 intrinsics.
#pragma GCC diagnostic ignored "-Wuninitialized"
#ifndef __clang__
#pragma GCC diagnostic ignored "-Wmaybe-uninitialized"
#endif

#define FLOWRING_AVX512 __attribute__((target("avx512f,avx512bw,avx512cd,avx512dq,avx512vl")))
#define FLOWRING_AVX512_INLINE FLOWRING_AVX512 __attribute__((always_inline)) inline

namespace flowring {
namespace {

using namespace request_format;

/// One word of each request of a group.
using Words = std::uint64_t __attribute__((vector_size(64)));
using LaneMask = __mmask8;

constexpr std::size_t kLaneCount = 8;
constexpr Words kLaneIndexes = {0, 1, 2, 3, 4, 5, 6, 7};
/// The portable kernels take fewer instructions for fewer requests.
constexpr std::size_t kMinRequestCount = 3;

// The positions of fields within the word of a ProbeRequest, and the second of a RecordValue.
constexpr unsigned kFormatShift = 8 * offsetof(ProbeRequest, format);
constexpr unsigned kUnauthorizedShift = 8 * offsetof(ProbeRequest, is_unauthorized);
constexpr unsigned kIndexShift = 8 * offsetof(ProbeRequest, index);
/// The byte of the bit field `state`. It is 0 only in an empty slot.
constexpr unsigned kStateShift = 8 * (offsetof(RecordValue, shared_flags) - 1) - 64;
constexpr unsigned kLocalFlagsShift = 8 * offsetof(RecordValue, local_flags) - 64;
constexpr unsigned kGenerationShift = 8 * offsetof(RecordValue, policy_generation) - 64;
constexpr std::uint64_t kLowHalf = UINT32_MAX;
static_assert(offsetof(ProbeRequest, sequence) == 0 && offsetof(RecordValue, max_ack) == 0 &&
              offsetof(RecordValue, last_seen_ms) == 8 && kGenerationShift == 56 &&
              offsetof(TableView, bucket_count) == 8 && offsetof(TableView, tags) == 12 &&
              offsetof(RequestSource, message_index) == 2 && kSlotsPerBucket == 2);

FLOWRING_AVX512_INLINE __m512i to_vector(Words words) { return reinterpret_cast<__m512i>(words); }
FLOWRING_AVX512_INLINE Words to_words(__m512i vector) { return reinterpret_cast<Words>(vector); }
FLOWRING_AVX512_INLINE Words broadcast_word(std::uint64_t word) { return Words{} + word; }
FLOWRING_AVX512_INLINE Words load_words(const void* address) {
  return to_words(_mm512_loadu_si512(address));
}
/// Reads only `lanes`. The others are 0.
FLOWRING_AVX512_INLINE Words load_words(const void* address, LaneMask lanes) {
  return to_words(_mm512_maskz_loadu_epi64(lanes, address));
}
FLOWRING_AVX512_INLINE void store_words(void* address, Words words) {
  _mm512_storeu_si512(address, to_vector(words));
  // Otherwise GCC replaces each later load of one word by two instructions that extract it.
  asm("" : "+m"(*static_cast<__m512i_u*>(address)));
}
FLOWRING_AVX512_INLINE Words select_words(LaneMask mask, Words if_set, Words if_clear) {
  return to_words(_mm512_mask_blend_epi64(mask, to_vector(if_clear), to_vector(if_set)));
}
/// Moves `lanes` to the front.
FLOWRING_AVX512_INLINE Words compress_words(LaneMask lanes, Words words) {
  return to_words(_mm512_mask_compress_epi64(to_vector(words), lanes, to_vector(words)));
}
/// Returns the words at `offset`, `offset` + 2 and so on, of `first` followed by `second`.
FLOWRING_AVX512_INLINE Words deinterleave_words(Words first, Words second, unsigned offset) {
  return to_words(_mm512_permutex2var_epi64(to_vector(first), to_vector(2 * kLaneIndexes + offset),
                                            to_vector(second)));
}

// Each returns a subset of `lanes`.
FLOWRING_AVX512_INLINE LaneMask find_equal(LaneMask lanes, Words left, Words right) {
  return _mm512_mask_cmpeq_epu64_mask(lanes, to_vector(left), to_vector(right));
}
FLOWRING_AVX512_INLINE LaneMask find_less(LaneMask lanes, Words left, Words right) {
  return _mm512_mask_cmplt_epu64_mask(lanes, to_vector(left), to_vector(right));
}
FLOWRING_AVX512_INLINE LaneMask find_any_bit(LaneMask lanes, Words words, std::uint64_t bits) {
  return _mm512_mask_test_epi64_mask(lanes, to_vector(words), to_vector(broadcast_word(bits)));
}
FLOWRING_AVX512_INLINE LaneMask find_no_bit(LaneMask lanes, Words words, std::uint64_t bits) {
  return _mm512_mask_testn_epi64_mask(lanes, to_vector(words), to_vector(broadcast_word(bits)));
}

/// Returns the lanes of the group that starts at `first`, of `count` requests in all.
LaneMask get_used_lanes(std::size_t first, std::size_t count) {
  return _bzhi_u32(UINT8_MAX, std::min(count - first, kLaneCount));
}

/// Returns the address of the view of each id's IPv4 table.
FLOWRING_AVX512_INLINE Words locate_views(std::span<const TableView> tables, Words first_words) {
  return (first_words >> 48U & (tables.size() / 2 - 1)) * (2 * sizeof(TableView)) +
         reinterpret_cast<std::uintptr_t>(tables.data());
}

template <typename Value>
void prefetch_group(Value* const* addresses) {
#pragma GCC unroll 8
  for (std::size_t lane = 0; lane < kLaneCount; ++lane) {
    prefetch_line(addresses[lane]);
  }
}

FLOWRING_AVX512 void decode_requests(ProbeState& state, const RequestColumns& requests,
                                     std::span<const TableView> tables,
                                     std::uint16_t message_index) {
  const auto [ids, all_formats, first_sequence, details] = requests;
  if (ids.size() < kMinRequestCount) {
    return kPortableProbeKernels.decode_requests(state, requests, tables, message_index);
  }
  ProbeColumns& probes = state.all;
  const std::size_t first_index = probes.count;
  probes.count += ids.size();
  const std::uint32_t* next_sequence = first_sequence;
  std::uint32_t source = std::uint32_t{message_index} << 16U;
  for (std::size_t first = 0; first < ids.size(); first += kLaneCount) {
    const std::size_t index = first_index + first;
    const LaneMask lanes = get_used_lanes(first, ids.size());
    const unsigned word_lanes = _bzhi_u32(UINT16_MAX, 2 * std::popcount(lanes));
    const Words low_ids = load_words(&ids[first], word_lanes);
    const Words high_ids = load_words(&ids[first] + kLaneCount / 2, word_lanes >> kLaneCount);
    const Words first_words = deinterleave_words(low_ids, high_ids, 0);
    store_words(&probes.id_words[0][index], first_words);
    store_words(&probes.id_words[1][index], deinterleave_words(low_ids, high_ids, 1));
    alignas(kCacheLineSize) std::array<const TableView*, kLaneCount> views;
    store_words(views.data(), locate_views(tables, first_words));

    const __m128i format_bytes = _mm_maskz_loadu_epi8(lanes, all_formats + first);
    const Words formats = to_words(_mm512_cvtepu8_epi64(format_bytes));
    const LaneMask has_sequence = find_any_bit(lanes, formats, kHasSequence);
    const int sequence_count = std::popcount(has_sequence);
    const Words sequences = to_words(_mm512_cvtepu32_epi64(_mm256_maskz_expand_epi32(
        has_sequence,
        _mm256_maskz_loadu_epi32(_bzhi_u32(UINT8_MAX, sequence_count), next_sequence))));
    next_sequence += sequence_count;
    store_words(&probes.requests[index],
                sequences | formats << kFormatShift | (kLaneIndexes + index) << kIndexShift);

    // The product has the prefix sums of the bytes.
    const std::uint64_t detail_ends = get_detail_sizes(_mm_cvtsi128_si64(format_bytes)) * kEachByte;
    _mm256_storeu_epi32(
        &state.sources[index],
        _mm256_add_epi32(
            _mm256_cvtepu8_epi32(_mm_cvtsi64_si128(static_cast<std::int64_t>(detail_ends << 8U))),
            _mm256_set1_epi32(static_cast<int>(source))));
    source += detail_ends >> 56U;
    prefetch_group(views.data());
  }
}

/// Runs the probes of one batch, a group at a time.
class GroupProber {
 public:
  FLOWRING_AVX512_INLINE GroupProber(ProbeState& state, const ProbeArguments& arguments,
                                     HitHandler& handler)
      : state_(state), arguments_(arguments), handler_(handler) {
    const auto [deadlines, now] = arguments.tag_deadlines;
    const std::size_t count = std::min<std::size_t>(deadlines.size(), 64);
    for (std::size_t first = 0; first < count; first += kLaneCount) {
      const LaneMask lanes = get_used_lanes(first, count);
      const std::uint64_t is_valid =
          _mm512_mask_cmplt_epi64_mask(lanes, _mm512_set1_epi64(now.time_since_epoch().count()),
                                       to_vector(load_words(&deadlines[first], lanes)));
      valid_tag_bits_ |= is_valid << first;
    }
  }

  /// Sets and prefetches the home buckets of the group of `state_.all` that starts at `first`.
  FLOWRING_AVX512_INLINE void find_home_buckets(std::size_t first, LaneMask lanes) {
    ProbeColumns& probes = state_.all;
    alignas(kCacheLineSize) std::array<const TableView*, kLaneCount> views;
    store_words(views.data(),
                locate_views(arguments_.tables, load_words(&probes.id_words[0][first], lanes)) +
                    (load_words(&probes.requests[first], lanes) >> kFormatShift & kIpv6) *
                        sizeof(TableView));
    const Words low_views = load_views(views.data());
    const Words high_views = load_views(views.data() + kLaneCount / 2);
    const Words counts_and_tags = deinterleave_words(low_views, high_views, 1);
    const Words positions = load_words(&probes.id_words[0][first], lanes) >> 16U;
    const Words bucket_indexes =
        to_words(_mm512_mul_epu32(to_vector(positions), to_vector(counts_and_tags))) >> 32U;
    store_words(&probes.slots[first],
                deinterleave_words(low_views, high_views, 0) + bucket_indexes * kCacheLineSize);
    prefetch_group(&probes.slots[first]);
    const Words is_valid = broadcast_word(valid_tag_bits_);
    const __m512i are_valid =
        _mm512_srlv_epi64(to_vector(is_valid), to_vector(counts_and_tags >> 32U & UINT16_MAX)) &
        _mm512_srlv_epi64(to_vector(is_valid), to_vector(counts_and_tags >> 48U));
    for (unsigned rest = find_no_bit(lanes, to_words(are_valid), 1); rest != 0; rest &= rest - 1) {
      const int lane = std::countr_zero(rest);
      probes.requests[first + lane].is_unauthorized |=
          !arguments_.tag_deadlines.is_authorized(views[lane]->tags);
    }
  }

  /// Advances the group of `probes` that starts at `first` by one bucket. Stores its unfinished
  /// probes from `unfinished_count` on, and returns the new count.
  FLOWRING_AVX512_INLINE std::size_t probe_buckets(const ProbeColumns& probes, std::size_t first,
                                                   LaneMask lanes, std::size_t unfinished_count) {
    const BucketWords bucket = load_buckets(&probes.slots[first]);
    const Words addresses = load_words(&probes.slots[first]);
    const Words first_words = load_words(&probes.id_words[0][first]);
    const Words second_words = load_words(&probes.id_words[1][first]);
    const Words requests = load_words(&probes.requests[first]);
    const LaneMask is_first =
        find_equal(find_equal(lanes, bucket.words[0], first_words), bucket.words[1], second_words);
    const LaneMask is_hit = is_first | find_equal(find_equal(lanes, bucket.words[4], first_words),
                                                  bucket.words[5], second_words);
    constexpr std::uint64_t kStateBits = std::uint64_t{UINT8_MAX} << kStateShift;
    const LaneMask continues = find_any_bit(lanes & ~is_hit, bucket.words[7], kStateBits);
    const Words slots = select_words(is_first | find_no_bit(lanes, bucket.words[3], kStateBits),
                                     addresses, addresses + sizeof(Slot));
    // A later request of the same record must see the result of the first.
    const LaneMask is_unique =
        find_no_bit(is_hit, to_words(_mm512_conflict_epi64(to_vector(slots))), UINT8_MAX);
    const LaneMask is_answered = update_steady_records(
        is_unique, requests, slots, select_words(is_first, bucket.words[2], bucket.words[6]),
        select_words(is_first, bucket.words[3], bucket.words[7]));

    ProbeColumns& unfinished = state_.unfinished;
    store_words(&unfinished.id_words[0][unfinished_count], compress_words(continues, first_words));
    store_words(&unfinished.id_words[1][unfinished_count], compress_words(continues, second_words));
    store_words(&unfinished.requests[unfinished_count], compress_words(continues, requests));
    // The other lanes keep cached addresses, so the prefetches need no branch.
    const Words next_buckets =
        compress_words(continues, select_words(continues, addresses + kCacheLineSize, addresses));
    store_words(&unfinished.slots[unfinished_count], next_buckets);
    prefetch_line(std::bit_cast<const void*>(std::uint64_t{next_buckets[0]}));
    prefetch_line(std::bit_cast<const void*>(std::uint64_t{next_buckets[1]}));
    if (const LaneMask others = lanes & ~(is_answered | continues); others != 0) [[unlikely]] {
      finish_probes(others, is_hit, requests, slots);
    }
    return unfinished_count + std::popcount(continues);
  }

 private:
  /// By their index in a bucket.
  struct BucketWords {
    Words words[kLaneCount];  // NOLINT(*-avoid-c-arrays): std::array drops the vector attribute.
  };

  /// Returns four views.
  FLOWRING_AVX512_INLINE static Words load_views(const TableView* const* views) {
    const auto load_view = [&](int index) {
      return _mm_loadu_si128(reinterpret_cast<const __m128i_u*>(views[index]));
    };
    const __m512i pair = _mm512_castsi256_si512(_mm256_set_m128i(load_view(1), load_view(0)));
    return to_words(_mm512_inserti32x4(_mm512_inserti32x4(pair, load_view(2), 2), load_view(3), 3));
  }

  /// Transposes the buckets of a group.
  FLOWRING_AVX512_INLINE static BucketWords load_buckets(Slot* const* buckets) {
    BucketWords result;
#pragma GCC unroll 8
    for (std::size_t lane = 0; lane < kLaneCount; ++lane) {
      result.words[lane] = load_words(buckets[lane]);
    }
#pragma GCC unroll 3
    for (int step = 0; step < 3; ++step) {
      const BucketWords input = result;
#pragma GCC unroll 8
      for (unsigned row = 0; row < kLaneCount; ++row) {
        result.words[row] = deinterleave_words(input.words[2 * row % kLaneCount],
                                               input.words[2 * row % kLaneCount + 1], row / 4);
      }
    }
    return result;
  }

  /// As answer_hit(), without the handler. `acks` and `fields` are the words of each RecordValue.
  /// Returns the lanes that it has answered.
  FLOWRING_AVX512_INLINE LaneMask update_steady_records(LaneMask lanes, Words requests, Words slots,
                                                        Words acks, Words fields) {
    const SteadyFilter& filter = arguments_.steady_filter;
    const auto to_field = [](std::uint64_t flags) { return flags << kLocalFlagsShift; };
    const LaneMask is_reversed =
        find_any_bit(UINT8_MAX, requests, std::uint64_t{kReversed} << kFormatShift);
    const Words ack_shifts = select_words(is_reversed, broadcast_word(32), Words{});
    const Words max_acks = acks >> ack_shifts;
    const Words differences = (max_acks ^ requests) & kLowHalf;
    const Words range_sizes =
        select_words(find_any_bit(UINT8_MAX, fields, to_field(RecordValue::kFixedAckFlag)),
                     broadcast_word(get_ack_range_size(RecordValue::kFixedAckFlag)),
                     broadcast_word(get_ack_range_size(0)));
    const Words expanded_as_full = requests / (kExpanded / kFull) & std::uint64_t{kFull}
                                                                        << kFormatShift;
    lanes = find_no_bit(lanes, requests & ~expanded_as_full,
                        std::uint64_t{kFull} << kFormatShift | 1ULL << kUnauthorizedShift);
    lanes = find_no_bit(lanes, fields ^ to_field(RecordValue::kSteadyFlag),
                        to_field(RecordValue::kSteadyFlag | RecordValue::kDirtyFlag));
    lanes = find_less(lanes, differences, range_sizes);
    lanes = find_less(lanes, (filter.now_ms - fields) & kLowHalf,
                      broadcast_word(filter.min_timeout_ms));
    const Words generations = fields >> kGenerationShift;
    lanes = find_equal(lanes, generations, broadcast_word(filter.policy_generations[0])) |
            find_equal(lanes, generations, broadcast_word(filter.policy_generations[1]));

    const LaneMask is_current = find_no_bit(UINT8_MAX, requests - max_acks, 1U << 31U);
    const auto get_current_flag = [&](bool direction) {
      return to_field(select_direction_bit(tcp_flags::kAckCurrentPair, direction));
    };
    const Words current_flags = select_words(is_reversed, broadcast_word(get_current_flag(true)),
                                             broadcast_word(get_current_flag(false)));
    fields = (fields & ~kLowHalf) | filter.now_ms;
    store_values(
        select_words(lanes, slots,
                     broadcast_word(reinterpret_cast<std::uintptr_t>(&state_.scratch_slot))),
        select_words(is_current, acks ^ differences << ack_shifts, acks),
        select_words(is_current, fields | current_flags, fields));
    return lanes;
  }

  FLOWRING_AVX512_INLINE static void store_values(Words addresses, Words acks, Words fields) {
    alignas(kCacheLineSize) std::array<Slot*, kLaneCount> slots;
    store_words(slots.data(), addresses);
#pragma GCC unroll 2
    for (std::size_t parity = 0; parity < 2; ++parity) {
      const __m512i values = parity == 0
                                 ? _mm512_unpacklo_epi64(to_vector(acks), to_vector(fields))
                                 : _mm512_unpackhi_epi64(to_vector(acks), to_vector(fields));
      const auto store_value = [&](std::size_t index, __m128i value) {
        _mm_store_si128(reinterpret_cast<__m128i*>(&slots[2 * index + parity]->value), value);
      };
      store_value(0, _mm512_castsi512_si128(values));
      store_value(1, _mm512_extracti32x4_epi32(values, 1));
      store_value(2, _mm512_extracti32x4_epi32(values, 2));
      store_value(3, _mm512_extracti32x4_epi32(values, 3));
    }
  }

  FLOWRING_AVX512_INLINE void finish_probes(unsigned lanes, unsigned is_hit, Words request_words,
                                            Words addresses) {
    alignas(kCacheLineSize) std::array<ProbeRequest, kLaneCount> requests;
    alignas(kCacheLineSize) std::array<Slot*, kLaneCount> slots;
    store_words(requests.data(), request_words);
    store_words(slots.data(), addresses);
    for (unsigned rest = lanes & ~is_hit; rest != 0; rest &= rest - 1) {
      const int lane = std::countr_zero(rest);
      state_.mark_unanswered(requests[lane].index, slots[lane]);
    }
    for (unsigned rest = lanes & is_hit; rest != 0; rest &= rest - 1) {
      const int lane = std::countr_zero(rest);
      answer_hit<false>(requests[lane], slots[lane], arguments_.steady_filter, handler_);
    }
  }

  ProbeState& state_;
  const ProbeArguments arguments_;
  HitHandler& handler_;
  /// A bit for each of the first 64 tags whose deadline has not passed.
  std::uint64_t valid_tag_bits_ = 0;
};

FLOWRING_AVX512 void run_probes(ProbeState& state, const ProbeArguments& arguments,
                                HitHandler& handler) {
  std::size_t count = state.all.count;
  if (count < kMinRequestCount || arguments.steady_filter.sides != nullptr) {
    return kPortableProbeKernels.run_probes(state, arguments, handler);
  }
  GroupProber prober(state, arguments, handler);
  // This loop is short enough to run behind its own page walks. The next one is not.
  for (std::size_t first = 0; first < count; first += kLaneCount) {
    prober.find_home_buckets(first, get_used_lanes(first, count));
  }
  std::size_t unfinished_count = 0;
  for (std::size_t first = 0; first < count; first += kLaneCount) {
    if (first + kLaneCount < count) {  // Its lines may have left the first-level cache.
      prefetch_group(&state.all.slots[first + kLaneCount]);
    }
    unfinished_count =
        prober.probe_buckets(state.all, first, get_used_lanes(first, count), unfinished_count);
  }
  while (unfinished_count != 0) {
    count = std::exchange(unfinished_count, 0);
    // The unused lanes of the last group must be readable.
    std::fill_n(&state.unfinished.slots[count], kLaneCount, TableView::empty_slots.data());
    for (const Slot* bucket : std::span(state.unfinished.slots).first(count)) {
      prefetch_line(bucket);
      prefetch_line(bucket + kSlotsPerBucket);
    }
    for (std::size_t first = 0; first < count; first += kLaneCount) {
      unfinished_count = prober.probe_buckets(state.unfinished, first, get_used_lanes(first, count),
                                              unfinished_count);
    }
  }
}

}  // namespace

const ProbeKernels& select_probe_kernels() {
  static constexpr ProbeKernels kKernels{decode_requests, run_probes};
  return __builtin_cpu_supports("avx512bw") && __builtin_cpu_supports("avx512cd") &&
                 __builtin_cpu_supports("avx512dq") && __builtin_cpu_supports("avx512vl")
             ? kKernels
             : kPortableProbeKernels;
}

}  // namespace flowring
