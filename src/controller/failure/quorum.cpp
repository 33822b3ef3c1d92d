#include "controller/failure/quorum.h"

#include <algorithm>

#include "controller/placement/assignment_summary.h"

namespace flowring {

std::set<NodeId> list_drained_cards(const ClusterState& state) {
  std::set<NodeId> cards;
  for (const Member& member : state.get_members()) {
    if (member.state == MemberState::kDraining && member.role != MemberRole::kController) {
      cards.insert(member.node_id);
    }
  }
  for (const AssignmentRun& run : state.get_assignments().get_runs()) {
    if (cards.empty()) {
      break;
    }
    cards.erase(run.assignment.owner.holder);
    for (const Copy& replica : run.assignment.replicas) {
      cards.erase(replica.holder);
    }
  }
  return cards;
}

void HostTally::add_member(const Member& member, bool is_heard) {
  Host& host = hosts_[member.address.host];
  host.is_heard |= is_heard;
  host.has_controller |= member.role == MemberRole::kController;
  host.last_message_time =
      std::max(host.last_message_time, peers_.get_record(member.node_id).last_message_time);
  (is_heard ? heard_nodes_ : silent_nodes_).push_back(member.node_id);
  add_witness(member, is_heard);
}

void HostTally::add_witness(const Member& member, bool is_heard) {
  if (member.address.host == own_host_) {
    return;
  }
  other_hosts_.insert(member.address.host);
  if (is_heard) {
    witness_time_ = std::max(witness_time_, peers_.get_record(member.node_id).last_message_time);
  }
}

bool HostTally::has_single_host_failure() const {
  const auto silent_host =
      std::ranges::find_if(hosts_, [](const auto& item) { return !item.second.is_heard; });
  if (silent_host == hosts_.end()) {
    return false;
  }
  // Hosts that one cut silences together have sent their last heartbeats within this span.
  const TimePoint failure_time =
      silent_host->second.last_message_time + 2 * state_.get_settings().heartbeat_interval;
  const auto survivor_count = std::ranges::count_if(hosts_, [&](const auto& item) {
    return item.second.is_heard && item.second.last_message_time > failure_time;
  });
  return (other_hosts_.size() < 2 || witness_time_ > failure_time) &&
         survivor_count + 1 == std::ssize(hosts_) && has_all_partitions_without(silent_nodes_);
}

bool HostTally::is_host_isolated() const {
  int other_host_count = 0;
  bool has_other_controller = false;
  for (const auto& [name, other_host] : hosts_) {
    if (name == own_host_) {
      continue;
    }
    if (other_host.is_heard) {
      return false;
    }
    ++other_host_count;
    has_other_controller |= other_host.has_controller;
  }
  return other_host_count >= 2 && has_other_controller && has_all_partitions_without(heard_nodes_);
}

bool HostTally::may_be_cut_off() const {
  return witness_time_ == TimePoint::min() && hosts_.size() > hosts_.count(own_host_);
}

bool HostTally::has_all_partitions_without(const std::vector<NodeId>& nodes) const {
  MemberTable members = state_.get_member_table();
  members.remove_members(nodes);
  return count_unreachable_partitions(state_.get_assignments(), members) == 0;
}

}  // namespace flowring
