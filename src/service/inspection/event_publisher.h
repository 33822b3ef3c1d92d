#pragma once

#include <map>
#include <vector>

#include "cluster/inspection_messages.h"
#include "service/policy/active_policy.h"
#include "service/replication/replicator.h"

namespace flowring {

/// Turns this card's writes into events for its subscribers. It observes the Replicator only while
/// it has one. An event for which a subscriber's link has no room is counted and discarded.
class EventPublisher final : private WriteObserver {
 public:
  EventPublisher(Replicator& replicator, const ActivePolicy& policy, MessageSink& sink)
      : replicator_(replicator), policy_(policy), sink_(sink) {}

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

  void observe_write(const Partition& partition, const Entry<Ipv4Address>& previous,
                     RecordValue value, TimePoint now) override;
  void observe_write(const Partition& partition, const Entry<Ipv6Address>& previous,
                     RecordValue value, TimePoint now) override;
  template <typename Address>
  void publish_write(const Partition& partition, const Entry<Address>& previous,
                     const RecordValue& value, TimePoint now);
  void publish_event(const RecordSummary& event);
  bool send_events(NodeId reader, Subscriber& subscriber);

  Replicator& replicator_;
  const ActivePolicy& policy_;
  MessageSink& sink_;
  std::map<NodeId, Subscriber> subscribers_;
  bool has_output_ = false;
  TimePoint next_flush_time_ = TimePoint::min();
};

}  // namespace flowring
