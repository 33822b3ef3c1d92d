#include "service/limits/rate_meter.h"

#include "cluster/limit_memory.h"
#include "service/limits/rate_debt.h"

namespace flowring {
namespace {

using namespace std::chrono_literals;

/// The error of a packet's time, which has whole milliseconds.
constexpr Duration kTimeTolerance = 2ms;
constexpr Duration kMinTrackingDuration = 1s;

TimePoint to_time_point(std::uint32_t past_ms, TimePoint now) {
  const auto age_ms = static_cast<std::int32_t>(to_tick_ms(now) - past_ms);
  // A negative age is that of a cell which has been unused for weeks.
  return std::chrono::floor<std::chrono::milliseconds>(now) -
         std::chrono::milliseconds(age_ms < 0 ? INT32_MAX : age_ms);
}

}  // namespace

void RateMeter::configure(std::uint64_t record_limit) {
  subscribers_.set_max_count(compute_max_tracked_subscriber_count(record_limit));
  const bool has_rate = !std::ranges::all_of(limits_.get_limits(), &ActiveLimit::is_count);
  if (const std::size_t count = has_rate ? compute_rate_cell_count(record_limit) : 0;
      count != cells_.size()) {
    cells_ = std::pmr::vector<Cell>(count, cells_.get_allocator());
  }
}

bool RateMeter::lacks_token(const Subscriber& subscriber, const ActiveLimit& limit,
                            TimePoint now) const {
  const double rate = limit.tokens_per_second;
  // Evenly spaced packets within the rate pass despite a debt. Half a token allows for jitter.
  if (now < subscriber.debt_enforced_until &&
      rate * to_seconds(now - subscriber.last_admission_time) < 0.5) {
    const double cluster_level = std::max(subscriber.debt_bucket.get_level(rate, now), 0.0);
    const double token_count = limit.burst + get_permitted_debt(limit) - cluster_level;
    if (token_count * limits_.get_share() < 0.5) {
      return true;
    }
  }
  return subscriber.local_bucket.get_level(rate, now + kTimeTolerance) > limit.burst - 1;
}

void RateMeter::update_cell(Cell& cell, const ReachedLimit& reached, std::uint32_t send_ms,
                            TimePoint now) {
  const ActiveLimit& limit = *reached.limit;
  const std::uint32_t tag = Cell::get_tag(reached.subscriber);
  const TimePoint start_time = to_time_point(cell.start_ms, now);
  const TimePoint send_time = to_time_point(send_ms, now);
  const double level = LeakyBucket{static_cast<double>(cell.count), start_time}.get_level(
      limit.tokens_per_second * limits_.get_share(), std::max(send_time, start_time));
  if (cell.tag == tag && level > 0) {
    cell = {tag, std::min<std::uint32_t>(cell.count + 1, Cell::kMaxCount),
            send_time < start_time ? send_ms : cell.start_ms};
    if (cell.count < Cell::kMaxCount &&
        level + 1 <=
            std::max(std::min(limit.burst * limits_.get_share(), limit.burst - 1), kMinAllowance)) {
      return;
    }
  } else {
    // Of two subscribers, the cell keeps the one that is nearer to its allowance.
    cell =
        cell.tag != tag && level > 1 && !is_tracked_at_once(limit) ? cell : Cell{tag, 1, send_ms};
    if (!is_tracked_at_once(limit)) {
      return;
    }
  }
  if (Subscriber* subscriber = track_subscriber(reached.subscriber, limit, now)) {
    alert_if_needed(*subscriber, limit, now);
  }
}

/// Moves the packets of the subscriber's cell, if it has one. Returns nullptr if there is no room.
RateMeter::Subscriber* RateMeter::track_subscriber(SubscriberId id, const ActiveLimit& limit,
                                                   TimePoint now) {
  const auto [subscriber, is_new] = subscribers_.find_or_add_subscriber(id, limit.id);
  if (!is_new) {
    return subscriber;
  }
  subscriber->headroom = limit.burst;
  subscriber->expiry_time = now + kMinTrackingDuration;
  if (Cell& cell = cells_[to_cell_index(id)]; cell.tag == Cell::get_tag(id) && cell.count != 0) {
    const LeakyBucket bucket{static_cast<double>(cell.count), to_time_point(cell.start_ms, now)};
    subscriber->local_bucket = {std::min(bucket.level, limit.burst), bucket.time};
    subscriber->share_bucket = bucket;
    if (bucket.get_level(limit.tokens_per_second * limits_.get_share(), now) > 0) {
      subscriber->packet_count = subscriber->admitted_count = cell.count;
      subscriber->oldest_packet_time = bucket.time;
    }
    cell = {};
  }
  return subscriber;
}

void RateMeter::count_tracked_packet(Subscriber& subscriber, const ActiveLimit& limit,
                                     bool is_admitted, std::uint32_t send_ms, TimePoint now) {
  const TimePoint send_time = to_time_point(send_ms, now);
  // The aggregator does not poll while it knows that the bucket is empty.
  if (is_admitted || now >= subscriber.limited_until || subscriber.expects_poll()) {
    ++subscriber.packet_count;
    subscriber.oldest_packet_time = std::min(subscriber.oldest_packet_time, send_time);
  }
  if (is_admitted) {
    ++subscriber.admitted_count;
    subscriber.last_admission_time = now;
    subscriber.share_bucket.take_token(limit.tokens_per_second * limits_.get_share(), send_time);
    if (now < subscriber.debt_enforced_until) {
      const double level = subscriber.debt_bucket.get_level(limit.tokens_per_second, now);
      subscriber.debt_bucket = {std::max(level, 0.0) + 1 / limits_.get_share(), now};
    }
    // Packets that another interface card has delayed are no burst.
    if (send_time + kTimeTolerance >= subscriber.local_bucket.time) {
      subscriber.local_bucket.take_token(limit.tokens_per_second, send_time);
    }
    subscriber.expiry_time =
        std::max(subscriber.expiry_time,
                 now + kMinTrackingDuration +
                     to_bounded_duration(subscriber.local_bucket.level / limit.tokens_per_second));
  } else if (now < subscriber.debt_enforced_until && now >= subscriber.limited_until) {
    // The debt may keep every card below the allowance of alert_if_needed().
    subscriber.send_alert(outbox_, now);
  }
  alert_if_needed(subscriber, limit, now);
}

void RateMeter::alert_if_needed(Subscriber& subscriber, const ActiveLimit& limit, TimePoint now) {
  // Together, the allowances let a subscriber exceed its headroom by at most this much of its rate.
  constexpr double kMaxSlackSeconds = 1;
  // This bounds the polls of a high rate.
  constexpr double kMinSlackSeconds = 0.05;
  const double rate = limit.tokens_per_second * limits_.get_share();
  const double allowance =
      std::max({subscriber.headroom * limits_.get_share(),
                std::min(kMinAllowance, rate * kMaxSlackSeconds), rate * kMinSlackSeconds});
  const LeakyBucket& bucket = subscriber.share_bucket;
  if (now >= subscriber.poll_deadline ||
      (subscriber.admitted_count != 0 && bucket.get_level(rate, bucket.time) > allowance)) {
    subscriber.send_alert(outbox_, now);
  }
}

void RateMeter::handle_poll(NodeId aggregator, const LimitPoll& poll, const ActiveLimit& limit,
                            TimePoint now) {
  Subscriber* subscriber = track_subscriber(poll.subscriber, limit, now);
  if (subscriber == nullptr) {
    outbox_.add_item(aggregator, LimitReport{poll.subscriber, poll.limit, poll.round});
    return;
  }
  const TimePoint oldest_time = std::exchange(subscriber->oldest_packet_time, TimePoint::max());
  subscriber->share_bucket = {};
  subscriber->send_report(
      outbox_, aggregator,
      {.subscriber = poll.subscriber,
       .limit = poll.limit,
       .round = poll.round,
       .count = std::exchange(subscriber->packet_count, 0),
       .admitted_count = std::exchange(subscriber->admitted_count, 0),
       .age_seconds = static_cast<float>(to_seconds(now - std::min(oldest_time, now))),
       .used_tokens = static_cast<float>(
           std::max(subscriber->cluster_bucket.get_level(limit.tokens_per_second, now), 0.0))},
      now);
}

void RateMeter::handle_directive(const LimitDirective& directive, const ActiveLimit& limit,
                                 TimePoint now) {
  if (Subscriber* subscriber = subscribers_.find_subscriber(directive.subscriber)) {
    subscriber->apply_directive(directive, now);
    subscriber->headroom = directive.headroom;
    subscriber->cluster_bucket = {directive.used_tokens,
                                  TimePoint(Duration(directive.report_time_ns))};
    const TimePoint report_time = subscriber->cluster_bucket.time;
    if (is_large_debt(directive.headroom, limit) ||
        (directive.limited_seconds > 0 && now < subscriber->debt_enforced_until)) {
      subscriber->debt_enforced_until =
          report_time + get_debt_enforcement_duration(directive.headroom, limit);
    }
    if (now < subscriber->debt_enforced_until) {
      subscriber->debt_bucket = {
          limit.burst - directive.headroom + subscriber->admitted_count / limits_.get_share(),
          report_time};
    }
    subscriber->expiry_time =
        std::max({subscriber->expiry_time, subscriber->debt_enforced_until,
                  now + kMinTrackingDuration +
                      to_bounded_duration(directive.used_tokens / limit.tokens_per_second)});
    alert_if_needed(*subscriber, limit, now);
  }
}

}  // namespace flowring
