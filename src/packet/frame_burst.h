#pragma once

#include <immintrin.h>

#include <array>
#include <bit>
#include <cstdint>
#include <span>

#include "packet/link_header.h"
#include "packet/plain_packet.h"

namespace flowring {

/// Bit i of a frame mask is frame i of a burst.
inline constexpr std::size_t kMaxBurstFrameCount = 64;

/// What follows the link-layer header of a frame.
struct LinkPayload {
  PacketView bytes;
  std::uint16_t ether_type;
  std::uint16_t zone;
  ChecksumMode checksum_mode = ChecksumMode::kIgnore;
};

/// `Frame` is RawFrame or CapturedFrame.
template <typename Frame>
[[gnu::always_inline]] inline LinkPayload find_link_payload(const Frame& frame,
                                                            ChecksumMode checksum_mode) {
  PacketView bytes = make_frame_view(frame.bytes, frame.original_length);
  LinkHeader header = find_link_header(frame.link_type, bytes);
  return {bytes.get_suffix(header.length), header.ether_type, frame.zone, checksum_mode};
}

/// Returns a mask of the elements of `values` that equal `value`.
inline std::uint64_t find_equal_values(const std::array<std::uint16_t, kMaxBurstFrameCount>& values,
                                       std::uint16_t value) {
  const auto compare_values = [&](std::size_t index) {
    return _mm_cmpeq_epi16(_mm_loadu_si128(reinterpret_cast<const __m128i_u*>(&values[index])),
                           _mm_set1_epi16(static_cast<short>(value)));
  };
  std::uint64_t mask = 0;
  for (std::size_t index = 0; index < values.size(); index += 16) {
    const __m128i bytes = _mm_packs_epi16(compare_values(index), compare_values(index + 8));
    mask |= static_cast<std::uint64_t>(_mm_movemask_epi8(bytes)) << index;
  }
  return mask;
}

/// The part of parse_burst() for the frames of `frame_mask`, which have one address family.
template <typename Address, typename PlainHandler, typename OtherHandler>
[[gnu::always_inline]] inline void parse_address_family(const LinkPayload* payloads,
                                                        std::uint64_t frame_mask,
                                                        SegmentEndCache& segment_ends,
                                                        const PlainHandler& handle_plain_frames,
                                                        const OtherHandler& handle_other_frame) {
  std::array<Descriptor<Address>, kMaxBurstFrameCount> descriptors;
  while (frame_mask != 0) {
    std::uint64_t remaining_mask = frame_mask;
    Descriptor<Address>* end = descriptors.data();
    for (; remaining_mask != 0; remaining_mask &= remaining_mask - 1, ++end) {
      const LinkPayload& payload = payloads[std::countr_zero(remaining_mask)];
      if (!parse_plain_packet(payload.bytes, payload.zone, payload.checksum_mode, &segment_ends,
                              *end)) [[unlikely]] {
        break;
      }
    }
    if (remaining_mask != frame_mask) {
      handle_plain_frames(std::span(descriptors.data(), end), frame_mask ^ remaining_mask);
    }
    if (remaining_mask != 0) [[unlikely]] {
      handle_other_frame(std::countr_zero(remaining_mask));
    }
    frame_mask = remaining_mask & (remaining_mask - 1);
  }
}

/// Parses up to kMaxBurstFrameCount frames, whose LinkPayload is `find_payload(frame)`.
///
/// Calls `handle_plain_frames(descriptors, frame_mask)` with those that parse_plain_packet()
/// accepts, and `handle_other_frame(frame_index)` with each of the others, which need
/// parse_packet(). The calls keep the order within each address family. One family is parsed after
/// the other, so that no branch depends on their mix (journal/decisions/frame-bursts.md).
template <typename Frame, typename PayloadFinder, typename PlainHandler, typename OtherHandler>
[[gnu::always_inline]] inline void parse_burst(std::span<const Frame> frames,
                                               SegmentEndCache& segment_ends,
                                               const PayloadFinder& find_payload,
                                               const PlainHandler& handle_plain_frames,
                                               const OtherHandler& handle_other_frame) {
  // A union leaves the array uninitialized.
  union Payloads {
    Payloads() {}  // NOLINT(modernize-use-equals-default)
    std::array<LinkPayload, kMaxBurstFrameCount> values;
  } payloads;
  std::array<std::uint16_t, kMaxBurstFrameCount> ether_types{};
  for (std::size_t index = 0; index < frames.size(); ++index) {
    LinkPayload payload = find_payload(frames[index]);
    payloads.values[index] = payload;
    ether_types[index] = payload.ether_type;
  }
  const std::uint64_t ipv4_mask = find_equal_values(ether_types, kIpv4EtherType);
  const std::uint64_t ipv6_mask = find_equal_values(ether_types, kIpv6EtherType);
  for (std::uint64_t mask = _bzhi_u64(~(ipv4_mask | ipv6_mask), frames.size()); mask != 0;
       mask &= mask - 1) {
    handle_other_frame(std::countr_zero(mask));
  }
  parse_address_family<Ipv4Address>(payloads.values.data(), ipv4_mask, segment_ends,
                                    handle_plain_frames, handle_other_frame);
  parse_address_family<Ipv6Address>(payloads.values.data(), ipv6_mask, segment_ends,
                                    handle_plain_frames, handle_other_frame);
}

}  // namespace flowring
