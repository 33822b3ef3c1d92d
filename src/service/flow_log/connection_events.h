#pragma once

#include <utility>
#include <vector>

#include "cluster/flow_record.h"
#include "service/replication/replicator.h"

namespace flowring {

/// A connection opens, changes or ends on its owner.
struct ConnectionEvent {
  Partition& partition;
  /// The table entry before the write.
  const RecordTable& table;
  const Slot& slot;
  /// Has `event` and `timeout_s`. For kDestroy it shows the connection's last state.
  RecordSummary summary;
  /// kNone unless the event is kDestroy.
  EndReason end_reason;
};

/// The one source of events for the flow log and for `conntrack -E`: derives them from this card's
/// writes. It observes the Replicator only while it has a listener or a next observer.
class ConnectionEvents final : private WriteObserver {
 public:
  class Listener {
   public:
    /// Runs before the write is stored and replicated. It must not change any table.
    virtual void handle_event(const ConnectionEvent& event, TimePoint now) = 0;
    /// Runs before the first write of a key to the new replica of a repair, if that write precedes
    /// the backfill (rule 9). Only the tuple of `summary` is valid.
    virtual void handle_early_write(Partition& /*partition*/, const RecordSummary& /*summary*/) {}

   protected:
    ~Listener() = default;
  };

  ConnectionEvents(PartitionStore& store, Replicator& replicator, const TrackerRules& rules)
      : store_(store), replicator_(replicator), rules_(rules) {}

  /// `event_mask` has RecordEvent bits. 0 removes the listener.
  void set_event_mask(Listener& listener, std::uint8_t event_mask);
  /// Forwards each write to `observer`, which may be nullptr.
  void set_next_observer(WriteObserver* observer);

 private:
  void update_subscription();
  void observe_write(const PartitionHeader& header, bool is_ipv6, const Slot& slot,
                     const RecordValue& value, bool is_new_record, TimePoint now) override;
  void report_early_write(Partition& partition, bool is_ipv6, const Slot& slot) const;
  template <typename Address>
  void publish_events(Partition& partition, const Slot& slot, const Entry<Address>& previous,
                      const RecordValue& value, bool is_new_record, TimePoint now) const;

  PartitionStore& store_;
  Replicator& replicator_;
  const TrackerRules& rules_;
  std::vector<std::pair<Listener*, std::uint8_t>> listeners_;
  WriteObserver* next_observer_ = nullptr;
  /// The union of the listeners' masks.
  std::uint8_t event_mask_ = 0;
};

}  // namespace flowring
