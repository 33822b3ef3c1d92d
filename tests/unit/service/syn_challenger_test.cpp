#include "service/admission/syn_challenger.h"

#include <gtest/gtest.h>

#include <random>

namespace flowring {
namespace {

using namespace std::chrono_literals;

/// Returns the challenges of the third second of a flood, on a card with the smallest history.
int count_challenges(int syn_count_per_ms) {
  const Settings settings{.timeouts = {}, .max_challenge_rate = 100'000};
  SynChallenger challenger(HashKey{1}, settings);
  std::mt19937_64 random(1);
  int challenge_count = 0;
  for (TimePoint now{1h}; now < TimePoint(1h + 3s); now += 1ms) {
    challenger.activate_challenges(1, 1, now);
    for (int index = 0; index < syn_count_per_ms; ++index) {
      challenger.examine_syn({{random(), random()}}, now);
      const Verdict verdict = challenger.refuse_syn(SynProof::kNone, Reason::kOverload, now);
      challenge_count += is_challenge(verdict) && now >= TimePoint(1h + 2s) ? 1 : 0;
    }
  }
  return challenge_count;
}

TEST(SynChallengerTest, flood_that_overflows_the_history_gets_the_whole_rate) {
  EXPECT_NEAR(count_challenges(20), 1000, 10);
  EXPECT_NEAR(count_challenges(600), 100'000, 1000);
}

}  // namespace
}  // namespace flowring
