#include "ring/balance.h"

#include <algorithm>
#include <map>

#include "ring/card_set.h"

namespace flowring {

Imbalance measure_imbalance(std::span<const RingCard> up_cards, const Placement& placement) {
  const ring_internal::CardSet cards(up_cards);
  const auto add_partition = [&](std::vector<double>& loads, CardId id) {
    if (id != kNoCard) {
      loads.at(cards.find_index(id)) += 1;
    }
  };
  std::vector<double> owned_loads(cards.size());
  std::vector<double> replica_loads(cards.size());
  for (const auto& [owner, replica] : placement.partitions) {
    add_partition(owned_loads, owner);
    add_partition(replica_loads, replica);
  }
  Imbalance imbalance;
  for (ring_internal::CardIndex card = 0; card < cards.size(); ++card) {
    const double fair_load =
        cards[card].owned_share * static_cast<double>(placement.partitions.size());
    imbalance.owned = std::max(imbalance.owned, owned_loads[card] / fair_load - 1);
    imbalance.held =
        std::max(imbalance.held, (owned_loads[card] + replica_loads[card]) / (2 * fair_load) - 1);
  }
  return imbalance;
}

double measure_failover_imbalance(std::span<const RingCard> up_cards, const Placement& placement) {
  const ring_internal::CardSet cards(up_cards);
  const auto get_fair_share = [&](CardId id) { return cards[cards.find_index(id)].owned_share; };
  const double partition_share = 1.0 / static_cast<double>(placement.partitions.size());
  std::map<CardId, double> owned_shares;
  std::map<std::pair<CardId, CardId>, double> promoted_shares;
  for (const auto& [owner, replica] : placement.partitions) {
    owned_shares[owner] += partition_share;
    if (replica != kNoCard) {
      promoted_shares[{owner, replica}] += partition_share;
    }
  }
  double imbalance = 0;
  for (const auto& [holders, share] : promoted_shares) {
    const auto [owner, replica] = holders;
    const double new_fair_share = get_fair_share(replica) / (1 - get_fair_share(owner));
    imbalance = std::max(imbalance, (owned_shares[replica] + share) / new_fair_share - 1);
  }
  return imbalance;
}

}  // namespace flowring
