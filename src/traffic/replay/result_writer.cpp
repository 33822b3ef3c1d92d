#include "traffic/replay/result_writer.h"

#include <fmt/compile.h>

#include <algorithm>
#include <system_error>

namespace flowring {
namespace {

constexpr Duration kWriteInterval = std::chrono::milliseconds(10);

}  // namespace

void ResultWriter::set_result(std::uint64_t packet_index, Verdict verdict, Duration latency) {
  constexpr std::int64_t kMaxLatencyUs = (1 << 24) - 2;
  const std::int64_t latency_us =
      std::min(std::chrono::ceil<std::chrono::microseconds>(latency).count(), kMaxLatencyUs);
  (*results_)[packet_index % kCapacity] =
      static_cast<std::uint32_t>(latency_us) << 8U | static_cast<std::uint32_t>(verdict);
}

void ResultWriter::advance_decided_count() {
  while (decided_count_ < packet_count_ &&
         (*results_)[decided_count_ % kCapacity] != kPendingResult) {
    ++decided_count_;
  }
}

void ResultWriter::write_lines(TimePoint now) {
  advance_decided_count();
  if (now < next_write_time_) {
    return;
  }
  if (active_write_.valid()) {
    if (active_write_.wait_for(Duration::zero()) != std::future_status::ready) {
      return;
    }
    written_count_ = active_write_.get();
  }
  if (written_count_ < decided_count_) {
    next_write_time_ = now + kWriteInterval;
    active_write_ = std::async(std::launch::async,
                               [this, begin_index = written_count_, end_index = decided_count_] {
                                 write_range(begin_index, end_index);
                                 return end_index;
                               });
  }
}

void ResultWriter::flush_lines() {
  if (active_write_.valid()) {
    written_count_ = active_write_.get();
  }
  advance_decided_count();
  write_range(written_count_, decided_count_);
  written_count_ = decided_count_;
}

void ResultWriter::write_range(std::uint64_t begin_index, std::uint64_t end_index) const {
  constexpr std::size_t kMaxLineLength = 64;
  constexpr std::size_t kBatchLineCount = 2048;
  std::array<char, kMaxLineLength * kBatchLineCount> text;
  const ResultRing& results = *results_;
  for (std::uint64_t index = begin_index; index < end_index;) {
    char* text_end = text.data();
    for (const std::uint64_t batch_end = std::min(end_index, index + kBatchLineCount);
         index < batch_end; ++index) {
      const std::uint32_t result = results[index % kCapacity];
      const auto verdict = static_cast<Verdict>(result & UINT8_MAX);
      text_end = fmt::format_to(text_end, FMT_COMPILE("{}\t{}\t{}\t{}\n"), index + 1,
                                to_string(get_action(verdict)), to_string(get_reason(verdict)),
                                result >> 8U);
    }
    const auto length = static_cast<std::size_t>(text_end - text.data());
    if (std::fwrite(text.data(), 1, length, output_) != length || std::fflush(output_) != 0) {
      throw std::system_error(errno, std::generic_category(), "cannot write the verdicts");
    }
  }
}

}  // namespace flowring
