// The part of PacketRouter that follows changes of ownership (rule 13).

#include <algorithm>

#include <boost/container/flat_set.hpp>

#include "base/check.h"
#include "cluster/partition_step.h"
#include "steering/packet_router.h"

namespace flowring {

void PacketRouter::apply_assignments(RingVersion ring_version, std::uint32_t partition_count,
                                     std::span<const PartitionRange> ranges,
                                     const AssignmentLookup& get_assignment) {
  steering_table_.set_partition_count(partition_count);
  handoffs_.resize(partition_count, Handoff::kNone);

  boost::container::flat_set<LinkIndex> affected_indexes;
  for (const PartitionRange& range : ranges) {
    for (PartitionId partition = range.begin; partition < range.end; ++partition) {
      if (handoffs_[partition] == Handoff::kNone) {
        affected_indexes.insert(reassign_partition(partition, get_assignment(partition)));
      }
    }
  }
  affected_indexes.erase(kNoLink);
  context_.ring_version = ring_version;

  for (const LinkIndex link_index : affected_indexes) {
    links_[link_index].take_packets([&](PendingPacket packet, bool is_sent) {
      return hand_off_packet(link_index, packet, is_sent);
    });
  }
  for (const PartitionRange& range : ranges) {
    std::fill(handoffs_.begin() + range.begin, handoffs_.begin() + range.end, Handoff::kNone);
  }
  reroute_packets();
}

void PacketRouter::abandon_former_holders(const std::function<bool(NodeId)>& is_reachable,
                                          const AssignmentLookup& get_assignment) {
  boost::container::flat_set<LinkIndex> awaited_indexes;
  for (const auto& [partition, hold] : holds_) {
    awaited_indexes.insert(hold.awaited_index);
  }
  for (const LinkIndex link_index : awaited_indexes) {
    const NodeId service_card = links_[link_index].get_node_id();
    if (is_reachable(service_card)) {
      continue;
    }
    // Such a card does not own the packet's partition, so the packet was sent and has a Hold.
    links_[link_index].take_packets([&](PendingPacket packet, bool /*is_sent*/) {
      if (holds_live_copy(get_assignment(get_packet_partition(packet)), service_card)) {
        return false;
      }
      end_outstanding_attempt(packet);
      withdraw_packet(packet, true);
      return true;
    });
  }
  reroute_packets();
}

/// Steers `partition` to its owner and sets its Handoff. Returns the link whose packets that
/// affects, or kNoLink. `context_.ring_version` is still that of the previous assignments.
PacketRouter::LinkIndex PacketRouter::reassign_partition(PartitionId partition,
                                                         const Assignment& assignment) {
  const LinkIndex owner_index = open_link(assignment.owner.holder);
  const auto hold = holds_.find(partition);
  const bool is_held = hold != holds_.end();
  const LinkIndex previous_index =
      is_held ? hold->second.awaited_index : steering_table_.get_link(partition);
  if (is_held) {
    hold->second.owner_index = owner_index;
  } else {
    steering_table_.set_link(partition, owner_index);
  }
  if (previous_index == kNoLink) {
    return kNoLink;
  }
  if (assignment.repair_version > context_.ring_version) {
    if (is_held) {
      release_hold(partition);
    }
    handoffs_[partition] = Handoff::kResend;
    return previous_index;
  }
  if (!is_held && assignment.term > context_.ring_version) {
    handoffs_[partition] = Handoff::kAwaitReplies;
    return previous_index;
  }
  return kNoLink;
}

/// Applies its partition's Handoff to `packet`. Returns whether that takes it from its link.
bool PacketRouter::hand_off_packet(LinkIndex link_index, PendingPacket packet, bool is_sent) {
  const PartitionId partition = get_packet_partition(packet);
  if (handoffs_[partition] == Handoff::kNone) {
    return false;
  }
  if (!is_sent && handoffs_[partition] == Handoff::kResend) {
    mark_if_overtakable(links_[link_index], packet);
  }
  if (!is_sent || handoffs_[partition] == Handoff::kResend) {
    withdraw_packet(packet, is_sent);
    return true;
  }
  Hold& hold = holds_[partition];
  if (hold.outstanding_count++ == 0) {
    hold.awaited_index = link_index;
    links_[link_index].add_hold();
    hold.owner_index = steering_table_.get_link(partition);
    steering_table_.set_link(partition, kNoLink);
  }
  return false;
}

void PacketRouter::withdraw_packet(PendingPacket packet, bool may_be_applied) {
  if (may_be_applied) {
    context_.pool.mark_resent(packet);
    ++resent_count_;
  }
  withdrawn_packets_.push_back(packet);
}

void PacketRouter::end_outstanding_attempt(PendingPacket packet) {
  const PartitionId partition = get_packet_partition(packet);
  if (steering_table_.get_link(partition) == kNoLink &&
      --holds_.at(partition).outstanding_count == 0) {
    release_hold(partition);
  }
}

void PacketRouter::release_hold(PartitionId partition) {
  const Hold& hold = holds_.at(partition);
  steering_table_.set_link(partition, hold.owner_index);
  withdrawn_packets_.insert(withdrawn_packets_.end(), hold.packets.begin(), hold.packets.end());
  held_count_ -= hold.packets.size();
  links_[hold.awaited_index].remove_hold();
  holds_.erase(partition);
}

PacketRouter::LinkIndex PacketRouter::open_link(NodeId service_card) {
  if (const auto found = link_indexes_.find(service_card); found != link_indexes_.end()) {
    return found->second;
  }
  const auto unused = std::find_if(links_.begin(), links_.end(), [](const ServiceLink& link) {
    return link.get_node_id() == kNoNode;
  });
  const auto link_index = static_cast<LinkIndex>(unused - links_.begin());
  FLOWRING_CHECK(service_card != kNoNode && link_index != kNoLink);
  if (unused == links_.end()) {
    links_.emplace_back(service_card);
    unsent_flags_.push_back(0);
  } else {
    *unused = ServiceLink(service_card);
  }
  link_indexes_[service_card] = link_index;
  return link_index;
}

void PacketRouter::remove_links(const std::function<bool(NodeId)>& is_former_member) {
  for (ServiceLink& link : links_) {
    if (link.get_node_id() != kNoNode && is_former_member(link.get_node_id())) {
      FLOWRING_CHECK(link.get_pending_count() == 0);
      link_indexes_.erase(link.get_node_id());
      link = ServiceLink(kNoNode);
    }
  }
}

void PacketRouter::reset_link(NodeId service_card) {
  context_.fences.handle_link_reset(service_card);
  const auto found = link_indexes_.find(service_card);
  if (found == link_indexes_.end()) {
    return;
  }
  ServiceLink& link = links_[found->second];
  link.take_packets([&](PendingPacket packet, bool is_sent) {
    withdraw_packet(packet, is_sent);
    if (is_sent) {
      end_outstanding_attempt(packet);
    } else {
      mark_if_overtakable(link, packet);
    }
    return true;
  });
  link.discard_batches();
  reroute_packets();
}

}  // namespace flowring
