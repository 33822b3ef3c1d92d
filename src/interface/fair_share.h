#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>
#include <vector>

#include "base/clock.h"

namespace flowring {

/// Finds the sessions that submit less than an equal share of the packets that their interface card
/// decides. Together they cannot overload it. Not thread-safe.
class FairShare {
 public:
  /// Call for a new session, before the other methods.
  void reset_session(std::uint32_t session_index) {
    sessions_.resize(std::max<std::size_t>(sessions_.size(), session_index + 1));
    sessions_[session_index] = {};
  }

  void record_packets(std::uint32_t session_index, std::uint32_t packet_count) {
    sessions_[session_index].recent_count += packet_count;
  }

  bool is_update_due(TimePoint now) const { return now >= update_time_; }
  /// `decided_count` is the card's total, without refusals and timeouts.
  void update_shares(std::uint64_t decided_count, TimePoint now) {
    update_time_ = now + kUpdateInterval;
    recent_decided_count_ += decided_count - std::exchange(decided_count_, decided_count);
    const std::uint64_t active_count = std::ranges::count_if(
        sessions_, [](const Session& session) { return session.recent_count != 0; });
    for (Session& session : sessions_) {
      session.is_within_share = session.recent_count * active_count < recent_decided_count_;
      decay_count(session.recent_count);
    }
    decay_count(recent_decided_count_);
  }

  bool is_within_share(std::uint32_t session_index) const {
    return sessions_[session_index].is_within_share;
  }

 private:
  /// A count covers about eight intervals, which outlast the stalls of healthy cards and clients.
  static constexpr Duration kUpdateInterval = std::chrono::milliseconds(32);
  static void decay_count(std::uint64_t& count) { count = count * 7 / 8; }

  struct Session {
    std::uint64_t recent_count = 0;
    bool is_within_share = false;
  };

  std::vector<Session> sessions_;
  std::uint64_t decided_count_ = 0;
  std::uint64_t recent_decided_count_ = 0;
  TimePoint update_time_ = TimePoint::min();
};

}  // namespace flowring
