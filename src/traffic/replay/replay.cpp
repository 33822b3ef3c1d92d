#include "traffic/replay/replay.h"

#include <algorithm>
#include <exception>
#include <utility>

#include <boost/unordered/unordered_flat_map.hpp>

#include "traffic/replay/datagram_collector.h"
#include "traffic/replay/device_selector.h"
#include "traffic/replay/overload_throttle.h"
#include "traffic/replay/packet_scheduler.h"
#include "traffic/replay/result_writer.h"

namespace flowring {
namespace {

using namespace std::chrono_literals;

/// Packets read per duty cycle.
constexpr std::size_t kBatchSize = 1024;
/// Enough outstanding packets to hide the round trip.
constexpr std::size_t kMaxActiveCount = 4096;
/// How many packets may wait for earlier ones while the replay looks for other connections.
constexpr std::size_t kMaxAllocatedCount = std::size_t{1} << 18U;
constexpr Duration kProgressInterval = 2s;
constexpr Duration kMaxWait = 1ms;
/// Orphan fragments wait long, so they have a window of their own, in which no card evicts one.
constexpr std::size_t kMaxOrphanCount = 8192;
/// The packet id of an orphan is its packet index with this bit. Any other is a slot index.
constexpr std::uint64_t kOrphanBit = std::uint64_t{1} << 63U;

class Replay {
 public:
  Replay(CaptureReader& reader, Client& client, const ReplayOptions& options, std::FILE* output)
      : reader_(reader), client_(client), options_(options), writer_(output) {}

  ReplaySummary run_to_completion() {
    while (!reader_.is_at_end() || scheduler_.get_allocated_count() > 0 || !collector_.is_empty() ||
           !orphan_submit_times_.empty()) {
      const TimePoint cycle_start_time = now_;
      const Duration timeout = read_packets();
      const bool is_idle = timeout > Duration::zero() && can_add_packet();
      submit_packets();
      submit_orphans();
      receive_results(timeout);
      position_.idle_time += is_idle ? now_ - cycle_start_time : Duration::zero();
      writer_.write_lines(now_);
      report_progress();
    }
    writer_.flush_lines();
    if (capture_error_) {
      std::rethrow_exception(capture_error_);
    }
    summary_.duration = Clock::now() - start_time_;
    return summary_;
  }

 private:
  bool can_add_packet() {
    return scheduler_.get_active_count() < kMaxActiveCount &&
           scheduler_.get_allocated_count() < kMaxAllocatedCount && writer_.can_add_packet() &&
           collector_.get_orphans().size() < kMaxOrphanCount;
  }

  /// Reads one batch. Returns how long the duty cycle may then wait for results.
  Duration read_packets() {
    for (std::size_t count = 0; count < kBatchSize; ++count) {
      if (!can_add_packet()) {
        return kMaxWait;
      }
      if (next_record_ == nullptr) {
        read_next_record();
      }
      const Duration delay = next_record_ != nullptr ? compute_delay(*next_record_) : kMaxWait;
      if (delay > Duration::zero()) {
        return delay;
      }
      add_packet(*next_record_);
      next_record_ = nullptr;
    }
    return Duration::zero();
  }

  void read_next_record() {
    try {
      next_record_ = reader_.read_record();
    } catch (const CaptureError&) {
      capture_error_ = std::current_exception();
    }
  }

  /// Returns the time until `record` is due, from 0 to kMaxWait.
  Duration compute_delay(const CaptureRecord& record) {
    if (!options_.speed) {
      return Duration::zero();
    }
    if (writer_.get_packet_count() == 0) {
      first_timestamp_s_ = record.timestamp_s;
      start_time_ = now_;
    }
    const double delay_s = (record.timestamp_s - first_timestamp_s_) / *options_.speed -
                           to_seconds(now_ - start_time_);
    return std::chrono::ceil<Duration>(
        std::chrono::duration<double>(std::clamp(delay_s, 0.0, to_seconds(kMaxWait))));
  }

  void add_packet(const CaptureRecord& record) {
    const CapturedFrame& frame = record.frame;
    const std::uint64_t packet_index = writer_.add_packet();
    position_.packet_index = packet_index;
    position_.timestamp_s = record.timestamp_s;
    const ParsedPacket* packet =
        scheduler_.stage_packet({frame.link_type, frame.bytes, frame.original_length, options_.zone,
                                 options_.is_routed, options_.checksum_mode, &segment_ends_},
                                packet_index);
    if (packet == nullptr) [[likely]] {
      return;
    }
    if (const auto* verdict = std::get_if<Verdict>(packet)) {
      record_result(packet_index, *verdict, Duration::zero());
    } else {
      add_fragment(packet->get_steps());
    }
  }

  void add_fragment(const AnyPacketSteps& fragment) {
    DatagramCollector::Result result = collector_.add_fragment(fragment, position_);
    if (result.steps) {
      scheduler_.stage_datagram(*result.steps, position_.packet_index);
      fragment_indexes_.emplace(position_.packet_index, std::move(result.packet_indexes));
      return;
    }
    for (const std::uint64_t packet_index : result.packet_indexes) {
      record_result(packet_index, kMalformedVerdict, Duration::zero());
    }
  }

  void submit_orphans() {
    if (reader_.is_at_end()) {
      collector_.expire_all_datagrams();
    }
    collector_.expire_datagrams(position_);
    for (auto& orphans = collector_.get_orphans();
         !orphans.empty() && orphan_submit_times_.size() < kMaxOrphanCount; orphans.pop_front()) {
      const ParsedPacket packet = make_parsed_packet(orphans.front().steps);
      const std::uint64_t packet_id = kOrphanBit | orphans.front().packet_index;
      device_selector_.select_path(packet);
      if (!client_.submit(0, packet, packet_id)) {
        return;
      }
      orphan_submit_times_.emplace(packet_id, now_);
    }
  }

  void retry_refused_packets() {
    std::ranges::sort(refused_slots_, {}, [&](PacketScheduler::SlotIndex slot_index) {
      return scheduler_.get_slot(slot_index).packet_index;
    });
    for (const PacketScheduler::SlotIndex slot_index : std::exchange(refused_slots_, {})) {
      scheduler_.retry_packet(slot_index);
    }
  }

  void finish_packet(PacketScheduler::SlotIndex slot_index, Verdict verdict) {
    const PacketScheduler::Slot& slot = scheduler_.get_slot(slot_index);
    if (slot.is_reassembled) [[unlikely]] {
      for (const std::uint64_t packet_index : fragment_indexes_.at(slot.packet_index)) {
        record_result(packet_index, verdict, now_ - slot.submit_time);
      }
      fragment_indexes_.erase(slot.packet_index);
    } else {
      record_result(slot.packet_index, verdict, now_ - slot.submit_time);
    }
    scheduler_.complete_packet(slot_index);
  }

  void finish_orphan(const PacketResult& result) {
    record_result(result.packet_id ^ kOrphanBit, result.verdict,
                  now_ - orphan_submit_times_.at(result.packet_id));
    orphan_submit_times_.erase(result.packet_id);
  }

  void submit_packets() {
    scheduler_.enqueue_staged_packets();
    now_ = Clock::now();
    if (!options_.speed && throttle_.advance_time(now_)) {
      retry_refused_packets();
    }
    for (; !throttle_.is_paused() && scheduler_.has_ready_packet() &&
           submitted_count_ < kMaxActiveCount;
         ++submitted_count_) {
      const PacketScheduler::SlotIndex slot_index = scheduler_.peek_ready_packet();
      PacketScheduler::Slot& slot = scheduler_.get_slot(slot_index);
      device_selector_.select_path(slot.packet);
      if (!client_.submit(slot.get_ingress_index() % ingress_count_, slot.packet, slot_index)) {
        return;
      }
      slot.submit_time = now_;
      scheduler_.pop_ready_packet();
    }
  }

  void receive_results(Duration timeout) {
    const std::size_t result_count =
        timeout > Duration::zero() ? client_.wait(results_, timeout) : client_.poll(results_);
    now_ = Clock::now();
    const std::span results = std::span(results_).first(result_count);
    for (const PacketResult& result : results) {
      if (result.packet_id < kOrphanBit) [[likely]] {
        scheduler_.prefetch_queue(static_cast<PacketScheduler::SlotIndex>(result.packet_id));
      }
    }
    for (const PacketResult& result : results) {
      if (result.packet_id >= kOrphanBit) [[unlikely]] {
        finish_orphan(result);
        continue;
      }
      --submitted_count_;
      const auto slot_index = static_cast<PacketScheduler::SlotIndex>(result.packet_id);
      if (throttle_.record_verdict(result.verdict) && scheduler_.get_slot(slot_index).can_retry &&
          !options_.speed) {
        refused_slots_.push_back(slot_index);
      } else {
        finish_packet(slot_index, result.verdict);
      }
    }
  }

  void record_result(std::uint64_t packet_index, Verdict verdict, Duration latency) {
    writer_.set_result(packet_index, verdict, latency);
    ++summary_.action_counts.at(static_cast<std::size_t>(get_action(verdict)));
  }

  void report_progress() {
    if (now_ - start_time_ >= summary_.duration + kProgressInterval && options_.report_progress) {
      summary_.duration = now_ - start_time_;
      options_.report_progress(summary_);
    }
  }

  CaptureReader& reader_;
  Client& client_;
  const ReplayOptions& options_;
  /// The client batches and orders packets by ingress index, so the indexes are few and never
  /// change.
  const std::uint32_t ingress_count_ = std::max<std::uint32_t>(client_.get_ingress_count(), 2);
  DeviceSelector device_selector_{client_, options_.devices};
  ResultWriter writer_;
  SegmentEndCache segment_ends_;
  PacketScheduler scheduler_;
  DatagramCollector collector_;
  DatagramCollector::Position position_;
  /// By the packet index of a reassembled slot: those of its fragments.
  boost::unordered_flat_map<std::uint64_t, std::vector<std::uint64_t>> fragment_indexes_;
  /// By packet id, of the orphans that await a result.
  boost::unordered_flat_map<std::uint64_t, TimePoint> orphan_submit_times_;
  OverloadThrottle throttle_;
  std::vector<PacketScheduler::SlotIndex> refused_slots_;
  const CaptureRecord* next_record_ = nullptr;  ///< Read but not yet due.
  std::exception_ptr capture_error_;
  std::array<PacketResult, kMaxActiveCount> results_{};
  std::size_t submitted_count_ = 0;
  TimePoint now_ = Clock::now();
  TimePoint start_time_ = now_;
  double first_timestamp_s_ = 0;
  ReplaySummary summary_;
};

}  // namespace

ReplaySummary replay_capture(CaptureReader& reader, Client& client, const ReplayOptions& options,
                             std::FILE* output) {
  return Replay(reader, client, options, output).run_to_completion();
}

}  // namespace flowring
