#include "service/replication/stream_backlog.h"

#include <algorithm>

namespace flowring {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMarkInterval = 2ms;
/// A queue stands once each acknowledgement for kMinQueueDuration has left an item of kMinQueueAge.
constexpr Duration kMinQueueAge = 50ms;
constexpr Duration kMinQueueDuration = 50ms;
constexpr std::uint64_t kBackgroundShareDivisor = 8;

}  // namespace

void StreamBacklog::add_mark(const OutboundStream& stream, TimePoint now) {
  if (marks_.is_empty() || marks_.get_values().back().byte_count != stream.get_byte_count()) {
    marks_.push_back(
        {stream.get_appended_number(), stream.get_byte_count(), opening_byte_count_, now});
    next_mark_time_ = now + kMarkInterval;
  }
}

void StreamBacklog::remove_marks(const OutboundStream& stream, Duration max_round_trip,
                                 TimePoint now) {
  const std::uint64_t previous_byte_count = acknowledged_byte_count_;
  while (!marks_.is_empty() && stream.is_acknowledged(marks_.get_values().front().write_number)) {
    acknowledged_byte_count_ = marks_.get_values().front().byte_count;
    acknowledged_opening_byte_count_ = marks_.get_values().front().opening_byte_count;
    marks_.pop_front(1);
  }
  const bool is_old = !marks_.is_empty() && now - marks_.get_values().front().time >=
                                                std::max(kMinQueueAge, max_round_trip);
  queue_start_time_ = is_old ? std::min(queue_start_time_, now) : TimePoint::max();
  has_standing_queue_ = queue_start_time_ <= now - kMinQueueDuration;
  // Unused credit is not saved, because a later burst would lengthen the queue.
  const auto credit = static_cast<std::int64_t>((acknowledged_byte_count_ - previous_byte_count) /
                                                kBackgroundShareDivisor);
  if (!has_standing_queue_) {
    background_credit_ = 0;
  } else if (credit != 0) {
    background_credit_ = std::min<std::int64_t>(background_credit_, 0) + credit;
  }
}

}  // namespace flowring
