#include "transport/shared_memory/queue_publisher.h"

#include <immintrin.h>

#include <algorithm>
#include <cstring>
#include <utility>

#include "base/prefetch.h"

namespace flowring {
namespace {

/// The bytes of a message that share a cache line with its QueueEntryHeader.
constexpr std::size_t kFirstLineSize = kQueueLineSize - sizeof(QueueEntryHeader);

/// Overwriting a line that another core complex has read costs five times a streaming store, but a
/// streamed line is read from memory. See journal/decisions/interface-and-client-speed.md.
constexpr std::size_t kMaxCollectedSize = 248;

/// Returns how many leading bytes of a message are collected. The others are streamed.
std::size_t get_collected_size(const QueueReservation& reservation) {
  const std::size_t size = reservation.header.message_size;
  return size <= kMaxCollectedSize ? size : kFirstLineSize;
}

/// Moves at most `max_size` bytes from the front of `source` to `output`, and returns their count.
std::size_t move_prefix(ByteSpan& source, std::size_t max_size, std::byte* output) {
  const std::size_t size = std::min(source.size(), max_size);
  std::copy_n(source.begin(), size, output);
  source = source.subspan(size);
  return size;
}

/// Writes whole cache lines with streaming stores, which only _mm_sfence() orders.
class LineStreamer {
 public:
  explicit LineStreamer(std::byte* output) : output_(reinterpret_cast<__m256i*>(output)) {}

  void append_bytes(ByteSpan bytes) {
    if (partial_size_ != 0) {
      partial_size_ +=
          move_prefix(bytes, kQueueLineSize - partial_size_, &partial_line_[partial_size_]);
      if (partial_size_ < kQueueLineSize) {
        return;
      }
      stream_lines(partial_line_);
    }
    stream_lines(bytes);
    bytes = bytes.last(bytes.size() % kQueueLineSize);
    partial_size_ = move_prefix(bytes, kQueueLineSize, partial_line_.data());
  }

  void flush_partial_line() {
    if (partial_size_ != 0) {
      stream_lines(partial_line_);
    }
  }

 private:
  void stream_lines(ByteSpan bytes) {
    const auto* input = reinterpret_cast<const __m256i_u*>(bytes.data());
    const std::size_t vector_count = bytes.size() / kQueueLineSize * 2;
    __m256i* const output = std::exchange(output_, output_ + vector_count);
    for (std::size_t index = 0; index < vector_count; index += 2) {
      _mm256_stream_si256(output + index, _mm256_loadu_si256(input + index));
      _mm256_stream_si256(output + index + 1, _mm256_loadu_si256(input + index + 1));
    }
  }

  __m256i* output_;
  std::size_t partial_size_ = 0;
  std::array<std::byte, kQueueLineSize> partial_line_{};
};

void publish_entry(const QueueReservation& reservation, ByteSpan collected_bytes) {
  // Old payload at `next_entry` must not look like the next header.
  const auto next_header = get_entry_header(reservation.next_entry);
  if (next_header.load(std::memory_order_relaxed).sequence == reservation.header.sequence + 1) {
    next_header.store({reservation.header.sequence, 0, 0}, std::memory_order_relaxed);
  }
  std::memmove(reservation.entry + sizeof(QueueEntryHeader), collected_bytes.data(),
               collected_bytes.size());
  get_entry_header(reservation.entry).store(reservation.header, std::memory_order_release);
}

}  // namespace

void QueuePublisher::add_message(QueueEntryHeader header, std::byte* entry, std::byte* next_entry,
                                 MessageParts parts) {
  QueueReservation reservation{header, entry, next_entry};
  const std::size_t collected_size = get_collected_size(reservation);
  if (buffer_size_ + collected_size > buffer_.size() ||
      reservations_.size() == reservations_.static_capacity) {
    publish_messages();
  }
  reservations_.push_back(reservation);
  if (collected_size == reservation.header.message_size) {
    for (ByteSpan part : parts) {
      buffer_size_ += move_prefix(part, part.size(), buffer_.data() + buffer_size_);
    }
    return;
  }
  const std::size_t buffer_end = buffer_size_ + collected_size;
  LineStreamer streamer(reservation.entry + kQueueLineSize);
  for (ByteSpan part : parts) {
    buffer_size_ += move_prefix(part, buffer_end - buffer_size_, buffer_.data() + buffer_size_);
    streamer.append_bytes(part);
  }
  streamer.flush_partial_line();
  has_streamed_lines_ = true;
}

void QueuePublisher::publish_messages() {
  for (const QueueReservation& reservation : reservations_) {
    prefetch_line_for_write(reservation.entry);
    prefetch_line(reservation.next_entry);
  }
  for (const QueueReservation& reservation : reservations_) {
    const std::size_t end = sizeof(QueueEntryHeader) + get_collected_size(reservation);
    for (std::size_t offset = kQueueLineSize; offset < end; offset += kQueueLineSize) {
      prefetch_line_for_write(reservation.entry + offset);
    }
  }
  if (std::exchange(has_streamed_lines_, false)) {
    _mm_sfence();
  }
  const std::byte* message = buffer_.data();
  for (const QueueReservation& reservation : reservations_) {
    const std::size_t size = get_collected_size(reservation);
    publish_entry(reservation, {message, size});
    message += size;
  }
  reservations_.clear();
  buffer_size_ = 0;
}

}  // namespace flowring
