#pragma once

#include <deque>
#include <memory>

#include <boost/unordered/unordered_flat_map.hpp>

#include "service/limits/limit_outbox.h"

namespace flowring {

/// What a card knows of a subscriber that is near a limit of either kind.
struct TrackedSubscriber {
  /// Returns true if the aggregator's directive denies the packet. All attempts of a packet have
  /// the same `packet_number`, and so the same random number.
  bool denies_packet(std::uint64_t packet_number, TimePoint now) const {
    const auto random = static_cast<std::uint32_t>(
        fold_product(fold_product(packet_number ^ id, kHashMultiplier), kHashMultiplier) >> 40U);
    return now < limited_until && static_cast<float>(random) >= admission_probability * 0x1p24F;
  }

  /// Returns true if the aggregator has announced another poll.
  bool expects_poll() const { return poll_deadline != TimePoint::max(); }

  /// Repeats an alert only once the previous one, or its answer, seems lost.
  void send_alert(LimitOutbox& outbox, TimePoint now) {
    constexpr Duration kRetryInterval = std::chrono::milliseconds(20);
    if (now >= next_alert_time) {
      next_alert_time = now + kRetryInterval;
      outbox.add_item(outbox.find_aggregator(id), LimitAlert{id, limit});
    }
  }

  /// The caller fills the fields of `report` from `count` on.
  void send_report(LimitOutbox& outbox, NodeId aggregator, LimitReport report, TimePoint now) {
    constexpr Duration kDirectiveTimeout = std::chrono::milliseconds(60);
    next_alert_time = now + kDirectiveTimeout;
    report.time_ns = now.time_since_epoch().count();
    outbox.add_item(aggregator, report);
  }

  /// A directive that limits nothing leaves an earlier one in force, because it may come from a new
  /// aggregator, or lack the counts of a failed card.
  void apply_directive(const LimitDirective& directive, TimePoint now) {
    constexpr Duration kPollTolerance = std::chrono::milliseconds(20);
    const TimePoint report_time = std::min(TimePoint(Duration(directive.report_time_ns)), now);
    if (directive.limited_seconds > 0) {
      limited_until = report_time + to_bounded_duration(directive.limited_seconds);
      admission_probability = directive.admission_probability;
    }
    poll_deadline =
        directive.poll_interval_ms == 0
            ? TimePoint::max()
            : report_time + std::chrono::milliseconds(directive.poll_interval_ms) + kPollTolerance;
    next_alert_time = now;
  }

  SubscriberId id = 0;
  LimitId limit = 0;
  float admission_probability = 1;
  TimePoint limited_until = TimePoint::min();
  /// After this time, a packet alerts the aggregator, which may be another card by then.
  TimePoint poll_deadline = TimePoint::max();
  TimePoint next_alert_time = TimePoint::min();
  TimePoint expiry_time = TimePoint::min();
};

/// A bounded map of values that derive from TrackedSubscriber. A reference stays valid until
/// erase_expired() erases its value.
template <typename Value>
class TrackedSubscribers {
 public:
  void set_max_count(std::size_t count) { max_count_ = count; }
  std::size_t get_count() const { return values_.size(); }
  bool has_ample_room() const { return values_.size() < max_count_ / 4; }
  /// How often there was no room.
  std::uint64_t get_overflow_count() const { return overflow_count_; }

  Value* find_subscriber(SubscriberId id) {
    if (values_.empty()) {
      return nullptr;
    }
    const auto found = values_.find(id);
    return found == values_.end() ? nullptr : found->second.get();
  }

  /// Returns the value and whether it is new. The value is nullptr if the map has no room for it.
  std::pair<Value*, bool> find_or_add_subscriber(SubscriberId id, LimitId limit) {
    if (Value* value = find_subscriber(id); value != nullptr || values_.size() >= max_count_) {
      overflow_count_ += value == nullptr ? 1 : 0;
      return {value, false};
    }
    Value& value = *(values_[id] = std::make_unique<Value>());
    value.id = id;
    value.limit = limit;
    expiry_queue_.push_back(&value);
    return {&value, true};
  }

  /// Examines each value about once a second, and erases it if it has expired or its limit is gone,
  /// and `release(Value&)` returns true. Returns the latest time for the next call.
  template <typename Function>
  TimePoint erase_expired(const ActiveLimits& limits, TimePoint now, const Function& release) {
    constexpr std::size_t kStepCount = 64;
    if (values_.empty() || now < next_expiry_time_) {
      return values_.empty() ? TimePoint::max() : next_expiry_time_;
    }
    const std::size_t step_count = std::min(kStepCount, values_.size());
    next_expiry_time_ = now + Duration(std::chrono::seconds(1)) * step_count / values_.size();
    for (std::size_t index = 0; index < step_count; ++index) {
      Value& value = *expiry_queue_.front();
      expiry_queue_.pop_front();
      if ((now >= std::max(value.expiry_time, value.limited_until) ||
           limits.find_limit(value.limit) == nullptr) &&
          release(value)) {
        values_.erase(SubscriberId{value.id});
      } else {
        expiry_queue_.push_back(&value);
      }
    }
    return next_expiry_time_;
  }

 private:
  boost::unordered_flat_map<SubscriberId, std::unique_ptr<Value>> values_;
  std::deque<Value*> expiry_queue_;
  std::size_t max_count_ = 0;
  std::uint64_t overflow_count_ = 0;
  TimePoint next_expiry_time_ = TimePoint::min();
};

}  // namespace flowring
