#include "controller/failure/slow_cards.h"

#include <algorithm>

#include <fmt/core.h>

namespace flowring {

void mark_slow_cards(ClusterStatus& status) {
  const auto delay_ms = kSlowLinkDelay / std::chrono::milliseconds(1);
  const auto service_card_count = std::ranges::count_if(
      status.service_cards, [](const MemberStatus& card) { return card.member.is_available(); });
  std::map<NodeId, int> reporter_counts;
  for (MemberStatus& card : status.interface_cards) {
    const std::vector<NodeId>& peers = card.statistics.slow_peers;
    if (!card.member.is_reachable()) {
      continue;
    }
    if (2 * std::ssize(peers) > service_card_count) {
      card.slowness_reason = fmt::format(
          "its packets keep waiting over {} ms for {} service card(s)", delay_ms, peers.size());
    } else {
      for (const NodeId peer : peers) {
        ++reporter_counts[peer];
      }
    }
  }
  for (MemberStatus& card : status.service_cards) {
    if (const int count = reporter_counts[card.member.node_id];
        count != 0 && card.member.is_reachable()) {
      card.slowness_reason = fmt::format(
          "packets of {} interface card(s) keep waiting over {} ms for it", count, delay_ms);
    }
  }
}

}  // namespace flowring
