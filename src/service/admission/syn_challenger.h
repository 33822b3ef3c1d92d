#pragma once

#include <cstdint>
#include <string_view>

#include "base/recent_counts.h"
#include "cluster/reports.h"
#include "cluster/settings.h"
#include "packet/syn_cookies.h"
#include "service/admission/syn_history.h"

namespace flowring {

/// The evidence that a SYN's source is not spoofed, the weakest first.
enum class SynProof : std::uint8_t { kNone, kRetransmission, kCookie };

/// Tells a heavy destination's real clients from a spoofed flood: they answer a challenge with an
/// RST that returns its cookie, or retransmit their SYN. It also bounds the rate of challenges.
/// Not thread-safe. See journal/decisions/syn-challenges.md.
class SynChallenger {
 public:
  /// `settings` must outlive the object.
  SynChallenger(const HashKey& hash_key, const Settings& settings)
      : settings_(settings), cookies_(hash_key) {}

  void prefault_large_history(std::uint64_t record_limit) {
    history_.prefault_large_history(record_limit);
  }

  /// Call it whenever a SYN's destination is found heavy. `card_share` is the card's fraction of
  /// the partitions. The methods after is_active() require one call.
  void activate_challenges(std::uint64_t record_limit, double card_share, TimePoint now);
  /// Returns true while the answer to a challenge may arrive.
  bool is_active(TimePoint now) const { return now < active_end_time_; }

  void prefetch_history(const FlowId& id) const { history_.prefetch_bucket(id); }

  /// Returns the proof of a SYN to a heavy destination, and remembers the tuple's first one.
  SynProof examine_syn(const FlowId& id, TimePoint now);
  /// Lets the tuple's next SYNs have kCookie, if `sequence` is its cookie.
  void examine_reset(const FlowId& id, bool is_reversed, std::uint32_t sequence, TimePoint now);

  /// Returns how many challenges the rate allows now.
  std::uint32_t count_available_challenges(TimePoint now);
  /// Returns a challenge if the rate allows one, or else a refusal. The policy accepts the SYN.
  Verdict refuse_syn(SynProof proof, Reason reason, TimePoint now);

  void record_admission(const FlowId& id, SynProof proof, TimePoint now);
  /// Returns the proof with which a connection was admitted in the last seconds.
  SynProof find_admission(const FlowId& id, TimePoint now) const;

  /// Call it for every heartbeat too, with `clock_seconds` set.
  void fill_statistics(CardStatistics& statistics);

 private:
  const Settings& settings_;
  SynCookies cookies_;
  SynHistory history_;
  TimePoint active_end_time_ = TimePoint::min();
  /// Until then challenges have their full rate, because a retransmission is no proof or the
  /// history is full.
  TimePoint full_rate_end_time_ = TimePoint::min();
  double card_share_ = 0;
  /// A token bucket of challenges.
  double token_count_ = 0;
  TimePoint refill_time_;

  std::uint64_t challenge_count_ = 0;
  std::uint64_t cookie_admission_count_ = 0;
  std::uint64_t retransmission_admission_count_ = 0;
  RecentCounts<std::string_view> recent_counts_;
};

}  // namespace flowring
