#include "service/inspection/event_publisher.h"

#include "service/inspection/remaining_time.h"

namespace flowring {
namespace {

/// Bounds how often a card wakes a reader.
constexpr Duration kFlushInterval = std::chrono::milliseconds(1);

/// Returns true if `value` can be the result of a connection's first packet.
bool is_initial_value(const RecordValue& value) {
  return !value.is_reply_seen() && is_unconfirmed(value.state);
}

}  // namespace

void EventPublisher::update_subscription(NodeId reader, const EventSubscription& subscription) {
  const auto [entry, is_new] = subscribers_.try_emplace(reader);
  Subscriber& subscriber = entry->second;
  subscriber.subscription = subscription;
  std::uint8_t& flags = subscriber.header.header.flags;
  if (is_new) {
    flags = EventsHeader::kFirstFlag | (replicator_.has_written() ? EventsHeader::kLateFlag : 0);
  }
  if (subscription.event_mask == 0) {
    flags |= EventsHeader::kLastFlag;
  }
  has_output_ = true;
  replicator_.set_observer(this);
}

void EventPublisher::remove_subscriber(NodeId reader) {
  subscribers_.erase(reader);
  if (subscribers_.empty()) {
    replicator_.set_observer(nullptr);
  }
}

TimePoint EventPublisher::flush_events(TimePoint now) {
  if (has_output_ && now >= next_flush_time_) {
    next_flush_time_ = now + kFlushInterval;
    has_output_ = false;
    for (auto next = subscribers_.begin(); next != subscribers_.end();) {
      auto& [reader, subscriber] = *next++;
      if (!send_events(reader, subscriber)) {
        has_output_ = true;
      } else if (subscriber.subscription.event_mask == 0) {
        remove_subscriber(reader);
      }
    }
  }
  return has_output_ ? next_flush_time_ : TimePoint::max();
}

/// Returns true if nothing remains to be sent.
bool EventPublisher::send_events(NodeId reader, Subscriber& subscriber) {
  if ((!subscriber.events.empty() || subscriber.header.header.flags != 0) &&
      !sink_.send_message(
          reader, Channel::kData,
          {to_bytes(subscriber.header), std::as_bytes(std::span(subscriber.events))})) {
    return false;
  }
  subscriber.header = {};
  subscriber.events.clear();
  return true;
}

void EventPublisher::observe_write(const Partition& partition, const Entry<Ipv4Address>& previous,
                                   RecordValue value, TimePoint now) {
  publish_write(partition, previous, value, now);
}

void EventPublisher::observe_write(const Partition& partition, const Entry<Ipv6Address>& previous,
                                   RecordValue value, TimePoint now) {
  publish_write(partition, previous, value, now);
}

template <typename Address>
void EventPublisher::publish_write(const Partition& partition, const Entry<Address>& previous,
                                   const RecordValue& value, TimePoint now) {
  const TrackerRules& rules = policy_.get_rules();
  const auto publish_entry = [&](RecordEvent event, const Entry<Address>& entry) {
    RecordSummary summary = summarize_record(entry, *rules.timeouts);
    summary.timeout_s = find_remaining_s(partition, entry, rules, now).value_or(0);
    summary.event = event;
    publish_event(summary);
  };
  const bool was_connection = is_connection(previous.value.state);
  // One write replaces a closed, expired or denied connection with a new one on the same tuple.
  const bool is_replaced =
      was_connection &&
      (previous.value.is_origin_reversed() != value.is_origin_reversed() ||
       (is_initial_value(value) &&
        (previous.value.is_reply_seen() || previous.value.state == RecordState::kClosed ||
         !find_remaining_s(partition, previous, rules, now))));
  if (was_connection && (is_replaced || !is_connection(value.state))) {
    publish_entry(RecordEvent::kDestroy, previous);
  }
  if (!is_connection(value.state)) {
    return;
  }
  if (!was_connection || is_replaced) {
    publish_entry(RecordEvent::kNew, {previous.key, value});
  } else if (value.state != previous.value.state ||
             value.is_reply_seen() != previous.value.is_reply_seen()) {
    publish_entry(RecordEvent::kUpdate, {previous.key, value});
  }
}

void EventPublisher::publish_event(const RecordSummary& event) {
  for (auto& [reader, subscriber] : subscribers_) {
    if ((subscriber.subscription.event_mask & static_cast<unsigned>(event.event)) == 0 ||
        !subscriber.subscription.filter.matches_record(event)) {
      continue;
    }
    has_output_ = true;
    if (subscriber.events.size() < kMaxRecordsPerMessage || send_events(reader, subscriber)) {
      subscriber.events.push_back(event);
    } else {
      ++subscriber.header.missed_event_count;
    }
  }
}

}  // namespace flowring
