#include "service/inspection/event_publisher.h"

namespace flowring {
namespace {

/// Bounds how often a card wakes a reader.
constexpr Duration kFlushInterval = std::chrono::milliseconds(1);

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
  events_.set_event_mask(*this, kAllEventsMask);
}

void EventPublisher::remove_subscriber(NodeId reader) {
  subscribers_.erase(reader);
  if (subscribers_.empty()) {
    events_.set_event_mask(*this, 0);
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

void EventPublisher::handle_event(const ConnectionEvent& connection_event, TimePoint /*now*/) {
  const RecordSummary& event = connection_event.summary;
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
