#include "service/admission/syn_challenger.h"

#include <algorithm>
#include <utility>

namespace flowring {
namespace {

constexpr Duration kActiveDuration = std::chrono::seconds(4);
/// Common stacks first retransmit a SYN after 1 s. The margin is for the first one's delay.
constexpr Duration kMinRetransmissionInterval = std::chrono::milliseconds(700);
/// While retransmissions admit the real clients, a challenge only saves them a second. It is not
/// worth a reply to every spoofed source then, so the rate is divided by this.
constexpr double kOrdinaryRateDivisor = 100;
/// The token bucket holds this much of the rate, and at least one challenge.
constexpr double kBurstSeconds = 0.05;

}  // namespace

void SynChallenger::activate_challenges(std::uint64_t record_limit, double card_share,
                                        TimePoint now) {
  history_.allocate_buckets(record_limit);
  card_share_ = card_share;
  active_end_time_ = now + kActiveDuration;
}

[[gnu::flatten]] SynProof SynChallenger::examine_syn(const FlowId& id, TimePoint now) {
  const std::optional<SynHistory::Match> match = history_.find_event(id, now);
  if (!match) {
    if (settings_.admit_retransmitted_syns != 0 &&
        !history_.add_event(id, SynEvent::kRefused, now)) {
      full_rate_end_time_ = now + kActiveDuration;
    }
    return SynProof::kNone;
  }
  if (match->event == SynEvent::kReturnedCookie) {
    return SynProof::kCookie;
  }
  return match->event == SynEvent::kRefused && match->age < kMinRetransmissionInterval
             ? SynProof::kNone
             : SynProof::kRetransmission;
}

void SynChallenger::examine_reset(const FlowId& id, bool is_reversed, std::uint32_t sequence,
                                  TimePoint now) {
  if (sequence == cookies_.compute_cookie(id, is_reversed)) [[unlikely]] {
    history_.add_event(id, SynEvent::kReturnedCookie, now);
  }
}

std::uint32_t SynChallenger::count_available_challenges(TimePoint now) {
  if (now != refill_time_) {
    const bool has_full_rate = now < full_rate_end_time_ || settings_.admit_retransmitted_syns == 0;
    const double rate =
        settings_.max_challenge_rate * card_share_ / (has_full_rate ? 1 : kOrdinaryRateDivisor);
    token_count_ =
        std::min(token_count_ + rate * to_seconds(now - std::exchange(refill_time_, now)),
                 rate == 0 ? 0 : std::max(rate * kBurstSeconds, 1.0));
  }
  return static_cast<std::uint32_t>(token_count_);
}

Verdict SynChallenger::refuse_syn(SynProof proof, Reason reason, TimePoint now) {
  if (proof == SynProof::kRetransmission) {
    full_rate_end_time_ = now + kActiveDuration;
  }
  if (proof == SynProof::kCookie || count_available_challenges(now) == 0) {
    return make_verdict(Action::kRefused, reason);
  }
  --token_count_;
  ++challenge_count_;
  return make_challenge(reason);
}

void SynChallenger::record_admission(const FlowId& id, SynProof proof, TimePoint now) {
  const bool has_cookie = proof == SynProof::kCookie;
  ++(has_cookie ? cookie_admission_count_ : retransmission_admission_count_);
  // The new entry outlasts the handshake.
  history_.add_event(
      id, has_cookie ? SynEvent::kReturnedCookie : SynEvent::kAdmittedAsRetransmission, now);
}

SynProof SynChallenger::find_admission(const FlowId& id, TimePoint now) const {
  const std::optional<SynHistory::Match> match = history_.find_event(id, now);
  if (!match || match->event == SynEvent::kRefused) {
    return SynProof::kNone;
  }
  return match->event == SynEvent::kReturnedCookie ? SynProof::kCookie : SynProof::kRetransmission;
}

void SynChallenger::fill_statistics(CardStatistics& statistics) {
  const TimePoint now(
      std::chrono::round<Duration>(std::chrono::duration<double>(statistics.clock_seconds)));
  const RecentCounts<std::string_view>::Counts totals = {
      {"syn_challenge_count", challenge_count_},
      {"cookie_admission_count", cookie_admission_count_},
      {"retransmission_admission_count", retransmission_admission_count_}};
  auto increments = recent_counts_.record_totals(totals, now);
  if (statistics.is_detailed) {
    for (const auto& [name, total] : totals) {
      statistics.counters[std::string(name)] = total;
      statistics.gauges["recent_" + std::string(name)] = increments[name];
    }
  }
}

}  // namespace flowring
