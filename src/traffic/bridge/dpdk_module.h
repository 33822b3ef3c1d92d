#pragma once

#include "traffic/bridge/backend.h"
#include "traffic/bridge/bridge_options.h"

namespace flowring::bridge {

/// Loads libflowring_dpdk.so, the only file that links DPDK, and returns its back end. A process
/// can call this once. Throws if a library is missing or a device is unusable.
std::unique_ptr<Backend> open_dpdk_ports(const BridgeOptions& options);

/// The entry point of that module. The caller owns the result.
extern "C" Backend* flowring_create_dpdk_backend(const BridgeOptions& options);

}  // namespace flowring::bridge
