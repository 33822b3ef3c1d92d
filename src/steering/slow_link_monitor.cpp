#include "steering/slow_link_monitor.h"

#include <utility>

namespace flowring {

std::vector<Backlog> SlowLinkMonitor::take_sample(std::vector<NodeId> delayed_nodes,
                                                  std::size_t service_card_count,
                                                  Duration slow_delay, TimePoint now) {
  next_sample_time_ = now + slow_delay / 4;
  const bool do_clients_wait =
      std::exchange(client_delay_sum_, {}) > std::exchange(client_packet_count_, 0) * slow_delay;
  const bool is_own_backlog = do_clients_wait || 2 * delayed_nodes.size() > service_card_count;
  if (is_own_backlog) {
    delayed_nodes.push_back(self_);
  }
  std::map<NodeId, TimePoint> previous_times = std::exchange(start_times_, {});
  std::vector<Backlog> backlogs;
  for (const NodeId node : delayed_nodes) {
    const TimePoint start_time = previous_times.try_emplace(node, now).first->second;
    start_times_.emplace(node, start_time);
    if (!is_own_backlog || node == self_) {
      backlogs.push_back({node, now - start_time});
    }
  }
  return backlogs;
}

}  // namespace flowring
