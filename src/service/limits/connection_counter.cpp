#include "service/limits/connection_counter.h"

#include <algorithm>
#include <bit>

#include "cluster/limit_memory.h"
#include "service/partition/record_expiry.h"

namespace flowring {
namespace {

// The low bits of a tracked subscriber's FlowReference.
/// The record's first packet has reached the subscriber's limit.
constexpr FlowReference kVerifiedFlag = 0x01;
/// RecordValue::is_opener_reversed() at that time.
constexpr FlowReference kReversedFlag = 0x02;

constexpr Duration kTrackingDuration = std::chrono::seconds(10);
/// The lookups whose cache misses overlap.
constexpr std::size_t kGroupSize = 32;

FlowId to_partial_id(FlowReference reference) { return {{reference & kFlowReferenceMask, 0}}; }

}  // namespace

void ConnectionCounter::configure(std::uint64_t record_limit, std::size_t card_count) {
  family_limits_ = {};
  subscribers_.set_max_count(compute_max_tracked_subscriber_count(record_limit));
  std::uint64_t min_limit = UINT64_MAX;
  for (const ActiveLimit& limit : limits_.get_limits()) {
    if (limit.is_count()) {
      family_limits_[static_cast<std::size_t>(limit.definition.is_ipv6)].push_back(&limit);
      min_limit = std::min(min_limit, limit.definition.count);
    }
  }
  max_reference_count_ = count_connection_limits(rules_.policy->get_limits()) *
                         compute_max_indexed_connection_count(record_limit);
  // A counter's mean stays below half of the threshold.
  const std::uint64_t entries_per_counter =
      std::clamp<std::uint64_t>(min_limit / std::max<std::size_t>(card_count, 1) / 2, 4, 256);
  index_.reserve_counters(is_enabled() ? std::bit_ceil(max_reference_count_ / entries_per_counter)
                                       : 0);
}

double ConnectionCounter::get_threshold(const Subscriber& subscriber, const ActiveLimit& limit,
                                        TimePoint now) const {
  // The tolerance covers the rounding of `threshold_factor`.
  constexpr double kTolerance = 1 - 1e-6;
  const double card_limit = static_cast<double>(limit.definition.count) * limits_.get_share();
  return now < subscriber.allowance_end_time
             ? card_limit * subscriber.threshold_factor * kTolerance
             : std::max(card_limit, subscribers_.has_ample_room() ? 0 : kMinAllowance);
}

/// Returns nullptr if there is no room.
ConnectionCounter::Subscriber* ConnectionCounter::track_subscriber(SubscriberId id,
                                                                   const ActiveLimit& limit,
                                                                   TimePoint now) {
  const auto [subscriber, is_new] = subscribers_.find_or_add_subscriber(id, limit.id);
  if (is_new) {
    index_.find_references(id, subscriber->references);
    listed_count_ += subscriber->references.size();
    subscriber->max_open_count = subscriber->references.size();
    subscriber->expiry_time = now + kTrackingDuration;
  }
  return subscriber;
}

void ConnectionCounter::add_tracked_connection(SubscriberId id, const ActiveLimit& limit,
                                               FlowReference reference, TimePoint now) {
  constexpr std::size_t kMinUnsortedCount = 64;
  Subscriber* tracked = track_subscriber(id, limit, now);
  if (tracked == nullptr) {
    append_to_index(id, reference);
    return;
  }
  Subscriber& subscriber = *tracked;
  if (get_reference_count() < max_reference_count_) {
    std::vector<FlowReference>& references = subscriber.references;
    if (references.size() == references.capacity()) {
      references.reserve(references.size() + references.size() / 4 + 4);
    }
    references.push_back(reference);
    ++listed_count_;
  } else {
    ++unindexed_count_;
  }
  ++subscriber.max_open_count;
  const bool may_need_alert = subscriber.max_open_count >= subscriber.min_recount &&
                              subscriber.max_open_count >= get_threshold(subscriber, limit, now) &&
                              now >= subscriber.next_alert_time;
  if (may_need_alert ||
      subscriber.references.size() >= 2 * subscriber.sorted_count + kMinUnsortedCount) {
    queue_subscriber(subscriber);
  }
}

void ConnectionCounter::queue_subscriber(Subscriber& subscriber) {
  if (!std::exchange(subscriber.is_queued, true)) {
    queue_.push_back(&subscriber);
  }
}

void ConnectionCounter::handle_poll(NodeId aggregator, const LimitPoll& poll,
                                    const ActiveLimit& limit, TimePoint now) {
  Subscriber* subscriber = track_subscriber(poll.subscriber, limit, now);
  if (subscriber == nullptr) {
    outbox_.add_item(aggregator, LimitReport{poll.subscriber, poll.limit, poll.round});
    return;
  }
  skipped_poll_count_ += subscriber->poll.aggregator != kNoNode ? 1 : 0;
  subscriber->poll = {aggregator, poll.round, poll.ring_version};
  queue_subscriber(*subscriber);
}

void ConnectionCounter::handle_directive(const LimitDirective& directive, const ActiveLimit& limit,
                                         TimePoint now) {
  Subscriber* subscriber = subscribers_.find_subscriber(directive.subscriber);
  if (subscriber == nullptr) {
    return;
  }
  subscriber->apply_directive(directive, now);
  // The thresholds of all cards add up to the limit.
  const double card_limit = static_cast<double>(limit.definition.count) * limits_.get_share();
  const double threshold = subscriber->reported_count + directive.headroom * limits_.get_share();
  subscriber->threshold_factor = static_cast<float>(card_limit > 0 ? threshold / card_limit : 1);
  subscriber->allowance_end_time = now + kTrackingDuration;
  subscriber->min_recount = subscriber->reported_count + 1;
  if (subscriber->expects_poll()) {
    subscriber->next_alert_time = subscriber->poll_deadline;
  } else if (subscriber->max_open_count >=
             std::max<double>(subscriber->min_recount, get_threshold(*subscriber, limit, now))) {
    queue_subscriber(*subscriber);
  }
}

TimePoint ConnectionCounter::erase_expired(TimePoint now) {
  return subscribers_.erase_expired(limits_, now, [&](const Subscriber& subscriber) {
    if (subscriber.is_queued) {
      return false;
    }
    listed_count_ -= subscriber.references.size();
    if (limits_.find_limit(subscriber.limit) != nullptr) {
      for (const FlowReference reference : subscriber.references) {
        append_to_index(subscriber.id, reference & kFlowReferenceMask);
      }
    }
    return true;
  });
}

StepWork ConnectionCounter::run_step(std::uint32_t entry_limit, TimePoint now) {
  min_open_timeout_ms_ =
      rules_.timeout_history->is_empty() ? get_min_open_timeout_ms(*rules_.timeouts) : 0;
  std::uint32_t entry_count = 0;
  while (entry_count < entry_limit && !queue_.empty()) {
    Subscriber& subscriber = *queue_.front();
    const ActiveLimit* limit = limits_.find_limit(subscriber.limit);
    if (!count_) {
      start_count(subscriber);
    }
    const std::size_t count = std::min(count_->end_index - count_->next_index, kGroupSize);
    entry_count += count + 1;
    if (limit != nullptr && count != 0) {
      continue_count(subscriber, *limit, count, now);
      continue;
    }
    queue_.pop_front();
    subscriber.is_queued = false;
    const auto begin = subscriber.references.begin();
    subscriber.references.erase(begin + static_cast<std::ptrdiff_t>(count_->kept_count),
                                begin + static_cast<std::ptrdiff_t>(count_->next_index));
    listed_count_ -= count_->next_index - count_->kept_count;
    subscriber.sorted_count = count_->kept_count;
    if (limit != nullptr) {
      finish_count(subscriber, *limit, now);
    }
    count_.reset();
  }
  return {entry_count};
}

void ConnectionCounter::start_count(Subscriber& subscriber) {
  std::vector<FlowReference>& references = subscriber.references;
  const auto middle = references.begin() + subscriber.sorted_count;
  if (middle != references.end()) {
    std::sort(middle, references.end());
    std::inplace_merge(references.begin(), middle, references.end());
    // Of two references to a flow, this keeps the one without kVerifiedFlag.
    const auto end = std::unique(references.begin(), references.end(), [](auto left, auto right) {
      return ((left ^ right) & kFlowReferenceMask) == 0;
    });
    listed_count_ -= references.end() - end;
    references.erase(end, references.end());
  }
  count_ = {.poll = std::exchange(subscriber.poll, {}),
            .is_verification_valid = std::exchange(subscriber.policy_version,
                                                   rules_.policy_version) == rules_.policy_version,
            .end_index = references.size()};
}

/// Examines the next `count` references, and removes those of the flows that are gone.
void ConnectionCounter::continue_count(Subscriber& subscriber, const ActiveLimit& limit,
                                       std::size_t count, TimePoint now) {
  const bool is_ipv6 = limit.definition.is_ipv6;
  const std::span group = std::span(subscriber.references).subspan(count_->next_index, count);
  for (const FlowReference reference : group) {
    prefetch_line(&store_.get_view(to_partial_id(reference), is_ipv6));
    store_.prefetch_header(store_.to_partition(to_partial_id(reference)));
  }
  for (const FlowReference reference : group) {
    store_.prefetch_slot(to_partial_id(reference), is_ipv6, (reference & kVerifiedFlag) == 0);
  }
  for (FlowReference reference : group) {
    const FlowStatus status = examine_flow(subscriber.id, reference, is_ipv6, now);
    count_->open_count += status == FlowStatus::kOpen ? 1 : 0;
    if (status != FlowStatus::kGone) {
      subscriber.references[count_->kept_count++] = reference;
    }
  }
  count_->next_index += count;
}

ConnectionCounter::FlowStatus ConnectionCounter::examine_flow(SubscriberId id,
                                                              FlowReference& reference,
                                                              bool is_ipv6, TimePoint now) {
  const FlowId partial_id = to_partial_id(reference);
  const PartitionHeader* header = store_.find_header(store_.to_partition(partial_id));
  if (header == nullptr || !is_assigned_owner(header->role)) {
    return FlowStatus::kGone;
  }
  const Slot* slot = store_.get_view(partial_id, is_ipv6).get_home_slot(partial_id.get_position());
  while (!slot->is_empty() && to_flow_reference(slot->id) != partial_id.words[0]) {
    ++slot;
  }
  const RecordValue& value = slot->value;
  if (!may_count_again(value)) {
    return FlowStatus::kGone;
  }

  const FlowReference verified =
      partial_id.words[0] | kVerifiedFlag | (value.is_opener_reversed() ? kReversedFlag : 0);
  const bool is_verified = reference == verified && count_->is_verification_valid;
  const bool is_recent =
      (value.state == RecordState::kEstablished || value.state == RecordState::kReplied) &&
      to_tick_ms(now) - value.last_seen_ms < min_open_timeout_ms_;
  bool has_expired = false;
  if (!is_verified || !is_recent) {
    Partition& partition = store_.get_partition(*header);
    const bool is_subscriber_flow =
        partition.get_table(is_ipv6).read_entry(*slot, [&](const auto& entry) {
          has_expired = has_entry_expired(partition, entry.key, value, rules_, now);
          return is_verified || reaches_limit(entry, id);
        });
    if (!is_subscriber_flow) {
      return FlowStatus::kGone;
    }
    reference = verified;
  }
  return is_closed_for_count(value) || has_expired || header->term > count_->poll.ring_version
             ? FlowStatus::kUncounted
             : FlowStatus::kOpen;
}

void ConnectionCounter::finish_count(Subscriber& subscriber, const ActiveLimit& limit,
                                     TimePoint now) {
  constexpr std::uint32_t kRecountDivisor = 32;
  const std::uint32_t open_count = count_->open_count;
  if (2 * subscriber.references.capacity() > 3 * subscriber.references.size()) {
    subscriber.references.shrink_to_fit();
  }
  subscriber.max_open_count = open_count + (subscriber.references.size() - count_->kept_count);
  subscriber.min_recount = open_count + 1 + open_count / kRecountDivisor;
  subscriber.expiry_time = now + kTrackingDuration;
  const double threshold = get_threshold(subscriber, limit, now);
  if (const Poll& poll = count_->poll; poll.aggregator != kNoNode) {
    subscriber.reported_count = open_count;
    subscriber.send_report(outbox_, poll.aggregator,
                           {subscriber.id, subscriber.limit, poll.round, 0, open_count}, now);
  } else if (open_count != 0 && open_count >= threshold) {
    subscriber.send_alert(outbox_, now);
  }
  if (subscriber.poll.aggregator != kNoNode ||
      (subscriber.max_open_count >= std::max<double>(subscriber.min_recount, threshold) &&
       now >= subscriber.next_alert_time)) {
    queue_subscriber(subscriber);
  }
}

}  // namespace flowring
