#include "controller/admin/status_poller.h"

#include <algorithm>
#include <utility>

#include "cluster/report_codec.h"
#include "controller/admin/hot_connections.h"

namespace flowring {
namespace {

/// Bounds the bytes per second of rule hits, whatever the number of cards and of polls.
constexpr Duration kRuleHitIntervalPerMember = std::chrono::milliseconds(10);

std::vector<MemberStatus>& get_role_list(ClusterStatus& status, const Member& member) {
  if (member.is_embedded()) {
    return status.embedded_cards;
  }
  if (member.role == MemberRole::kServiceCard) {
    return status.service_cards;
  }
  return member.role == MemberRole::kInterfaceCard ? status.interface_cards : status.controllers;
}

std::vector<NodeAddress> list_missing_controllers(const ControllerContext& context) {
  std::vector<NodeAddress> addresses = context.config.member.controller_addresses;
  for (const Member& member : context.state.get_members()) {
    std::erase_if(addresses, [&](const NodeAddress& address) {
      return address.ip_address == member.address.ip_address && address.port == member.address.port;
    });
  }
  return addresses;
}

/// While a service card that holds records is silent, packets also wait in the cards that send to
/// it. Such a backlog does not show that those are slow.
void clear_derived_slowness(ClusterStatus& status) {
  const auto is_silent = [](const MemberStatus& card) {
    return card.member.is_reachable() && !card.is_fresh && card.statistics.owned_record_count != 0;
  };
  if (status.uncounted_partition_count == 0 &&
      std::ranges::none_of(status.service_cards, is_silent)) {
    return;
  }
  for (auto* cards : {&status.service_cards, &status.interface_cards, &status.embedded_cards}) {
    for (MemberStatus& card : *cards) {
      if (card.member.is_reachable() && card.is_fresh) {
        card.slowness_reason.clear();
      }
    }
  }
}

}  // namespace

void StatusPoller::cancel_command(AdminCommandId id) {
  std::erase(waiting_ids_, id);
  std::erase(polling_ids_, id);
}

void StatusPoller::handle_probe_reply(NodeId sender, const proto::ProbeReply& reply) {
  rule_hits_.add_increments(reply.rule_hits());  // Also those of a late reply.
  if (reply.id() == poll_id_ && awaited_nodes_.erase(sender) != 0) {
    statistics_by_node_[sender] = decode_statistics(reply.statistics());
  }
}

TimePoint StatusPoller::process_timeouts(TimePoint now) {
  if (polling_ids_.empty()) {
    if (waiting_ids_.empty()) {
      return TimePoint::max();
    }
    start_poll(now);
  }
  if (now < deadline_ &&
      std::any_of(awaited_nodes_.begin(), awaited_nodes_.end(),
                  [&](NodeId node) { return context_.state.is_reachable(node); })) {
    return deadline_;
  }
  AdminResult result;
  result.status = make_status(now);
  for (const AdminCommandId id : std::exchange(polling_ids_, {})) {
    result.id = id;
    listener_.handle_admin_result(result);
  }
  return waiting_ids_.empty() ? TimePoint::max() : now;
}

void StatusPoller::start_poll(TimePoint now) {
  const NodeId self = context_.config.member.node_id;
  polling_ids_ = std::exchange(waiting_ids_, {});
  deadline_ = now + context_.config.status_timeout;
  statistics_by_node_ = {{self, session_.collect_statistics(true)}};
  std::vector<NodeId> nodes;
  for (const Member& member : context_.state.get_members()) {
    if (context_.is_started() && member.state != MemberState::kDead && member.node_id != self &&
        (!member.is_suspected || context_.peers.is_heard(member.node_id, now))) {
      nodes.push_back(member.node_id);
    }
  }
  awaited_nodes_ = {nodes.begin(), nodes.end()};
  proto::ControlMessage message;
  message.mutable_probe()->set_id(++poll_id_);
  message.mutable_probe()->set_requests_statistics(true);
  if (now >= next_rule_hit_time_) {
    message.mutable_probe()->set_requests_rule_hits(true);
    next_rule_hit_time_ = now + kRuleHitIntervalPerMember * std::ssize(nodes);
  }
  channel_.send_message(nodes, message);
}

MemberTable StatusPoller::collect_known_members(TimePoint now) const {
  const ClusterState& state = context_.state;
  MemberTable members = state.get_member_table();
  // With a working store, a failover gets the time to commit first.
  const bool is_store_available = store_.is_available(now);
  const Duration max_silence =
      (is_store_available ? 2 : 1) * state.get_settings().heartbeat_timeout;
  for (Member member : state.get_members()) {
    const PeerRecord& record = context_.peers.get_record(member.node_id);
    if (record.has_exited && member.state != MemberState::kDead && !is_store_available) {
      member.state = MemberState::kDead;
      member.failure_reason = "its process exited; the failover is not committed";
    } else if (member.is_reachable() && !statistics_by_node_.contains(member.node_id) &&
               record.last_message_time < now - max_silence) {
      member.is_suspected = true;
      member.failure_reason = "it is silent; the failover is not committed";
    }
    members.update_member(std::move(member));
  }
  return members;
}

ClusterStatus StatusPoller::make_status(TimePoint now) const {
  const ClusterState& state = context_.state;
  ClusterStatus status;
  status.poll_time = deadline_ - context_.config.status_timeout;
  status.unix_time_ms = context_.config.read_unix_time_ms();
  status.has_leader = state.get_leader() == context_.config.member.node_id;
  status.is_store_available = store_.is_available(now);
  status.store_problem = store_.describe_problem(now);
  status.has_lost_policy_sets = context_.chunk_keeper.has_lost_chunks();
  status.is_rebalancing = !context_.is_started() || context_.rebalancer.is_rebalancing();
  std::map<CardId, Member> members;
  if (context_.is_started()) {
    status.ring_version = state.get_version();
    status.policy_version = state.get_active_policy().version;
    status.protocol_version = state.get_protocol_version();
    status.rule_hit_counts = rule_hits_.get_hit_counts(state.get_active_policy().load_version);
    const MemberTable known_members = collect_known_members(now);
    // The rebalancer's summary lacks the failures that are not committed.
    status.degraded_partition_count =
        count_degraded_partitions(state.get_assignments(), known_members);
    status.is_rebalancing |= status.degraded_partition_count >
                             context_.rebalancer.get_summary().degraded_partition_count;
    for (const auto& [range, assignment] : state.get_assignments().get_runs()) {
      status.uncounted_partition_count +=
          is_usable_copy(known_members, assignment.owner) ? 0 : range.end - range.begin;
    }
    status.has_withheld_failover = count_reachable_service_cards(known_members.get_members()) <
                                   count_reachable_service_cards(state.get_members());
    status.capacity = CapacityModel(state.get_members()).get_status(state.get_capacity());
    status.flow_exporters = state.get_flow_exporters();
    status.missing_controllers = list_missing_controllers(context_);
    status.foreign_hosts = context_.second_cluster_detector.list_foreign_hosts(now);
    status.lost_partition_count = state.get_lost_partition_count();
    status.moving_partition_count = context_.rebalancer.get_moving_partition_count();
    status.rebalance_partition_count = context_.rebalancer.get_progress().total_partition_count;
    if (context_.rebalancer.is_degraded()) {
      status.unreachable_partition_count =
          count_unreachable_partitions(state.get_assignments(), known_members);
      status.repair_idle_duration = now - context_.rebalancer.get_repair_progress_time();
    }
    status.events = context_.event_history.list_events(status.is_rebalancing);
    status.same_host_partition_count = count_unseparated_partitions(state, Separation::kOtherHost);
    status.same_domain_partition_count =
        count_unseparated_partitions(state, Separation::kOtherDomain);
    for (const Member& member : known_members.get_all_members()) {
      members[member.card_id] = member;
    }
  } else {
    status.start_wait_reason = context_.start_guard.get_status(now).wait_reason;
  }
  members.try_emplace(context_.config.member.card_id, make_member(context_.config.member));
  for (const PeerRecord* joiner : context_.peers.list_joiners(now)) {
    members.try_emplace(joiner->join_request->card_id, *joiner->join_request);
  }
  for (const auto& [card_id, member] : members) {
    MemberStatus member_status = make_member_status(member, now);
    status.connection_count += member_status.statistics.owned_record_count;
    get_role_list(status, member).push_back(std::move(member_status));
  }
  clear_derived_slowness(status);
  status.unplaceable_connections = find_unplaceable_connections(status.service_cards);
  return status;
}

MemberStatus StatusPoller::make_member_status(const Member& member, TimePoint now) const {
  const PeerRecord& record = context_.peers.get_record(member.node_id);
  const auto polled = statistics_by_node_.find(member.node_id);
  MemberStatus status;
  status.member = member;
  status.state = get_state_name(member, now);
  status.failure_reason = member.failure_reason;
  if (failure_detector_) {
    status.slowness_reason = failure_detector_->describe_slowness(member, now);
  }
  status.ring_version = member.node_id == context_.config.member.node_id
                            ? context_.state.get_version()
                            : record.ring_version;
  status.is_leader = member.node_id == context_.state.get_leader();
  status.is_fresh = polled != statistics_by_node_.end();
  status.statistics = status.is_fresh ? polled->second : record.statistics;
  // Its heartbeats are detailed.
  status.is_fresh |= member.is_embedded() && context_.peers.is_heard(member.node_id, now);
  if (!member.is_reachable() &&
      (!status.is_fresh ||
       !context_.rebalancer.get_summary().usage_by_node.contains(member.node_id))) {
    status.statistics.owned_record_count = 0;
    status.statistics.replica_record_count = 0;
  }
  return status;
}

std::string StatusPoller::get_state_name(const Member& member, TimePoint now) const {
  if (member.state == MemberState::kDead) {
    return "dead";
  }
  if (member.is_embedded() &&
      !context_.peers.get_record(member.node_id)
           .is_heard_within(context_.state.get_settings().heartbeat_timeout, now)) {
    return "silent";
  }
  if (member.is_suspected) {
    return "suspected";
  }
  if (member.state == MemberState::kDraining) {
    return context_.membership.is_drained(member, context_.rebalancer.get_summary(), now)
               ? "drained"
               : "draining";
  }
  return member.joined_version == 0 ? "joining" : "active";
}

}  // namespace flowring
