#pragma once

#include <array>

#include "packet/fragment_header.h"
#include "traffic/bridge/pending_frames.h"

namespace flowring::bridge {

/// Puts a later fragment into the flow of the pending fragment that it continues. It would
/// otherwise overtake a first fragment that waits for its flow. See journal/fragments.md.
/// Not thread-safe.
class FragmentFlows {
 public:
  /// Returns the flow of the fragment in `frame`. `own_hash` is that of its own headers.
  PendingFrames::DirectionHash add_fragment(PendingFrame& frame, std::uint64_t datagram_hash,
                                            const FragmentExtent& extent,
                                            PendingFrames::DirectionHash own_hash) {
    frame.fragment_slot = 1 + datagram_hash % (slots_.size() - 1);
    Slot& slot = slots_[frame.fragment_slot];
    const bool is_next = slot.buffer != nullptr && slot.datagram_hash == datagram_hash &&
                         slot.end == extent.begin && own_hash == PendingFrames::kNoFlow;
    slot = {extent.has_more_fragments ? frame.buffer : nullptr, datagram_hash,
            is_next ? slot.hash : own_hash, extent.end};
    return slot.hash;
  }

  /// Call for every frame that leaves. The next fragment may then be an orphan, which must not
  /// delay a flow.
  void remove_frame(const PendingFrame& frame) {
    if (frame.fragment_slot != 0 && slots_[frame.fragment_slot].buffer == frame.buffer)
        [[unlikely]] {
      slots_[frame.fragment_slot].buffer = nullptr;
    }
  }

 private:
  /// The last fragment of the datagrams that share the slot.
  struct Slot {
    const FrameBuffer* buffer;
    std::uint64_t datagram_hash;
    PendingFrames::DirectionHash hash;
    std::uint32_t end;
  };

  std::array<Slot, 256> slots_{};
};

}  // namespace flowring::bridge
