#pragma once

#include <algorithm>
#include <functional>
#include <map>
#include <vector>

#include "cluster/reports.h"
#include "cluster/settings.h"

namespace flowring {

/// A shorter wait can be the latency of a card that keeps up, or a stall that is no failure.
inline Duration get_severe_wait(const Settings& settings) {
  return std::max(5 * settings.slow_delay, settings.suspicion_timeout);
}

/// Derives a card's Backlog reports from samples of its waits. Not thread-safe.
class SlowLinkMonitor {
 public:
  /// Returns the service cards for which a packet or write has waited longer than the argument.
  using DelayedCardLookup = std::function<std::vector<NodeId>(Duration)>;

  explicit SlowLinkMonitor(NodeId self) : self_(self) {}

  /// Records a batch that has waited `queueing_delay` in its client.
  void record_client_batch(std::uint32_t packet_count, Duration queueing_delay) {
    client_packet_count_ += packet_count;
    client_delay_sum_ += packet_count * queueing_delay;
  }

  TimePoint get_next_sample_time() const { return next_sample_time_; }

  /// Returns the cards for which a packet has waited `slow_delay`. Returns only this card if those
  /// are most of `service_card_count`, or if its clients' packets have waited that long on average.
  std::vector<Backlog> take_sample(const DelayedCardLookup& list_delayed_cards,
                                   std::size_t service_card_count, const Settings& settings,
                                   TimePoint now);

 private:
  NodeId self_;
  std::int64_t client_packet_count_ = 0;
  Duration client_delay_sum_{};
  /// The mean of the last sample that had a batch, and the time of that sample.
  Duration client_delay_{};
  TimePoint client_delay_time_ = TimePoint::min();
  TimePoint next_sample_time_ = TimePoint::min();
  /// Of the backlogs in the last sample.
  std::map<NodeId, TimePoint> start_times_;
};

}  // namespace flowring
