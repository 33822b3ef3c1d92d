#include "controller/admin/hot_connections.h"

#include <algorithm>

namespace flowring {

std::vector<HotConnection> find_unplaceable_connections(
    std::span<const MemberStatus> service_cards) {
  constexpr double kMaxLoadRatio = 1.1;
  double total_rate = 0;
  double total_weight = 0;
  double max_weight = 0;
  for (const MemberStatus& card : service_cards) {
    if (card.member.is_reachable()) {
      total_rate += static_cast<double>(card.statistics.packets_per_second);
      total_weight += card.member.weight;
      max_weight = std::max(max_weight, card.member.weight);
    }
  }
  std::vector<HotConnection> connections;
  for (const MemberStatus& card : service_cards) {
    for (const PartitionLoad& load : card.statistics.hottest_partitions) {
      const auto rate = static_cast<double>(load.packets_per_second);
      if (card.is_fresh && card.member.is_reachable() &&
          rate * total_weight > kMaxLoadRatio * total_rate * max_weight) {
        connections.push_back({card.member.card_id, load, rate / total_rate});
      }
    }
  }
  std::sort(connections.begin(), connections.end(),
            [](const HotConnection& left, const HotConnection& right) {
              return left.packet_fraction > right.packet_fraction;
            });
  return connections;
}

}  // namespace flowring
