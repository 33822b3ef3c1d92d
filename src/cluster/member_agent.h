#pragma once

#include <memory>
#include <string>

#include "cluster/chunk_cache.h"
#include "cluster/cluster_state.h"
#include "cluster/member_config.h"
#include "cluster/reports.h"
#include "wire/state_machine.h"

namespace flowring {

/// A card's part of the control plane. It joins the cluster, sends heartbeats and reports to the
/// leading controller, follows the log and passes it on, keeps the sink's peers equal to the live
/// members, and implements rule 1. Not thread-safe: polling thread only.
///
/// The first state that a card sees already lists it, and has every partition assigned.
class MemberAgent {
 public:
  /// Called only from admit_message(), handle_peer_event() and process_timeouts(). It may call the
  /// agent's other methods.
  class Listener {
   public:
    virtual ~Listener() = default;
    /// Called after each entry or snapshot.
    virtual void handle_state_change(const StateChange& change, TimePoint now) = 0;
    /// Delivers a message that admit_message() held, once the log has caught up with it.
    virtual void handle_held_message(const InboundMessage& message, TimePoint now) = 0;
    /// The agent has discarded the link to `peer`, with the effect of PeerEvent::Kind::kReset.
    virtual void handle_link_reset(NodeId /*peer*/) {}
    virtual void fill_statistics(CardStatistics& statistics) = 0;
  };

  /// `sink` and `listener` must outlive the agent. The constructor calls neither.
  MemberAgent(MemberConfig config, MessageSink& sink, Listener& listener);
  MemberAgent(const MemberAgent&) = delete;
  MemberAgent& operator=(const MemberAgent&) = delete;
  ~MemberAgent();

  /// Returns true if the caller must handle `message` now; it then starts with a MessageHeader.
  /// Returns false if it was a control message, was malformed, or was copied and is held, in link
  /// order, until the log catches up.
  bool admit_message(const InboundMessage& message, TimePoint now) {
    if (message.bytes.size() >= sizeof(MessageHeader) && !needs_slow_path_) [[likely]] {
      const auto* header = reinterpret_cast<const MessageHeader*>(message.bytes.data());
      if (header->type != MessageType::kControl && header->ring_version <= state_.get_version()) {
        return true;
      }
    }
    return admit_exceptional_message(message, now);
  }

  /// Pass every event. The agent reports a member's exit to the controller.
  void handle_peer_event(const PeerEvent& event, TimePoint now);

  /// Returns the latest time for the next call. Call it last in the duty cycle, since the other
  /// methods can make that time earlier.
  TimePoint process_timeouts(TimePoint now) {
    return now < next_timeout_ ? next_timeout_ : process_due_timeouts(now);
  }

  const ClusterState& get_state() const { return state_; }
  /// On a service card, it always has the chunks of the active policy.
  const ChunkCache& get_chunk_cache() const { return chunk_cache_; }
  const MemberConfig& get_config() const { return config_; }
  bool is_joined() const { return state_.get_version() != 0; }
  /// Returns whether the leader has left the last heartbeats unanswered.
  bool is_seeking_leader() const;

  /// Returns whether a message waits for the log. The result is arbitrary once is_removed().
  bool has_held_messages() const { return needs_slow_path_; }

  /// True once the cluster has removed this incarnation, confirmed it dead or refused its join.
  /// The agent then admits no message, and the process must exit.
  bool is_removed() const { return !removal_reason_.empty(); }
  const std::string& get_removal_reason() const { return removal_reason_; }

  /// Reports that a grant, acknowledgement or reply of `peer` is `suspicion_timeout` late. Call it
  /// at least four times per timeout while that holds; four calls resolve a cut link sooner.
  /// The agent limits the rate.
  void report_overdue(NodeId peer, TimePoint now);
  /// Call at least twice per `slow_delay` while any of them lasts.
  void report_backlogs(std::span<const Backlog> backlogs);

  /// Best effort: the card repeats each item until the log answers it.
  void send_report(const PartitionReport& report);

  /// Asks the leader to give `path` an id. Best effort.
  void request_device_path(const DevicePath& path);

  /// Makes the next process_timeouts() send a heartbeat, such as after compiling a policy.
  void request_heartbeat();

 private:
  class Implementation;

  bool admit_exceptional_message(const InboundMessage& message, TimePoint now);
  TimePoint process_due_timeouts(TimePoint now);

  bool needs_slow_path_ = false;
  TimePoint next_timeout_ = TimePoint::min();
  ClusterState state_;
  ChunkCache chunk_cache_{state_};
  MemberConfig config_;
  std::string removal_reason_;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace flowring
