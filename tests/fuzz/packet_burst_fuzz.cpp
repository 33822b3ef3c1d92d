#include <cstring>
#include <vector>

#include "base/check.h"
#include "packet/frame_burst.h"
#include "packet/packet_parser.h"

// The input is a sequence of frames, each after 3 bytes: its options, the number of its bytes that
// are lost to the snapshot length, and its length. A burst must agree with parse_packet().
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace flowring;
  // Both get the same segments, so they agree across inputs too.
  static SegmentEndCache burst_cache;
  static SegmentEndCache single_cache;
  constexpr std::array<std::uint32_t, 4> kLinkTypes = {101, 1, 113, 127};
  std::vector<std::vector<std::byte>> buffers;
  std::vector<CapturedFrame> frames;
  for (std::size_t offset = 0; offset + 3 <= size && frames.size() < kMaxBurstFrameCount;) {
    const std::uint8_t options = data[offset];
    const std::size_t length = std::min<std::size_t>(data[offset + 2], size - offset - 3);
    const ByteSpan bytes = std::as_bytes(std::span(data + offset + 3, length));
    frames.push_back({kLinkTypes[options % 4U], buffers.emplace_back(bytes.begin(), bytes.end()),
                      static_cast<std::uint32_t>(length + data[offset + 1]), options,
                      options >= 128, static_cast<ChecksumMode>(options / 4U % 5U), &single_cache});
    offset += 3 + length;
  }

  std::uint64_t handled_mask = 0;
  const auto parse_frame = [&](std::size_t index) {
    FLOWRING_CHECK(index < frames.size() && (handled_mask >> index & 1U) == 0);
    handled_mask |= std::uint64_t{1} << index;
    return parse_packet(frames[index]);
  };
  parse_burst<CapturedFrame>(
      frames, burst_cache,
      [](const CapturedFrame& frame) { return find_link_payload(frame, frame.checksum_mode); },
      [&]<typename Address>(std::span<Descriptor<Address>> descriptors, std::uint64_t frame_mask) {
        for (const Descriptor<Address>& descriptor : descriptors) {
          const auto steps =
              std::get<PacketSteps<Address>>(parse_frame(std::countr_zero(frame_mask)));
          frame_mask &= frame_mask - 1;
          FLOWRING_CHECK(!steps.is_fragment() && !steps.has_follow_up());
          FLOWRING_CHECK(std::memcmp(&descriptor, &steps.get_descriptor(), sizeof descriptor) == 0);
        }
        FLOWRING_CHECK(frame_mask == 0);
      },
      [&](std::size_t index) {
        parse_frame(index);
        frames[index].segment_ends = &burst_cache;
        parse_packet(frames[index]);
      });
  FLOWRING_CHECK(std::popcount(handled_mask) == static_cast<int>(frames.size()));
  return 0;
}
