#include "cluster/slow_link_monitor.h"

#include <algorithm>
#include <utility>

namespace flowring {

std::vector<Backlog> SlowLinkMonitor::take_sample(const DelayedCardLookup& list_delayed_cards,
                                                  std::size_t service_card_count,
                                                  const Settings& settings, TimePoint now) {
  next_sample_time_ = now + settings.slow_delay / 4;
  if (const std::int64_t count = std::exchange(client_packet_count_, 0)) {
    client_delay_ = std::exchange(client_delay_sum_, {}) / count;
    client_delay_time_ = now;
  }
  // A starved card can spend a whole time slice without reading a batch.
  const Duration client_delay =
      client_delay_time_ > now - settings.slow_delay ? client_delay_ : Duration{};
  const auto list_backlogged_cards = [&](Duration wait) {
    std::vector<NodeId> nodes = list_delayed_cards(wait);
    if (client_delay > wait || 2 * nodes.size() > service_card_count) {
      nodes.push_back(self_);
    }
    return nodes;
  };
  const std::vector<NodeId> delayed_nodes = list_backlogged_cards(settings.slow_delay);
  const std::vector<NodeId> severe_nodes = list_backlogged_cards(get_severe_wait(settings));
  const bool is_own_backlog = std::ranges::count(delayed_nodes, self_) != 0;
  std::map<NodeId, TimePoint> previous_times = std::exchange(start_times_, {});
  std::vector<Backlog> backlogs;
  for (const NodeId node : delayed_nodes) {
    const TimePoint start_time = previous_times.try_emplace(node, now).first->second;
    start_times_.emplace(node, start_time);
    if (!is_own_backlog || node == self_) {
      backlogs.push_back({node, now - start_time, std::ranges::count(severe_nodes, node) != 0});
    }
  }
  return backlogs;
}

}  // namespace flowring
