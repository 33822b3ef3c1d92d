#include "controller/membership/failure_domains.h"

#include <algorithm>

namespace flowring {

std::vector<Member> relabel_host(const std::string& host, const std::string& failure_domain,
                                 const MemberTable& members) {
  std::vector<Member> updates;
  for (const Member& member : members.get_all_members()) {
    if (member.address.host == host && member.failure_domain != failure_domain) {
      updates.emplace_back(member).failure_domain = failure_domain;
    }
  }
  return updates;
}

std::vector<Member> list_join_updates(Member joiner, const MemberTable& members) {
  const auto sibling = std::ranges::find_if(members.get_members(), [&](const Member& member) {
    return member.address.host == joiner.address.host;
  });
  if (joiner.failure_domain.empty() && sibling != members.get_members().end()) {
    joiner.failure_domain = sibling->failure_domain;
  }
  std::vector<Member> updates = relabel_host(joiner.address.host, joiner.failure_domain, members);
  updates.push_back(std::move(joiner));
  return updates;
}

}  // namespace flowring
