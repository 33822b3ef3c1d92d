#include "controller/failure/host_monitor.h"

#include <algorithm>
#include <set>
#include <string_view>

#include "controller/failure/quorum.h"

namespace flowring {

proto::ControlMessage make_probe(TimePoint now) {
  proto::ControlMessage message;
  message.mutable_probe()->set_id(now.time_since_epoch().count());
  return message;
}

TimePoint HostMonitor::process_timeouts(TimePoint now) {
  if (now >= probe_time_ + timeouts_.get_response_limit()) {
    end_round(now);
    start_round(now);
  }
  return hosts_.empty() ? TimePoint::max() : probe_time_ + timeouts_.get_response_limit();
}

void HostMonitor::end_round(TimePoint now) {
  std::erase_if(
      hosts_, [&](const auto& item) { return state_.is_confirmed_dead(item.second.probed_node); });
  const auto is_in_own_domain = [&](const Host& host) {
    return get_separation(*state_.find_member(host.probed_node), *state_.find_member(self_)) !=
           Separation::kOtherDomain;
  };
  bool has_silent_domain = false;
  bool hears_other_domain = false;
  int heard_count = 0;
  int late_count = 0;
  for (auto& [name, host] : hosts_) {
    const PeerRecord& record = peers_.get_record(host.probed_node);
    host.has_missed_round = host.reply_time <= probe_time_;
    const bool is_heard = peers_.is_heard(host.probed_node, now);
    host.prompt_reply_time = is_heard ? host.prompt_reply_time : now;
    host.is_late =
        record.last_message_time > host.prompt_reply_time + timeouts_.get_max_late_time();
    heard_count += is_heard ? 1 : 0;
    late_count += host.is_late ? 1 : 0;
    if (state_.is_reachable(host.probed_node) && !is_in_own_domain(host)) {
      (host.has_missed_round ? has_silent_domain : hears_other_domain) = true;
    }
  }
  is_own_host_distant_ = late_count >= 2 && late_count == heard_count;
  const bool is_isolated = is_own_isolation();
  own_isolation_time_ = is_isolated ? now : own_isolation_time_;
  // If no other domain answers, the hosts that do answer are cut off together with the leader's.
  const bool is_domain_isolated = has_silent_domain && !hears_other_domain;
  for (auto& [name, host] : hosts_) {
    if (is_isolated ? is_domain_isolated && !host.has_missed_round : host.has_missed_round) {
      host.isolation_time = now;
    }
  }
}

/// Returns whether a third of the hosts, and at least two, have missed the round, and no single
/// fault of theirs that the cluster survives explains it.
bool HostMonitor::is_own_isolation() const {
  std::set<std::string_view> silent_sides;
  std::set<std::string_view> silent_hosts;
  std::size_t host_count = 0;
  for (const auto& [name, host] : hosts_) {
    const Member& member = *state_.find_member(host.probed_node);
    host_count += member.is_reachable() ? 1 : 0;
    if (member.is_reachable() && host.has_missed_round) {
      silent_sides.insert(get_side_name(member, *state_.find_member(self_)));
      silent_hosts.insert(name);
    }
  }
  if (silent_hosts.size() < 2 || silent_sides.size() >= 2 || silent_hosts.size() < host_count) {
    return silent_sides.size() >= 2 && 3 * silent_hosts.size() >= host_count;
  }
  std::vector<NodeId> silent_nodes;
  for (const Member& member : state_.get_members()) {
    if (silent_hosts.contains(member.address.host)) {
      silent_nodes.push_back(member.node_id);
    }
  }
  return !has_all_partitions_without(state_, silent_nodes);
}

void HostMonitor::start_round(TimePoint now) {
  const auto get_rank = [&](NodeId node) {
    return std::pair(state_.is_reachable(node), peers_.get_record(node).last_message_time);
  };
  for (auto& [name, host] : hosts_) {
    host.probed_node = kNoNode;
  }
  for (const Member& member : state_.get_members()) {
    if (member.address.host != get_host_name(self_) && member.state != MemberState::kDead) {
      Host& host = hosts_.try_emplace(member.address.host, Host{now, now}).first->second;
      host.probed_node = std::ranges::max(member.node_id, host.probed_node, {}, get_rank);
    }
  }
  std::erase_if(hosts_, [](const auto& item) { return item.second.probed_node == kNoNode; });
  proto::ControlMessage message = make_probe(now);
  for (const auto& [name, host] : hosts_) {
    if (!channel_.is_blocked(host.probed_node)) {
      channel_.send_message(host.probed_node, message);
    }
  }
  probe_time_ = now;
}

void HostMonitor::handle_probe_reply(NodeId node, TimePoint send_time, TimePoint now) {
  const auto host = hosts_.find(get_host_name(node));
  if (host == hosts_.end()) {
    return;
  }
  host->second.reply_time = now;
  if (now - send_time <= timeouts_.get_max_round_trip(channel_.get_queueing_delay(node))) {
    host->second.prompt_reply_time = now;
  }
}

void HostMonitor::record_failover(TimePoint now) {
  failover_time_ = now;
  for (auto& [name, host] : hosts_) {
    host.is_survivor = !host.has_missed_round;
  }
}

const HostMonitor::Host* HostMonitor::find_host(NodeId node) const {
  const auto host = hosts_.find(get_host_name(node));
  return host == hosts_.end() ? nullptr : &host->second;
}

bool HostMonitor::was_cut_off(NodeId node, TimePoint now) const {
  const Host* host = find_host(node);
  const TimePoint time = get_host_name(node) == get_host_name(self_) ? own_isolation_time_
                         : host != nullptr                           ? host->isolation_time
                                                                     : TimePoint::min();
  return time > now - timeouts_.get_recovery_timeout();
}

bool HostMonitor::is_distant(NodeId node, TimePoint now) const {
  const Host* host = find_host(node);
  return is_own_host_distant_ ? get_host_name(node) == get_host_name(self_)
                              : host != nullptr && host->is_late && !was_cut_off(self_, now);
}

Duration HostMonitor::get_stall_allowance(NodeId node, TimePoint now) const {
  const Host* host = find_host(node);
  if (host == nullptr) {
    return {};
  }
  return host->is_survivor && failover_time_ > now - state_.get_settings().heartbeat_timeout
             ? std::max(timeouts_.get_failover_allowance(), timeouts_.get_stall_allowance())
             : timeouts_.get_stall_allowance();
}

}  // namespace flowring
