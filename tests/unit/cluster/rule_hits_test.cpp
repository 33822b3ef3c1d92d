#include "cluster/rule_hits.h"

#include <gtest/gtest.h>

#include "cluster/control.pb.h"

namespace flowring {
namespace {

using Counts = std::vector<std::uint64_t>;

TEST(RuleHits, EachHitOfEachCardCountsOnce) {
  RuleHitEncoder first_card;
  RuleHitTotals totals;
  totals.add_increments(first_card.encode_increments(1, Counts{5, 0, 2}));
  totals.add_increments(RuleHitEncoder().encode_increments(1, Counts{0, 1, 1}));
  totals.add_increments(first_card.encode_increments(1, Counts{5, 0, 9}));
  EXPECT_EQ(totals.get_hit_counts(1), (Counts{5, 1, 10}));
}

TEST(RuleHits, PoliciesAreNeverMixed) {
  RuleHitEncoder card;
  RuleHitTotals totals;
  totals.add_increments(card.encode_increments(1, Counts{5, 5}));
  EXPECT_EQ(totals.get_hit_counts(4), Counts{});
  totals.add_increments(card.encode_increments(4, Counts{2}));
  totals.add_increments(RuleHitEncoder().encode_increments(1, Counts{7, 7}));
  EXPECT_EQ(totals.get_hit_counts(4), Counts{2});
}

TEST(RuleHits, ReportListsOnlyChangedRules) {
  RuleHitEncoder card;
  Counts counts(10'000, 1'000'000);
  card.encode_increments(1, counts);
  ++counts.back();
  EXPECT_LT(card.encode_increments(1, counts).ByteSizeLong(), 16);
}

TEST(RuleHits, MalformedItemsAreIgnored) {
  proto::RuleHits report = RuleHitEncoder().encode_increments(1, Counts{3, 4});
  report.set_index_deltas(1, 0xFFFF'FFFF);
  report.add_index_deltas(1);
  RuleHitTotals totals;
  totals.add_increments(report);
  EXPECT_EQ(totals.get_hit_counts(1), Counts{3});
}

}  // namespace
}  // namespace flowring
