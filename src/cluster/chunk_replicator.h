#pragma once

#include <deque>
#include <utility>

#include "cluster/chunk_cache.h"
#include "cluster/control_channel.h"

namespace flowring {

/// Fetches the missing chunks of a cache from other members, and serves their fetches. Service
/// cards and controllers use it alike. Not thread-safe.
///
/// A process requests one chunk at a time and sends one per duty cycle, so a log entry waits behind
/// at most one. Service cards fetch along a binary tree whose root fetches from the leader.
class ChunkReplicator {
 public:
  /// The references must outlive the replicator.
  ChunkReplicator(NodeId self, const ClusterState& state, ChunkCache& cache,
                  ControlChannel& channel)
      : self_(self), state_(state), cache_(cache), channel_(channel) {}

  /// Handles ChunkRequest and ChunkData, and ignores other messages.
  void handle_message(NodeId sender, proto::ControlMessage& message, TimePoint now);
  /// Names a controller that leads or may take over. An empty or outdated state lists no such one.
  void set_controller(NodeId controller) { controller_ = controller; }
  TimePoint process_timeouts(TimePoint now);

 private:
  void serve_request();
  TimePoint request_chunk(TimePoint now);
  NodeId select_source() const;

  NodeId self_;
  const ClusterState& state_;
  ChunkCache& cache_;
  ControlChannel& channel_;
  /// At most one of each peer.
  std::deque<std::pair<NodeId, SetChunkId>> requests_;

  NodeId controller_ = kNoNode;
  NodeId source_ = kNoNode;
  RingVersion state_version_ = 0;
  /// The sources that have timed out during this fetch.
  std::size_t failed_source_count_ = 0;
  /// When the current one times out. Empty while nothing is missing.
  std::optional<TimePoint> source_deadline_;
  TimePoint request_time_ = TimePoint::min();
};

}  // namespace flowring
