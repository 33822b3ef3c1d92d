#pragma once

#include <deque>
#include <map>
#include <optional>

#include "base/bytes.h"
#include "packet/flow_key.h"
#include "service/replication/peer_messages.h"
#include "simulation/checks/history.h"

namespace flowring::simulation {

/// Fills Flow::transits from the replication streams. It reads only the flow id of an entry, so the
/// result does not depend on the idle ages that the cards compute.
class TransitMonitor {
 public:
  /// `flow` must outlive the monitor.
  void add_flow(const FlowId& id, Flow& flow) { flows_[id.words] = &flow; }
  /// Call for each attempt to send a message on Channel::kData.
  void observe_attempt(NodeId sender, NodeId receiver, std::initializer_list<ByteSpan> parts,
                       bool is_sent, TimePoint now);

 private:
  struct SentEntry {
    Flow* flow;
    /// Of the last item in the entry's first message.
    WriteNumber write_number;
    TimePoint send_time;
  };

  struct StreamState {
    std::uint64_t observed_byte_count = 0;
    /// From a failed attempt until the stream has had room again. Meanwhile an item can wait behind
    /// a fence or a full message, and be in no attempt.
    std::optional<TimePoint> blocked_since;
    std::optional<TimePoint> unblocked_at;
    /// Of the last message that ended at `observed_byte_count`.
    TimePoint last_attempt_time;
    /// No item after `observed_byte_count` is older.
    TimePoint min_enqueue_time;
    std::deque<SentEntry> unacknowledged_entries;
  };

  std::map<decltype(FlowId::words), Flow*> flows_;
  /// By sender and receiver.
  std::map<std::pair<NodeId, NodeId>, StreamState> streams_;
};

}  // namespace flowring::simulation
