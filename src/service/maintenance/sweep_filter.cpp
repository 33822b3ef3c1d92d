#include "service/maintenance/sweep_filter.h"

#include <immintrin.h>

#include <algorithm>
#include <bit>

#include "base/prefetch.h"

namespace flowring {
namespace {

/// A RecordValue as four words, the last of which has its state and its flags.
using ValueWords = std::array<std::uint32_t, 4>;
static_assert(offsetof(RecordValue, shared_flags) == 13 &&
              offsetof(RecordValue, local_flags) == 14);

/// The bits of that word that compute_min_idle_ms() reads.
constexpr std::uint32_t kIndexMask = 0x1FU | RecordValue::kExactAgeFlag << 8U |
                                     (tcp_flags::kAcksSaved | RecordValue::kRestartedTimerFlag |
                                      RecordValue::kSteadyFlag | RecordValue::kDirtyFlag)
                                         << 16U;

/// Exceeds every idle time.
constexpr std::uint64_t kUnreachableIdleMs = std::uint64_t{1} << 32U;

/// Lower bounds on the timeouts of open connections.
struct MinTimeouts {
  void add_timeouts(const Timeouts& timeouts) {
    established_ms =
        std::min(established_ms, get_min_steady_timeout_ms(timeouts, ip_protocol::kTcp));
    steady_replied_ms =
        std::min(steady_replied_ms, get_min_steady_timeout_ms(timeouts, ip_protocol::kUdp));
    replied_ms = std::min(replied_ms, get_min_open_timeout_ms(timeouts));
  }

  std::uint32_t established_ms = UINT32_MAX;
  std::uint32_t steady_replied_ms = UINT32_MAX;
  std::uint32_t replied_ms = UINT32_MAX;
};

/// Follows the cases of ExpirySweeper::examine_slot().
std::uint64_t compute_min_idle_ms(const RecordValue& value, const MinTimeouts& timeouts) {
  if (value.state == RecordState::kEmpty) {
    return kUnreachableIdleMs;
  }
  const bool is_tcp = value.state == RecordState::kEstablished;
  if ((!is_tcp && value.state != RecordState::kReplied) ||
      (value.local_flags & RecordValue::kRestartedTimerFlag) != 0) {
    return 0;
  }
  const bool is_steady = (value.local_flags & RecordValue::kSteadyFlag) != 0;
  const std::uint32_t timeout_ms = is_tcp      ? timeouts.established_ms
                                   : is_steady ? timeouts.steady_replied_ms
                                               : timeouts.replied_ms;
  if (value.has_exact_age()) {
    const bool is_dirty = (value.local_flags & RecordValue::kDirtyFlag) != 0;
    return is_dirty ? timeouts.replied_ms / kExactAgeDivisor : timeout_ms;
  }
  return std::min(timeout_ms / kExactAgeDivisor,
                  is_tcp && !has_saved_acks(value) ? kAckReplicationAgeMs : UINT32_MAX);
}

}  // namespace

void SweepFilter::set_timeouts(const Timeouts& timeouts, const TimeoutHistory& history) {
  static_assert(std::tuple_size_v<decltype(min_idle_ms_)> == 1U << std::popcount(kIndexMask));
  MinTimeouts min_timeouts;
  min_timeouts.add_timeouts(timeouts);
  history.visit_timeouts([&](const Timeouts& earlier) { min_timeouts.add_timeouts(earlier); });
  for (std::uint32_t index = 0; index < min_idle_ms_.size(); ++index) {
    const ValueWords words{0, 0, 0, _pdep_u32(index, kIndexMask)};
    min_idle_ms_[index] = compute_min_idle_ms(std::bit_cast<RecordValue>(words), min_timeouts);
  }
}

// Branch-free, because the content of a slot is unpredictable.
std::uint64_t SweepFilter::find_candidates(std::span<const Slot> slots,
                                           std::uint32_t promotion_age_ms,
                                           std::uint32_t now_ms) const {
  constexpr std::ptrdiff_t kPrefetchDistance = kMaxSlotCount * sizeof(Slot);
  std::uint64_t mask = 0;
#pragma GCC unroll 4
  for (std::size_t index = slots.size(); index-- != 0;) {
    const RecordValue& value = slots[index].value;
    prefetch_line_at<kPrefetchDistance>(&slots[slots.size() - 1 - index]);
    const std::uint32_t flags = std::bit_cast<ValueWords>(value).back();
    const std::uint64_t min_idle_ms = min_idle_ms_[_pext_u32(flags, kIndexMask)];
    mask = 2 * mask + static_cast<std::uint64_t>(now_ms - value.last_seen_ms >= min_idle_ms);
  }
  if (promotion_age_ms != UINT32_MAX) [[unlikely]] {
    for (std::size_t index = 0; index < slots.size(); ++index) {
      const RecordValue& value = slots[index].value;
      // Most steady records get a packet soon, which saves their write.
      const bool is_steady = (value.local_flags & RecordValue::kSteadyFlag) != 0;
      const std::uint32_t min_idle_ms =
          std::max(promotion_age_ms, kAckReplicationAgeMs * static_cast<std::uint32_t>(is_steady));
      const bool is_live = value.is_live();
      const bool has_exact_age = value.has_exact_age();
      const bool is_idle = now_ms - value.last_seen_ms >= min_idle_ms;
      mask |= static_cast<std::uint64_t>(is_live & !has_exact_age & is_idle) << index;
    }
  }
  return mask;
}

}  // namespace flowring
