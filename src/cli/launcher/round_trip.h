#pragma once

#include "cli/launcher/sizing.h"
#include "transport/cluster_key.h"
#include "wire/node.h"

namespace flowring {

/// Exchanges datagrams between `ip_address` and the daemon at `peer` for 250 ms. Throws
/// std::runtime_error if the daemon does not answer for 10 s.
RoundTripTimes measure_round_trips(const ClusterKey& key, const std::string& ip_address,
                                   const NodeAddress& peer);

}  // namespace flowring
