#pragma once

#include <span>
#include <vector>

#include "controller/admin/admin.h"

namespace flowring {

/// Returns the connections that alone exceed the largest card's share of all packets by over 10%,
/// hottest first. A connection has one owner, so no placement can even out their load.
std::vector<HotConnection> find_unplaceable_connections(
    std::span<const MemberStatus> service_cards);

}  // namespace flowring
