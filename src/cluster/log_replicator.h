#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <string>

#include <boost/unordered/unordered_flat_set.hpp>

#include "cluster/chunk_cache.h"
#include "cluster/cluster_state.h"
#include "cluster/control_channel.h"

namespace flowring {

/// Keeps one process's ClusterState current: applies committed entries, relays them, fetches
/// missing ones and serves other processes' fetches. It also keeps the sink's peers equal to the
/// live members. Cards and controllers use it alike. Not thread-safe.
class LogReplicator {
 public:
  using ChangeHandler = std::function<void(const StateChange&, TimePoint)>;

  /// The references must outlive the replicator. `change_handler` runs after each state change.
  LogReplicator(NodeId self, ClusterState& state, MessageSink& sink, ControlChannel& channel,
                ChangeHandler change_handler);

  /// Makes the replicator stop before the activation of a policy whose chunks `cache` lacks.
  /// It applies the rest once they have arrived. `cache` must outlive the replicator.
  void require_chunks(ChunkCache& cache) { chunk_cache_ = &cache; }

  /// Both throw LogError, like the methods of ClusterState.
  void apply_entry(std::string entry_bytes, TimePoint now);
  void apply_snapshot(std::string_view snapshot_bytes, TimePoint now);

  /// Sends the last entry to every live member. Those that joined with it get a snapshot instead,
  /// which in a large cluster a card of their own host sends, if there is one. So do those that
  /// joined with an earlier entry which may not have been published.
  void publish_last_entry(TimePoint now);

  /// Handles LogRequest and LogData, and ignores other messages.
  void handle_message(NodeId sender, proto::ControlMessage& message, TimePoint now);
  /// Records that `peer` has `version`. What is still missing shortly afterwards is fetched.
  void note_peer_version(NodeId peer, RingVersion version, TimePoint now);
  /// Call it when messages to or from `peer` were lost.
  void forget_peer(NodeId peer);
  TimePoint process_timeouts(TimePoint now);

  /// Returns the history hash at `version`, if that version is recent.
  std::optional<std::uint64_t> find_history_hash(RingVersion version) const;
  std::uint64_t get_rejected_count() const { return rejected_count_; }

 private:
  struct RecentEntry {
    std::string bytes;
    std::uint64_t previous_history_hash = 0;
  };
  struct Fetch {
    RingVersion version = 0;
    NodeId source = kNoNode;
    TimePoint request_time;
    TimePoint expiry_time;
    std::uint32_t attempt_count = 0;
    bool has_dropped_entries = false;
  };
  /// What is already in flight to a peer, so that a repeated request does not duplicate it.
  struct Response {
    RingVersion version = 0;
    TimePoint expiry_time;
  };

  void check_activation(const StoredSets& sets);
  void finish_change(const StateChange& change, TimePoint now);
  void synchronize_peers();
  NodeId select_snapshot_source(const Member& card) const;
  void send_first_snapshots(TimePoint now);
  void handle_log_data(NodeId sender, proto::ControlMessage& message, TimePoint now);
  void send_missing_entries(NodeId peer, RingVersion peer_version, TimePoint now);
  void record_response(NodeId peer, TimePoint now);
  void broadcast_message(const std::vector<const Member*>& recipients, std::size_t max_direct_count,
                         proto::ControlMessage message);
  proto::ControlMessage make_snapshot_message();
  proto::ControlMessage make_entries_message(std::size_t entry_count) const;

  NodeId self_;
  ClusterState& state_;
  MessageSink& sink_;
  ControlChannel& channel_;
  ChangeHandler change_handler_;
  /// Consecutive, and ending at the state's version.
  std::deque<RecentEntry> recent_entries_;
  std::size_t recent_byte_count_ = 0;
  /// An earlier version needs a snapshot, since entries would activate sets that were discarded.
  RingVersion min_replay_version_ = 1;
  /// The version at which the active policy was first seen, if it has stored sets.
  RingVersion set_activation_version_ = 0;
  RingVersion active_policy_version_ = 0;
  ChunkCache* chunk_cache_ = nullptr;
  /// No leader is known to have published the entries from this version on. One that has appended
  /// an entry has published the one before.
  RingVersion first_unpublished_version_ = 0;
  /// The sender and the LogData that waits for chunks.
  std::optional<std::pair<NodeId, proto::ControlMessage>> deferred_data_;
  boost::unordered_flat_set<NodeId> peers_;
  std::optional<Fetch> fetch_;
  std::map<NodeId, Response> responses_;
  std::uint64_t rejected_count_ = 0;
  /// The last snapshot that was sent, until the state changes.
  std::optional<std::string> snapshot_bytes_;
};

}  // namespace flowring
