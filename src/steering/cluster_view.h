#pragma once

#include "cluster/member_agent.h"
#include "wire/client_messages.h"

namespace flowring {

ClusterView make_cluster_view(const MemberAgent& agent);

}  // namespace flowring
