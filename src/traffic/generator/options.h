#pragma once

#include <cstdint>
#include <limits>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "client/device_pair.h"

namespace flowring::generator {

enum class Profile : std::uint8_t {
  kMobile,
  kUniform,       ///< As kMobile, with data packets spread evenly over all open connections.
  kMisses,        ///< Only TCP segments that have no record.
  kFirstPackets,  ///< Only first packets, never answered.
  kShortTcp,      ///< Only TCP connections of six packets.
};

enum class FloodKind : std::uint8_t {
  kSpoofed,     ///< SYNs, each from a new source.
  kFewSources,  ///< SYNs from 16 addresses.
  kUdp,         ///< Datagrams, each from a new spoofed subscriber endpoint.
  kRepeated,    ///< As kSpoofed, but each SYN is sent again after 1 s, as a real client's is.
};

/// A part of the measured interval with its own flood and statistics.
struct FloodStage {
  double duration_s = 0;
  double flood_rate = 0;
  FloodKind flood_kind = FloodKind::kSpoofed;
  double flood_ipv6_fraction = 0;
};
inline constexpr std::size_t kMaxFloodStageCount = 32;

/// The packet rate of a closed loop.
inline constexpr double kMaxRate = std::numeric_limits<double>::infinity();

/// The options of `flowring generate`; see docs/generator.md. Counts and rates are totals over all
/// workers, and rates are per second.
struct GeneratorOptions {
  Profile profile = Profile::kMobile;
  std::uint64_t connection_count = 100'000;
  double packet_rate = 1e6;
  std::optional<double> connection_rate;
  /// Gives the connection rate, if that is not set.
  std::uint32_t packets_per_connection = 150;
  double ipv6_fraction = 0.7;
  /// If positive, this many connections share `hot_packet_fraction` of the data packets equally, in
  /// place of the profile's distribution.
  std::uint32_t hot_connection_count = 0;
  double hot_packet_fraction = 0.25;
  /// TCP's numbers advance, as in real traffic. Off by default, so that rates compare with those of
  /// versions without it; turn it on for absolute figures. See journal/decisions/advancing-acks.md.
  bool advances_acks = false;

  double flood_rate = 0;
  FloodKind flood_kind = FloodKind::kSpoofed;
  double flood_ipv6_fraction = 0;
  /// The real TCP clients of the flooded servers that start each second of a measured SYN flood.
  double flood_client_rate = 0;
  /// If not empty, their durations add up to `duration_s`, and the flood above is the warm-up's.
  std::vector<FloodStage> flood_stages;

  double warm_up_s = 0;
  double duration_s = 10;
  /// Ends the load early once it has started this many connections.
  std::optional<std::uint64_t> max_new_connection_count;
  /// The cluster's idle timeouts of replied UDP and established TCP connections.
  double udp_timeout_s = 120;
  double tcp_timeout_s = 7440;

  std::uint64_t seed = 1;
  /// Selects the tuples, together with `seed`.
  std::uint32_t run_id = 0;

  /// 0 selects a count from the load and the available CPUs.
  std::uint32_t worker_count = 0;
  /// The most packets that one worker has in flight. 0 selects a default.
  std::uint32_t window_size = 0;
  /// The most consecutive packets of one family that a worker sends to one interface card.
  std::optional<std::uint32_t> burst_size;
  /// See ClientOptions::prefers_local_cards. Set it if every host runs a generator.
  bool prefers_local_cards = false;
  /// Each worker is an embedded interface card, which saves a copy and two hops: 11 carried 451 M
  /// packets/s. Off so that a run measures the cluster's interface cards; set it to measure an
  /// application that steers. See journal/decisions/embedded-steering.md.
  bool is_embedded = false;

  /// Of the packets from subscribers and public servers. The others have the opposite path.
  DevicePair devices;

  double timeline_interval_s = 1;
  std::string history_path;
  /// The history holds one connection in this many.
  std::uint32_t history_sample_period = 1;

  /// A worker that steers polls after each burst, so a burst must fill messages to all service
  /// cards. See journal/decisions/embedded-steering.md.
  std::uint32_t get_max_burst_size() const { return burst_size.value_or(is_embedded ? 2048 : 512); }
  /// Returns the flood of the warm-up, and of a measurement without stages.
  FloodStage get_default_flood() const {
    return {duration_s, flood_rate, flood_kind, flood_ipv6_fraction};
  }
  bool has_data_packets() const {
    return profile == Profile::kMobile || profile == Profile::kUniform;
  }
};

/// Returns nothing if connections open in proportion to the packets that are sent.
std::optional<double> get_requested_connection_rate(const GeneratorOptions& options);

/// Throws std::invalid_argument that names the first option that is out of range.
void validate_options(const GeneratorOptions& options);

}  // namespace flowring::generator
