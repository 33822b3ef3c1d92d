#pragma once

#include <array>
#include <cstring>
#include <deque>
#include <memory>

#include "service/peer_messages.h"

namespace flowring {

/// The ordered, acknowledged items for one peer, packed into messages. The link retransmits, so an
/// item is kept only until the link takes it.
class OutboundStream {
 public:
  /// `write_number` must exceed that of every earlier item.
  template <typename Item>
  void append_item(const Item& item, WriteNumber write_number) {
    if (last_chunk_ == nullptr || last_chunk_->size + sizeof item > last_chunk_->bytes.size()) {
      last_chunk_ = chunks_.emplace_back(std::make_unique_for_overwrite<Chunk>()).get();
    }
    std::memcpy(last_chunk_->bytes.data() + last_chunk_->size, &item, sizeof item);
    last_chunk_->size += sizeof item;
    last_chunk_->last_write_number = appended_number_ = write_number;
  }

  /// Calls `send(ByteSpan items, WriteNumber last)` for each message until it returns false.
  template <typename Sender>
  void send_items(Sender&& send) {
    while (has_unsent_items()) {
      Chunk& chunk = *chunks_.front();
      if (!send(ByteSpan(chunk.bytes.data(), chunk.size), chunk.last_write_number)) {
        return;
      }
      sent_number_ = chunk.last_write_number;
      chunk.size = 0;
      if (chunks_.size() > 1) {
        chunks_.pop_front();
      }
    }
  }

  void acknowledge_items(WriteNumber write_number) { acknowledged_number_ = write_number; }

  /// Returns true if no item up to `write_number` is unacknowledged.
  bool is_acknowledged(WriteNumber write_number) const {
    return write_number <= acknowledged_number_ || is_drained();
  }
  bool is_drained() const { return acknowledged_number_ == appended_number_; }
  bool has_unsent_items() const { return sent_number_ != appended_number_; }
  /// Returns true if the link has not been taking messages as fast as they are built.
  bool is_congested() const { return chunks_.size() > 4; }
  WriteNumber get_sent_number() const { return sent_number_; }

 private:
  struct Chunk {
    WriteNumber last_write_number = 0;
    std::size_t size = 0;
    std::array<std::byte, kMaxMessageSize - sizeof(StreamHeader)> bytes;
  };

  WriteNumber appended_number_ = 0;
  WriteNumber sent_number_ = 0;
  WriteNumber acknowledged_number_ = 0;
  Chunk* last_chunk_ = nullptr;
  std::deque<std::unique_ptr<Chunk>> chunks_;
};

}  // namespace flowring
