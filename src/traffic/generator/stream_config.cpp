#include "traffic/generator/stream_config.h"

#include <algorithm>
#include <cmath>

#include "traffic/generator/random.h"

namespace flowring::generator {
namespace {

std::optional<ConnectionClass> get_exclusive_class(Profile profile) {
  switch (profile) {
    case Profile::kMisses:
      return ConnectionClass::kUnknown;
    case Profile::kFirstPackets:
      return ConnectionClass::kUnanswered;
    case Profile::kShortTcp:
      return ConnectionClass::kShortTcp;
    default:
      return std::nullopt;
  }
}

double get_family_fraction(double ipv6_fraction, bool is_ipv6) {
  return is_ipv6 ? ipv6_fraction : 1 - ipv6_fraction;
}

StreamConfig plan_legitimate_stream(const GeneratorOptions& options, std::uint32_t worker_index,
                                    bool is_ipv6) {
  const bool needs_session = options.has_data_packets() && options.packet_rate > 0;
  const std::uint64_t total_count =
      std::max<std::uint64_t>(options.connection_count, needs_session ? 1 : 0);
  const std::uint64_t ipv6_count =
      std::llround(static_cast<double>(total_count) * options.ipv6_fraction);
  const std::uint64_t family_count = is_ipv6 ? ipv6_count : total_count - ipv6_count;

  StreamConfig config;
  config.is_ipv6 = is_ipv6;
  config.exclusive_class = get_exclusive_class(options.profile);
  config.session_count =
      static_cast<std::uint32_t>((family_count + worker_index) / options.worker_count);
  const double share =
      needs_session ? config.session_count / static_cast<double>(total_count)
                    : get_family_fraction(options.ipv6_fraction, is_ipv6) / options.worker_count;
  config.packet_rate = share > 0 ? options.packet_rate * share : 0;
  config.burst_fraction = get_family_fraction(options.ipv6_fraction, is_ipv6) /
                          std::max(options.ipv6_fraction, 1 - options.ipv6_fraction);
  // The default rate follows the packets, so a generator that falls behind keeps its mix.
  config.packets_per_connection = options.packets_per_connection;
  if (options.connection_rate) {
    config.connection_rate = *options.connection_rate * share;
  }
  if (options.profile == Profile::kMobile && options.hot_connection_count == 0 && share > 0) {
    // The streams interleave their ranks into one Zipf distribution, the larger family first.
    const bool is_larger_family = is_ipv6 == (options.ipv6_fraction >= 0.5);
    config.hot_count = (config.session_count + 99) / 100;
    config.rank_offset = (1 + worker_index + (is_larger_family ? 0 : options.worker_count)) * share;
  }
  return config;
}

/// Divides the hot connections among the streams of all workers in proportion to their sessions.
StreamConfig plan_stream_with_hot_connections(const GeneratorOptions& options,
                                              std::uint32_t worker_index, bool is_ipv6) {
  StreamConfig config = plan_legitimate_stream(options, worker_index, is_ipv6);
  if (options.hot_connection_count == 0 || config.session_count == 0) {
    return config;
  }
  std::uint64_t first_session = 0;
  for (std::uint32_t index = 0; index < 2 * worker_index + (is_ipv6 ? 1 : 0); ++index) {
    first_session += plan_legitimate_stream(options, index / 2, index % 2 != 0).session_count;
  }
  const auto count_hot_sessions = [&](std::uint64_t end_session) {
    return end_session * options.hot_connection_count / options.connection_count;
  };
  config.hot_count =
      count_hot_sessions(first_session + config.session_count) - count_hot_sessions(first_session);
  const double share = config.session_count / static_cast<double>(options.connection_count);
  const double hot_share =
      options.hot_packet_fraction * config.hot_count / options.hot_connection_count;
  config.hot_packet_fraction = std::min(hot_share / share, 1.0);
  return config;
}

}  // namespace

StreamConfig plan_flood_stream(const FloodStage& stage, std::uint32_t worker_count, bool is_ipv6) {
  StreamConfig config;
  config.is_ipv6 = is_ipv6;
  config.exclusive_class = ConnectionClass::kFlood;
  config.packet_rate =
      stage.flood_rate * get_family_fraction(stage.flood_ipv6_fraction, is_ipv6) / worker_count;
  if (stage.flood_kind == FloodKind::kRepeated) {
    config.repeat_distance =
        (static_cast<std::uint32_t>(std::min(config.packet_rate, 1e9)) & ~3U) + 2;
  }
  return config;
}

std::vector<StreamConfig> plan_streams(const GeneratorOptions& options,
                                       std::uint32_t worker_index) {
  const FloodStage flood = options.get_default_flood();
  std::vector configs = {plan_stream_with_hot_connections(options, worker_index, false),
                         plan_stream_with_hot_connections(options, worker_index, true),
                         plan_flood_stream(flood, options.worker_count, false),
                         plan_flood_stream(flood, options.worker_count, true)};
  Random random(derive_seed(options.seed, worker_index));
  for (StreamConfig& config : configs) {
    config.seed = random.draw_bits();
  }
  std::erase_if(configs, [&](const StreamConfig& config) {
    const bool has_stages =
        config.exclusive_class == ConnectionClass::kFlood && !options.flood_stages.empty();
    return config.session_count == 0 && config.packet_rate == 0 && !has_stages;
  });
  return configs;
}

}  // namespace flowring::generator
