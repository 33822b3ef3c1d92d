#pragma once

#include "simulation/runtime/cluster.h"

namespace flowring::simulation {

/// A cut of one host from all others, which starts and ends at a different time for each of those.
struct UnevenCut {
  enum class Direction : std::uint8_t { kOutbound, kInbound, kBoth };
  static constexpr std::array kDirections{Direction::kOutbound, Direction::kInbound,
                                          Direction::kBoth};

  Direction direction;
  /// For this long, the host is cut from all others.
  Duration length;
  /// It is cut from each of them for up to this long before, and after.
  Duration start_skew;
  Duration end_skew;
  /// The host keeps its links to the host that runs only a controller.
  bool spares_witness = false;

  Duration get_total_duration() const { return start_skew + length + end_skew; }
};

/// Starts `cut` of the host `host_name` now. It ends by itself.
void start_uneven_cut(Cluster& cluster, const std::string& host_name, const UnevenCut& cut);

}  // namespace flowring::simulation
