#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <deque>
#include <optional>

#include "traffic/generator/index_set.h"

namespace flowring::generator {

/// Tracks which sessions of a stream are open, as ranges of indices. Not thread-safe.
///
///     | hot | closed | retired | open | opening | unused
///
/// Hot sessions stay open. Once `session_count` sessions are hot or open, each one that finishes
/// opening retires the oldest open one. A rank numbers the hot and open sessions from 0. Sessions
/// that were refused, are indeterminate or were lost keep their rank and are marked as failed.
class SessionWindow {
 public:
  SessionWindow(std::uint32_t session_count, std::uint32_t hot_count);

  std::uint32_t get_session_count() const { return session_count_; }
  std::uint32_t get_started_count() const { return started_count_; }
  /// Returns the index after the last open session.
  std::uint32_t get_open_end() const { return open_end_; }

  /// `Rank` is std::uint32_t or Lanes.
  template <typename Rank>
  Rank get_index(Rank rank) const {
    return rank >= hot_count_ ? rank + retired_count_ : rank;
  }
  /// Returns the first index from `index` that is neither closed nor retired.
  std::uint32_t skip_retired(std::uint32_t index) const {
    return index < hot_count_ ? index : std::max(index, hot_count_ + retired_count_);
  }

  /// Returns the index of a new session. Throws std::overflow_error after 2^32 - 1 sessions.
  std::uint32_t start_opening();
  /// Records that the handshake of `index` has ended, successfully or not.
  void finish_opening(std::uint32_t index);

  /// Excludes `index` from further packets. Returns false if it already was.
  bool mark_failed(std::uint32_t index) { return failed_indices_.insert_index(index); }
  bool has_failures() const { return !failed_indices_.is_empty(); }
  bool is_failed(std::uint32_t index) const { return failed_indices_.contains_index(index); }

  /// Each batch holds an epoch from when it is filled until its last verdict. A retired session
  /// becomes closable only after every batch that could contain it has released its epoch.
  std::uint8_t acquire_epoch() {
    ++batch_counts_[epoch_];
    return epoch_;
  }
  void release_epoch(std::uint8_t epoch) { --batch_counts_[epoch]; }

  bool has_retired_sessions() const { return closed_count_ < retired_count_; }
  /// Removes and returns the oldest retired session that has not failed and has no packet in
  /// flight.
  std::optional<std::uint32_t> take_closable_session();

 private:
  std::uint32_t session_count_;
  std::uint32_t hot_count_;
  std::uint32_t started_count_ = 0;
  std::uint32_t open_end_ = 0;
  /// Whether each session from `open_end_` has finished opening.
  std::deque<bool> finished_flags_;

  // Cumulative counts, in ascending order.
  std::uint32_t closed_count_ = 0;
  std::uint32_t closable_count_ = 0;
  std::uint32_t retired_count_at_epoch_start_ = 0;
  std::uint32_t retired_count_ = 0;

  std::uint8_t epoch_ = 0;
  std::array<std::uint32_t, 2> batch_counts_{};
  IndexSet failed_indices_;
};

}  // namespace flowring::generator
