#pragma once

#include <algorithm>
#include <vector>

#include "steering/request_pool.h"
#include "wire/client_messages.h"

namespace flowring {

/// For each batch of a RequestPool, the time from its submission in a client until its arrival.
class ClientWaits {
 public:
  void record_batch(PendingPacket packet, const ClientHeader& header, TimePoint arrival_time) {
    // The clock's drift can shorten the first estimate, and the second lacks the time in transit.
    const TimePoint submission_time =
        std::min(TimePoint(std::chrono::nanoseconds(header.submission_ns)),
                 arrival_time - header.get_queueing_delay());
    const auto wait =
        std::chrono::floor<Wait>(arrival_time - std::max(submission_time, arrival_time - kMaxWait));
    waits_.resize(std::max<std::size_t>(waits_.size(), packet.get_batch_index() + 1));
    waits_[packet.get_batch_index()] = wait;
    if (wait != Wait::zero()) [[unlikely]] {
      last_delayed_arrival_time_ = arrival_time;
    }
  }

  /// Returns false if no packet that has arrived since `arrival_time` had waited.
  bool has_waits_since(TimePoint arrival_time) const {
    return arrival_time <= last_delayed_arrival_time_;
  }

  TimePoint get_submission_time(PendingPacket packet, const RequestPool& pool) const {
    return pool.get_arrival_time(packet) - waits_[packet.get_batch_index()];
  }

 private:
  using Wait = std::chrono::duration<std::int16_t, std::milli>;
  static constexpr Duration kMaxWait = Wait::max();

  std::vector<Wait> waits_;
  TimePoint last_delayed_arrival_time_ = TimePoint::min();
};

}  // namespace flowring
