#include "service/limits/limit_aggregator.h"

#include <algorithm>

#include "cluster/limit_memory.h"
#include "service/limits/rate_debt.h"

namespace flowring {
namespace {

using namespace std::chrono_literals;

/// A limited subscriber stays limited if one round fails.
constexpr Duration kCountPollInterval = 100ms;
static_assert(2 * kCountPollInterval < kMaxLimitedDuration);
/// The time between two rounds grows with the connections that each looks up.
constexpr Duration kMinRoundInterval = 1ms;
constexpr Duration kRoundIntervalPerConnection = 10us;
constexpr Duration kRetentionDuration = 1s;
/// A step that sends more items would delay packets.
constexpr std::size_t kMaxStepItemCount = 4096;

Duration get_poll_interval(const ActiveLimit& limit) {
  return limit.is_count() ? kCountPollInterval : RateController::kPollInterval;
}

}  // namespace

void LimitAggregator::configure(std::uint64_t record_limit) {
  reachable_cards_.clear();
  for (const Member& member : state_.get_members()) {
    if (member.role == MemberRole::kServiceCard && member.is_reachable()) {
      reachable_cards_.push_back(member.node_id);
    }
  }
  // Every card tracks the polled subscribers of all aggregators, for counts and for rates.
  max_subscriber_count_ = 2 * compute_max_tracked_subscriber_count(record_limit) /
                          std::clamp<std::size_t>(reachable_cards_.size(), 2, kMaxAggregatorCount);
}

void LimitAggregator::handle_alert(const LimitAlert& alert, TimePoint now) {
  if (subscribers_.size() >= max_subscriber_count_ && !subscribers_.contains(alert.subscriber)) {
    ++overflow_count_;
    return;
  }
  Subscriber& subscriber = subscribers_[alert.subscriber];
  subscriber.limit = alert.limit;
  // A card checks its allowance again when it gets the open round's directive.
  if (subscriber.next_step == Step::kEndRound) {
    return;
  }
  const Duration interval = std::clamp<Duration>(
      kRoundIntervalPerConnection * subscriber.connection_count, kMinRoundInterval, kRoundTimeout);
  const TimePoint time = std::max(subscriber.poll_time + interval, now);
  if (subscriber.next_step == Step::kErase || time < subscriber.due_time) {
    schedule_step(alert.subscriber, subscriber, Step::kStartRound, time);
  }
}

void LimitAggregator::handle_report(NodeId sender, const LimitReport& report,
                                    const ActiveLimit& limit, TimePoint now) {
  const auto found = subscribers_.find(report.subscriber);
  if (found == subscribers_.end() || found->second.limit != report.limit) {
    return;
  }
  Subscriber& subscriber = found->second;
  const Reply reply{sender, now, report};
  const bool is_of_last_round = report.round == subscriber.round;
  const bool is_open = subscriber.next_step == Step::kEndRound;
  subscriber.connection_count += limit.is_count() && is_of_last_round ? report.count : 0;
  if (is_of_last_round && is_open) {
    subscriber.replies.push_back(reply);
    if (subscriber.replies.size() >= subscriber.polled_count) {
      end_round(report.subscriber, subscriber, limit, now);
    }
    return;
  }
  // The packets of a late report are lost, because their time is unknown.
  if (limit.is_count() && is_of_last_round) {
    decide_count(subscriber, limit, now);
    subscriber.decision.needs_poll = true;
  }
  send_directive(reply, subscriber.decision, limit);
}

void LimitAggregator::schedule_step(SubscriberId id, Subscriber& subscriber, Step step,
                                    TimePoint time) {
  subscriber.next_step = step;
  subscriber.due_time = time;
  if (time < subscriber.timer_time) {
    subscriber.timer_time = time;
    timers_.emplace(time, id);
  }
}

TimePoint LimitAggregator::run_timers(TimePoint now) {
  for (std::size_t item_count = 0;
       item_count < kMaxStepItemCount && !timers_.empty() && timers_.top().first <= now;
       ++item_count) {
    const auto [time, id] = timers_.top();
    timers_.pop();
    const auto found = subscribers_.find(id);
    if (found == subscribers_.end() || found->second.timer_time != time) {
      continue;
    }
    Subscriber& subscriber = found->second;
    subscriber.timer_time = TimePoint::max();
    const ActiveLimit* limit = limits_.find_limit(subscriber.limit);
    if (now < subscriber.due_time) {
      schedule_step(id, subscriber, subscriber.next_step, subscriber.due_time);
    } else if (limit == nullptr || subscriber.next_step == Step::kErase) {
      subscribers_.erase(found);
    } else if (subscriber.next_step == Step::kEndRound) {
      end_round(id, subscriber, *limit, now);
    } else if (const NodeId aggregator = outbox_.find_aggregator(id); aggregator != node_id_) {
      outbox_.add_item(aggregator, LimitAlert{id, subscriber.limit});
      subscribers_.erase(found);
    } else {
      start_round(id, subscriber, now);
      item_count += subscriber.polled_count;
    }
  }
  return timers_.empty() ? TimePoint::max() : timers_.top().first;
}

void LimitAggregator::start_round(SubscriberId id, Subscriber& subscriber, TimePoint now) {
  subscriber.round = static_cast<std::uint32_t>(++round_count_);
  subscriber.polled_count = reachable_cards_.size();
  subscriber.poll_time = now;
  subscriber.connection_count = 0;
  for (const NodeId card : reachable_cards_) {
    outbox_.add_item(card, LimitPoll{id, subscriber.limit, subscriber.round, state_.get_version()});
  }
  schedule_step(id, subscriber, Step::kEndRound, now + kRoundTimeout);
}

/// No card has counted before the poll, so the subscriber was at its limit then or later.
void LimitAggregator::decide_count(Subscriber& subscriber, const ActiveLimit& limit,
                                   TimePoint now) {
  LimitDecision& decision = subscriber.decision;
  const std::uint64_t max_count = limit.definition.count;
  if (subscriber.connection_count >= max_count) {
    decision.limited_until = subscriber.poll_time + kMaxLimitedDuration;
  }
  decision.headroom =
      static_cast<double>(max_count - std::min(subscriber.connection_count, max_count));
  decision.needs_poll = now < decision.limited_until;
}

void LimitAggregator::end_round(SubscriberId id, Subscriber& subscriber, const ActiveLimit& limit,
                                TimePoint now) {
  const std::vector<Reply> replies = std::exchange(subscriber.replies, {});
  LimitDecision& decision = subscriber.decision;
  if (limit.is_count()) {
    decide_count(subscriber, limit, now);
  } else {
    std::vector<LimitReport> reports;
    reports.reserve(replies.size());
    for (const Reply& reply : replies) {
      // A report was made after the poll.
      const double delay_seconds = to_seconds(now - subscriber.poll_time);
      LimitReport& report = reports.emplace_back(reply.report);
      report.age_seconds += static_cast<float>(delay_seconds);
      report.used_tokens -= static_cast<float>(delay_seconds * limit.tokens_per_second);
    }
    decision = subscriber.rate.apply_reports(limit, reports, now);
  }
  // A silent card's connections would count as headroom. Its packets matter only while they pass.
  decision.needs_poll |= limit.is_count() && replies.size() < subscriber.polled_count;
  for (const Reply& reply : replies) {
    send_directive(reply, decision, limit);
  }
  if (decision.needs_poll) {
    // At a multiple of the interval, the polls of all subscribers share their messages.
    const Duration interval = get_poll_interval(limit);
    const TimePoint time = subscriber.poll_time + interval;
    schedule_step(id, subscriber, Step::kStartRound, time - time.time_since_epoch() % interval);
  } else {
    const Duration debt_duration = is_large_debt(decision.headroom, limit)
                                       ? get_debt_enforcement_duration(decision.headroom, limit)
                                       : Duration::zero();
    schedule_step(id, subscriber, Step::kErase,
                  std::max(now + kRetentionDuration + debt_duration, decision.limited_until));
  }
}

void LimitAggregator::send_directive(const Reply& reply, const LimitDecision& decision,
                                     const ActiveLimit& limit) {
  const TimePoint limited_until = std::max(decision.limited_until, reply.receive_time);
  outbox_.add_item(
      reply.sender,
      LimitDirective{
          .subscriber = reply.report.subscriber,
          .limit = limit.id,
          .poll_interval_ms =
              static_cast<std::uint32_t>(decision.needs_poll ? get_poll_interval(limit) / 1ms : 0),
          .report_time_ns = reply.report.time_ns,
          .limited_seconds = static_cast<float>(to_seconds(limited_until - reply.receive_time)),
          .admission_probability = static_cast<float>(decision.admission_probability),
          .headroom = static_cast<float>(decision.headroom),
          .used_tokens = static_cast<float>(decision.used_tokens)});
}

std::uint64_t LimitAggregator::count_limited_subscribers(TimePoint now) const {
  return std::ranges::count_if(subscribers_, [&](const auto& entry) {
    const ActiveLimit* limit = limits_.find_limit(entry.second.limit);
    return now < entry.second.decision.limited_until && limit != nullptr && limit->has_key();
  });
}

}  // namespace flowring
