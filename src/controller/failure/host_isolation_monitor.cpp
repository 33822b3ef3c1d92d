#include "controller/failure/host_isolation_monitor.h"

#include <algorithm>
#include <map>
#include <string_view>

namespace flowring {

bool HostIsolationMonitor::detect_isolation(const MemberTable& members,
                                            const std::set<NodeId>& drained_cards, TimePoint now) {
  const Duration timeout = state_.get_settings().suspicion_timeout;
  const std::string& own_host = members.find_member(self_)->address.host;
  // The member that each host is probed at: the one least likely to have failed.
  std::map<std::string_view, NodeId> last_heard_cards;
  bool has_undrained_member = false;
  TimePoint reply_time = TimePoint::min();
  for (const Member& member : members.get_members()) {
    if (!member.is_reachable() || member.address.host == own_host) {
      continue;
    }
    has_undrained_member |= !drained_cards.contains(member.node_id);
    const PeerRecord& record = peers_.get_record(member.node_id);
    reply_time = std::max(reply_time, record.last_probe_reply_time);
    if (reply_time >= now - timeout / 2) {
      return false;
    }
    NodeId& card = last_heard_cards.try_emplace(member.address.host, member.node_id).first->second;
    if (record.last_message_time > peers_.get_record(card).last_message_time) {
      card = member.node_id;
    }
  }
  if (last_heard_cards.size() < 2 || !has_undrained_member) {
    return false;
  }
  if (probe_time_ < now - timeout / 2) {
    probe_time_ = now;
    proto::ControlMessage message;
    message.mutable_probe();
    for (const auto& [host, card] : last_heard_cards) {
      channel_.send_message(card, message);
    }
  }
  return reply_time < now - timeout;
}

}  // namespace flowring
