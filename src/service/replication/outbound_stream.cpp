#include "service/replication/outbound_stream.h"

#include <algorithm>

namespace flowring {

void OutboundStream::add_chunk() {
  continue_in_chunk(*chunks_.emplace_back(std::make_unique_for_overwrite<Chunk>()));
}

void OutboundStream::continue_in_chunk(Chunk& chunk) {
  chunk.byte_offset = last_chunk_ != nullptr ? last_chunk_->byte_offset + last_chunk_->size : 0;
  chunk.size = chunk.sent_size = 0;
  last_chunk_ = &chunk;
}

void OutboundStream::acknowledge_items(WriteNumber write_number) {
  acknowledged_number_ = std::min(write_number, appended_number_);
  sent_number_ = std::max(sent_number_, acknowledged_number_);
  while (chunks_.size() > 1 && chunks_.front()->last_write_number <= acknowledged_number_) {
    chunks_.pop_front();
    send_index_ -= std::min<std::size_t>(send_index_, 1);
  }
  if (is_drained()) {
    continue_in_chunk(*last_chunk_);  // Its first bytes are still cached.
  }
}

void OutboundStream::rewind_items() {
  sent_number_ = acknowledged_number_;
  send_index_ = 0;
  for (const std::unique_ptr<Chunk>& chunk : chunks_) {
    chunk->sent_size = 0;
  }
}

}  // namespace flowring
