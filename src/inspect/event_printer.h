#pragma once

#include <condition_variable>
#include <deque>
#include <future>
#include <mutex>

#include "inspect/event_follower.h"
#include "inspect/record_formatter.h"

namespace flowring {

struct EventCounts {
  std::uint64_t shown_count = 0;
  std::uint64_t missed_count = 0;
};

/// Prints events on a thread of its own, so that a blocked standard output does not stop the
/// renewal of subscriptions. Events that exceed its buffer are counted and discarded. Gaps go to
/// standard error. Call its methods from one thread.
class EventPrinter final : public EventFollower::Listener {
 public:
  EventPrinter(const OutputFormat& format, std::size_t buffer_bytes);
  ~EventPrinter() override;

  /// Throws std::system_error if an earlier write has failed.
  void handle_events(std::span<const RecordSummary> events,
                     std::uint64_t missed_event_count) override;
  void handle_gap(CardId card_id, std::string_view cause) override;

  /// Waits until the buffer is printed. Call it last. Throws as handle_events() does.
  EventCounts finish_output();

 private:
  struct Batch {
    std::vector<RecordSummary> events;
    std::chrono::system_clock::time_point receive_time;
  };

  void print_batches(const OutputFormat& format);
  void close_queue();

  std::size_t max_queued_event_count_;
  EventCounts counts_;

  std::mutex mutex_;
  std::condition_variable condition_;
  std::deque<Batch> queue_;
  std::size_t queued_event_count_ = 0;
  bool is_closed_ = false;

  std::future<void> output_thread_;
};

}  // namespace flowring
