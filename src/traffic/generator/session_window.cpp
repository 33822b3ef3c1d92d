#include "traffic/generator/session_window.h"

#include <stdexcept>

namespace flowring::generator {

SessionWindow::SessionWindow(std::uint32_t session_count, std::uint32_t hot_count)
    : session_count_(session_count), hot_count_(hot_count) {}

std::uint32_t SessionWindow::start_opening() {
  if (started_count_ == UINT32_MAX) {
    throw std::overflow_error(
        "a worker has opened 2^32 connections; raise --workers or lower --duration");
  }
  finished_flags_.push_back(false);
  return started_count_++;
}

void SessionWindow::finish_opening(std::uint32_t index) {
  finished_flags_[index - open_end_] = true;
  while (!finished_flags_.empty() && finished_flags_.front()) {
    finished_flags_.pop_front();
    ++open_end_;
  }
  retired_count_ = open_end_ - std::min(open_end_, session_count_);
}

std::optional<std::uint32_t> SessionWindow::take_closable_session() {
  if (closed_count_ == closable_count_ && batch_counts_[epoch_ ^ 1U] == 0) {
    // Every batch in flight was filled after the current epoch started.
    closable_count_ = retired_count_at_epoch_start_;
    retired_count_at_epoch_start_ = retired_count_;
    epoch_ ^= 1U;
  }
  while (closed_count_ < closable_count_) {
    const std::uint32_t index = hot_count_ + closed_count_++;
    if (!failed_indices_.erase_index(index)) {
      return index;
    }
  }
  return std::nullopt;
}

}  // namespace flowring::generator
