#pragma once

#include <array>
#include <map>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "controller/admin/admin.h"
#include "traffic/bridge/bridge_report.h"

namespace flowring {

/// In ascending severity.
enum class HealthState : std::uint8_t { kHealthy, kRebalancing, kWarning, kCritical };

inline constexpr std::array<std::string_view, 4> kHealthStateNames = {"healthy", "rebalancing",
                                                                      "warning", "critical"};

constexpr std::string_view to_string(HealthState state) {
  return kHealthStateNames.at(static_cast<std::size_t>(state));
}

struct HealthProblem {
  HealthState severity = HealthState::kWarning;
  /// One of the names in docs/monitoring.md.
  std::string_view kind;
  /// Gives the effect and the cause.
  std::string message;
  /// They distinguish the problems of one kind.
  std::map<std::string, std::string> labels = {};
};

struct AddressRate {
  std::string address;
  std::uint64_t packets_per_second = 0;
};

struct Health {
  HealthState state = HealthState::kHealthy;
  /// The critical ones first.
  std::vector<HealthProblem> problems;
  /// The heaviest first.
  std::vector<AddressRate> refused_sources;
  std::vector<AddressRate> refused_destinations;
  /// Those at a limit of the policy, which is no problem of the cluster.
  std::uint64_t limited_subscriber_count = 0;
  /// Of those, the ones with the most packets over it. An `address` ends in the name of its set.
  std::vector<AddressRate> limited_subscribers = {};
};

/// The only judgement of the cluster. `status`, the metrics, the alerts and the dashboard show it.
Health assess_health(const ClusterStatus& status, std::span<const bridge::BridgeReport> bridges);

}  // namespace flowring
