#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "base/clock.h"

namespace flowring {

/// Bounds the expiry times of the connection records that a partition's owners have deleted or
/// replaced (rule 6). Flows are named by get_flow_tag(). Not thread-safe.
class ExpiryHistory {
 public:
  /// Returns true if a record of the flow that had not expired at `time` may be gone since. The
  /// sweep of a previous owner has kept each one for `max_hold`.
  bool may_have_expired_since(std::uint32_t flow_tag, TimePoint time, Duration max_hold) const {
    return time < max_expiry_time_ || time + max_hold < takeover_time_ ||
           std::ranges::any_of(flows_, [&](const ExpiredFlow& flow) {
             return flow.tag == flow_tag && time < flow.expiry_time;
           });
  }

  /// Notes that a record of any flow had expired by `expiry_time`.
  void record_expiry(TimePoint expiry_time) {
    max_expiry_time_ = std::max(max_expiry_time_, expiry_time);
  }

  /// As record_expiry(), for an expiry so recent that the packets of other flows may precede it.
  void record_flow_expiry(std::uint32_t flow_tag, TimePoint expiry_time) {
    if (flows_.size() == kMaxFlowCount) {
      record_expiry(flows_.front().expiry_time);
      flows_.erase(flows_.begin());
    }
    flows_.push_back({flow_tag, expiry_time});
  }

  /// Call when the previous owner has stopped.
  void record_takeover(TimePoint now) { takeover_time_ = now; }

 private:
  static constexpr std::size_t kMaxFlowCount = 4;

  struct ExpiredFlow {
    std::uint32_t tag;
    TimePoint expiry_time;
  };

  TimePoint max_expiry_time_ = TimePoint::min();
  TimePoint takeover_time_ = TimePoint::min();
  std::vector<ExpiredFlow> flows_;
};

}  // namespace flowring
