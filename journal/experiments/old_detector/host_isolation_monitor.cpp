#include "controller/failure/host_isolation_monitor.h"

#include <algorithm>
#include <set>
#include <string_view>

namespace flowring {

TimePoint HostIsolationMonitor::process_timeouts(TimePoint now) {
  const Duration interval = timeouts_.get_response_limit();
  if (now < probe_time_ + interval) {
    return probe_time_ + interval;
  }
  const auto is_silent = [&](const auto& item) {
    return peers_.get_record(item.second.probed_node).last_probe_reply_time <= probe_time_;
  };
  const Member& self = *state_.find_member(self_);
  std::set<std::string_view> silent_sides;
  std::ptrdiff_t silent_count = 0;
  bool has_silent_domain = false;
  bool hears_other_domain = false;
  for (const auto& item : hosts_) {
    const Member* member = state_.find_member(item.second.probed_node);
    if (member == nullptr) {
      continue;
    }
    if (is_silent(item)) {
      silent_sides.insert(get_side_name(*member, self));
      ++silent_count;
    }
    (is_silent(item) ? has_silent_domain : hears_other_domain) |=
        get_separation(*member, self) == Separation::kOtherDomain;
  }
  const bool is_isolated = silent_sides.size() >= 2 && 3 * silent_count >= std::ssize(hosts_);
  if (is_isolated) {
    own_isolation_time_ = now;
  }
  const bool is_domain_isolated = has_silent_domain && !hears_other_domain;
  for (auto& item : hosts_) {
    if (is_isolated ? is_domain_isolated && !is_silent(item) : is_silent(item)) {
      item.second.isolation_time = now;
    }
    item.second.probed_node = kNoNode;
  }
  for (const Member& member : state_.get_members()) {
    if (member.is_reachable() && member.address.host != get_host(self_)) {
      NodeId& node = hosts_.try_emplace(member.address.host, Host{kNoNode, start_time_})
                         .first->second.probed_node;
      if (peers_.get_record(member.node_id).last_message_time >=
          peers_.get_record(node).last_message_time) {
        node = member.node_id;
      }
    }
  }
  std::erase_if(hosts_, [](const auto& item) { return item.second.probed_node == kNoNode; });
  proto::ControlMessage message;
  message.mutable_probe();
  for (const auto& [name, host] : hosts_) {
    if (!channel_.is_blocked(host.probed_node)) {
      channel_.send_message(host.probed_node, message);
    }
  }
  probe_time_ = now;
  return hosts_.empty() ? TimePoint::max() : now + interval;
}

bool HostIsolationMonitor::was_cut_off(NodeId node, TimePoint now) const {
  const TimePoint start_time = now - timeouts_.get_recovery_timeout();
  if (get_host(node) == get_host(self_)) {
    return own_isolation_time_ > start_time;
  }
  const auto host = hosts_.find(get_host(node));
  return host != hosts_.end() && host->second.isolation_time > start_time;
}

}  // namespace flowring
