#include "inspect/event_follower.h"

#include <utility>

namespace flowring {
namespace {

constexpr Duration kRenewalInterval = std::chrono::milliseconds(500);
constexpr Duration kBlockedRetryInterval = std::chrono::milliseconds(10);

}  // namespace

void EventFollower::end_subscriptions() {
  if (std::exchange(subscription_.event_mask, 0) != 0) {
    for (auto& [node_id, publisher] : publishers_) {
      publisher.next_request_time = next_request_time_ = TimePoint::min();
    }
  }
}

bool EventFollower::is_finished() const {
  return subscription_.event_mask == 0 &&
         std::all_of(publishers_.begin(), publishers_.end(),
                     [](const auto& entry) { return entry.second.has_ended; });
}

void EventFollower::report_unfinished_cards() {
  for (const auto& [node_id, publisher] : publishers_) {
    if (!publisher.has_ended) {
      listener_.handle_gap(publisher.card_id, "did not send its last events");
    }
  }
}

void EventFollower::handle_card_change() {
  const bool is_first_list = publishers_.empty() && !has_subscribed_;
  std::erase_if(publishers_, [&](const auto& entry) {
    const bool has_left = !get_cards().contains(entry.first);
    if (has_left && !entry.second.has_ended) {
      listener_.handle_gap(entry.second.card_id, "has stopped");
    }
    return has_left;
  });
  for (const auto& [node_id, card_id] : get_cards()) {
    publishers_.try_emplace(node_id, Publisher{card_id, is_first_list});
  }
  next_request_time_ = TimePoint::min();
}

TimePoint EventFollower::send_requests(TimePoint now) {
  if (now < next_request_time_) {
    return next_request_time_;
  }
  next_request_time_ = TimePoint::max();
  for (auto& [node_id, publisher] : publishers_) {
    if (publisher.has_ended) {
      continue;
    }
    if (now >= publisher.next_request_time) {
      const bool is_sent =
          get_sink().send_message(node_id, Channel::kControl, {to_bytes(subscription_)});
      publisher.next_request_time = now + (is_sent ? kRenewalInterval : kBlockedRetryInterval);
    }
    next_request_time_ = std::min(next_request_time_, publisher.next_request_time);
  }
  return next_request_time_;
}

void EventFollower::handle_card_message(NodeId card, MessageType type, ByteReader reader,
                                        TimePoint /*now*/) {
  const auto* header = reader.read_value<EventsHeader>();
  const auto found = publishers_.find(card);
  if (type != MessageType::kEvents || header == nullptr || found == publishers_.end() ||
      found->second.has_ended) {
    return;
  }
  Publisher& publisher = found->second;
  const std::uint8_t flags = header->header.flags;
  if ((flags & EventsHeader::kFirstFlag) != 0) {
    if (std::exchange(publisher.is_subscribed, true)) {
      listener_.handle_gap(publisher.card_id, "lost the subscription");
    } else if ((flags & EventsHeader::kLateFlag) != 0 && !publisher.is_initial) {
      listener_.handle_gap(publisher.card_id, "wrote records before it had the subscription");
    }
    has_subscribed_ |= std::all_of(publishers_.begin(), publishers_.end(),
                                   [](const auto& entry) { return entry.second.is_subscribed; });
  }
  publisher.has_ended = (flags & EventsHeader::kLastFlag) != 0;
  const std::size_t event_count = reader.get_remaining_bytes().size() / sizeof(RecordSummary);
  listener_.handle_events(reader.read_array<RecordSummary>(event_count),
                          header->missed_event_count);
}

}  // namespace flowring
