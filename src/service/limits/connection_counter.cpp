#include "service/limits/connection_counter.h"

#include <algorithm>
#include <bit>

#include "cluster/limit_memory.h"
#include "service/limits/limit_aggregator.h"
#include "service/partition/record_expiry.h"

namespace flowring {
namespace {

// The low bits of a tracked subscriber's FlowReference.
/// The record's first packet has reached the subscriber's limit.
constexpr FlowReference kVerifiedFlag = 0x01;
/// RecordValue::is_opener_reversed() at that time.
constexpr FlowReference kReversedFlag = 0x02;
/// The flow is open until the deadline in kDeadlineMask, unless a write clears this flag.
constexpr FlowReference kOpenFlag = 0x04;
/// The low 16 bits of a time in ms, rounded down.
constexpr FlowReference kDeadlineMask = 0xFFF8;

/// Each flow of a polled subscriber is looked up at least this often.
constexpr Duration kMaxCacheDuration = std::chrono::seconds(10);
static_assert(kMaxCacheDuration < std::chrono::milliseconds(INT16_MAX));

constexpr Duration kTrackingDuration = std::chrono::seconds(10);
/// The lookups whose cache misses overlap.
constexpr std::size_t kGroupSize = 32;

FlowId to_partial_id(FlowReference reference) { return {{reference & kFlowReferenceMask, 0}}; }

/// Requires kOpenFlag, and a deadline within kMaxCacheDuration of `now`.
TimePoint get_deadline(FlowReference reference, TimePoint now) {
  const auto remaining_ms =
      static_cast<std::int16_t>((reference & kDeadlineMask) - to_tick_ms(now));
  return now + std::chrono::milliseconds(remaining_ms);
}

/// Returns false if the write leaves a flow open for as long as a cached result can say: it keeps
/// its timeout, or gets one of at least get_min_open_timeout_ms().
bool may_end_flow(const RecordValue& previous, const RecordValue& value, bool is_new_record) {
  const auto is_half_open = [](RecordState state) {
    return state >= RecordState::kSynSent && state < RecordState::kEstablished;
  };
  if (!previous.is_live() || is_closed_for_count(previous)) {
    return false;
  }
  return is_new_record || value.has_deadline() ||
         value.is_opener_reversed() != previous.is_opener_reversed() ||
         !(value.state == RecordState::kEstablished || value.state == RecordState::kReplied ||
           (is_half_open(previous.state) && is_half_open(value.state)));
}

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

void ConnectionCounter::observe_write(const PartitionHeader& header, bool is_ipv6, const Slot& slot,
                                      const RecordValue& value, bool is_new_record,
                                      TimePoint /*now*/) {
  if (listed_count_ == 0 || !may_end_flow(slot.value, value, is_new_record)) {
    return;
  }
  store_.get_partition(header).get_table(is_ipv6).read_entry(slot, [&](const auto& entry) {
    for (const ActiveLimit* limit : family_limits_[std::size_t{is_ipv6}]) {
      if (Subscriber* subscriber = subscribers_.find_subscriber(hash_opener(*limit, entry))) {
        invalidate_flow(*subscriber, to_flow_reference(slot.id));
      }
    }
  });
}

void ConnectionCounter::invalidate_flow(Subscriber& subscriber, FlowReference reference) {
  const auto invalidate_in_range = [&](std::size_t begin, std::size_t end) {
    const std::span range = std::span(subscriber.references).subspan(begin, end - begin);
    const auto found = std::ranges::lower_bound(range, reference);
    if (found != range.end() && (*found & kFlowReferenceMask) == reference) {
      *found &= ~kOpenFlag;
      subscriber.next_lookup_time = TimePoint::min();
    }
  };
  if (count_ && queue_.front() == &subscriber) {
    invalidate_in_range(0, count_->kept_count);
    invalidate_in_range(count_->next_index, count_->end_index);
  } else {
    invalidate_in_range(0, subscriber.sorted_count);
  }
}

bool ConnectionCounter::is_cache_valid(const Subscriber& subscriber, TimePoint now) const {
  return now < subscriber.cache_end_time && subscriber.policy_version == rules_.policy_version &&
         subscriber.ring_version >= settings_version_;
}

/// Returns false if a record can end without a call of observe_write(): by a write of the old
/// owner, by a merge, or by a sweep that has no replica to write to.
bool ConnectionCounter::are_changes_observed(const PartitionHeader& header) const {
  const Partition& partition = store_.get_partition(header);
  return header.role == PartitionRole::kOwner && partition.is_complete() &&
         !partition.get_remote_copies().empty();
}

bool ConnectionCounter::is_cached_as_open(FlowReference reference, TimePoint now) const {
  if (!count_->is_cache_valid || (reference & kOpenFlag) == 0 ||
      get_deadline(reference, now) <= now) {
    return false;
  }
  const RingVersion version = std::min(count_->cached_ring_version, count_->poll.ring_version);
  if (version == ring_version_) {
    return true;
  }
  const PartitionHeader* header = store_.find_header(store_.to_partition(to_partial_id(reference)));
  return header != nullptr && header->term <= version && are_changes_observed(*header);
}

void ConnectionCounter::send_report(Subscriber& subscriber, const Poll& poll,
                                    std::uint32_t open_count, TimePoint now) {
  late_report_count_ += now - poll.receive_time >= LimitAggregator::kRoundTimeout ? 1 : 0;
  subscriber.expiry_time = now + kTrackingDuration;
  subscriber.reported_count = open_count;
  subscriber.send_report(outbox_, poll.aggregator,
                         {subscriber.id, subscriber.limit, poll.round, 0, open_count}, now);
}

void ConnectionCounter::handle_poll(NodeId aggregator, const LimitPoll& poll,
                                    const ActiveLimit& limit, TimePoint now) {
  Subscriber* subscriber = track_subscriber(poll.subscriber, limit, now);
  if (subscriber == nullptr) {
    outbox_.add_item(aggregator, LimitReport{poll.subscriber, poll.limit, poll.round});
    return;
  }
  const Poll received{aggregator, poll.round, poll.ring_version, now};
  if (!subscriber->is_queued && is_cache_valid(*subscriber, now) &&
      now < subscriber->next_lookup_time &&
      subscriber->sorted_count == subscriber->references.size() &&
      std::min(subscriber->ring_version, poll.ring_version) == ring_version_) {
    send_report(*subscriber, received, subscriber->sorted_count, now);
    return;
  }
  late_report_count_ += subscriber->poll.aggregator != kNoNode ? 1 : 0;
  subscriber->poll = received;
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
  std::uint32_t entry_count = 0;
  while (entry_count < entry_limit && !queue_.empty()) {
    Subscriber& subscriber = *queue_.front();
    const ActiveLimit* limit = limits_.find_limit(subscriber.limit);
    if (!count_) {
      start_count(subscriber, now);
    }
    const std::size_t count = std::min(count_->end_index - count_->next_index, kGroupSize);
    ++entry_count;
    if (limit != nullptr && count != 0) {
      entry_count += continue_count(subscriber, *limit, count, now);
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

void ConnectionCounter::start_count(Subscriber& subscriber, TimePoint now) {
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
            .is_verification_valid = subscriber.policy_version == rules_.policy_version,
            .is_cache_valid = is_cache_valid(subscriber, now),
            .cached_ring_version = subscriber.ring_version,
            .end_index = references.size()};
  if (!count_->is_cache_valid) {
    const Duration duration = std::min<Duration>(
        kMaxCacheDuration, std::chrono::milliseconds(get_min_open_timeout_ms(*rules_.timeouts)));
    // The durations differ, so that the lookups of all subscribers are not due in the same round.
    subscriber.cache_end_time =
        now + duration - duration * static_cast<std::uint8_t>(subscriber.id) / 512;
  }
  subscriber.policy_version = rules_.policy_version;
  subscriber.ring_version = ring_version_;
  subscriber.next_lookup_time = TimePoint::max();
}

/// Examines the next `count` references, and removes those of the flows that are gone. Returns the
/// number of lookups.
std::uint32_t ConnectionCounter::continue_count(Subscriber& subscriber, const ActiveLimit& limit,
                                                std::size_t count, TimePoint now) {
  const bool is_ipv6 = limit.definition.is_ipv6;
  const std::span group = std::span(subscriber.references).subspan(count_->next_index, count);
  std::uint32_t lookup_count = 0;
  for (FlowReference& reference : group) {
    if (!is_cached_as_open(reference, now)) {
      reference &= ~(kOpenFlag | kDeadlineMask);
      ++lookup_count;
      prefetch_line(&store_.get_view(to_partial_id(reference), is_ipv6));
      store_.prefetch_header(store_.to_partition(to_partial_id(reference)));
    }
  }
  for (const FlowReference reference : group) {
    if ((reference & kOpenFlag) == 0) {
      store_.prefetch_slot(to_partial_id(reference), is_ipv6, true);
    }
  }
  for (FlowReference reference : group) {
    const FlowStatus status = (reference & kOpenFlag) != 0
                                  ? FlowStatus::kOpen
                                  : examine_flow(subscriber, reference, is_ipv6, now);
    count_->open_count += status == FlowStatus::kOpen ? 1 : 0;
    if (status != FlowStatus::kGone) {
      subscriber.references[count_->kept_count++] = reference;
      subscriber.next_lookup_time =
          std::min(subscriber.next_lookup_time,
                   (reference & kOpenFlag) != 0 ? get_deadline(reference, now) : now);
    }
  }
  count_->next_index += count;
  return lookup_count;
}

/// `reference` has no cached result, and may get one.
ConnectionCounter::FlowStatus ConnectionCounter::examine_flow(const Subscriber& subscriber,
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
  bool has_expired = false;
  std::int64_t remaining_ms = 0;
  Partition& partition = store_.get_partition(*header);
  const bool is_subscriber_flow =
      partition.get_table(is_ipv6).read_entry(*slot, [&](const auto& entry) {
        has_expired = has_entry_expired(partition, entry.key, value, rules_, now);
        remaining_ms =
            get_timeout_ms(entry, *rules_.timeouts) - compute_idle_ms(value, to_tick_ms(now));
        return is_verified || reaches_limit(entry, subscriber.id);
      });
  if (!is_subscriber_flow) {
    return FlowStatus::kGone;
  }
  reference = verified;
  if (is_closed_for_count(value) || has_expired || header->term > count_->poll.ring_version) {
    return FlowStatus::kUncounted;
  }
  const TimePoint deadline =
      std::min(now + std::chrono::milliseconds(remaining_ms), subscriber.cache_end_time);
  if (deadline > now && are_changes_observed(*header)) {
    reference |= kOpenFlag | (to_tick_ms(deadline) & kDeadlineMask);
  }
  return FlowStatus::kOpen;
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
    send_report(subscriber, poll, open_count, now);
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
