#pragma once

#include <algorithm>

#include "cluster/settings.h"

namespace flowring {

/// Returns the duration of the leases that an owner requests while it or its replica keeps
/// stalling. No lease is longer. A failover waits for the lease, so it must leave most of
/// `max_hold` for the detection and for the backlog. Like `lease_duration`, it is below `max_hold`
/// minus `suspicion_timeout` for all valid settings.
inline Duration get_extended_lease_duration(const Settings& settings) {
  return std::max(settings.lease_duration,
                  std::min({settings.max_stall / 2, settings.max_hold / 4,
                            (settings.max_hold - settings.suspicion_timeout) / 2}));
}

}  // namespace flowring
