#pragma once

#include <array>
#include <cstdint>
#include <cstdio>
#include <future>
#include <memory>

#include "base/clock.h"
#include "flowring/verdict.h"

namespace flowring {

/// Collects verdicts in any order and prints their lines in capture order. Not thread-safe.
///
/// A second thread formats and writes, so a slow reader of `output` pauses the submission of new
/// packets but never keeps the client from polling for the outstanding ones.
class ResultWriter {
 public:
  explicit ResultWriter(std::FILE* output) : output_(output) {}

  bool can_add_packet() const { return packet_count_ - written_count_ < kCapacity; }
  /// Reserves the next line and returns its packet index, from 0.
  std::uint64_t add_packet() {
    (*results_)[packet_count_ % kCapacity] = kPendingResult;
    return packet_count_++;
  }
  void set_result(std::uint64_t packet_index, Verdict verdict, Duration latency);

  /// Starts to write the decided lines unless a write is in progress. Never blocks. Throws
  /// std::system_error if the previous write failed.
  void write_lines(TimePoint now);
  /// Writes the remaining lines and waits for them.
  void flush_lines();

  std::uint64_t get_packet_count() const { return packet_count_; }

 private:
  /// An orphan fragment delays every later line. This is twice DatagramCollector::kMaxDistance.
  static constexpr std::size_t kCapacity = std::size_t{1} << 23U;
  /// A result is (latency_us << 8 | verdict).
  static constexpr std::uint32_t kPendingResult = UINT32_MAX;

  void advance_decided_count();
  void write_range(std::uint64_t begin_index, std::uint64_t end_index) const;

  std::FILE* output_;
  using ResultRing = std::array<std::uint32_t, kCapacity>;
  std::unique_ptr<ResultRing> results_ = std::make_unique_for_overwrite<ResultRing>();
  std::uint64_t packet_count_ = 0;
  std::uint64_t decided_count_ = 0;
  std::uint64_t written_count_ = 0;
  TimePoint next_write_time_;
  /// Yields the new `written_count_`. Declared last: its destructor waits for the thread.
  std::future<std::uint64_t> active_write_;
};

}  // namespace flowring
