#include "traffic/generator/verdict_checker.h"

#include <immintrin.h>

#include <bit>

#include "traffic/generator/history.h"
#include "traffic/generator/workload.h"

namespace flowring::generator {
namespace {

constexpr std::uint64_t kMaxReportedVerdictCount = 10;
/// A histogram bucket is about 1/100 of its value wide, so from this latency it holds 8 packets.
constexpr std::uint64_t kMinBucketedIntervalCount = 800;
constexpr std::size_t kHistoryBufferBytes = std::size_t{64} << 10U;

/// Returns whether `verdict` shows that the packet found no record.
bool is_miss(Verdict verdict) {
  const Reason reason = get_reason(verdict);
  return reason == Reason::kUnknown || reason == Reason::kNew || reason == Reason::kPolicy;
}

}  // namespace

VerdictChecker::VerdictChecker(const GeneratorOptions& options, const TupleSpace& tuples,
                               PendingBatches& batches, Environment& environment,
                               Statistics& statistics)
    : options_(options),
      tuples_(tuples),
      batches_(batches),
      environment_(environment),
      statistics_(statistics),
      counters_(&statistics.get_counters(Phase::kOpening)),
      timeline_interval_(to_duration(options.timeline_interval_s)) {}

void VerdictChecker::start_phase(Phase phase, TimePoint now) {
  counters_ = &statistics_.get_counters(phase);
  if (phase == Phase::kMeasuring) {
    measurement_start_ = now;
  }
  is_timing_ = phase == Phase::kMeasuring || (is_timing_ && phase == Phase::kDraining);
}

void VerdictChecker::expect_verdicts(PendingBatch& batch) {
  const std::uint32_t packet_count = batch.packets.packet_count;
  batch.pending_mask = UINT64_MAX >> (PacketBatch::kCapacity - packet_count);
  pending_count_ += packet_count;
  (*counters_)[Counters::kSent] += packet_count;
}

inline void VerdictChecker::finish_packets(PendingBatch& batch, std::uint64_t packet_mask) {
  pending_count_ -= std::popcount(packet_mask);
  batch.pending_mask ^= packet_mask;
  if (batch.pending_mask == 0) [[unlikely]] {
    batch.workload->finish_batch(batch.packets);
    batches_.release_batch(batch);
  }
}

inline void VerdictChecker::record_round_trip(const PendingBatch& batch, TimePoint now) {
  latest_results_.max_round_trip_ns =
      std::max<std::uint64_t>(latest_results_.max_round_trip_ns, (now - batch.send_time).count());
}

inline void VerdictChecker::record_data_latencies(const PendingBatch& batch,
                                                  std::uint64_t packet_mask, TimePoint now) {
  const auto get_max_latency_ns = [&]() -> std::uint64_t {
    return (now - batch.get_due_time(std::countr_zero(packet_mask))).count();
  };
  Histogram& histogram = statistics_.saved_latency_ns;
  latest_results_.max_saved_latency_ns =
      std::max(latest_results_.max_saved_latency_ns, get_max_latency_ns());
  record_round_trip(batch, now);
  // Finding the packets of a bucket takes a division, which pays from about 8 packets.
  if (get_max_latency_ns() < kMinBucketedIntervalCount * batch.due_interval >>
      PendingBatch::kIntervalFractionBits) {
    for (; packet_mask != 0; packet_mask &= packet_mask - 1) {
      histogram.record_value(get_max_latency_ns());
    }
  }
  while (packet_mask != 0) {
    const std::uint64_t latency_ns = get_max_latency_ns();
    const std::uint64_t bucket_mask =
        packet_mask & batch.get_due_mask(now - Duration(Histogram::get_bucket_min(latency_ns)));
    histogram.record_value(latency_ns, std::popcount(bucket_mask));
    packet_mask ^= bucket_mask;
  }
}

inline std::uint64_t VerdictChecker::check_data_results(const ResultGroup& group, TimePoint now) {
  PendingBatch* batch =
      batches_.find_batch(group.first_packet_id + std::countr_zero(group.packet_mask));
  if (batch == nullptr || group.verdict != kEstablishedVerdict ||
      group.first_packet_id < batch->first_packet_id) [[unlikely]] {
    return group.packet_mask;
  }
  const std::uint64_t first_offset = group.first_packet_id - batch->first_packet_id;
  const std::uint64_t data_mask = group.packet_mask << first_offset & batch->pending_mask &
                                  ~_bzhi_u64(UINT64_MAX, batch->packets.control_count);
  if (data_mask == 0) {
    return group.packet_mask;
  }
  if (is_timing_) {
    record_data_latencies(*batch, data_mask, now);
  }
  (*counters_)[Counters::kCorrect] += std::popcount(data_mask);
  counters_->verdict_counts[static_cast<std::size_t>(kEstablishedVerdict)] +=
      std::popcount(data_mask);
  finish_packets(*batch, data_mask);
  return group.packet_mask ^ data_mask >> first_offset;
}

void VerdictChecker::check_results(std::span<const ResultGroup> groups, TimePoint now) {
  latest_results_ = {};
  for (const ResultGroup& group : groups) {
    batches_.prefetch_batch(group.first_packet_id);
  }
  const bool has_history = !options_.history_path.empty();
  for (const ResultGroup& group : groups) {
    latest_results_.verdict_count += std::popcount(group.packet_mask);
    std::uint64_t mask = has_history ? group.packet_mask : check_data_results(group, now);
    for (; mask != 0; mask &= mask - 1) {
      check_result({group.first_packet_id + std::countr_zero(mask), group.verdict}, now);
    }
  }
  if (is_timing_) {
    const auto index = static_cast<std::size_t>((now - measurement_start_) / timeline_interval_);
    statistics_.timeline[std::min(index, Statistics::kMaxIntervalCount - 1)].merge_from(
        latest_results_);
  }
}

[[gnu::flatten, gnu::noinline]] void VerdictChecker::check_result(PacketResult result,
                                                                  TimePoint now) {
  PendingBatch* batch = batches_.find_batch(result.packet_id);
  if (batch == nullptr) {
    ++(*counters_)[Counters::kDuplicateVerdict];
    report_wrong_verdict("packet_id=" + std::to_string(result.packet_id) +
                         " already has a verdict or was never sent");
    return;
  }
  counters_->count_verdict(result.verdict);
  if (needs_reply(result.verdict)) [[unlikely]] {
    result.verdict = to_plain_verdict(result.verdict);
  }
  const std::uint32_t offset = result.packet_id % PacketBatch::kCapacity;
  Packet packet = batch->packets.get_packet(offset);
  const Action action = get_action(result.verdict);
  const bool spans_pause = batch->send_time < pause_end_time_;
  if (result.verdict == get_expected_verdict(packet)) {
    handle_correct_verdict(packet, *batch->workload, spans_pause);
  } else if (action == Action::kRefused || action == Action::kTimeout) {
    handle_undecided_packet(packet, result.verdict, *batch->workload);
  } else if (spans_pause && is_follow_up_step(packet.step) && is_miss(result.verdict)) {
    batch->workload->abandon_connection(packet);
  } else {
    handle_wrong_verdict(*batch, offset, result.verdict);
  }
  record_latency(packet, now - batch->get_due_time(offset));
  if (is_timing_ && packet.step == Step::kData) {
    record_round_trip(*batch, now);
  }
  record_history(*batch, offset, result.verdict, now);
  finish_packets(*batch, std::uint64_t{1} << offset);
}

void VerdictChecker::handle_correct_verdict(Packet packet, Workload& workload, bool spans_pause) {
  Counters& counters = *counters_;
  if (packet.connection_class == ConnectionClass::kFlood) {
    ++counters[Counters::kAcceptedFlood];
    return;
  }
  ++counters[Counters::kCorrect];
  const bool is_new = get_reason(get_expected_verdict(packet)) == Reason::kNew;
  counters[Counters::kSavedConnection] += is_new ? 1 : 0;
  counters[Counters::kProbedSession] += packet.step == Step::kProbe ? 1 : 0;
  counters[Counters::kOpenedSession] += workload.continue_connection(packet, spans_pause) ? 1 : 0;
}

void VerdictChecker::handle_undecided_packet(Packet packet, Verdict verdict, Workload& workload) {
  if (get_action(verdict) == Action::kRefused) {
    ++latest_results_.refused_count;
    if (packet.connection_class == ConnectionClass::kFlood) {
      ++(*counters_)[Counters::kRefusedFlood];
    } else if (packet.step == Step::kFirst &&
               (packet.connection_class != ConnectionClass::kUnknown ||
                get_reason(verdict) != Reason::kUnavailable)) {
      ++(*counters_)[Counters::kRefusedConnection];
    } else {
      ++(*counters_)[Counters::kRefusedSavedPacket];
    }
  }
  // A data packet changes no state, so its session must survive whether or not it was applied.
  // After any other packet, the record's state or its idle time is no longer known.
  if (packet.step != Step::kData) {
    workload.abandon_connection(packet);
  }
}

[[gnu::noinline]] void VerdictChecker::handle_wrong_verdict(const PendingBatch& batch,
                                                            std::uint32_t offset, Verdict verdict) {
  if (count_wrong_verdict()) {
    environment_.report_wrong_verdict(describe_wrong_verdict(tuples_, batch, offset, verdict));
  }
  const Packet packet = batch.packets.get_packet(offset);
  if (batch.workload->abandon_connection(packet) && packet.step != Step::kFirst &&
      is_miss(verdict)) {
    ++(*counters_)[Counters::kLostConnection];
  }
}

bool VerdictChecker::count_wrong_verdict() {
  ++(*counters_)[Counters::kWrongVerdict];
  return ++wrong_verdict_count_ <= kMaxReportedVerdictCount;
}

void VerdictChecker::record_latency(Packet packet, Duration latency) {
  if (!is_timing_ || packet.connection_class == ConnectionClass::kFlood) {
    return;
  }
  const std::uint64_t latency_ns = latency.count();
  if (packet.step == Step::kFirst) {
    statistics_.first_packet_latency_ns.record_value(latency_ns);
    latest_results_.max_first_packet_latency_ns =
        std::max(latest_results_.max_first_packet_latency_ns, latency_ns);
  } else {
    statistics_.saved_latency_ns.record_value(latency_ns);
    latest_results_.max_saved_latency_ns =
        std::max(latest_results_.max_saved_latency_ns, latency_ns);
  }
}

void VerdictChecker::record_history(const PendingBatch& batch, std::uint32_t offset,
                                    std::optional<Verdict> verdict, TimePoint now) {
  if (options_.history_path.empty() ||
      !is_sampled(batch.packets.get_packet(offset), options_.history_sample_period)) {
    return;
  }
  append_history_line(tuples_, batch, offset, verdict, now, history_lines_);
  if (history_lines_.size() >= kHistoryBufferBytes) {
    environment_.write_history(history_lines_);
    history_lines_.clear();
  }
}

void VerdictChecker::finish_run(TimePoint now) {
  for (const auto& batch : batches_.get_batches()) {
    for (std::uint64_t mask = batch->pending_mask; mask != 0; mask &= mask - 1) {
      ++(*counters_)[Counters::kMissingVerdict];
      record_history(*batch, std::countr_zero(mask), std::nullopt, now);
    }
  }
  if (!history_lines_.empty()) {
    environment_.write_history(history_lines_);
  }
}

}  // namespace flowring::generator
