#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "packet/reply_frame.h"
#include "traffic/bridge/backend.h"

namespace flowring::bridge {

/// A token bucket that holds the replies of 100 ms, or one. Not thread-safe.
class ReplyBudget {
 public:
  explicit ReplyBudget(std::uint64_t replies_per_second)
      : interval_(replies_per_second == 0 ? Duration::max()
                                          : Duration(std::chrono::seconds(1)) /
                                                static_cast<std::int64_t>(replies_per_second)) {}

  bool has_token(TimePoint now) const {
    return interval_ != Duration::max() && now >= next_token_time_;
  }
  void take_token(TimePoint now) {
    next_token_time_ =
        std::max(next_token_time_, now - std::max(kBurstDuration - interval_, Duration::zero())) +
        interval_;
  }

 private:
  static constexpr Duration kBurstDuration = std::chrono::milliseconds(100);

  Duration interval_;
  TimePoint next_token_time_ = TimePoint::min();
};

/// Answers the frames of one queue on the device that received them. A reply that the device does
/// not take at once is lost. Not thread-safe.
class ReplySender {
 public:
  /// Calls `bool build(ByteSpan frame, bool is_checksum_verified, ReplyFrame&)` if `budget` permits
  /// a reply to `buffer`, which `queue` has received. Returns true if that has built one.
  bool add_reply(FrameQueue& queue, FrameBuffer* buffer, ReplyBudget& budget, TimePoint now,
                 const auto& build) {
    if (!budget.has_token(now)) {
      return false;
    }
    const Frame frame = queue.get_frame(buffer);
    if (!build(frame.bytes, frame.is_checksum_verified, replies_[count_])) {
      return false;
    }
    budget.take_token(now);
    if (++count_ == replies_.size()) {
      flush_replies(queue);
    }
    return true;
  }

  void flush_replies(FrameQueue& queue) {
    if (count_ != 0) [[unlikely]] {
      queue.transmit_replies({replies_.data(), std::exchange(count_, 0)});
    }
  }

 private:
  std::vector<ReplyFrame> replies_{kBurstSize};
  std::size_t count_ = 0;
};

}  // namespace flowring::bridge
