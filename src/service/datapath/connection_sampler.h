#pragma once

#include <cstdint>
#include <optional>
#include <random>
#include <span>
#include <vector>

#include "base/clock.h"
#include "cluster/reports.h"
#include "packet/request_columns.h"
#include "service/partition/partition_store.h"

namespace flowring {

/// Finds the connections that carry at least 1% of a card's packets, from a random sample of about
/// one request in 256. Not thread-safe.
class ConnectionSampler {
 public:
  void sample_requests(const RequestColumns& requests) {
    for (; next_index_ < requests.ids.size(); next_index_ += draw_gap()) {
      count_sample(requests, next_index_);
    }
    next_index_ -= requests.ids.size();
  }

  /// Call once in every duty cycle.
  void advance_time(TimePoint now) {
    now_ = now;
    if (now - window_start_time_ >= kWindowDuration) [[unlikely]] {
      finish_window();
    }
  }

  /// Sets `clock_seconds`, and the rates of the last finished window.
  void fill_statistics(const PartitionStore& store, CardStatistics& statistics) const;

 private:
  static constexpr Duration kWindowDuration = std::chrono::milliseconds(500);

  /// One bucket of a table in which connections compete by majority vote.
  struct Candidate {
    FlowId id{};
    /// Its samples minus those of other connections in this bucket.
    std::uint32_t vote_count = 0;
    std::uint32_t sample_count = 0;
    bool is_ipv6 = false;
    /// Of any sample that had one. Otherwise only the connection's record has it.
    std::optional<KeyRemainder> remainder;
  };

  std::size_t draw_gap();
  void count_sample(const RequestColumns& requests, std::size_t index);
  static std::string format_candidate(const Candidate& candidate, const PartitionStore& store);
  void finish_window();

  /// The index of the next sampled request, from the start of the next span.
  std::size_t next_index_ = 256;
  TimePoint now_;
  TimePoint window_start_time_;
  std::minstd_rand random_;
  /// Changes with each window, so that two hot connections do not keep sharing a bucket.
  std::uint32_t bucket_multiplier_ = 0x9E3779B1;
  std::uint32_t window_sample_count_ = 0;
  /// Allocated by the first sample.
  std::vector<Candidate> candidates_;

  /// Of the last finished window, hottest first.
  std::vector<Candidate> hot_candidates_;
  double packet_rate_per_sample_ = 0;
  double packet_rate_ = 0;
};

}  // namespace flowring
