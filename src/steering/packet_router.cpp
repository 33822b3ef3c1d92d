#include "steering/packet_router.h"

#include <algorithm>
#include <cstring>

#include <boost/container/static_vector.hpp>

#include "packet/packet_kind.h"

namespace flowring {
namespace {

/// A service card may retain as many packets as the pool has room for, so it never fills it.
/// Packets that can only open a connection are refused at this fraction of that limit.
constexpr std::size_t kOpeningShareDivisor = 4;

/// A session within its fair share may use this multiple of that limit.
constexpr std::size_t kFairShareFactor = 4;

/// Limits the scans for expired packets, each of which visits every link.
constexpr int kExpiryScansPerMaxHold = 32;

template <typename Value>
using PrefetchGroup = boost::container::static_vector<Value, PacketRouter::kPrefetchGroupSize>;

/// All kinds below this one are counted.
constexpr unsigned kFirstUncountedKind = [] {
  unsigned kind = 0;
  while (is_counted_packet(static_cast<PacketKind>(kind))) {
    ++kind;
  }
  return kind;
}();

/// Rule 14: only a packet that had no effect is `refused`.
Verdict make_failure_verdict(bool may_be_applied, Reason reason) {
  return make_verdict(may_be_applied ? Action::kTimeout : Action::kRefused, reason);
}

}  // namespace

PacketRouter::PacketRouter(const HashKey& hash_key, std::size_t max_pending_packet_count,
                           MessageSink& sink, VerdictSink& sessions)
    : hasher_(hash_key),
      sessions_(sessions),
      context_{sink, RequestPool(max_pending_packet_count, sessions)} {}

void PacketRouter::set_max_hold(Duration max_hold) {
  if (std::exchange(context_.max_hold, max_hold) != max_hold) {
    next_expiry_time_ = TimePoint::min();
  }
}

template <typename Address>
void PacketRouter::route_packets(std::span<const Descriptor<Address>> descriptors,
                                 std::uint32_t session_index, const ClientHeader& header,
                                 TimePoint now) {
  const auto packet_count = static_cast<std::uint32_t>(descriptors.size());
  const PendingPacket first_packet = context_.pool.allocate_batch(
      packet_count, kIsIpv6<Address>,
      BatchOrigin::from_header(header, now, now + context_.omitted_time), header.first_number);
  RequestBatch& batch = context_.pool.get_batch(first_packet);
  batch.session_index = session_index;
  batch.batch_id = header.batch_id;
  batch.arrival_time = std::max(last_arrival_time_, now);
  last_arrival_time_ = batch.arrival_time + Duration(packet_count);
  backlog_detector_.record_packets(packet_count);
  const std::span requests(reinterpret_cast<StoredRequest<Address>*>(batch.storage.get()),
                           packet_count);
  coalescing_limit_.record_batch(packet_count == StoredBatch::kCapacity);
  hasher_.make_requests(descriptors, requests.data());

  // A loop of its own overlaps the cache misses in the steering table.
  std::array<LinkIndex, StoredBatch::kCapacity> link_indexes;
  LinkIndex max_link_index = 0;
  std::uint8_t combined_flags = 0;
  const auto look_up_links = [&](auto indexes) {
    max_link_index = 0;
    for (std::size_t offset = 0; offset < packet_count; ++offset) {
      link_indexes[offset] = indexes[get_partition(requests[offset].id.get_hash(), indexes.size())];
      max_link_index = std::max(max_link_index, link_indexes[offset]);
      combined_flags |= requests[offset].flags;
    }
  };
  const bool is_narrow = links_.size() <= SteeringTable::kWideIndex;
  if (is_narrow) {
    look_up_links(steering_table_.get_narrow_indexes());
  }
  if (!is_narrow || max_link_index == SteeringTable::kWideIndex) {
    look_up_links(steering_table_.get_indexes());
  }
  batch.may_have_uncounted_packets =
      (combined_flags & FlowKey<Address>::kKindMask) >= kFirstUncountedKind;
  if (batch.may_have_uncounted_packets) [[unlikely]] {
    static_assert(static_cast<unsigned>(PacketKind::kSctpTaggedInitAck) >= kFirstUncountedKind);
    context_.pool.get_origins().record_extensions(first_packet, descriptors,
                                                  last_arrival_time_ - Duration(1));
  }
  if (max_link_index == kNoLink || header.number_mask != UINT64_MAX || !has_room_for_batch())
      [[unlikely]] {
    admit_each_packet<Address>(requests, first_packet, {.mask = header.number_mask});
  } else {
    admit_all_packets<Address>(requests, first_packet, link_indexes.data());
  }
  context_.pool.compact_if_sparse(first_packet);
}

template <typename Address>
void PacketRouter::admit_all_packets(std::span<const StoredRequest<Address>> requests,
                                     PendingPacket first_packet, const LinkIndex* link_indexes) {
  context_.pool.admit_packets(requests.size());
  has_unsent_packets_ = true;
  const std::span links(links_);
  const std::span unsent_flags(unsent_flags_);
  const auto get_packet = [&](std::size_t offset) {
    return first_packet.select_packet(offset, requests[offset].id.get_hash());
  };
  // In one loop, each load of a queue's end would wait for the address of the previous store.
  std::array<PendingPacket*, StoredBatch::kCapacity> slots;
  std::size_t count = 0;
  for (; count < requests.size() && links[link_indexes[count]].has_free_slot(); ++count) {
    const LinkIndex link_index = link_indexes[count];
    slots[count] = links[link_index].take_free_slot();
    unsent_flags[link_index] = 1;
  }
#pragma GCC unroll 4
  for (std::size_t offset = 0; offset < count; ++offset) {
    *slots[offset] = get_packet(offset);
  }
  for (; count < requests.size(); ++count) {
    links[link_indexes[count]].enqueue_packet(get_packet(count));
    unsent_flags[link_indexes[count]] = 1;
  }
}

template <typename Address>
[[gnu::flatten, gnu::noinline]] void PacketRouter::admit_each_packet(
    std::span<const StoredRequest<Address>> requests, PendingPacket first_packet,
    PacketNumbers numbers) {
  const bool is_within_share =
      sessions_.is_within_fair_share(context_.pool.get_batch(first_packet).session_index);
  for (std::uint32_t offset = 0; offset < requests.size(); ++offset) {
    PendingPacket packet = first_packet.select_packet(offset, requests[offset].id.get_hash());
    packet.skip_numbers(numbers.get_number(offset) - offset);
    if (admit_packet(packet, requests[offset].get_kind(), is_within_share)) {
      context_.pool.admit_packets(1);
    } else {
      context_.pool.refuse_packet(
          packet, make_failure_verdict(requests[offset].is_resent(), Reason::kOverload));
    }
  }
}

template void PacketRouter::route_packets(std::span<const Ipv4Descriptor>, std::uint32_t,
                                          const ClientHeader&, TimePoint);
template void PacketRouter::route_packets(std::span<const Ipv6Descriptor>, std::uint32_t,
                                          const ClientHeader&, TimePoint);

/// Returns whether admit_packet() would hold for every packet of a batch, whatever their links.
bool PacketRouter::has_room_for_batch() const {
  const RequestPool& pool = context_.pool;
  return !has_congestion_ &&
         (pool.get_used_count() + std::size_t{2} * StoredBatch::kCapacity) * kOpeningShareDivisor <
             pool.get_free_count();
}

/// Queues `packet`, which has just arrived, or returns false.
bool PacketRouter::admit_packet(PendingPacket packet, PacketKind kind, bool is_within_share) {
  const bool is_opening = kind == PacketKind::kTcpSyn || kind == PacketKind::kSctpInit;
  const std::size_t limit = context_.pool.get_free_count() *
                            (is_within_share ? kFairShareFactor : 1) /
                            (is_opening ? kOpeningShareDivisor : 1);
  const PartitionId partition = get_packet_partition(packet);
  const LinkIndex link_index = steering_table_.get_link(partition);
  if (link_index == kNoLink) {
    const bool has_room = held_count_ < limit && holds_.contains(partition);
    if (has_room) {
      steer_packet(packet);
    }
    return has_room;
  }
  ServiceLink& link = links_[link_index];
  if (link.get_pending_count() >= limit || !link.admit_packet(is_opening, is_within_share)) {
    return false;
  }
  link.enqueue_packet(packet);
  unsent_flags_[link_index] = 1;
  has_unsent_packets_ = true;
  return true;
}

void PacketRouter::steer_packet(PendingPacket packet) {
  const PartitionId partition = get_packet_partition(packet);
  if (steering_table_.get_link(partition) == kNoLink) {
    holds_.at(partition).packets.push_back(packet);
    ++held_count_;
  } else {
    links_[steering_table_.get_link(partition)].enqueue_stored_packet(packet);
    unsent_flags_[steering_table_.get_link(partition)] = 1;
    has_unsent_packets_ = true;
  }
}

[[gnu::noinline]] void PacketRouter::reroute_packets() {
  context_.pool.sort_by_arrival_time(withdrawn_packets_);
  for (const PendingPacket packet : withdrawn_packets_) {
    steer_packet(packet);
  }
  withdrawn_packets_.clear();
}

bool PacketRouter::send_requests(TimePoint now, std::size_t max_link_count) {
  if (!std::exchange(has_unsent_packets_, false)) {
    return true;
  }
  context_.request_flags = backlog_detector_.finish_cycle() ? RequestsHeader::kBacklogFlag : 0;
  const std::string_view flags(reinterpret_cast<const char*>(unsent_flags_.data()),
                               unsent_flags_.size());
  const std::size_t start_index = std::exchange(next_send_index_, 0);
  std::size_t sent_link_count = 0;
  for (const auto& [first_index, range] :
       {std::pair(start_index, flags), std::pair(std::size_t{0}, flags.substr(0, start_index))}) {
    for (std::size_t index = range.find(1, first_index); index != std::string_view::npos;) {
      if (sent_link_count >= max_link_count) {
        next_send_index_ = index;
        has_unsent_packets_ = true;
        return false;
      }
      PrefetchGroup<LinkIndex> group;
      for (; index != std::string_view::npos && group.size() < kPrefetchGroupSize;
           index = range.find(1, index + 1)) {
        group.push_back(static_cast<LinkIndex>(index));
      }
      sent_link_count += send_link_group({group.data(), group.size()}, now);
    }
  }
  return true;
}

/// Returns how many of the links have sent all their packets.
std::size_t PacketRouter::send_link_group(std::span<const LinkIndex> link_indexes, TimePoint now) {
  prefetch_request_state(link_indexes, now);
  std::size_t sent_link_count = 0;
  for (const LinkIndex index : link_indexes) {
    if (links_[index].send_requests(context_, now)) {
      unsent_flags_[index] = 0;
      ++sent_link_count;
    } else {
      has_unsent_packets_ = true;
    }
  }
  return sent_link_count;
}

void PacketRouter::prefetch_request_state(std::span<const LinkIndex> link_indexes,
                                          TimePoint now) const {
  for (const LinkIndex index : link_indexes) {
    prefetch_object(&links_[index]);
  }
  PrefetchGroup<const ServiceLink*> due_links;
  PrefetchGroup<NodeId> nodes;
  for (const LinkIndex index : link_indexes) {
    if (const ServiceLink& link = links_[index]; !link.is_waiting(now)) {
      link.prefetch_queues();
      due_links.push_back(&link);
      nodes.push_back(link.get_node_id());
    }
  }
  context_.sink.prefetch_links({nodes.data(), nodes.size()});
  for (const ServiceLink* link : due_links) {
    link->prefetch_requests(context_.pool);
  }
}

void PacketRouter::prefetch_reply_state(std::span<const InboundMessage> messages) const {
  for (const InboundMessage& message : messages) {
    prefetch_line(message.bytes.data());
  }
  PrefetchGroup<const ServiceLink*> links;
  for (const InboundMessage& message : messages) {
    if (const auto found = link_indexes_.find(message.sender); found != link_indexes_.end()) {
      prefetch_object(links.emplace_back(&links_[found->second]));
    }
  }
  for (const ServiceLink* link : links) {
    link->prefetch_queues();
  }
}

[[gnu::flatten]] bool PacketRouter::handle_replies(const InboundMessage& message, TimePoint now) {
  ByteReader reader(message.bytes);
  const auto* header = reader.read_value<RepliesHeader>();
  const auto found = link_indexes_.find(message.sender);
  if (header == nullptr || found == link_indexes_.end()) {
    return false;
  }
  const auto deferred_replies = reader.read_array<DeferredReply>(header->deferred_count);
  const auto verdicts = reader.read_array<Verdict>(header->count);
  if (reader.is_truncated()) {
    return false;
  }
  ServiceLink& link = links_[found->second];
  link.record_activity();
  link.record_timing(*header, context_, now);

  const Verdict first_exceptional_reply = link.has_holds() ? Verdict{0} : kDeferredReply;
  const auto handle_reply = [&](PendingPacket packet, Verdict verdict) {
    if (verdict < first_exceptional_reply) [[likely]] {
      context_.pool.finish_packet(packet, verdict);
    } else {
      handle_exceptional_reply(link, packet, verdict, now);
    }
  };
  // In each part of the message, one packet's latency represents all that it answers.
  if (!deferred_replies.empty()) {
    std::uint32_t packet_count = 0;
    TimePoint arrival_time = now;
    link.apply_deferred_replies(deferred_replies, [&](PendingPacket packet, Verdict verdict) {
      arrival_time = context_.pool.get_batch(packet).arrival_time;
      ++packet_count;
      handle_reply(packet, verdict);
    });
    verdict_latency_.record_duration(now - arrival_time, packet_count);
  }
  bool is_expected = true;
  if (header->header.type == MessageType::kReplies) {
    if (const std::optional<TimePoint> time = link.take_overtaken_time(verdicts)) [[unlikely]] {
      refuse_unsent_packets(link, *time);
    }
    const std::size_t pending_count = link.get_pending_count();
    const Duration latency = now - link.get_first_arrival_time(context_.pool).value_or(now);
    is_expected = link.apply_replies(*header, verdicts, context_.pool, handle_reply);
    if (link.has_unsent_keys()) {
      unsent_flags_[found->second] = 1;
      has_unsent_packets_ = true;
    }
    coalescing_limit_.record_reply_time(latency);
    verdict_latency_.record_duration(latency, pending_count - link.get_pending_count());
  }
  if (!withdrawn_packets_.empty()) [[unlikely]] {
    // Until the next scan, an expired packet would make each batch that it joins miss its deadline.
    std::erase_if(withdrawn_packets_, [&](PendingPacket packet) {
      return now >= context_.pool.get_arrival_time(packet) + context_.max_hold &&
             expire_packet(packet, false, now);
    });
    reroute_packets();
  }
  return is_expected;
}

[[gnu::noinline]] void PacketRouter::handle_exceptional_reply(ServiceLink& link,
                                                              PendingPacket packet, Verdict verdict,
                                                              TimePoint now) {
  if (verdict < kDeferredReply) {
    end_outstanding_attempt(packet);
    context_.pool.finish_packet(packet, verdict);
    return;
  }
  ++redirected_count_;
  // No fragment joins so old a request, so its owner would redirect each further attempt too.
  if (verdict == kRedirectReply &&
      context_.pool.get_request(packet).get_kind() == PacketKind::kFragmentRequest &&
      now + context_.omitted_time - context_.pool.get_origin(packet).submission_time >=
          context_.max_hold) {
    fail_packet(packet, true);
    return;
  }
  if (verdict == kLateReply) {
    link.record_late_packet(context_.pool.get_arrival_time(packet));
  }
  // By rule 1 this card has applied the version of the redirect. If the partition is still steered
  // to the same link, the ownership has not changed: the batch was late or fenced.
  const LinkIndex link_index = steering_table_.get_link(get_packet_partition(packet));
  if (link_index != kNoLink) {
    links_[link_index].suspend_sending();
  }
  withdraw_packet(packet, verdict == kRedirectAppliedReply);
  end_outstanding_attempt(packet);
}

/// Sending them now would decide them after later packets of their connections.
[[gnu::noinline]] void PacketRouter::refuse_unsent_packets(ServiceLink& link,
                                                           TimePoint max_arrival_time) {
  const auto refuse_packet = [&](PendingPacket packet) {
    const bool is_refused = context_.pool.get_arrival_time(packet) <= max_arrival_time;
    if (is_refused) {
      fail_packet(packet, false);
    }
    return is_refused;
  };
  link.take_packets(
      [&](PendingPacket packet, bool is_sent) { return !is_sent && refuse_packet(packet); });
  for (auto& [partition, hold] : holds_) {
    if (&links_[hold.awaited_index] == &link) {
      held_count_ -= std::erase_if(hold.packets, refuse_packet);
    }
  }
}

/// Rule 18: if no reply will show whether a later packet has overtaken `packet`, which is unsent,
/// its next attempt must look for that packet's write.
void PacketRouter::mark_if_overtakable(const ServiceLink& link, PendingPacket packet) {
  if (link.may_be_overtaken(context_.pool.get_arrival_time(packet))) {
    context_.pool.mark_resent(packet);
  }
}

void PacketRouter::record_activity(NodeId peer) {
  if (const auto found = link_indexes_.find(peer); found != link_indexes_.end()) {
    links_[found->second].record_activity();
  }
}

void PacketRouter::confirm_fence_notice(NodeId service_card, std::uint16_t fence_number) {
  if (const auto found = link_indexes_.find(service_card); found != link_indexes_.end()) {
    links_[found->second].confirm_fence_notice(fence_number);
  }
}

void PacketRouter::expire_packets(TimePoint now) {
  const bool has_abandonment = sessions_.consume_abandonment();
  if (!has_abandonment && now < next_expiry_time_) [[likely]] {
    return;
  }
  const TimePoint max_arrival_time = has_abandonment ? TimePoint::max() : now - context_.max_hold;
  next_expiry_time_ = now + context_.max_hold;
  for (auto& [partition, hold] : holds_) {
    held_count_ -= std::erase_if(
        hold.packets, [&](PendingPacket packet) { return expire_packet(packet, false, now); });
  }
  for (ServiceLink& link : links_) {
    if (link.get_pending_count() != 0) {
      link.take_old_packets(
          context_.pool, max_arrival_time, [&](PendingPacket packet, bool is_sent) {
            if (!is_sent && sessions_.is_closed(context_.pool.get_batch(packet).session_index)) {
              mark_if_overtakable(link, packet);
            }
            return expire_packet(packet, is_sent, now);
          });
    }
  }
  next_expiry_time_ = std::max(next_expiry_time_, now + context_.max_hold / kExpiryScansPerMaxHold);
  reroute_packets();
}

bool PacketRouter::expire_packet(PendingPacket packet, bool is_sent, TimePoint now) {
  const TimePoint expiry_time = context_.pool.get_arrival_time(packet) + context_.max_hold;
  if (now < expiry_time && !sessions_.is_closed(context_.pool.get_batch(packet).session_index)) {
    next_expiry_time_ = std::min(next_expiry_time_, expiry_time);
    return false;
  }
  fail_packet(packet, is_sent);
  return true;
}

void PacketRouter::fail_packet(PendingPacket packet, bool is_sent) {
  if (is_sent) {
    end_outstanding_attempt(packet);
  }
  const bool may_be_applied = is_sent || context_.pool.is_resent(packet);
  context_.pool.finish_packet(packet, make_failure_verdict(may_be_applied, Reason::kUnavailable));
}

std::vector<NodeId> PacketRouter::process_tick(TimePoint now) {
  std::vector<NodeId> overdue_cards;
  has_congestion_ = false;
  for (ServiceLink& link : links_) {
    if (link.process_tick(context_, now)) {
      overdue_cards.push_back(link.get_node_id());
    }
    has_congestion_ |= link.get_congestion() != ServiceLink::Congestion::kNone;
  }
  return overdue_cards;
}

std::vector<NodeId> PacketRouter::list_delayed_cards(TimePoint arrival_time) {
  std::vector<NodeId> cards;
  for (ServiceLink& link : links_) {
    if (link.find_unanswered_arrival_time(context_.pool).value_or(arrival_time) < arrival_time) {
      cards.push_back(link.get_node_id());
    }
  }
  return cards;
}

void PacketRouter::fill_statistics(CardStatistics& statistics) const {
  statistics.latency = verdict_latency_;
  statistics.counters["redirected_packets"] = redirected_count_;
  statistics.counters["resent_packets"] = resent_count_;
  statistics.gauges["pending_packets"] = get_pending_count();
  statistics.gauges["held_partitions"] = holds_.size();
}

}  // namespace flowring
