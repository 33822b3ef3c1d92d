#include "controller/host_isolation_monitor.h"

#include <algorithm>
#include <set>
#include <string_view>

namespace flowring {

bool HostIsolationMonitor::detect_isolation(const MemberTable& members, TimePoint now) {
  const Duration timeout = state_.get_settings().suspicion_timeout;
  const std::string& own_host = members.find_member(self_)->address.host;
  std::set<std::string_view> remote_hosts;
  std::vector<NodeId> probed_cards;
  int remote_majority = 0;
  TimePoint message_time = TimePoint::min();
  for (const Member& member : members.get_members()) {
    if (member.role == MemberRole::kController || !member.is_reachable()) {
      continue;
    }
    if (member.address.host == own_host) {
      --remote_majority;
      continue;
    }
    ++remote_majority;
    message_time = std::max(message_time, peers_.get_record(member.node_id).last_message_time);
    if (message_time >= now - timeout / 2) {
      return false;
    }
    if (remote_hosts.insert(member.address.host).second) {
      probed_cards.push_back(member.node_id);
    }
  }
  if (remote_hosts.size() < 2 || remote_majority <= 0) {
    return false;
  }
  if (probe_time_ < now - timeout / 2) {
    probe_time_ = now;
    proto::ControlMessage message;
    message.mutable_probe();
    channel_.send_message(probed_cards, message);
  }
  return message_time < now - timeout;
}

}  // namespace flowring
