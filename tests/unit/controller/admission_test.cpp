#include "unit/controller/cluster_fixture.h"

namespace flowring::test {
namespace {

using AdmissionTest = ClusterFixture;

TEST_F(AdmissionTest, mass_join_alternates_between_hosts) {
  constexpr std::uint32_t kCardsPerHost = 24;
  host_count_ = 4;
  start_cluster(host_count_);
  // As with `card add`, all ids of one host precede those of the next.
  std::vector<CardId> card_ids;
  for (std::uint32_t index = 0; index < host_count_ * kCardsPerHost; ++index) {
    card_ids.push_back((index + 2) * host_count_ + index / kCardsPerHost);
    start_card(card_ids.back());
  }
  wait_until_balanced(card_ids);

  std::map<std::pair<RingVersion, std::string>, int> counts_by_entry_and_host;
  for (const CardId card_id : card_ids) {
    const Member& card = *get_state().find_card(card_id);
    ++counts_by_entry_and_host[{card.joined_version, card.address.host}];
  }
  // An entry admits at most 32 cards.
  EXPECT_THAT(counts_by_entry_and_host,
              testing::Each(testing::Pair(testing::_, testing::Le(32 / host_count_ + 1))));
}

}  // namespace
}  // namespace flowring::test
