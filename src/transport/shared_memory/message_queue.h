#pragma once

#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <cstdint>
#include <cstring>

#include "base/prefetch.h"
#include "transport/shared_memory/queue_publisher.h"

// A single-producer, single-consumer queue of messages in shared memory.
//
// A message starts on a cache line with a QueueEntryHeader, whose store publishes it, so a small
// message costs one cache-line transfer. The header also says where the next message will start.
// The writer fills blocks and always takes the lowest free one: a queue whose reader keeps up
// alternates between two pages, and only a backlog touches the rest of its memory.

namespace flowring {

inline constexpr std::uint32_t kQueueBlockSize = 2 * kMaxMessageSize;
inline constexpr std::uint32_t kQueueBlockCount = 32;

/// All zero bytes are an empty queue.
struct QueueMemory {
  std::atomic_ref<QueueEntryHeader> get_header(std::uint32_t offset) {
    return get_entry_header(&bytes[offset]);
  }

  alignas(4096) std::array<std::byte, std::size_t{kQueueBlockSize} * kQueueBlockCount> bytes;
};

/// The number of blocks that the reader has finished with.
struct alignas(2 * kQueueLineSize) QueueReleaseCount {
  std::atomic<std::uint32_t> value;
};

constexpr std::uint32_t get_queue_entry_size(std::size_t message_size) {
  return (sizeof(QueueEntryHeader) + message_size + kQueueLineSize - 1) & ~(kQueueLineSize - 1);
}

class QueueWriter {
 public:
  QueueWriter(QueueMemory& memory, QueueReleaseCount& release_count)
      : memory_(&memory), shared_release_count_(&release_count) {}

  /// Adds one message of at most kMaxLinkMessageSize bytes to `publisher`, the same for every call.
  /// Returns false if the queue is full.
  bool write_message(MessageParts parts, QueuePublisher& publisher) {
    const std::size_t size = get_message_size(parts);
    std::uint32_t next_offset = offset_ + get_queue_entry_size(size);
    const std::uint32_t used_size = offset_ % kQueueBlockSize + get_queue_entry_size(size);
    if (used_size > kPreferredUsedSize) {
      const bool is_block_full = used_size > kMaxUsedSize;
      reclaim_blocks();
      if (is_block_full && free_blocks_ == 0) {
        return false;
      }
      if (is_block_full || acquire_count_ - release_count_ < kBacklogBlockCount) {
        next_offset = acquire_block() * kQueueBlockSize;
      }
    }

    publisher.add_message({sequence_++, static_cast<std::uint16_t>(size),
                           static_cast<std::uint16_t>(next_offset / kQueueLineSize)},
                          &memory_->bytes[offset_], &memory_->bytes[next_offset], parts);
    offset_ = next_offset;
    if (offset_ % kQueueBlockSize + size > kPreferredUsedSize) {
      prefetch_line(shared_release_count_);
    }
    return true;
  }

  /// Returns to the kernel the blocks that a backlog used and the reader has finished with.
  void release_unused_memory() {
    if (touched_blocks_ >> kBacklogBlockCount == 0) {
      return;
    }
    reclaim_blocks();
    for (std::uint32_t blocks = touched_blocks_ & free_blocks_; blocks != 0; blocks &= blocks - 1) {
      const std::uint32_t offset = std::countr_zero(blocks) * kQueueBlockSize;
      ::madvise(&memory_->bytes[offset], kQueueBlockSize, MADV_REMOVE);
    }
    touched_blocks_ &= ~free_blocks_;
  }

 private:
  /// Without a backlog, a block is left at this size, so small messages stay in its first page.
  static constexpr std::uint32_t kPreferredUsedSize = 3584;
  /// Up to this size, a block has room for one more message of any size.
  static constexpr std::uint32_t kMaxUsedSize =
      kQueueBlockSize - get_queue_entry_size(kMaxLinkMessageSize);
  static constexpr std::uint32_t kBacklogBlockCount = 4;

  void reclaim_blocks() {
    // Pairs with the release store in QueueReader::release_messages().
    const std::uint32_t count = shared_release_count_->value.load(std::memory_order_acquire);
    for (; release_count_ != count; ++release_count_) {
      free_blocks_ |= 1U << acquired_blocks_[release_count_ % kQueueBlockCount];
    }
  }

  std::uint32_t acquire_block() {
    const auto block_index = static_cast<std::uint8_t>(std::countr_zero(free_blocks_));
    free_blocks_ &= free_blocks_ - 1;
    touched_blocks_ |= 1U << block_index;
    acquired_blocks_[acquire_count_++ % kQueueBlockCount] = block_index;
    return block_index;
  }

  QueueMemory* memory_;
  QueueReleaseCount* shared_release_count_;
  std::uint32_t offset_ = 0;
  std::uint32_t sequence_ = 1;
  std::uint32_t free_blocks_ = ~1U;  ///< One bit per block. The queue starts in block 0.
  std::uint32_t touched_blocks_ = 1;
  std::uint32_t acquire_count_ = 1;
  std::uint32_t release_count_ = 0;
  std::array<std::uint8_t, kQueueBlockCount> acquired_blocks_{};
};

class QueueReader {
 public:
  QueueReader(QueueMemory& memory, QueueReleaseCount& release_count)
      : memory_(&memory), shared_release_count_(&release_count) {}

  void prefetch_header() const { prefetch_line(&memory_->bytes[offset_]); }

  bool has_message() const {
    // Pairs with the release store in QueuePublisher.
    return memory_->get_header(offset_).load(std::memory_order_acquire).sequence == sequence_;
  }

  /// Returns the bytes of the queue that the next message occupies. Requires has_message().
  std::uint32_t get_entry_size() const { return get_queue_entry_size(get_header().message_size); }

  /// Returns the result of the next read_message(). Requires has_message().
  ByteSpan peek_message() const {
    return {&memory_->bytes[offset_ + sizeof(QueueEntryHeader)], get_header().message_size};
  }

  /// Requires has_message(). The result stays valid until release_messages().
  ByteSpan read_message() {
    const QueueEntryHeader header = get_header();
    const std::byte* entry = &memory_->bytes[offset_];
    const std::uint32_t prefetch_size = std::min(get_entry_size(), kMaxPrefetchSize);
    offset_ = header.next_line_index * kQueueLineSize;
    release_count_ += offset_ % kQueueBlockSize == 0 ? 1 : 0;
    ++sequence_;
    prefetch_header();
    for (std::uint32_t line = kQueueLineSize; line < prefetch_size; line += kQueueLineSize) {
      prefetch_line(entry + line);
    }
    return {entry + sizeof(QueueEntryHeader), header.message_size};
  }

  /// Lets the writer reuse the memory of the messages read so far.
  void release_messages() {
    if (published_release_count_ != release_count_) {
      published_release_count_ = release_count_;
      shared_release_count_->value.store(release_count_, std::memory_order_release);
    }
  }

  /// Releases the earlier messages, then passes messages to `handle_message` until they occupy
  /// `byte_budget` bytes of the queue. Returns that byte count.
  template <typename Handler>
  std::size_t read_messages(std::size_t byte_budget, Handler handle_message) {
    release_messages();
    std::size_t byte_count = 0;
    while (byte_count < byte_budget && has_message()) {
      byte_count += get_entry_size();
      handle_message(read_message());
    }
    return byte_count;
  }

 private:
  static constexpr std::uint32_t kMaxPrefetchSize = 4096;

  QueueEntryHeader get_header() const {
    return memory_->get_header(offset_).load(std::memory_order_relaxed);
  }

  QueueMemory* memory_;
  QueueReleaseCount* shared_release_count_;
  std::uint32_t offset_ = 0;
  std::uint32_t sequence_ = 1;
  std::uint32_t release_count_ = 0;
  std::uint32_t published_release_count_ = 0;
};

}  // namespace flowring
