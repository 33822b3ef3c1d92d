// Separation, balance and movement when the hosts are in failure domains.

#include <fmt/ranges.h>
#include <gtest/gtest.h>

#include <functional>

#include "ring_scenario.h"

namespace flowring {
namespace {

/// The card counts of each domain's hosts.
using Layout = std::vector<std::vector<int>>;

void add_card(RingScenario& scenario, std::size_t domain_index, std::size_t host_index) {
  scenario.add_card(fmt::format("host{}.{}", domain_index, host_index));
  scenario.cards.back().failure_domain = fmt::format("domain{}", domain_index);
}

RingScenario make_scenario(const Layout& layout, std::uint64_t seed = 1) {
  RingScenario scenario(seed, 0);
  for (std::size_t domain_index = 0; domain_index < layout.size(); ++domain_index) {
    for (std::size_t host_index = 0; host_index < layout[domain_index].size(); ++host_index) {
      for (int count = layout[domain_index][host_index]; count > 0; --count) {
        add_card(scenario, domain_index, host_index);
      }
    }
  }
  scenario.plan_ring();
  return scenario;
}

/// Checks that copies share a value of `group` only as far as the bound on held load requires.
void check_separation(const std::vector<RingCard>& up_cards, const Placement& placement,
                      std::string RingCard::*group) {
  std::map<std::string, int> card_counts;
  boost::unordered_flat_map<CardId, const std::string*> groups;
  int max_card_count = 0;
  for (const RingCard& card : up_cards) {
    max_card_count = std::max(max_card_count, ++card_counts[card.*group]);
    groups[card.id] = &(card.*group);
  }
  const double other_share = 1 - max_card_count / static_cast<double>(up_cards.size());
  const auto shared_count = std::ranges::count_if(placement.partitions, [&](const auto& holders) {
    return *groups.at(holders.owner) == *groups.at(holders.replica);
  });
  EXPECT_LE(shared_count, std::max(0.0, 1 - 2 * other_share * 1.13) * kPartitionCount)
      << fmt::format("card_counts={}", card_counts);
}

/// Returns the imbalance while the cards that `is_down` selects are down.
Imbalance check_failure(const RingScenario& scenario,
                        const std::function<bool(const RingCard&)>& is_down) {
  std::vector<RingCard> up_cards;
  std::vector<CardId> down_ids;
  for (const RingCard& card : scenario.cards) {
    is_down(card) ? down_ids.push_back(card.id) : up_cards.push_back(card);
  }
  if (up_cards.size() < 2) {
    return {};
  }
  SCOPED_TRACE(fmt::format("down_ids={}", down_ids));
  const Placement placement =
      compute_placement(scenario.cards, scenario.tokens, kPartitionCount, down_ids);
  check_separation(up_cards, placement, &RingCard::failure_domain);
  check_separation(up_cards, placement, &RingCard::host);
  const Imbalance imbalance = measure_imbalance(up_cards, placement);
  EXPECT_LE(imbalance.held, 0.135);
  return imbalance;
}

void check_ring(const RingScenario& scenario) {
  EXPECT_LE(check_failure(scenario, [](const RingCard&) { return false; }).owned, 0.05);
  const CardId worst_id = scenario.find_worst_failure();
  const auto is_worst = [&](const RingCard& card) { return card.id == worst_id; };
  EXPECT_LE(check_failure(scenario, is_worst).owned, 0.15);
  for (const RingCard& failed : {scenario.cards.front(), scenario.cards.back()}) {
    check_failure(scenario, [&](const RingCard& card) { return card.host == failed.host; });
    check_failure(scenario, [&](const RingCard& card) {
      return card.failure_domain == failed.failure_domain;
    });
  }
}

class DomainLayoutTest : public testing::TestWithParam<Layout> {};

INSTANTIATE_TEST_SUITE_P(, DomainLayoutTest,
                         testing::Values(Layout{{2, 2}, {2, 2}, {2, 2}}, Layout{{2, 2}, {2, 2}},
                                         Layout{{1, 1}, {1, 1}}, Layout{{3, 2}, {2, 2}},
                                         Layout{{2, 2, 2}, {2, 2}}, Layout{{4, 4}, {1}},
                                         Layout{{9, 2}, {2}}, Layout{{5, 1}, {2, 2}},
                                         Layout{{4, 4, 4, 4}, {4, 4, 4, 4}, {4, 4, 4}},
                                         Layout{{3, 3, 3}}));

TEST_P(DomainLayoutTest, CopiesShareADomainOrHostOnlyWhereTheBoundRequiresIt) {
  check_ring(make_scenario(GetParam()));
}

TEST(FailureDomainTest, OneDomainPlacesAsNoDomainDoes) {
  const RingScenario scenario = make_scenario({{3, 2, 2}});
  std::vector<RingCard> cards = scenario.cards;
  for (RingCard& card : cards) {
    card.failure_domain = card.host;
  }
  EXPECT_EQ(plan_tokens(cards, {}), scenario.tokens);
}

TEST(FailureDomainTest, CardsWithoutTokensAddNoDomain) {
  RingScenario scenario = make_scenario({{2, 2}});
  add_card(scenario, 1, 0);
  const CardId drained_id = scenario.cards.back().id;
  EXPECT_EQ(compute_placement(scenario.cards, scenario.tokens, kPartitionCount, {&drained_id, 1})
                .partitions,
            scenario.placement.partitions);
}

TEST(FailureDomainTest, NamingDomainsMovesFewOwners) {
  RingScenario scenario(1, 6);
  scenario.add_cards(24);
  scenario.plan_ring();
  for (int host_index = 0; host_index < 6; ++host_index) {
    for (RingCard& card : scenario.cards) {
      if (card.host == std::to_string(host_index)) {
        card.failure_domain = fmt::format("domain{}", host_index / 2);
      }
    }
    EXPECT_LE(scenario.plan_ring().movement.owner_fraction, 0.05);
    check_ring(scenario);
  }
}

TEST(FailureDomainTest, BoundsHoldWhileRandomCardsJoinAndLeave) {
  for (std::uint64_t seed = 0; seed < 6; ++seed) {
    const std::size_t domain_count = 2 + seed % 3;
    RingScenario scenario = make_scenario(Layout(domain_count, {2, 2}), seed);
    for (int step = 0; step < 12; ++step) {
      SCOPED_TRACE(fmt::format("seed={} step={}", seed, step));
      const std::size_t old_count = scenario.cards.size();
      if (scenario.random() % 3 == 0 && old_count > 6) {
        scenario.cards.erase(scenario.cards.begin() +
                             static_cast<std::ptrdiff_t>(scenario.random() % old_count));
      } else {
        const std::size_t domain_index = scenario.random() % domain_count;
        add_card(scenario, domain_index, scenario.random() % 3);
      }
      const auto card_count = static_cast<double>(std::max(old_count, scenario.cards.size()));
      EXPECT_LE(scenario.plan_ring().movement.owner_fraction * card_count, 1.2);
      check_ring(scenario);
    }
  }
}

}  // namespace
}  // namespace flowring
