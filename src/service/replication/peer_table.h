#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include <boost/unordered/unordered_flat_map.hpp>

#include "cluster/member_agent.h"
#include "service/replication/service_peer.h"
#include "table/table_view.h"
#include "wire/session_fences.h"

namespace flowring {

/// The other service cards: their index, and the output of their leases and streams.
/// Leases are renewed only while they are used, so an idle card sends nothing.
class PeerTable {
 public:
  PeerTable(MessageSink& sink, MemberAgent& agent);

  ServicePeer& get_peer(PeerIndex index) const { return *peers_[index]; }
  ServicePeer* find_peer(NodeId node_id) const;
  ServicePeer& find_or_add_peer(NodeId node_id);
  /// Removes the peers that are no longer members.
  void remove_former_members();

  /// Returns, by PeerIndex, the time until which a lease is valid and needs no renewal. From then
  /// on, call acquire_lease(). Adding a peer invalidates the result.
  std::span<const TimePoint> get_renewal_deadlines() const { return renewal_deadlines_; }
  /// Requests or renews the lease if that is due. Returns whether it is valid.
  bool acquire_lease(PeerIndex index, TimePoint now) {
    return now < renewal_deadlines_[index] || renew_used_lease(get_peer(index), now);
  }
  /// Call before a batch of `request_count` requests. If it is large, renews the recently used
  /// leases that are due, because all requests under such a lease would leave the steady path.
  void renew_due_leases(std::size_t request_count, TimePoint now);

  /// Sets the `flags` of later grants.
  void set_refusal_state(std::uint8_t state) { refusal_state_ = state; }
  void set_min_lease_duration(Duration duration) { min_lease_duration_ = duration; }
  void handle_lease_request(ServicePeer& peer, const LeaseRequest& request);
  void handle_lease_grant(ServicePeer& peer, const LeaseGrant& grant, TimePoint now);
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
    static_assert(sizeof(Item) % 8 == 0);
    ::new (allocate_item(peer, sizeof(Item))) Item(item);
    return last_write_number_;
  }
  /// As send_item(), for `size` bytes that the caller stores at the result. Their number is
  /// get_sent_item_count().
  void* allocate_item(ServicePeer& peer, std::size_t size) {
    queue_output(peer);
    return peer.stream.allocate_item(size, ++last_write_number_);
  }

  /// Sends what is pending, and shares `free_record_count` among the peers as CreateCredit.
  /// Returns false if a link had no room.
  bool flush_output(std::uint64_t free_record_count, TimePoint now);

  /// Does nothing while a request is unanswered.
  void request_lease(ServicePeer& peer, TimePoint now);
  bool may_await_reply() const { return is_any_reply_awaited_; }
  /// Calls `visit(ServicePeer&)` for each live peer that owes a grant or an acknowledgement.
  template <typename Visitor>
  void visit_awaited_peers(Visitor&& visit) {
    is_any_reply_awaited_ = false;
    for (const std::unique_ptr<ServicePeer>& peer : peers_) {
      if (peer != nullptr && peer->is_reply_awaited() && !is_dead(*peer)) {
        is_any_reply_awaited_ = true;
        visit(*peer);
      }
    }
  }

  WriteNumber get_sent_item_count() const { return last_write_number_; }
  /// Returns std::nullopt unless `node_id` is a member on another host.
  std::optional<Duration> find_queueing_delay(NodeId node_id) const;
  const DurationHistogram& get_replication_lag() const { return replication_lag_; }

 private:
  bool renew_used_lease(ServicePeer& peer, TimePoint now);
  void queue_output(ServicePeer& peer) {
    if (!peer.is_queued_for_output) [[unlikely]] {
      add_to_output_queue(peer);
    }
  }
  [[gnu::noinline]] void add_to_output_queue(ServicePeer& peer) {
    peer.is_queued_for_output = true;
    output_queue_.push_back(&peer);
  }
  bool flush_peer(ServicePeer& peer, std::uint32_t credit_count, TimePoint now);
  bool is_dead(const ServicePeer& peer) const;

  MessageSink& sink_;
  MemberAgent& agent_;
  std::vector<std::unique_ptr<ServicePeer>> peers_;
  /// By PeerIndex: HeldLease::get_renewal_deadline(), dense for the steady path.
  std::vector<TimePoint> renewal_deadlines_;
  boost::unordered_flat_map<NodeId, ServicePeer*> peers_by_node_;
  std::vector<ServicePeer*> output_queue_;
  WriteNumber last_write_number_ = 0;
  SessionFences session_fences_;
  /// `last_write_number_` when the last fence arrived.
  WriteNumber fence_write_number_ = 0;
  std::uint8_t refusal_state_ = 0;
  Duration min_lease_duration_{};
  TimePoint next_renewal_time_ = TimePoint::min();
  bool is_any_reply_awaited_ = false;
  DurationHistogram replication_lag_;
};

}  // namespace flowring
