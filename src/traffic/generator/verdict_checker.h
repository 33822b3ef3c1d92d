#pragma once

#include <optional>
#include <span>
#include <string>

#include "traffic/generator/environment.h"
#include "traffic/generator/pending_batches.h"
#include "traffic/generator/tuple_space.h"

namespace flowring::generator {

/// Matches each result with its packet, checks and counts the verdict, records the latency and
/// tells the packet's workload. The constructor's arguments must outlive it. Not thread-safe.
class VerdictChecker {
 public:
  VerdictChecker(const GeneratorOptions& options, const TupleSpace& tuples, PendingBatches& batches,
                 Environment& environment, Statistics& statistics);

  void start_phase(Phase phase, TimePoint now);

  /// Expects one result for each packet of `batch`, and releases it after the last.
  void expect_verdicts(PendingBatch& batch);
  void check_results(std::span<const ResultGroup> groups, TimePoint now);
  /// This process did not run for so long that the records of its pending handshakes and closes may
  /// have expired.
  void record_pause(TimePoint end_time) { pause_end_time_ = end_time; }
  /// Counts every packet that is still pending as missing, and flushes the history.
  void finish_run(TimePoint now);

  std::uint64_t get_pending_count() const { return pending_count_; }
  /// Returns those of the current phase.
  Counters& get_counters() { return *counters_; }
  void report_wrong_verdict(std::string_view description) {
    if (count_wrong_verdict()) {
      environment_.report_wrong_verdict(description);
    }
  }

 private:
  /// Handles the correct verdicts of pending data packets. Returns the mask of the other packets.
  std::uint64_t check_data_results(const ResultGroup& group, TimePoint now);
  void record_round_trip(const PendingBatch& batch, TimePoint now);
  void record_data_latencies(const PendingBatch& batch, std::uint64_t packet_mask, TimePoint now);
  void check_result(PacketResult result, TimePoint now);
  void handle_correct_verdict(Packet packet, Workload& workload, bool spans_pause);
  void handle_undecided_packet(Packet packet, Verdict verdict, Workload& workload);
  void handle_wrong_verdict(const PendingBatch& batch, std::uint32_t offset, Verdict verdict);
  /// Returns true for the first few wrong verdicts, which are reported in full.
  bool count_wrong_verdict();
  void record_latency(Packet packet, Duration latency);
  void record_history(const PendingBatch& batch, std::uint32_t offset,
                      std::optional<Verdict> verdict, TimePoint now);
  void finish_packets(PendingBatch& batch, std::uint64_t packet_mask);

  const GeneratorOptions& options_;
  const TupleSpace& tuples_;
  PendingBatches& batches_;
  Environment& environment_;
  Statistics& statistics_;
  Counters* counters_;
  bool is_timing_ = false;
  TimePoint measurement_start_;
  TimePoint pause_end_time_ = TimePoint::min();
  Duration timeline_interval_;
  /// The latencies of the current call of check_results().
  TimelineInterval latest_results_;
  std::uint64_t pending_count_ = 0;
  std::uint64_t wrong_verdict_count_ = 0;
  std::string history_lines_;
};

}  // namespace flowring::generator
