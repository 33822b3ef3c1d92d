#pragma once

#include "base/clock.h"
#include "transport/cluster_key.h"
#include "wire/node.h"

namespace flowring {

/// Exchanges datagrams between `ip_address` and the daemon at `peer` for 250 ms. Unlike the median,
/// the minimum does not depend on the hosts' load. Throws std::runtime_error if the daemon does not
/// answer for 10 s.
Duration measure_min_round_trip(const std::filesystem::path& key_path,
                                const std::string& ip_address, const NodeAddress& peer);

}  // namespace flowring
