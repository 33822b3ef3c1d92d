#include "client/frame_submitter.h"

#include <algorithm>

#include "packet/frame_burst.h"

namespace flowring {

inline ParsedPacket FrameSubmitter::parse_frame(const RawFrame& frame) {
  // Loading the span whole would stall on the caller's two stores
  // (journal/decisions/packet-parser.md).
  const std::byte* data = frame.bytes.data();
  asm("" : "+r"(data));
  return parse_packet({.link_type = frame.link_type,
                       .bytes = {data, frame.bytes.size()},
                       .original_length = frame.original_length,
                       .zone = frame.zone,
                       .is_routed = frame.is_routed,
                       .checksum_mode = get_checksum_mode(),
                       .segment_ends = &segment_ends_});
}

bool FrameSubmitter::submit_frame(std::size_t ingress_index, const RawFrame& frame,
                                  std::uint64_t packet_id, TimePoint now) {
  return core_.submit(ingress_index, parse_frame(frame), packet_id, now);
}

std::size_t FrameSubmitter::submit_frames(std::size_t ingress_index,
                                          std::span<const RawFrame> frames,
                                          std::uint64_t first_packet_id, TimePoint now) {
  std::size_t offset = 0;
  while (const std::size_t count =
             std::min({frames.size() - offset, kMaxBurstFrameCount, core_.get_free_count()})) {
    submit_burst(ingress_index, frames.subspan(offset, count), first_packet_id + offset, now);
    offset += count;
  }
  return offset;
}

[[gnu::flatten]] void FrameSubmitter::submit_burst(std::size_t ingress_index,
                                                   std::span<const RawFrame> frames,
                                                   std::uint64_t first_packet_id, TimePoint now) {
  const auto find_payload = [checksum_mode = get_checksum_mode()](const RawFrame& frame) {
    return find_link_payload(frame, checksum_mode);
  };
  const auto submit_plain_frames = [&]<typename Address>(std::span<Descriptor<Address>> descriptors,
                                                         std::uint64_t frame_mask) {
    core_.submit_batch<Address>(ingress_index, descriptors, {first_packet_id, frame_mask}, now);
  };
  parse_burst(frames, segment_ends_, find_payload, submit_plain_frames, [&](std::size_t index) {
    core_.submit_packet(ingress_index, parse_frame(frames[index]), first_packet_id + index, now);
  });
}

}  // namespace flowring
