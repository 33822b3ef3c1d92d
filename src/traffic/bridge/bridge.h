#pragma once

#include <atomic>
#include <functional>

#include "traffic/bridge/bridge_options.h"
#include "traffic/bridge/bridge_report.h"

namespace flowring::bridge {

/// Forwards between two devices the frames that the cluster accepts, until `is_stopped` is true.
/// Prints warnings, a line that starts with "bridging", and each change of state to standard error.
/// Calls `publish_report` many times a second; only the first call, which precedes that line, may
/// block. Returns the final report.
/// Throws if it cannot start, or if a device is deleted; an unreachable cluster only discards
/// frames.
BridgeReport run_bridge(const BridgeOptions& options, const std::atomic<bool>& is_stopped,
                        const std::function<void(const BridgeReport&)>& publish_report);

}  // namespace flowring::bridge
