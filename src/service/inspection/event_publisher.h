#pragma once

#include <map>
#include <vector>

#include "cluster/inspection_messages.h"
#include "service/flow_log/connection_events.h"

namespace flowring {

/// Sends the ConnectionEvents to the subscribers of `conntrack -E`, at once and without keeping
/// them. An event for which a subscriber's link has no room is counted and discarded.
class EventPublisher final : private ConnectionEvents::Listener {
 public:
  EventPublisher(const Replicator& replicator, ConnectionEvents& events, MessageSink& sink)
      : replicator_(replicator), events_(events), sink_(sink) {}

  void update_subscription(NodeId reader, const EventSubscription& subscription);
  void remove_subscriber(NodeId reader);

  /// Sends partly filled messages when they are due. Returns the latest time for the next call.
  TimePoint flush_events(TimePoint now);

 private:
  struct Subscriber {
    EventSubscription subscription;
    // The next message.
    EventsHeader header;
    std::vector<RecordSummary> events;
  };

  void handle_event(const ConnectionEvent& connection_event, TimePoint now) override;
  bool send_events(NodeId reader, Subscriber& subscriber);

  const Replicator& replicator_;
  ConnectionEvents& events_;
  MessageSink& sink_;
  std::map<NodeId, Subscriber> subscribers_;
  bool has_output_ = false;
  TimePoint next_flush_time_ = TimePoint::min();
};

}  // namespace flowring
