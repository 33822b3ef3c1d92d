#include "cluster/relay_groups.h"

#include <algorithm>
#include <map>

namespace flowring {
namespace {

constexpr std::size_t kRelaysPerGroup = 2;
constexpr std::size_t kMaxTargetsPerGroup = 30;

}  // namespace

std::vector<RelayGroup> make_relay_groups(const std::vector<const Member*>& recipients,
                                          std::size_t max_direct_count) {
  // The first group lists the recipients that get the entry directly and do not relay it.
  std::vector<RelayGroup> groups(1);
  std::map<std::string_view, std::size_t> group_indexes_by_host;
  for (const Member* member : recipients) {
    if (recipients.size() <= max_direct_count || member->is_suspected) {
      groups.front().relays.push_back(member->node_id);
      continue;
    }
    std::size_t& index = group_indexes_by_host[member->address.host];
    if (index == 0 || groups[index].targets.size() == kMaxTargetsPerGroup) {
      index = groups.size();
      groups.emplace_back();
    }
    RelayGroup& group = groups[index];
    (group.relays.size() < kRelaysPerGroup ? group.relays : group.targets)
        .push_back(member->node_id);
  }
  return groups;
}

NodeId find_local_snapshot_source(const Member& card, const std::vector<Member>& members) {
  const auto source = std::ranges::find_if(members, [&](const Member& member) {
    return member.role == MemberRole::kServiceCard && member.is_reachable() &&
           member.joined_version < card.joined_version && member.address.host == card.address.host;
  });
  return source != members.end() ? source->node_id : kNoNode;
}

}  // namespace flowring
