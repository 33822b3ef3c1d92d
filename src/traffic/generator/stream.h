#pragma once

#include "traffic/generator/shared_schedule.h"
#include "traffic/generator/verdict_checker.h"
#include "traffic/generator/workload.h"

namespace flowring::generator {

/// Sends the packets of one workload when they are due, in bursts that rotate over the interface
/// cards. It never waits to fill a burst. The referenced arguments of the constructor must outlive
/// it, and it must not move while packets are pending. Not thread-safe.
class Stream {
 public:
  Stream(const StreamConfig& config, const GeneratorOptions& options, const TupleSpace& tuples,
         PendingBatches& batches, VerdictChecker& checker, Environment& environment);

  void start_phase(Phase phase, TimePoint now);
  /// Changes the rate of a flood stream from `start` on. Other streams ignore it.
  void start_flood_stage(const FloodStage& stage, std::uint32_t worker_count, TimePoint start);

  /// Sends the due packets, up to this stream's fraction of `burst_size`, to the next interface
  /// card. Returns the number of packets generated.
  std::uint32_t send_burst(std::uint32_t burst_size, TimePoint now);

  Workload& get_workload() { return workload_; }
  const PacketSchedule& get_schedule() const { return schedule_.get_next_schedule(); }
  /// Ends the load, and returns the number of due packets that were not sent.
  std::uint64_t take_unsent_count(TimePoint now) { return schedule_.take_unsent_count(now); }

 private:
  void start_schedule(double packet_rate, TimePoint start);
  void advance_ingress();
  std::uint32_t send_batch(std::uint32_t due_count, TimePoint now);
  /// Submits the rest of `unsubmitted_batch_`, and resets it unless there is back-pressure.
  void submit_batch();
  template <typename Address>
  std::size_t submit_descriptors(const PendingBatch& batch);

  StreamConfig config_;
  const TupleSpace& tuples_;
  PendingBatches& batches_;
  VerdictChecker& checker_;
  Environment& environment_;
  bool has_hot_connections_;
  SharedSchedule schedule_;
  bool has_devices_;
  std::size_t ingress_index_;
  unsigned side_ = 0;
  double burst_credit_ = 0;
  TimePoint next_keepalive_check_;
  PendingBatch* unsubmitted_batch_ = nullptr;
  std::size_t submitted_count_ = 0;
  Workload workload_;
};

}  // namespace flowring::generator
