#pragma once

#include <map>
#include <vector>

#include "cluster/reports.h"

namespace flowring {

/// Derives an interface card's Backlog reports from samples of its packets' waits. Not thread-safe.
class SlowLinkMonitor {
 public:
  explicit SlowLinkMonitor(NodeId self) : self_(self) {}

  /// Records a batch that has waited `queueing_delay` in its client.
  void record_client_batch(std::uint32_t packet_count, Duration queueing_delay) {
    client_packet_count_ += packet_count;
    client_delay_sum_ += packet_count * queueing_delay;
  }

  TimePoint get_next_sample_time() const { return next_sample_time_; }

  /// `delayed_nodes` are those of `service_card_count` cards for which a packet has waited
  /// `slow_delay`. If they are the majority, or if the clients' packets have waited that long on
  /// average, returns only the backlog of this card.
  std::vector<Backlog> take_sample(std::vector<NodeId> delayed_nodes,
                                   std::size_t service_card_count, Duration slow_delay,
                                   TimePoint now);

 private:
  NodeId self_;
  std::int64_t client_packet_count_ = 0;
  Duration client_delay_sum_{};
  TimePoint next_sample_time_ = TimePoint::min();
  /// Of the backlogs in the last sample.
  std::map<NodeId, TimePoint> start_times_;
};

}  // namespace flowring
