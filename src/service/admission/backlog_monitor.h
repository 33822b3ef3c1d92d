#pragma once

#include <algorithm>
#include <cstdint>

#include "base/clock.h"
#include "cluster/reports.h"
#include "cluster/settings.h"
#include "service/scheduling/queue_delay_monitor.h"

namespace flowring {

/// Which new connections a card refuses for lack of time.
enum class OverloadLevel : std::uint8_t { kNone, kRefuseHeavy, kRefuseAll };

/// Decides whether a service card, or any other, is falling behind. Not thread-safe.
///
/// A duty cycle takes all requests that have arrived, so their number is the length of the input
/// queue. Only a queue that stays long in consecutive windows counts: a stall, a failover or a
/// handoff releases one burst. See journal/decisions/overload-priority.md.
class BacklogMonitor {
 public:
  /// `settings` must outlive the monitor.
  explicit BacklogMonitor(const Settings& settings) : settings_(settings) {}

  /// Records a duty cycle with `request_count` > 0. `sender` and `deadline` are those of any one of
  /// its batches.
  void record_cycle(std::uint32_t request_count, NodeId sender, TimePoint deadline, TimePoint now) {
    ++window_.cycle_count;
    window_.request_count += request_count;
    const Duration delay = queue_delay_.record_batch(sender, deadline, now);
    window_.min_delay = std::min(window_.min_delay, delay);
    window_.max_delay = std::max(window_.max_delay, delay);
    if (is_creation_limited()) [[unlikely]] {
      add_creation_credit(request_count);
    }
  }

  /// Records that the stream to a replica on another host has a standing queue. If creations have
  /// caused one lately, new connections get a falling share of the requests, because their writes
  /// take the bandwidth that the packets and writes of saved connections need.
  void record_congested_network(bool is_caused_by_creations) {
    window_.has_standing_stream = true;
    window_.has_congested_network |= is_caused_by_creations;
  }
  /// Records whether a reply or a handshake has confirmed a connection.
  void record_confirmation(bool is_confirmed = true) {
    window_.confirmation_count += static_cast<std::uint64_t>(is_confirmed);
  }
  bool is_creation_limited() const { return creation_share_ < 1; }
  /// Counts a new connection towards that share. Returns false if it must be refused.
  bool admit_creation() {
    const bool has_credit = creation_credit_ >= 1;
    creation_credit_ -= has_credit && is_creation_limited() ? 1 : 0;
    return has_credit || !is_creation_limited();
  }

  /// Records how many creations a replica that is still answering has yet to acknowledge.
  void record_replica_backlog(std::uint32_t create_count) {
    window_.max_replica_backlog = std::max(window_.max_replica_backlog, create_count);
  }

  /// Records that a connection was refused for lack of time.
  void record_refusal(TimePoint now) {
    window_.has_refusal = true;
    own_flood_end_time_ = flood_end_time_ = now + kFloodTimeout;
  }
  /// Returns true if this card or a replica has lately refused a connection for lack of time.
  bool is_flood_refused(TimePoint now) const { return now < flood_end_time_; }

  /// Records another card's get_refusal_state(). Lease grants pass it on, so all cards refuse a
  /// flood at the same times and hold equally many of its records. Each hop subtracts one tick, so
  /// cards cannot prolong each other's refusal indefinitely.
  void record_peer_refusal(std::uint8_t state, TimePoint now);
  /// Returns for how many more ticks this card refuses heavy addresses, and kFloodFlag if it has
  /// lately found one.
  std::uint8_t get_refusal_state() const { return refusal_state_; }

  /// Call once in every duty cycle.
  void advance_time(TimePoint now) {
    if (now >= window_end_time_) [[unlikely]] {
      finish_window(now);
    }
  }

  QueueDelayMonitor& get_queue_delay() { return queue_delay_; }
  /// Returns a lower bound for the duration of this card's leases, which is 0 unless all its
  /// packets keep waiting for a lease period. The leases of a card that is starved of CPU time
  /// would otherwise expire between its time slices, and it would have to hold every request.
  Duration get_min_lease_duration() const { return min_lease_duration_; }
  OverloadLevel get_level() const { return level_; }
  void fill_statistics(CardStatistics& statistics) const;

 private:
  static constexpr Duration kRefusalTick = std::chrono::milliseconds(40);
  static constexpr std::uint8_t kFloodFlag = 0x80;
  static constexpr Duration kFloodTimeout = std::chrono::seconds(1);

  struct Window {
    bool has_long_queue(std::uint64_t limit) const;

    std::uint64_t cycle_count = 0;
    std::uint64_t request_count = 0;
    std::uint64_t confirmation_count = 0;
    std::uint32_t max_replica_backlog = 0;
    bool has_refusal = false;
    bool has_standing_stream = false;
    bool has_congested_network = false;
    Duration min_delay = Duration::max();
    Duration max_delay{};
  };

  void finish_window(TimePoint now);
  void update_creation_share(const Window& window, TimePoint now);
  double get_max_creation_credit() const;
  void add_creation_credit(std::uint32_t request_count);

  const Settings& settings_;
  QueueDelayMonitor queue_delay_{settings_};
  Window window_;
  TimePoint window_end_time_ = TimePoint::min();
  OverloadLevel level_ = OverloadLevel::kNone;
  std::uint64_t finished_cycle_count_ = 0;

  /// Consecutive windows with a long queue.
  std::uint32_t backlog_window_count_ = 0;
  TimePoint refusal_end_time_ = TimePoint::min();
  std::uint8_t refusal_state_ = 0;
  TimePoint own_flood_end_time_ = TimePoint::min();
  TimePoint flood_end_time_ = TimePoint::min();
  /// Consecutive windows with a long queue and a long delay, and the delay of the first.
  std::uint32_t delayed_window_count_ = 0;
  Duration first_delay_{};
  /// Consecutive windows whose lowest delay exceeds `lease_duration`.
  std::uint32_t starved_window_count_ = 0;
  Duration min_lease_duration_{};
  /// The fraction of the requests that may open a connection, and the unused part of it.
  double creation_share_ = 1;
  double creation_credit_ = 0;
  /// The traffic of the last seconds.
  double recent_request_count_ = 0;
  double recent_confirmation_count_ = 0;
  /// The last and the first window of the latest congestion that creations have caused.
  TimePoint congestion_time_ = TimePoint::min();
  TimePoint congestion_start_time_ = TimePoint::min();
  /// The network was congested, and heavy addresses have been refused ever since.
  bool has_network_flood_ = false;
};

}  // namespace flowring
