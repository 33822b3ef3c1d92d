#pragma once

#include <string>
#include <vector>

#include "cluster/member_table.h"

// A failure domain is a property of a host, so these functions keep it equal for a host's members.

namespace flowring {

/// Returns the members of `host` that are not yet in `failure_domain`, with that value set.
std::vector<Member> relabel_host(const std::string& host, const std::string& failure_domain,
                                 const MemberTable& members);

/// Returns the updates that add `joiner`, which is the last of them. If it names a failure domain,
/// its whole host moves there. Otherwise it gets the domain of its host.
std::vector<Member> list_join_updates(Member joiner, const MemberTable& members);

}  // namespace flowring
