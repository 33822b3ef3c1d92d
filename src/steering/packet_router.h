#pragma once

#include <functional>
#include <span>
#include <vector>

#include <boost/unordered/unordered_flat_map.hpp>

#include "cluster/assignment.h"
#include "cluster/reports.h"
#include "packet/flow_hasher.h"
#include "steering/client_backlog_detector.h"
#include "steering/coalescing_limit.h"
#include "steering/service_link.h"
#include "steering/steering_table.h"
#include "steering/verdict_sink.h"

namespace flowring {

/// Steers packets to the owners of their partitions, and keeps each one until it has passed a
/// verdict for it to a VerdictSink (rules 11 to 15). Not thread-safe.
///
/// All sent packets of a partition are on one link. Its other packets are queued on the same link,
/// or are in the partition's Hold.
class PacketRouter {
 public:
  using AssignmentLookup = std::function<const Assignment&(PartitionId)>;

  /// Each packet without a verdict takes 33 to 150 bytes, allocated on demand.
  static constexpr std::size_t kDefaultMaxPendingCount = std::size_t{1} << 22U;

  /// The links whose cache misses overlap.
  static constexpr std::size_t kPrefetchGroupSize = 32;

  PacketRouter(const HashKey& hash_key, std::size_t max_pending_packet_count, MessageSink& sink,
               VerdictSink& sessions);

  std::size_t get_pending_count() const { return context_.pool.get_used_count(); }
  /// Scans all batches.
  std::size_t count_fragment_requests() { return context_.pool.count_fragment_requests(); }
  void set_max_hold(Duration max_hold);

  /// Keeps `duration` from counting toward any packet's age. Except in add_fence(), each `now` is
  /// the process's time minus get_omitted_time().
  void omit_time(Duration duration) { context_.omitted_time += duration; }
  Duration get_omitted_time() const { return context_.omitted_time; }

  /// Applies rule 13 to the partitions in `ranges`, which may overlap. They must include every
  /// partition that changed since the previous call, whatever the number of log entries.
  void apply_assignments(RingVersion ring_version, std::uint32_t partition_count,
                         std::span<const PartitionRange> ranges,
                         const AssignmentLookup& get_assignment);

  /// Sends the packets again that await an unreachable old owner which has no copy of their
  /// partition any more. No repair would end that wait.
  void abandon_former_holders(const std::function<bool(NodeId)>& is_reachable,
                              const AssignmentLookup& get_assignment);

  /// Frees the links of former members, which no assignment may name and no packet may await.
  void remove_links(const std::function<bool(NodeId)>& is_former_member);

  /// Sends the packets of `service_card` again after the transport lost messages.
  void reset_link(NodeId service_card);

  /// Passes `fence` to each service card ahead of its next requests.
  void add_fence(const SessionFence& fence, TimePoint now) {
    context_.fences.add_fence(fence, now);
  }

  /// Call after closing the sessions of a kFenceNotice.
  void confirm_fence_notice(NodeId service_card, std::uint16_t fence_number);

  /// Queues or refuses each packet of a client's batch, which has 1 to 64.
  template <typename Address>
  void route_packets(std::span<const Descriptor<Address>> descriptors, std::uint32_t session_index,
                     const ClientHeader& header, TimePoint now);

  /// Writes the descriptor of each packet whose verdict the VerdictSink lacks to
  /// `get_target(batch_id, offset)`.
  void restore_descriptors(
      const std::function<std::byte*(std::uint32_t, std::uint32_t)>& get_target);

  /// Starts loading the links of the replies among `messages`, at most kPrefetchGroupSize.
  void prefetch_reply_state(std::span<const InboundMessage> messages) const;

  /// Handles kReplies or kDeferredReplies. Returns false if `message` is malformed or unexpected.
  bool handle_replies(const InboundMessage& message, TimePoint now);

  /// Notes that `peer`, if it is a service card, is not silent.
  void record_activity(NodeId peer);
  /// Requires that `service_card` has a link.
  const PeerLiveness& get_liveness(NodeId service_card) const {
    return links_[link_indexes_.at(service_card)].get_liveness();
  }

  /// Ends the packets that reached `max_hold` or whose session is closed.
  void expire_packets(TimePoint now);

  /// Handles a SilenceTimer tick. Returns the overdue service cards.
  std::vector<NodeId> process_tick(TimePoint now);
  /// See ServiceLink::probe_card(). Returns true if `service_card` has no link.
  bool probe_card(NodeId service_card, TimePoint now) {
    const auto found = link_indexes_.find(service_card);
    return found == link_indexes_.end() || links_[found->second].probe_card(context_, now);
  }
  /// Returns the service cards that have yet to answer or defer a packet older than `arrival_time`.
  std::vector<NodeId> list_delayed_cards(TimePoint arrival_time);

  /// Sends the packets of each link in turn. Returns false if it has stopped after about
  /// `max_link_count` links; the next call then continues with the others.
  bool send_requests(TimePoint now, std::size_t max_link_count = SIZE_MAX);
  /// Passes verdicts to a VerdictSink. Returns the latest time for the next call.
  TimePoint flush_verdicts(TimePoint now) {
    return context_.pool.flush_verdicts(coalescing_limit_.get_max_age(), now);
  }
  /// As flush_verdicts(), but keeps none for a later call.
  void flush_all_verdicts(TimePoint now) {
    context_.pool.flush_verdicts(now - std::max(now, last_arrival_time_), now);
  }
  void fill_statistics(CardStatistics& statistics) const;

 private:
  using LinkIndex = SteeringTable::LinkIndex;
  static constexpr LinkIndex kNoLink = SteeringTable::kNoLink;

  /// A transferred partition whose old owner has yet to reply to `outstanding_count` packets.
  struct Hold {
    LinkIndex awaited_index = kNoLink;
    LinkIndex owner_index = kNoLink;
    std::size_t outstanding_count = 0;
    std::vector<PendingPacket> packets;
  };

  /// What a change of assignment means for a partition's sent packets.
  enum class Handoff : std::uint8_t { kNone, kAwaitReplies, kResend };

  // packet_router.cpp: the path of a packet.
  template <typename Address>
  void admit_each_packet(std::span<const StoredRequest<Address>> requests,
                         PendingPacket first_packet, PacketNumbers numbers);
  template <typename Address>
  void admit_all_packets(std::span<const StoredRequest<Address>> requests,
                         PendingPacket first_packet, const LinkIndex* link_indexes);
  bool admit_packet(PendingPacket packet, PacketKind kind, bool is_within_share);
  bool has_room_for_batch() const;
  std::size_t send_link_group(std::span<const LinkIndex> link_indexes, TimePoint now);
  void prefetch_request_state(std::span<const LinkIndex> link_indexes, TimePoint now) const;
  void handle_exceptional_reply(ServiceLink& link, PendingPacket packet, Verdict verdict,
                                TimePoint now);
  void refuse_unsent_packets(ServiceLink& link, TimePoint max_arrival_time);
  void mark_if_overtakable(const ServiceLink& link, PendingPacket packet);
  void steer_packet(PendingPacket packet);
  void reroute_packets();
  bool expire_packet(PendingPacket packet, bool is_sent, TimePoint now);
  void fail_packet(PendingPacket packet, bool is_sent);
  PartitionId get_packet_partition(PendingPacket packet) const {
    return get_partition(packet.get_hash(), steering_table_.get_partition_count());
  }

  // packet_router_handoff.cpp: changes of ownership.
  LinkIndex open_link(NodeId service_card);
  LinkIndex reassign_partition(PartitionId partition, const Assignment& assignment);
  bool hand_off_packet(LinkIndex link_index, PendingPacket packet, bool is_sent);
  void withdraw_packet(PendingPacket packet, bool may_be_applied);
  void end_outstanding_attempt(PendingPacket packet);
  void release_hold(PartitionId partition);

  FlowHasher hasher_;
  VerdictSink& sessions_;
  ServiceLink::Context context_;
  SteeringTable steering_table_;
  std::vector<ServiceLink> links_;
  boost::unordered_flat_map<NodeId, LinkIndex> link_indexes_;
  /// By link index: 1 if the link has unsent packets.
  std::vector<std::uint8_t> unsent_flags_;
  /// The link at which send_requests() starts.
  std::size_t next_send_index_ = 0;
  bool has_unsent_packets_ = false;
  /// A link was congested at the last tick.
  bool has_congestion_ = false;
  /// Advances by at least 1 ns per packet.
  TimePoint last_arrival_time_ = TimePoint::min();
  ClientBacklogDetector backlog_detector_;
  TimePoint next_expiry_time_ = TimePoint::min();
  CoalescingLimit coalescing_limit_;

  boost::unordered_flat_map<PartitionId, Hold> holds_;
  std::size_t held_count_ = 0;
  /// By partition; kNone outside apply_assignments().
  std::vector<Handoff> handoffs_;
  /// Taken from a link or a hold, until reroute_packets() ends the current operation.
  std::vector<PendingPacket> withdrawn_packets_;

  std::uint64_t redirected_count_ = 0;
  std::uint64_t resent_count_ = 0;
  DurationHistogram verdict_latency_;
};

}  // namespace flowring
