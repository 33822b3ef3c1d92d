#pragma once

#include <array>
#include <atomic>
#include <filesystem>
#include <string>

#include "traffic/bridge/frame_classifier.h"
#include "traffic/bridge/frame_counts.h"

namespace flowring::bridge {

struct BridgeOptions {
  std::filesystem::path directory;
  std::array<std::string, 2> device_names;
  /// For each direction.
  std::size_t thread_count = 1;
  /// The limit, for each thread, on frames that await a verdict.
  std::size_t buffer_bytes = 64'000'000;
  ClassifierOptions classifier;
};

/// Forwards between two devices the frames that the cluster accepts, until `is_stopped` is true.
/// Prints warnings, and then a line that starts with "bridging", to standard error.
/// Returns the counts of the frames received on each device. Throws if it cannot start, or if a
/// device is deleted; an unreachable cluster only discards frames.
std::array<FrameCounts, 2> run_bridge(const BridgeOptions& options,
                                      const std::atomic<bool>& is_stopped);

}  // namespace flowring::bridge
