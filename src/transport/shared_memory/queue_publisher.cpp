#include "transport/shared_memory/queue_publisher.h"

#include <algorithm>
#include <cstring>

#include "base/prefetch.h"

namespace flowring {
namespace {

constexpr std::size_t kMaxCollectedSize = 2040;

/// Calls `copy_message(std::byte* output)`, then publishes the entry.
template <typename Copier>
void publish_entry(const QueueReservation& reservation, Copier copy_message) {
  // Old payload at `next_entry` must not look like the next header.
  const auto next_header = get_entry_header(reservation.next_entry);
  if (next_header.load(std::memory_order_relaxed).sequence == reservation.header.sequence + 1) {
    next_header.store({reservation.header.sequence, 0, 0}, std::memory_order_relaxed);
  }
  copy_message(reservation.entry + sizeof(QueueEntryHeader));
  get_entry_header(reservation.entry).store(reservation.header, std::memory_order_release);
}

}  // namespace

void QueuePublisher::add_message(const QueueReservation& reservation, MessageParts parts) {
  const std::size_t size = reservation.header.message_size;
  if (size > kMaxCollectedSize || buffer_size_ + size > buffer_.size() ||
      reservations_.size() == reservations_.static_capacity) {
    publish_messages();
  }
  if (size <= kMaxCollectedSize) {
    reservations_.push_back(reservation);
    for (const ByteSpan part : parts) {
      std::copy(part.begin(), part.end(), buffer_.data() + buffer_size_);
      buffer_size_ += part.size();
    }
    return;
  }
  publish_entry(reservation, [&](std::byte* output) {
    for (const ByteSpan part : parts) {
      // Faster than memcpy() for lines that another core has read (journal/shared-memory-link.md).
      const std::byte* source = part.data();
      std::size_t count = part.size();
      asm volatile("rep movsb" : "+D"(output), "+S"(source), "+c"(count) : : "memory");
    }
  });
}

void QueuePublisher::publish_messages() {
  for (const QueueReservation& reservation : reservations_) {
    prefetch_line_for_write(reservation.entry);
    prefetch_line(reservation.next_entry);
  }
  for (const QueueReservation& reservation : reservations_) {
    const std::size_t end = sizeof(QueueEntryHeader) + reservation.header.message_size;
    for (std::size_t offset = kQueueLineSize; offset < end; offset += kQueueLineSize) {
      prefetch_line_for_write(reservation.entry + offset);
    }
  }
  const std::byte* message = buffer_.data();
  for (const QueueReservation& reservation : reservations_) {
    const std::size_t size = reservation.header.message_size;
    publish_entry(reservation, [&](std::byte* output) { std::memmove(output, message, size); });
    message += size;
  }
  reservations_.clear();
  buffer_size_ = 0;
}

}  // namespace flowring
