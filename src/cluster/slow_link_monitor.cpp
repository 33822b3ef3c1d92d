#include "cluster/slow_link_monitor.h"

#include <algorithm>
#include <utility>

namespace flowring {

std::vector<Backlog> SlowLinkMonitor::take_sample(const DelayedCardLookup& list_delayed_cards,
                                                  std::size_t service_card_count,
                                                  Duration slow_delay, TimePoint now) {
  next_sample_time_ = now + slow_delay / 4;
  // A starved card can spend a whole time slice without reading a batch.
  if (const std::int64_t count = std::exchange(client_packet_count_, 0)) {
    const bool is_late = std::exchange(client_delay_sum_, {}) > count * slow_delay;
    client_wait_end_time_ = is_late ? now + slow_delay : now;
  }
  const bool do_clients_wait = now < client_wait_end_time_;
  std::vector<NodeId> delayed_nodes = list_delayed_cards(slow_delay);
  const bool is_own_backlog = do_clients_wait || 2 * delayed_nodes.size() > service_card_count;
  if (is_own_backlog) {
    delayed_nodes.push_back(self_);
  }
  std::map<NodeId, TimePoint> previous_times = std::exchange(start_times_, {});
  const std::vector<NodeId> severe_nodes = list_delayed_cards(Backlog::kSevereFactor * slow_delay);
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
