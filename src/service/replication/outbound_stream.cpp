#include "service/replication/outbound_stream.h"

#include <algorithm>

namespace flowring {

void OutboundStream::add_chunk() {
  update_open_chunk();
  auto bytes = std::exchange(open_chunk_.bytes, std::make_unique_for_overwrite<ChunkBytes>());
  if (bytes != nullptr) {
    full_chunks_.push_back({std::move(bytes), open_chunk_.byte_offset,
                            open_chunk_.last_write_number, open_chunk_.size,
                            open_chunk_.sent_size});
    ++full_chunk_count_;
  }
  restart_open_chunk();
}

void OutboundStream::restart_open_chunk() {
  open_chunk_.byte_offset += std::exchange(open_chunk_.size, 0);
  open_chunk_.sent_size = 0;
  tail_ = open_chunk_.bytes->data();
  end_ = tail_ + open_chunk_.bytes->size();
}

OutboundStream::Part OutboundStream::get_first_unacknowledged_part() const {
  if (full_chunk_count_ == 0) {
    return {
        {open_chunk_.bytes->data(), get_open_size()}, open_chunk_.byte_offset, appended_number_};
  }
  const Chunk& chunk = full_chunks_.front();
  return {{chunk.bytes->data(), chunk.size}, chunk.byte_offset, chunk.last_write_number};
}

void OutboundStream::acknowledge_items(WriteNumber write_number) {
  acknowledged_number_ = std::min(write_number, appended_number_);
  sent_number_ = std::max(sent_number_, acknowledged_number_);
  while (full_chunk_count_ != 0 && full_chunks_.front().last_write_number <= acknowledged_number_) {
    full_chunks_.pop_front();
    --full_chunk_count_;
    send_index_ -= std::min(send_index_, 1U);
  }
  if (is_drained()) {
    update_open_chunk();
    restart_open_chunk();  // Its first bytes are still cached.
  }
}

void OutboundStream::rewind_items() {
  sent_number_ = acknowledged_number_;
  send_index_ = 0;
  open_chunk_.sent_size = 0;
  for (Chunk& chunk : full_chunks_) {
    chunk.sent_size = 0;
  }
}

}  // namespace flowring
