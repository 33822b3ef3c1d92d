#pragma once

#include <map>
#include <string>

#include "inspect/cluster_reader.h"

namespace flowring {

/// Keeps a subscription on every service card, including those that join later.
class EventFollower final : public ClusterReader {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    /// `events` come from one card, in order. That card discarded `missed_event_count` others.
    virtual void handle_events(std::span<const RecordSummary> events,
                               std::uint64_t missed_event_count) = 0;
    /// An unknown number of events of `card_id` is missing. `cause` continues "service card N".
    virtual void handle_gap(CardId card_id, std::string_view cause) = 0;
  };

  /// `listener` must outlive the follower.
  EventFollower(const EventSubscription& subscription, Listener& listener,
                std::vector<NodeAddress> interface_cards, MessageSink& sink)
      : ClusterReader(std::move(interface_cards), sink),
        subscription_(subscription),
        listener_(listener) {}

  /// Returns true once every card has confirmed its subscription, and from then on.
  bool has_subscribed() const { return has_subscribed_; }

  /// Asks every card for its remaining events. Idempotent.
  void end_subscriptions();
  bool is_finished() const;
  /// Reports a gap for each card that has not answered end_subscriptions().
  void report_unfinished_cards();

 private:
  struct Publisher {
    CardId card_id = 0;
    /// It was in the first list of cards, so its earlier writes precede this follower.
    bool is_initial = false;
    bool is_subscribed = false;
    bool has_ended = false;
    TimePoint next_request_time = TimePoint::min();
  };

  void handle_card_message(NodeId card, MessageType type, ByteReader reader,
                           TimePoint now) override;
  TimePoint send_requests(TimePoint now) override;
  void handle_card_change() override;

  EventSubscription subscription_;
  Listener& listener_;
  std::map<NodeId, Publisher> publishers_;
  bool has_subscribed_ = false;
  TimePoint next_request_time_ = TimePoint::min();
};

}  // namespace flowring
