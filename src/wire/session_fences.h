#pragma once

#include <cstdint>
#include <span>
#include <utility>

#include <boost/unordered/unordered_flat_map.hpp>

#include "wire/message.h"

// Rule 15. kSessionFences and kFenceNotice are a MessageHeader and any number of SessionFence, on
// Channel::kData.

namespace flowring {

/// `client` has abandoned its sessions with `interface_card` up to `session_id`, and sends their
/// packets again through other cards.
struct SessionFence {
  NodeId interface_card = kNoNode;
  NodeId client = kNoNode;
  std::uint32_t session_id = 0;
  /// After this time, the deadlines of all those packets have passed.
  std::uint32_t lifetime_ms = 0;
};

static_assert(sizeof(SessionFence) == 24);

/// Requires that `message` has a header.
std::span<const SessionFence> read_fences(ByteSpan message);

/// Sends `fences` in as many messages as they need. Only the last has `header.fence_number`.
/// Returns false if the sink refused one.
bool send_fences(MessageSink& sink, NodeId peer, MessageHeader header,
                 std::span<const SessionFence> fences);

/// The fences that one process knows. It passes them to each peer ahead of its next data, so
/// whoever sees an effect of a re-sent packet has its fence. Not thread-safe.
class SessionFences {
 public:
  /// Returns false if `fence` is already known.
  bool add_fence(const SessionFence& fence, TimePoint now);

  bool has_fences(TimePoint now) const { return now < last_expiry_time_; }

  /// Sends the fences that `peer` lacks. If it returns false, no data may be sent to `peer`.
  bool forward_fences(MessageSink& sink, NodeId peer, RingVersion ring_version, TimePoint now) {
    return !has_fences(now) || send_new_fences(sink, peer, ring_version, now);
  }

  void handle_link_reset(NodeId peer) { sent_sequences_.erase(peer); }

 private:
  struct Entry {
    std::uint32_t session_id = 0;
    TimePoint expiry_time;
    std::uint64_t sequence = 0;
  };

  bool send_new_fences(MessageSink& sink, NodeId peer, RingVersion ring_version, TimePoint now);

  /// By interface card and client.
  boost::unordered_flat_map<std::pair<NodeId, NodeId>, Entry> entries_;
  /// By peer: the highest Entry::sequence that it was sent.
  boost::unordered_flat_map<NodeId, std::uint64_t> sent_sequences_;
  std::uint64_t last_sequence_ = 0;
  TimePoint last_expiry_time_ = TimePoint::min();
  TimePoint next_cleanup_time_ = TimePoint::min();
};

}  // namespace flowring
