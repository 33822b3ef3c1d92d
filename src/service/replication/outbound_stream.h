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
    if (last_chunk_ == nullptr || last_chunk_->size + size > last_chunk_->bytes.size()) {
      add_chunk();
    }
    // A store that misses the cache blocks the next load that cannot be forwarded.
    constexpr std::size_t kPrefetchDistance = 256;
    if (last_chunk_->size >= kPrefetchDistance) {
      prefetch_line_for_write(&last_chunk_->bytes[std::min(last_chunk_->size + kPrefetchDistance,
                                                           last_chunk_->bytes.size() - 1)]);
    }
    last_chunk_->last_write_number = appended_number_ = write_number;
    return &last_chunk_->bytes[std::exchange(last_chunk_->size, last_chunk_->size + size)];
  }

  void prefetch_chunk() const { prefetch_line(last_chunk_); }

  /// Calls `send(ByteSpan items, std::uint64_t byte_offset, WriteNumber last)` for each message
  /// until it returns false.
  template <typename Sender>
  void send_items(Sender&& send) {
    while (has_unsent_items()) {
      // The usual case reads none of the deque's storage, which is rarely cached.
      Chunk& chunk = chunks_.size() == 1 ? *last_chunk_ : *chunks_[send_index_];
      if (chunk.sent_size == chunk.size) {
        ++send_index_;
      } else if (send(ByteSpan(chunk.bytes.data(), chunk.size).subspan(chunk.sent_size),
                      chunk.byte_offset + chunk.sent_size, chunk.last_write_number)) {
        sent_number_ = chunk.last_write_number;
        chunk.sent_size = chunk.size;
      } else {
        return;
      }
    }
  }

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
    return acknowledged_number_ != sent_number_ && send_index_ + 1 == chunks_.size() &&
           last_chunk_->size - last_chunk_->sent_size < kMaxDeferredSize;
  }
  /// Returns true if the link has not been taking messages as fast as they are built.
  bool is_congested() const { return chunks_.size() - send_index_ > 4; }
  WriteNumber get_appended_number() const { return appended_number_; }
  WriteNumber get_acknowledged_number() const { return acknowledged_number_; }

 private:
  struct Chunk {
    /// The number of bytes in the stream before this chunk.
    std::uint64_t byte_offset = 0;
    WriteNumber last_write_number = 0;
    std::size_t size = 0;
    std::size_t sent_size = 0;
    std::array<std::byte, kMaxMessageSize - sizeof(StreamHeader)> bytes;
  };

  void add_chunk();
  /// Empties `chunk`, and makes it the one that takes the next item.
  void continue_in_chunk(Chunk& chunk);

  WriteNumber appended_number_ = 0;
  WriteNumber sent_number_ = 0;
  WriteNumber acknowledged_number_ = 0;
  Chunk* last_chunk_ = nullptr;
  /// The earlier chunks have been sent.
  std::size_t send_index_ = 0;
  std::deque<std::unique_ptr<Chunk>> chunks_;
};

}  // namespace flowring
