#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "base/bytes.h"
#include "flowring/descriptor.h"

namespace flowring::frames {

/// An Ethernet frame of 64 bytes with its CRC, or with IPv6 the smallest that has 4 bytes of
/// payload: 70 with UDP and 82 with TCP. The last 4 bytes are a tag.
struct TestFrame {
  ByteSpan get_bytes() const { return {bytes.data(), size}; }

  std::array<std::byte, 80> bytes;
  std::uint32_t size;
};

/// Writes a TCP or UDP frame with valid checksums. Its sequence numbers follow from its ports.
template <typename Address>
void build_frame(const Descriptor<Address>& descriptor, std::uint32_t tag, TestFrame& frame);

/// Returns nothing for a frame of another sender.
std::optional<std::uint32_t> read_tag(ByteSpan bytes);

}  // namespace flowring::frames
