#pragma once

#include "traffic/bridge/dpdk/port_pair.h"
#include "traffic/generator/worker_process.h"

namespace flowring::frames {

/// Returns an environment that sends each packet as a frame: a subscriber's into port 0, and any
/// other into port 1. Worker i transmits on queue i, and receives on every queue whose index modulo
/// the worker count is i. With several workers, the firewall must keep a frame's queue index.
/// See FrameChecker for `has_policy`.
std::unique_ptr<generator::Environment> create_frame_environment(
    bridge::dpdk::PortPair& ports, bool has_policy, const generator::WorkerContext& context);

}  // namespace flowring::frames
