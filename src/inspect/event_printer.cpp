#include "inspect/event_printer.h"

#include <fmt/core.h>

namespace flowring {

EventPrinter::EventPrinter(const OutputFormat& format, std::size_t buffer_bytes)
    : max_queued_event_count_(
          std::max(buffer_bytes / sizeof(RecordSummary), kMaxRecordsPerMessage)),
      output_thread_(std::async(std::launch::async, &EventPrinter::print_batches, this, format)) {}

EventPrinter::~EventPrinter() { close_queue(); }

void EventPrinter::handle_events(std::span<const RecordSummary> events,
                                 std::uint64_t missed_event_count) {
  if (output_thread_.wait_for(Duration::zero()) == std::future_status::ready) {
    output_thread_.get();
  }
  const std::lock_guard lock(mutex_);
  const auto accepted =
      events.first(std::min(events.size(), max_queued_event_count_ - queued_event_count_));
  counts_.shown_count += accepted.size();
  counts_.missed_count += missed_event_count + events.size() - accepted.size();
  if (!accepted.empty()) {
    queue_.push_back({{accepted.begin(), accepted.end()}, std::chrono::system_clock::now()});
    queued_event_count_ += accepted.size();
    condition_.notify_one();
  }
}

void EventPrinter::handle_gap(CardId card_id, std::string_view cause) {
  fmt::print(stderr, "flowring conntrack: service card {} {}; some of its events may be missing.\n",
             card_id, cause);
}

EventCounts EventPrinter::finish_output() {
  close_queue();
  output_thread_.get();
  return counts_;
}

void EventPrinter::close_queue() {
  const std::lock_guard lock(mutex_);
  is_closed_ = true;
  condition_.notify_one();
}

void EventPrinter::print_batches(const OutputFormat& format) {
  RecordFormatter formatter(format);
  while (true) {
    std::unique_lock lock(mutex_);
    condition_.wait(lock, [&] { return is_closed_ || !queue_.empty(); });
    if (queue_.empty()) {
      return;
    }
    const Batch batch = std::move(queue_.front());
    queue_.pop_front();
    queued_event_count_ -= batch.events.size();
    lock.unlock();
    write_standard_output(formatter.format_records(batch.events, batch.receive_time));
  }
}

}  // namespace flowring
