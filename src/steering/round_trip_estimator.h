#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "base/clock.h"

namespace flowring {

/// A moving average of the time from a batch to its reply, sampling one batch at a time.
class RoundTripEstimator {
 public:
  void record_request(std::uint32_t batch_id, TimePoint now) {
    if (!sampled_batch_id_) {
      sampled_batch_id_ = batch_id;
      request_time_ = now;
    }
  }

  void record_reply(std::uint32_t batch_id, TimePoint now) {
    if (sampled_batch_id_ == batch_id) {
      sampled_batch_id_.reset();
      // The limit keeps one stall from dominating the average.
      const Duration sample =
          std::min(now - request_time_, 2 * estimate_ + std::chrono::microseconds(8));
      estimate_ += (sample - estimate_) / 8;
    }
  }

  Duration get_estimate() const { return estimate_; }

 private:
  Duration estimate_{};
  TimePoint request_time_;
  std::optional<std::uint32_t> sampled_batch_id_;
};

}  // namespace flowring
