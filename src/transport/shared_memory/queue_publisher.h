#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>

#include <boost/container/static_vector.hpp>

#include "transport/link.h"

namespace flowring {

inline constexpr std::uint32_t kQueueLineSize = 64;

struct alignas(8) QueueEntryHeader {
  std::uint32_t sequence;
  std::uint16_t message_size;
  std::uint16_t next_line_index;
};

inline std::atomic_ref<QueueEntryHeader> get_entry_header(std::byte* entry) {
  return std::atomic_ref(*reinterpret_cast<QueueEntryHeader*>(entry));
}

/// The room that a QueueWriter has reserved for one message.
struct QueueReservation {
  QueueEntryHeader header;
  std::byte* entry;
  std::byte* next_entry;
};

/// Copies messages into their queues. Small ones are collected first, so that the page walks and
/// cache misses of many queues overlap. A large one is written with streaming stores, except for
/// its first line. Not thread-safe.
class QueuePublisher {
 public:
  /// The queue must stay mapped until publish_messages().
  void add_message(QueueEntryHeader header, std::byte* entry, std::byte* next_entry,
                   MessageParts parts);

  /// Makes all added messages visible to their readers, in order.
  void publish_messages();

 private:
  boost::container::static_vector<QueueReservation, 128> reservations_;
  std::size_t buffer_size_ = 0;
  bool has_streamed_lines_ = false;
  alignas(kQueueLineSize) std::array<std::byte, 12288> buffer_;
};

}  // namespace flowring
