#include "controller/failure/quorum.h"

#include <algorithm>
#include <array>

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

bool has_all_partitions_without(const ClusterState& state, const std::vector<NodeId>& nodes) {
  MemberTable members = state.get_member_table();
  members.remove_members(nodes);
  return count_unreachable_partitions(state.get_assignments(), members) == 0;
}

void HostTally::add_member(const Member& member, bool is_heard) {
  Host& host = hosts_[member.address.host];
  host.member = &member;
  host.is_heard |= is_heard;
  host.has_controller |= member.role == MemberRole::kController;
  host.last_message_time =
      std::max(host.last_message_time, peers_.get_record(member.node_id).last_message_time);
  (is_heard ? heard_nodes_ : silent_nodes_).push_back(member.node_id);
  add_witness(member, is_heard);
}

void HostTally::add_witness(const Member& member, bool is_heard) {
  for (Outside* outside : {&other_hosts_, &other_domains_}) {
    if (!is_outside(member, *outside)) {
      continue;
    }
    outside->side_names.insert(get_side_name(member, self_));
    if (is_heard) {
      outside->witness_time =
          std::max(outside->witness_time, peers_.get_record(member.node_id).last_message_time);
    }
  }
}

bool HostTally::has_single_failure() const {
  std::set<std::string_view> silent_sides;
  TimePoint failure_time = TimePoint::min();
  TimePoint survivor_time = TimePoint::max();
  for (const auto& [name, host] : hosts_) {
    if (host.is_heard) {
      survivor_time = std::min(survivor_time, host.last_message_time);
    } else {
      silent_sides.insert(get_side_name(*host.member, self_));
      failure_time = std::max(failure_time, host.last_message_time);
    }
  }
  // Hosts that one cut silences together have sent their last heartbeats within this span.
  failure_time += 2 * state_.get_settings().heartbeat_interval;
  return silent_sides.size() == 1 && survivor_time > failure_time &&
         (other_hosts_.side_names.size() < 2 || other_hosts_.witness_time > failure_time) &&
         has_all_partitions_without(state_, silent_nodes_);
}

bool HostTally::is_isolated() const {
  return is_isolated(other_hosts_) || is_isolated(other_domains_);
}

bool HostTally::is_isolated(const Outside& outside) const {
  std::set<std::string_view> side_names;
  bool has_other_controller = false;
  for (const auto& [name, host] : hosts_) {
    if (!is_outside(*host.member, outside)) {
      continue;
    }
    if (host.is_heard) {
      return false;
    }
    side_names.insert(get_side_name(*host.member, self_));
    has_other_controller |= host.has_controller;
  }
  return side_names.size() >= 2 && has_other_controller &&
         has_all_partitions_without(state_, heard_nodes_);
}

bool HostTally::may_be_cut_off() const {
  return may_be_cut_off(other_hosts_) || may_be_cut_off(other_domains_);
}

bool HostTally::may_be_cut_off(const Outside& outside) const {
  return outside.witness_time == TimePoint::min() &&
         std::ranges::any_of(
             hosts_, [&](const auto& item) { return is_outside(*item.second.member, outside); });
}

bool HostTally::is_cut_off() const {
  return std::ranges::any_of(std::array{&other_hosts_, &other_domains_},
                             [&](const Outside* outside) {
                               return may_be_cut_off(*outside) && outside->side_names.size() >= 2;
                             });
}

}  // namespace flowring
