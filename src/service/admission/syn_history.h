#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "base/clock.h"
#include "base/prefetch.h"
#include "packet/flow_id.h"

namespace flowring {

/// What has last happened to a tuple whose destination is heavy.
enum class SynEvent : std::uint8_t {
  kRefused = 1,
  kAdmittedAsRetransmission = 2,
  kReturnedCookie = 3,
};

/// The tuples of the last seconds' refused SYNs, in 4 bytes each and in a fixed size. An absent
/// tuple is found with a probability of 4e-6. It is not replicated: after a failover a client only
/// needs another SYN. Not thread-safe.
class SynHistory {
 public:
  struct Match {
    SynEvent event;
    /// To within kTick.
    Duration age;
  };

  static constexpr Duration kTick = std::chrono::nanoseconds(1 << 26);
  /// Covers a SYN's retransmissions after 1, 3 and 7 s.
  static constexpr Duration kMaxAge = std::chrono::seconds(8);

  SynHistory() = default;
  SynHistory(const SynHistory&) = delete;
  SynHistory& operator=(const SynHistory&) = delete;
  ~SynHistory();

  /// Maps compute_syn_history_bytes(). Call it before any method below. Later calls have no effect.
  void allocate_buckets(std::uint64_t record_limit);
  /// Allocates a history of more than the minimum size now, and makes it resident. Its page faults
  /// would delay the packets at the start of a flood by about 1 ms for each MiB.
  void prefault_large_history(std::uint64_t record_limit);

  void prefetch_bucket(const FlowId& id) const { prefetch_line(&get_bucket(id)); }

  /// Returns the latest event of `id` within kMaxAge.
  std::optional<Match> find_event(const FlowId& id, TimePoint now) const;

  /// Replaces the oldest entry of a bucket. Returns false, and omits a kRefused, if those would
  /// replace entries before their retransmission. So a larger flood displaces only its excess.
  bool add_event(const FlowId& id, SynEvent event, TimePoint now);

 private:
  /// The latest entry first. From the top, an entry has a fingerprint, a SynEvent and a tick.
  using Bucket = std::array<std::uint32_t, 16>;

  Bucket& get_bucket(const FlowId& id) const { return buckets_[id.words[1] & bucket_mask_]; }

  Bucket* buckets_ = nullptr;
  std::uint64_t bucket_mask_ = 0;
  /// The kRefused events that may be added until `next_budget_time_`.
  std::uint64_t refusal_budget_ = 0;
  TimePoint next_budget_time_ = TimePoint::min();
};

}  // namespace flowring
