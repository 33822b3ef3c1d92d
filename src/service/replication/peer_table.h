#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include <boost/unordered/unordered_flat_map.hpp>

#include "cluster/member_agent.h"
#include "service/replication/outbound_stream.h"
#include "table/table_view.h"
#include "wire/peer_liveness.h"
#include "wire/session_fences.h"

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
  bool needs_lease_request = false;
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

  // The lease that this card holds.
  TimePoint lease_expiry = TimePoint::min();
  std::optional<TimePoint> lease_request_time;
  Duration lease_request_duration{};
  std::uint64_t lease_request_id = 0;
  /// When a request last had to renew it.
  TimePoint lease_use_time = TimePoint::min();

  // The leases that this card grants.
  std::optional<Duration> pending_grant_duration;
  std::uint64_t pending_grant_id = 0;
  TimePoint granted_until = TimePoint::min();

  /// Returns the part of a message's `items` that continues the received stream.
  ByteSpan select_new_items(const StreamHeader& header, ByteSpan items) const {
    // After a gap the difference wraps around, so no item is new.
    return items.subspan(std::min(received_byte_count - header.byte_offset, items.size()));
  }

  bool has_create_credit() const {
    return sent_create_count - credit.received_count < credit.added_count;
  }
};

/// The other service cards: leases (rule 2), streams (rule 4), and detection of overdue peers.
/// Leases are renewed only while they are used, so an idle card sends nothing.
class PeerTable {
 public:
  PeerTable(MessageSink& sink, MemberAgent& agent);

  ServicePeer& get_peer(PeerIndex index) const { return *peers_[index]; }
  /// Accepts kNoPeer.
  void prefetch_peer(PeerIndex index) const { prefetch_object(peers_[index].get()); }
  ServicePeer* find_peer(NodeId node_id) const;
  ServicePeer& find_or_add_peer(NodeId node_id);
  /// Removes the peers that are no longer members.
  void remove_former_members();

  /// Returns a predicate: the leases that a view's TableTags name are valid and need no renewal.
  /// Otherwise call acquire_lease(). Adding a peer invalidates the predicate.
  auto make_lease_check(TimePoint now) const {
    return [times = fresh_until_.data(), now](const TableTags& tags) {
      return now < times[tags[0]] && now < times[tags[1]];
    };
  }
  /// Requests or renews the lease if that is due. Returns whether it is valid.
  bool acquire_lease(PeerIndex index, TimePoint now) {
    return now < fresh_until_[index] || renew_used_lease(get_peer(index), now);
  }
  /// Call before a batch of `request_count` requests. If it is large, renews the recently used
  /// leases that are due, because all requests under such a lease would leave the steady path.
  void renew_due_leases(std::size_t request_count, TimePoint now);

  /// Sets the `flags` of later grants.
  void set_refusal_state(std::uint8_t state) { refusal_state_ = state; }
  void set_min_lease_duration(Duration duration) { min_lease_duration_ = duration; }
  void handle_lease_request(ServicePeer& peer, const LeaseRequest& request);
  void handle_lease_grant(ServicePeer& peer, const LeaseGrant& grant);
  /// Call after applying `new_items`, which the next flush_output() acknowledges.
  void handle_stream_header(ServicePeer& peer, const StreamHeader& header, ByteSpan new_items,
                            TimePoint now);
  /// Repeats whatever the link to `node_id` may have lost.
  void handle_link_reset(NodeId node_id);

  /// Passes `fence` to each peer ahead of its stream (rule 15). Returns false if it is known.
  bool add_session_fence(const SessionFence& fence, TimePoint now);
  bool has_session_fences(TimePoint now) const { return session_fences_.has_fences(now); }
  /// Returns whether the peer has yet to acknowledge a write that followed the last fence.
  bool may_lack_session_fence(PeerIndex index, TimePoint now) const {
    return has_session_fences(now) &&
           get_peer(index).stream.get_acknowledged_number() <= fence_write_number_;
  }

  /// Appends `item` to the peer's stream and returns its number.
  template <typename Item>
  WriteNumber send_item(ServicePeer& peer, const Item& item) {
    return emplace_item(peer, [&] { return item; });
  }
  /// As send_item(), for the result of `make_item()`, which is not copied.
  template <typename ItemFactory>
  WriteNumber emplace_item(ServicePeer& peer, ItemFactory&& make_item) {
    using Item = decltype(make_item());
    static_assert(sizeof(Item) % 8 == 0);
    ::new (peer.stream.allocate_item(sizeof(Item), ++last_write_number_)) Item(make_item());
    queue_output(peer);
    return last_write_number_;
  }

  /// Sends what is pending, and shares `free_record_count` among the peers as CreateCredit.
  /// Returns false if a link had no room.
  bool flush_output(std::uint64_t free_record_count, TimePoint now);

  /// Reports overdue peers. Returns the latest time for the next call.
  TimePoint detect_overdue_peers(TimePoint now);

  WriteNumber get_sent_item_count() const { return last_write_number_; }
  /// Returns std::nullopt unless `node_id` is a member on another host.
  std::optional<Duration> find_queueing_delay(NodeId node_id) const;
  const DurationHistogram& get_replication_lag() const { return replication_lag_; }

 private:
  bool renew_used_lease(ServicePeer& peer, TimePoint now);
  void request_lease(ServicePeer& peer, TimePoint now);
  void queue_output(ServicePeer& peer) {
    if (!std::exchange(peer.is_queued_for_output, true)) {
      output_queue_.push_back(&peer);
    }
  }
  bool flush_peer(ServicePeer& peer, std::uint32_t credit_count, TimePoint now);
  void record_silent_tick(ServicePeer& peer, TimePoint now);
  bool is_dead(const ServicePeer& peer) const;

  MessageSink& sink_;
  MemberAgent& agent_;
  std::vector<std::unique_ptr<ServicePeer>> peers_;
  /// By PeerIndex: when the lease is due for renewal or, once that is requested, expires.
  std::vector<TimePoint> fresh_until_;
  boost::unordered_flat_map<NodeId, ServicePeer*> peers_by_node_;
  std::vector<ServicePeer*> output_queue_;
  WriteNumber last_write_number_ = 0;
  SessionFences session_fences_;
  /// `last_write_number_` when the last fence arrived.
  WriteNumber fence_write_number_ = 0;
  std::uint8_t refusal_state_ = 0;
  Duration min_lease_duration_{};
  TimePoint next_renewal_time_ = TimePoint::min();
  SilenceTimer silence_timer_;
  bool is_any_reply_awaited_ = false;
  DurationHistogram replication_lag_;
};

}  // namespace flowring
