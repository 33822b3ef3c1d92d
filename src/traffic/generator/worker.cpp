#include "traffic/generator/worker.h"

#include <algorithm>
#include <memory>
#include <utility>
#include <vector>

#include "traffic/generator/flood_clients.h"
#include "traffic/generator/stream.h"

namespace flowring::generator {
namespace {

using namespace std::chrono_literals;

constexpr std::uint32_t kClosedLoopWindowSize = 1U << 14U;
/// At a high rate, a closed loop keeps this much of its traffic in flight, so that the stall of one
/// card does not fill the window at once. More would let a slow card's queue cause refusals.
constexpr Duration kClosedLoopWindowTime = 1ms;
constexpr std::uint32_t kMaxClosedLoopWindowSize = 1U << 16U;
/// Embedded workers are many, and all their windows queue at a card that is faulting in its tables.
constexpr std::uint32_t kEmbeddedOpeningWindowSize = 1U << 12U;
constexpr std::uint32_t kOpenLoopWindowSize = 1U << 18U;
constexpr Duration kProgressInterval = 50ms;
constexpr Verdict kUnavailableVerdict = make_verdict(Action::kRefused, Reason::kUnavailable);
constexpr Duration kMaxWait = 1ms;
/// A phase without a fixed duration is abandoned if the cluster decides no packet, or leaves one
/// without a result, for this long.
constexpr Duration kStallTimeout = 15s;
/// Half of the default timeout of half-open, closed and DNS records.
constexpr Duration kMaxPause = 5s;

class Worker {
 public:
  Worker(const GeneratorOptions& options, std::uint32_t worker_index, Environment& environment,
         Statistics& statistics)
      : options_(options),
        environment_(environment),
        statistics_(statistics),
        tuples_(options, worker_index),
        checker_(options, tuples_, batches_, environment, statistics),
        flood_clients_(options, tuples_, checker_, environment, statistics),
        results_(std::max<std::size_t>(std::size_t{4} * options.get_max_burst_size(), 1024)) {
    for (const StreamConfig& config : plan_streams(options, worker_index)) {
      streams_.push_back(
          std::make_unique<Stream>(config, options, tuples_, batches_, checker_, environment));
    }
    now_ = environment.get_time();
  }

  void run_phases() {
    statistics_.is_aborted = !complete_phase(Phase::kOpening);
    if (!statistics_.is_aborted) {
      run_load();
      statistics_.is_aborted =
          !complete_phase(Phase::kDraining) || !complete_phase(Phase::kProbing);
    }
    checker_.finish_run(now_);
    for (const auto& stream : streams_) {
      statistics_.has_exceeded_idle_limit |= stream->get_workload().has_exceeded_idle_limit();
    }
  }

 private:
  void start_phase(Phase phase, TimePoint start) {
    phase_ = phase;
    next_progress_time_ = start;
    checker_.start_phase(phase, start);
    for (const auto& stream : streams_) {
      stream->start_phase(phase, start);
    }
    update_window_size(0);
  }

  /// `recent_count` packets were decided in the last kProgressInterval.
  void update_window_size(std::uint64_t recent_count) {
    window_size_ = get_load_window_size(options_);
    if (phase_ != Phase::kWarmUp && phase_ != Phase::kMeasuring) {
      // These phases are closed loops, in which a large window is a standing queue.
      window_size_ = std::min<std::uint64_t>(window_size_, kClosedLoopWindowSize);
    } else if (options_.window_size == 0 && options_.packet_rate == kMaxRate) {
      window_size_ =
          std::clamp<std::uint64_t>(recent_count / (kProgressInterval / kClosedLoopWindowTime),
                                    kClosedLoopWindowSize, window_size_);
    }
    if (phase_ == Phase::kOpening) {
      // Half-open connections stay a small part of the table, as they do in real traffic.
      const std::uint64_t session_count = options_.connection_count / options_.worker_count;
      window_size_ = std::min(window_size_, session_count / 32 + PacketBatch::kCapacity);
      if (options_.is_embedded) {
        window_size_ = std::min<std::uint64_t>(window_size_, kEmbeddedOpeningWindowSize);
      }
    }
    burst_size_ = static_cast<std::uint32_t>(
        std::clamp<std::uint64_t>(window_size_ / 8, 1, options_.get_max_burst_size()));
  }

  /// Runs a phase that ends with its work. Returns false if the cluster stalls first.
  bool complete_phase(Phase phase) {
    start_phase(phase, now_);
    last_decision_time_ = now_;
    const auto has_remaining_work = [](const auto& stream) {
      return stream->get_workload().has_remaining_work();
    };
    while (std::any_of(streams_.begin(), streams_.end(), has_remaining_work) ||
           (phase != Phase::kOpening &&
            checker_.get_pending_count() + flood_clients_.get_client_count() > 0)) {
      if (has_stalled()) {
        return false;
      }
      if (phase == Phase::kOpening && is_stop_requested_) {
        break;
      }
      run_duty_cycle();
    }
    return true;
  }

  bool has_stalled() {
    if (now_ < next_stall_check_) {
      return false;
    }
    next_stall_check_ = now_ + 1s;
    const auto& batches = batches_.get_batches();
    return now_ - last_decision_time_ > kStallTimeout ||
           std::any_of(batches.begin(), batches.end(), [&](const auto& batch) {
             return batch->pending_mask != 0 && now_ - batch->send_time > kStallTimeout;
           });
  }

  void run_load() {
    std::optional<TimePoint> start = environment_.poll_load_start();
    for (; !start || now_ < *start; start = environment_.poll_load_start()) {
      run_duty_cycle(/*can_wait=*/!start);
    }
    start_phase(Phase::kWarmUp, *start);
    const TimePoint measurement_start = run_load_until(*start + to_duration(options_.warm_up_s));

    start_phase(Phase::kMeasuring, measurement_start);
    const double start_cpu_seconds = environment_.get_cpu_seconds();
    flood_clients_.start_flood_stage(options_.get_default_flood(), measurement_start);
    run_flood_stages(measurement_start);
    run_load_until(measurement_start + to_duration(options_.duration_s));
    flood_clients_.stop_starting_clients();
    statistics_.measured_duration = now_ - measurement_start;
    statistics_.measured_cpu_seconds = environment_.get_cpu_seconds() - start_cpu_seconds;
    for (const auto& stream : streams_) {
      statistics_.unsent_packet_count += stream->take_unsent_count(now_);
    }
  }

  void run_flood_stages(TimePoint start) {
    const std::span results(statistics_.stages.data(), options_.flood_stages.size());
    for (std::size_t index = 0; index < results.size(); ++index) {
      const FloodStage& stage = options_.flood_stages[index];
      tuples_.set_flood_kind(stage.flood_kind);
      for (const auto& stream : streams_) {
        stream->start_flood_stage(stage, options_.worker_count, start);
      }
      flood_clients_.start_flood_stage(stage, start);
      const Counters initial_counters = statistics_.get_counters(Phase::kMeasuring);
      const TimePoint end = run_load_until(start + to_duration(stage.duration_s));
      results[index] = {statistics_.get_counters(Phase::kMeasuring),
                        std::exchange(statistics_.saved_latency_ns, {}),
                        std::exchange(statistics_.connect_time_ns, {}),
                        end - std::exchange(start, end)};
      results[index].counters.subtract_counters(initial_counters);
    }
    for (const StageStatistics& result : results) {
      statistics_.saved_latency_ns.merge_from(result.saved_latency_ns);
      statistics_.connect_time_ns.merge_from(result.connect_time_ns);
    }
  }

  /// Returns `deadline`, or the current time if the load ends earlier.
  TimePoint run_load_until(TimePoint deadline) {
    while (now_ < deadline && !is_stop_requested_ && !has_reached_connection_limit()) {
      run_duty_cycle();
    }
    return std::min(now_, deadline);
  }

  bool has_reached_connection_limit() const {
    if (!options_.max_new_connection_count) {
      return false;
    }
    std::uint64_t count = 0;
    for (const auto& stream : streams_) {
      count += stream->get_workload().get_new_connection_count();
    }
    return count * options_.worker_count >= *options_.max_new_connection_count;
  }

  void run_duty_cycle(bool can_wait = true) {
    flood_clients_.send_due_packets(now_);
    const bool is_idle = send_bursts() == 0 && can_wait;
    const std::size_t result_count =
        environment_.receive_results(results_, is_idle ? get_max_wait() : Duration::zero());
    update_time();
    if (result_count > 0) {
      checker_.check_results(
          flood_clients_.take_results(std::span(results_).first(result_count), now_), now_);
      update_time();
    }
    if (now_ >= next_progress_time_) {
      update_progress();
    }
  }

  void update_time() {
    const TimePoint previous_time = std::exchange(now_, environment_.get_time());
    if (now_ - previous_time > kMaxPause) [[unlikely]] {
      checker_.record_pause(now_);
      next_stall_check_ = now_ + kStallTimeout;
      for (const auto& stream : streams_) {
        stream->get_workload().abandon_queued_steps();
      }
    }
  }

  bool can_send_burst() const {
    return checker_.get_pending_count() + burst_size_ <= window_size_ && batches_.has_capacity();
  }

  /// Serves the streams in round-robin order, which a full window interrupts but does not reset.
  std::uint32_t send_bursts() {
    std::uint32_t sent_count = 0;
    for (std::size_t turn = 0; turn < streams_.size() && can_send_burst(); ++turn) {
      sent_count += streams_[next_stream_index_]->send_burst(burst_size_, now_);
      next_stream_index_ = next_stream_index_ + 1 < streams_.size() ? next_stream_index_ + 1 : 0;
    }
    return sent_count;
  }

  Duration get_max_wait() const {
    if (!can_send_burst()) {
      return kMaxWait;
    }
    TimePoint deadline = now_ + kMaxWait;
    for (const auto& stream : streams_) {
      deadline = stream->get_workload().has_queued_packets()
                     ? now_
                     : stream->get_schedule().get_due_time(0, deadline);
    }
    return std::max(deadline - now_, Duration(1));
  }

  void update_progress() {
    const Counters totals = statistics_.compute_totals();
    const std::uint64_t decided_count =
        totals.get_action_count(Action::kAccept) + totals.get_action_count(Action::kDrop) +
        totals.get_action_count(Action::kRefused) -
        totals.verdict_counts[static_cast<std::size_t>(kUnavailableVerdict)];
    update_window_size(decided_count - decided_count_);
    if (decided_count != decided_count_) {
      decided_count_ = decided_count;
      last_decision_time_ = now_;
    }
    environment_.publish_progress(phase_, totals);
    is_stop_requested_ = environment_.is_stop_requested();
    next_progress_time_ = now_ + kProgressInterval;
  }

  const GeneratorOptions& options_;
  Environment& environment_;
  Statistics& statistics_;
  TupleSpace tuples_;
  PendingBatches batches_;
  VerdictChecker checker_;
  FloodClients flood_clients_;
  std::vector<std::unique_ptr<Stream>> streams_;
  std::vector<ResultGroup> results_;
  Phase phase_ = Phase::kOpening;
  std::size_t next_stream_index_ = 0;
  std::uint64_t window_size_ = 0;
  std::uint32_t burst_size_ = 0;
  TimePoint now_;
  TimePoint next_progress_time_;
  TimePoint last_decision_time_;
  TimePoint next_stall_check_;
  std::uint64_t decided_count_ = 0;
  bool is_stop_requested_ = false;
};

}  // namespace

std::uint32_t get_load_window_size(const GeneratorOptions& options) {
  if (options.window_size != 0) {
    return options.window_size;
  }
  return options.packet_rate == kMaxRate ? kMaxClosedLoopWindowSize : kOpenLoopWindowSize;
}

void run_worker(const GeneratorOptions& options, std::uint32_t worker_index,
                Environment& environment, Statistics& statistics) {
  Worker(options, worker_index, environment, statistics).run_phases();
}

}  // namespace flowring::generator
