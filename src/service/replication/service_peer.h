#pragma once

#include <cstdint>

#include "service/replication/lease.h"
#include "service/replication/outbound_stream.h"
#include "service/replication/stream_backlog.h"
#include "wire/peer_liveness.h"

namespace flowring {

/// A dense index into a PeerTable, reused after the log removes the peer.
using PeerIndex = std::uint16_t;
/// Never has a lease.
inline constexpr PeerIndex kNoPeer = 0;

/// This card's protocol state with one other service card.
struct alignas(64) ServicePeer {
  OutboundStream stream;
  NodeId node_id = kNoNode;
  PeerIndex index = kNoPeer;
  bool is_queued_for_output = false;
  bool needs_acknowledgement = false;
  bool has_exited = false;
  WriteNumber received_write_number = 0;
  std::uint64_t received_byte_count = 0;

  CreateCredit credit;
  std::uint32_t sent_create_count = 0;
  std::uint32_t received_create_count = 0;

  PeerLiveness liveness;
  /// Counts only acknowledgements, which can queue behind the peer's backfills.
  PeerLiveness stream_liveness;

  /// The one write whose replication lag is being measured; 0 for none.
  WriteNumber sampled_write_number = 0;
  TimePoint sampled_write_time;
  /// Of the previous such write.
  Duration replication_lag{};
  /// Before this time, a small message waits for the acknowledgement of the previous ones.
  TimePoint next_send_time;
  StreamBacklog backlog;

  GrantedLease granted_lease;
  HeldLease held_lease;
  /// When a request last had to renew `held_lease`.
  TimePoint lease_use_time = TimePoint::min();
  /// Of the last item that requests or answers a merge.
  WriteNumber merge_write_number = 0;

  /// Call after appending such an item.
  void record_merge_item() { merge_write_number = stream.get_appended_number(); }

  /// Returns the part of a message's `items` that continues the received stream.
  ByteSpan select_new_items(const StreamHeader& header, ByteSpan items) const {
    // After a gap the difference wraps around, so no item is new.
    return items.subspan(std::min(received_byte_count - header.byte_offset, items.size()));
  }

  bool is_reply_awaited() const { return held_lease.is_requested() || !stream.is_drained(); }

  bool has_create_credit() const {
    return sent_create_count - credit.received_count < credit.added_count;
  }
};

}  // namespace flowring
