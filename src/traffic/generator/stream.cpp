#include "traffic/generator/stream.h"

#include <algorithm>

namespace flowring::generator {
namespace {

/// Keepalives must be sent even while the schedule has no packet due.
constexpr Duration kKeepaliveCheckInterval = std::chrono::microseconds(100);

}  // namespace

Stream::Stream(const StreamConfig& config, const GeneratorOptions& options,
               const TupleSpace& tuples, PendingBatches& batches, VerdictChecker& checker,
               Environment& environment)
    : config_(config),
      tuples_(tuples),
      batches_(batches),
      checker_(checker),
      environment_(environment),
      has_hot_connections_(options.hot_connection_count != 0),
      has_devices_(options.devices != DevicePair{}),
      ingress_index_(config.seed % environment.get_ingress_count()),
      workload_(config, options, environment.get_time()) {}

void Stream::start_phase(Phase phase, TimePoint now) {
  workload_.start_phase(phase, now);
  if (phase == Phase::kWarmUp) {
    start_schedule(config_.packet_rate, now);
  } else if (phase != Phase::kMeasuring) {
    schedule_ = {};
  }
}

void Stream::start_flood_stage(const FloodStage& stage, std::uint32_t worker_count,
                               TimePoint start) {
  if (config_.exclusive_class == ConnectionClass::kFlood) {
    const StreamConfig config = plan_flood_stream(stage, worker_count, config_.is_ipv6);
    workload_.set_repeat_distance(config.repeat_distance);
    start_schedule(config.packet_rate, start);
  }
}

void Stream::start_schedule(double packet_rate, TimePoint start) {
  const double offset = static_cast<double>(config_.seed % 1024 + 1) / 1024;
  const PacketSchedule schedule(packet_rate, start, offset);
  // Any other stream's packets are not interchangeable with another worker's.
  const bool is_shared = !schedule.is_closed_loop() && packet_rate > 0 &&
                         !config_.exclusive_class && !has_hot_connections_;
  schedule_ = {schedule, is_shared ? environment_.find_overdue_packets(config_.is_ipv6) : nullptr};
}

std::uint32_t Stream::send_burst(std::uint32_t burst_size, TimePoint now) {
  if (unsubmitted_batch_ != nullptr) {
    submit_batch();
    return 0;
  }
  burst_credit_ += burst_size * config_.burst_fraction;
  const auto max_packet_count = static_cast<std::uint32_t>(burst_credit_);
  burst_credit_ -= max_packet_count;
  schedule_.exchange_segments(now);
  const auto due_count = static_cast<std::uint32_t>(
      std::min<std::uint64_t>(schedule_.get_next_due_count(now), max_packet_count));
  const bool has_work =
      due_count > 0 || workload_.has_queued_packets() || now >= next_keepalive_check_;
  if (!has_work || max_packet_count == 0) {
    return 0;
  }
  advance_ingress();
  std::uint32_t sent_count = 0;
  bool is_batch_full = true;
  while (is_batch_full && sent_count < max_packet_count && unsubmitted_batch_ == nullptr) {
    const std::uint32_t remaining_count = due_count - std::min(due_count, sent_count);
    const std::uint32_t count = send_batch(std::min(remaining_count, PacketBatch::kCapacity), now);
    sent_count += count;
    is_batch_full = count == PacketBatch::kCapacity;
  }
  next_keepalive_check_ = is_batch_full ? now : now + kKeepaliveCheckInterval;
  return sent_count;
}

void Stream::advance_ingress() {
  const std::size_t ingress_count = environment_.get_ingress_count();
  ingress_index_ = ingress_index_ + 1 < ingress_count ? ingress_index_ + 1 : 0;
  side_ = ingress_count == 1 ? side_ ^ 1U : ingress_index_ % 2;
}

std::uint32_t Stream::send_batch(std::uint32_t due_count, TimePoint now) {
  PendingBatch& batch = batches_.acquire_batch();
  workload_.fill_batch(batch.packets, side_, due_count, now);
  const std::uint32_t packet_count = batch.packets.packet_count;
  if (packet_count == 0) {
    batches_.release_batch(batch);
    return 0;
  }
  if (has_devices_) {
    // Each submit() has one device path, so this groups the data packets by their direction.
    const auto indices = std::span(batch.packets.connection_indices)
                             .first(packet_count)
                             .subspan(batch.packets.control_count);
    std::partition(indices.begin(), indices.end(),
                   [](std::uint32_t index) { return index % 2 == 0; });
  }
  const PacketSchedule& schedule = schedule_.get_next_schedule();
  batch.set_due_times(schedule.get_due_time(0, now), schedule.get_due_time(packet_count - 1, now));
  batch.send_time = now;
  batch.workload = &workload_;
  batch.ingress_index = static_cast<std::uint16_t>(ingress_index_);
  batch.is_ipv6 = config_.is_ipv6;
  schedule_.record_sent_packets(packet_count);
  checker_.expect_verdicts(batch);
  unsubmitted_batch_ = &batch;
  submitted_count_ = 0;
  submit_batch();
  return packet_count;
}

void Stream::submit_batch() {
  const PendingBatch& batch = *unsubmitted_batch_;
  submitted_count_ += config_.is_ipv6 ? submit_descriptors<Ipv6Address>(batch)
                                      : submit_descriptors<Ipv4Address>(batch);
  if (submitted_count_ == batch.packets.packet_count) {
    unsubmitted_batch_ = nullptr;
  }
}

template <typename Address>
std::size_t Stream::submit_descriptors(const PendingBatch& batch) {
  alignas(64) std::array<Descriptor<Address>, PacketBatch::kCapacity> storage;
  tuples_.make_descriptors(batch.packets, storage.data());
  const std::span<const Descriptor<Address>> descriptors(storage.data(),
                                                         batch.packets.packet_count);
  environment_.announce_batch(batch.packets);
  return environment_.submit(batch.ingress_index, descriptors.subspan(submitted_count_),
                             batch.first_packet_id + submitted_count_);
}

}  // namespace flowring::generator
