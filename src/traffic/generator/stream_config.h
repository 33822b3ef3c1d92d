#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "traffic/generator/options.h"
#include "traffic/generator/packet.h"

namespace flowring::generator {

/// One worker's share of the legitimate traffic, or of the flood, of one address family.
struct StreamConfig {
  bool is_ipv6 = false;
  std::uint64_t seed = 0;
  double packet_rate = 0;
  /// Scales the burst size, so that the families keep their ratio when the window limits the rate.
  double burst_fraction = 1;
  /// If absent, connections open in proportion to the packets sent.
  std::optional<double> connection_rate;
  std::uint32_t packets_per_connection = 0;
  /// If present, the load consists of connections of this class and has no data packets.
  std::optional<ConnectionClass> exclusive_class;
  /// If positive, half of a flood's packets repeat the one that is this many before them.
  std::uint32_t repeat_distance = 0;
  std::uint32_t session_count = 0;
  /// See RankSampler.
  std::uint32_t hot_count = 0;
  double rank_offset = 1;
  /// If positive, the hot sessions share this fraction of the data packets equally instead.
  double hot_packet_fraction = 0;
};

/// Returns the streams of one of `options.worker_count` workers. Over all workers, their session
/// counts and rates add up to those of `options`.
std::vector<StreamConfig> plan_streams(const GeneratorOptions& options, std::uint32_t worker_index);

StreamConfig plan_flood_stream(const FloodStage& stage, std::uint32_t worker_count, bool is_ipv6);

}  // namespace flowring::generator
