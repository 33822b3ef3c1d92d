#pragma once

#include <array>
#include <cstdint>

#include "base/clock.h"
#include "base/histogram.h"
#include "flowring/verdict.h"
#include "traffic/generator/options.h"

namespace flowring::generator {

enum class Phase : std::uint8_t {
  kOpening,
  kWarmUp,
  kMeasuring,
  kDraining,  ///< Finishes the handshakes and closes that the load has started.
  kProbing,
};
inline constexpr std::array kPhaseNames = {"opening", "warm_up", "measuring", "draining",
                                           "probing"};

/// A packet is counted as sent in the phase that sends it, and otherwise in the phase that
/// receives its verdict.
struct Counters {
  enum Index : std::uint8_t {
    kSent,
    kCorrect,  ///< Correct accept and drop verdicts, without the flood.
    kSavedConnection,
    kOpenedSession,
    kProbedSession,
    kAcceptedFlood,
    kWrongVerdict,
    kDuplicateVerdict,  ///< A result whose id is not in flight.
    kMissingVerdict,
    kLostConnection,
    kRefusedSavedPacket,
    kRefusedConnection,
    kRefusedFlood,
    kChallenge,
    kFloodClient,
    kConnectedFloodClient,  ///< Within FloodClients::kConnectTimeout.
    kIndexCount,
  };
  static constexpr std::array<const char*, kIndexCount> kNames = {
      "sent_packet_count",          "correct_verdict_count",
      "saved_connection_count",     "opened_connection_count",
      "probed_connection_count",    "accepted_flood_count",
      "wrong_verdict_count",        "duplicate_verdict_count",
      "missing_verdict_count",      "lost_connection_count",
      "refused_saved_packet_count", "refused_connection_count",
      "refused_flood_count",        "challenge_count",
      "flood_client_count",         "connected_flood_client_count"};

  std::uint64_t& operator[](Index index) { return values[index]; }
  std::uint64_t operator[](Index index) const { return values[index]; }
  void count_verdict(Verdict verdict) {
    if (needs_reply(verdict)) [[unlikely]] {
      values[kChallenge] += is_challenge(verdict) ? 1 : 0;
      verdict = to_plain_verdict(verdict);
    }
    ++verdict_counts[static_cast<std::size_t>(verdict)];
  }
  std::uint64_t get_action_count(Action action) const;
  std::uint64_t get_unanswered_count() const;
  void merge_from(const Counters& other);
  void subtract_counters(const Counters& other);

  std::array<std::uint64_t, kIndexCount> values{};
  /// Indexed by Verdict.
  std::array<std::uint64_t, 256> verdict_counts{};
};

/// The verdicts that arrived in one interval of the measurement.
struct TimelineInterval {
  void merge_from(const TimelineInterval& other);

  std::uint64_t verdict_count = 0;
  std::uint64_t refused_count = 0;
  std::uint64_t max_saved_latency_ns = 0;
  std::uint64_t max_first_packet_latency_ns = 0;
  /// Of data packets, from when they were submitted and not from when they were due.
  std::uint64_t max_round_trip_ns = 0;
};

/// The verdicts that arrived in one FloodStage.
struct StageStatistics {
  Counters counters;
  Histogram saved_latency_ns;
  Histogram connect_time_ns;
  Duration duration{};
};

/// The results of one worker, or of all. Trivially copyable.
struct Statistics {
  static constexpr std::size_t kMaxIntervalCount = 32768;

  Counters& get_counters(Phase phase) { return phases[static_cast<std::size_t>(phase)]; }
  const Counters& get_counters(Phase phase) const {
    return phases[static_cast<std::size_t>(phase)];
  }
  Counters compute_totals() const;
  void merge_from(const Statistics& other);

  std::array<Counters, kPhaseNames.size()> phases{};
  /// The histograms and the timeline cover the verdicts that arrive while measuring or draining.
  Histogram saved_latency_ns;
  Histogram first_packet_latency_ns;
  /// Of the flood's clients that connected.
  Histogram connect_time_ns;
  std::array<TimelineInterval, kMaxIntervalCount> timeline{};
  std::array<StageStatistics, kMaxFloodStageCount> stages{};
  Duration measured_duration{};
  double measured_cpu_seconds = 0;
  /// Packets that were due at a fixed rate but had not been sent when the load ended.
  std::uint64_t unsent_packet_count = 0;
  bool has_exceeded_idle_limit = false;
  /// The cluster stopped answering, and the run was abandoned.
  bool is_aborted = false;
};

inline Duration to_duration(double seconds) {
  return std::chrono::round<Duration>(std::chrono::duration<double>(seconds));
}

}  // namespace flowring::generator
