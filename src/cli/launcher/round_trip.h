#pragma once

#include <optional>

#include "transport/transport.h"

namespace flowring {

/// Sends UDP queries, which a daemon's polling thread answers. Not thread-safe.
class RoundTripProbe {
 public:
  /// Throws std::system_error unless `ip_address` is local.
  RoundTripProbe(const ClusterKey& key, const std::string& ip_address, NodeAddress peer);

  /// Returns the minimum over 250 ms, which unlike the median does not depend on the hosts' load.
  /// Throws std::runtime_error if the daemon does not answer for 10 s.
  Duration measure_min_round_trip();

 private:
  static constexpr Duration kQueryTimeout = std::chrono::milliseconds(500);

  /// Returns nothing after kQueryTimeout.
  std::optional<Duration> measure_round_trip();

  Transport transport_;
  NodeAddress peer_;
};

}  // namespace flowring
