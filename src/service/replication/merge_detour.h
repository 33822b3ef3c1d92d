#pragma once

#include <map>

#include "service/replication/peer_table.h"

namespace flowring {

/// Repeats a silent stream through the leader while it has unacknowledged items of a merge. After a
/// crash during the failover of a cut, a partition's records are on both sides of that cut.
///
/// The link keeps its own messages, so the receiver sees only duplicates, which it skips. One
/// message with items is in flight at a time. See journal/bugs/detector/crash-during-a-cut.md.
class MergeDetour {
 public:
  /// Has the contents of a kSessionFences message, or with a `peer` those of a kStreamData message.
  struct Message {
    std::span<const SessionFence> fences = {};
    ServicePeer* peer = nullptr;
    StreamHeader header = {};
    ByteSpan items = {};
  };

  /// The references must outlive the object.
  MergeDetour(MessageSink& sink, const ClusterState& state, PeerTable& peers)
      : sink_(sink), state_(state), peers_(peers) {}

  /// Call for each fence that is new to the card.
  void add_fence(const SessionFence& fence, TimePoint now);

  /// Sends the first unacknowledged items if a merge awaits them. Call while `peer` is silent.
  void repeat_items(const ServicePeer& peer, TimePoint now);

  /// Returns nullopt if the kForwarded `message` is malformed, lacks its fences, or is not from a
  /// live service card. Otherwise the caller applies the result.
  std::optional<Message> read_message(const InboundMessage& message, TimePoint now);

  /// Sends new items and acknowledgements to the peers that have lately used the detour.
  void send_output(TimePoint now) {
    if (!routes_.empty()) [[unlikely]] {
      serve_routes(now);
    }
  }

 private:
  struct Route {
    TimePoint input_time;
    /// Of the last item that was sent.
    WriteNumber sent_number = 0;
    bool needs_acknowledgement = false;
    /// Of the last fences that were received.
    std::uint16_t fence_number = 0;
  };

  std::vector<SessionFence> list_fences(TimePoint now) const;
  void serve_routes(TimePoint now);
  void send_message(const ServicePeer& peer, const OutboundStream::Part& part, TimePoint now);

  MessageSink& sink_;
  const ClusterState& state_;
  PeerTable& peers_;
  std::map<NodeId, Route> routes_;
  /// Of the last fences that were sent.
  std::uint16_t fence_number_ = 0;
  /// Each has its expiry time.
  std::vector<std::pair<SessionFence, TimePoint>> fences_;
};

}  // namespace flowring
