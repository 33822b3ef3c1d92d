#include "traffic/generator/options.h"

#include <fmt/core.h>

#include <stdexcept>

namespace flowring::generator {
namespace {

void check_range(std::string_view option_name, double value, double minimum, double maximum) {
  const bool is_in_range = value >= minimum && value <= maximum;  // False for NaN.
  if (!is_in_range) {
    throw std::invalid_argument(
        fmt::format("{}={} must be between {} and {}", option_name, value, minimum, maximum));
  }
}

}  // namespace

std::optional<double> get_requested_connection_rate(const GeneratorOptions& options) {
  if (options.connection_rate || options.packet_rate == kMaxRate || !options.has_data_packets()) {
    return options.connection_rate;
  }
  return options.packet_rate / options.packets_per_connection;
}

void validate_options(const GeneratorOptions& options) {
  constexpr double kMaxSeconds = 1e7;
  check_range("--connections", static_cast<double>(options.connection_count), 0, 2e9);
  check_range("--packet-rate", options.packet_rate == kMaxRate ? 0 : options.packet_rate, 0, 1e11);
  check_range("--connection-rate", options.connection_rate.value_or(0), 0, 1e11);
  check_range("--packets-per-connection", options.packets_per_connection, 5, 1e9);
  check_range("--syn-flood-rate", options.flood_rate, 0, 1e11);
  if (options.flood_client_rate != 0) {
    check_range("--flood-client-rate", options.flood_client_rate, 1, 1e7);
  }
  check_range("--ipv6-fraction", options.ipv6_fraction, 0, 1);
  check_range("--hot-connections", options.hot_connection_count, 0,
              static_cast<double>(options.connection_count));
  check_range("--hot-fraction", options.hot_packet_fraction, 0, 1);
  check_range("--flood-ipv6-fraction", options.flood_ipv6_fraction, 0, 1);
  check_range("--flood-stage count", static_cast<double>(options.flood_stages.size()), 0,
              kMaxFloodStageCount);
  for (const FloodStage& stage : options.flood_stages) {
    check_range("--flood-stage SECONDS", stage.duration_s, 0.001, kMaxSeconds);
    check_range("--flood-stage RATE", stage.flood_rate, 0, 1e11);
    check_range("--flood-stage IPV6_FRACTION", stage.flood_ipv6_fraction, 0, 1);
  }
  check_range("--warm-up", options.warm_up_s, 0, kMaxSeconds);
  check_range("--duration", options.duration_s, 0, kMaxSeconds);
  check_range("--udp-timeout", options.udp_timeout_s, 1, kMaxSeconds);
  check_range("--tcp-timeout", options.tcp_timeout_s, 1, kMaxSeconds);
  check_range("--workers", options.worker_count, 0, 256);
  check_range("--window", options.window_size, 0, 1 << 24);
  check_range("--burst", options.burst_size.value_or(1), 1, 1 << 16);
  check_range("--timeline-interval", options.timeline_interval_s, 0.001, kMaxSeconds);
  check_range("--history-sample", options.history_sample_period, 1, 1e9);
}

}  // namespace flowring::generator
