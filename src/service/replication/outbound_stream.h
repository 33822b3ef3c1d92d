#pragma once

#include <array>
#include <deque>
#include <memory>
#include <utility>

#include "base/prefetch.h"
#include "service/replication/peer_messages.h"

namespace flowring {

/// The ordered, acknowledged items for one peer, packed into messages. An item is kept until it is
/// acknowledged, because a link that is reset loses its messages.
class OutboundStream {
 public:
  /// Appends an item of `size` bytes, a multiple of 8, which the caller constructs at the result.
  /// `write_number` must exceed that of every earlier item.
  void* allocate_item(std::size_t size, WriteNumber write_number) {
    if (size > static_cast<std::size_t>(end_ - tail_)) [[unlikely]] {
      add_chunk();
    }
    appended_number_ = write_number;
    // A store that misses the cache blocks the next load that cannot be forwarded.
    // An item may be longer than a line, so a single prefetch would skip lines.
    prefetch_line_for_write(tail_ + 128);
    prefetch_line_for_write(tail_ + 256);
    prefetch_line_for_write(tail_ + 320);
    return std::exchange(tail_, tail_ + size);
  }

  /// Makes the next `size` bytes part of one message, so the peer applies all of them or none.
  void reserve_message_space(std::size_t size) {
    if (size > static_cast<std::size_t>(end_ - tail_)) {
      add_chunk();
    }
  }

  /// Starts loading the memory of the next item.
  void prefetch_chunk() const { prefetch_line(tail_); }

  /// Calls `send(ByteSpan items, std::uint64_t byte_offset, WriteNumber last)` for each message
  /// until it returns false.
  template <typename Sender>
  void send_items(Sender&& send) {
    for (; send_index_ < full_chunk_count_; ++send_index_) {
      if (!send_chunk(full_chunks_[send_index_], send)) {
        return;
      }
    }
    update_open_chunk();
    send_chunk(open_chunk_, send);
  }

  /// The items of one message.
  struct Part {
    ByteSpan items;
    std::uint64_t byte_offset = 0;
    WriteNumber last_write_number = 0;
  };
  /// The result may start with acknowledged items. Requires that the stream is not drained.
  Part get_first_unacknowledged_part() const;

  /// Requires that `write_number` is unacknowledged.
  void acknowledge_items(WriteNumber write_number);
  /// Makes send_items() repeat the unacknowledged items, and possibly earlier ones.
  void rewind_items();

  /// Returns true if no item up to `write_number` is unacknowledged.
  bool is_acknowledged(WriteNumber write_number) const {
    return write_number <= acknowledged_number_ || is_drained();
  }
  bool is_drained() const { return acknowledged_number_ == appended_number_; }
  bool has_unsent_items() const { return sent_number_ != appended_number_; }
  /// Returns true if a sent item is unacknowledged, and the unsent ones make a small message.
  bool can_defer_sending() const {
    constexpr std::size_t kMaxDeferredSize = 2048;
    return acknowledged_number_ != sent_number_ && send_index_ == full_chunk_count_ &&
           get_open_size() - open_chunk_.sent_size < kMaxDeferredSize;
  }
  /// Returns true if the link has not been taking messages as fast as they are built.
  bool is_congested() const { return full_chunk_count_ - send_index_ >= 4; }
  /// Returns the size of all items so far.
  std::uint64_t get_byte_count() const { return open_chunk_.byte_offset + get_open_size(); }
  WriteNumber get_appended_number() const { return appended_number_; }
  WriteNumber get_acknowledged_number() const { return acknowledged_number_; }

 private:
  using ChunkBytes = std::array<std::byte, kMaxMessageSize - sizeof(StreamHeader)>;

  /// The items of at most one message.
  struct Chunk {
    std::unique_ptr<ChunkBytes> bytes;
    /// The number of bytes in the stream before this chunk.
    std::uint64_t byte_offset = 0;
    WriteNumber last_write_number = 0;
    std::uint32_t size = 0;
    std::uint32_t sent_size = 0;
  };

  /// Returns false if `send` does.
  template <typename Sender>
  bool send_chunk(Chunk& chunk, Sender& send) {
    if (chunk.sent_size == chunk.size) {
      return true;
    }
    if (!send(ByteSpan(chunk.bytes->data(), chunk.size).subspan(chunk.sent_size),
              chunk.byte_offset + chunk.sent_size, chunk.last_write_number)) {
      return false;
    }
    sent_number_ = chunk.last_write_number;
    chunk.sent_size = chunk.size;
    return true;
  }

  std::uint32_t get_open_size() const {
    return static_cast<std::uint32_t>(tail_ -
                                      reinterpret_cast<std::byte*>(open_chunk_.bytes.get()));
  }
  void update_open_chunk() {
    open_chunk_.size = get_open_size();
    open_chunk_.last_write_number = appended_number_;
  }
  void add_chunk();
  /// Empties `open_chunk_`, whose `size` must be current, for the items that follow.
  void restart_open_chunk();

  /// The free part of `open_chunk_`.
  std::byte* tail_ = nullptr;
  std::byte* end_ = nullptr;
  WriteNumber appended_number_ = 0;
  WriteNumber sent_number_ = 0;
  WriteNumber acknowledged_number_ = 0;
  /// Takes the next item. Its `size` and `last_write_number` are as of update_open_chunk().
  Chunk open_chunk_;
  /// The earlier ones of `full_chunks_` have been sent.
  std::uint32_t send_index_ = 0;
  /// Saves reading `full_chunks_`, which is rarely cached.
  std::uint32_t full_chunk_count_ = 0;
  std::deque<Chunk> full_chunks_;
};

}  // namespace flowring
