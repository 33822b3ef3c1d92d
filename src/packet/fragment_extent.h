#pragma once

#include <cstdint>

namespace flowring {

/// The bytes of a datagram that one fragment carries. The parser stores it in the `sequence` of
/// kLaterFragment and kFragmentVerdict descriptors, for clients. Cards do not read it.
struct FragmentExtent {
  std::uint16_t offset = 0;  ///< A multiple of 8.
  std::uint16_t length = 0;
  bool has_more_fragments = false;

  constexpr std::uint32_t to_sequence() const {
    return std::uint32_t{length} << 16U | offset | static_cast<std::uint32_t>(has_more_fragments);
  }
  static constexpr FragmentExtent from_sequence(std::uint32_t sequence) {
    return {static_cast<std::uint16_t>(sequence & ~7U), static_cast<std::uint16_t>(sequence >> 16U),
            (sequence & 1U) != 0};
  }
};

}  // namespace flowring
