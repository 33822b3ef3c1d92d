#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "wire/message.h"

// Rule hits travel as increments. A report then lists only the rules that matched since the last
// one, the controller keeps one total per rule instead of one per rule and card, and no total falls
// when a card leaves. A report that a link reset discards is not repeated. Each `policy_version` is
// a VersionedPolicy::load_version.

namespace flowring {

namespace proto {
class RuleHits;
}

/// A service card's side. Not thread-safe.
class RuleHitEncoder {
 public:
  /// `hit_counts` are the totals by rule index since `policy_version` became active.
  proto::RuleHits encode_increments(RingVersion policy_version,
                                    std::span<const std::uint64_t> hit_counts);

 private:
  RingVersion policy_version_ = 0;
  std::vector<std::uint64_t> reported_counts_;
};

/// The controller's side. Not thread-safe.
class RuleHitTotals {
 public:
  /// A report for a newer policy resets the totals. One for an older policy is ignored.
  void add_increments(const proto::RuleHits& report);

  /// Returns the totals by rule index, without trailing zeros.
  std::vector<std::uint64_t> get_hit_counts(RingVersion policy_version) const;

 private:
  RingVersion policy_version_ = 0;
  std::vector<std::uint64_t> hit_counts_;
};

}  // namespace flowring
