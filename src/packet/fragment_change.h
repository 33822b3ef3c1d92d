#pragma once

#include <cstdint>

namespace flowring {

/// The `sequence` of a kLaterFragment request that is refused if it would wait for its record.
inline constexpr std::uint32_t kNonBlockingFragmentRead = UINT32_MAX;

/// The `sequence` of a kFragmentVerdict or kDeleteFragmentRecord request.
struct FragmentChange {
  static constexpr unsigned kNonceBitCount = 21;
  static constexpr std::uint32_t kMaxNonce = (1U << kNonceBitCount) - 1;

  /// The Verdict to store. A deletion ignores it.
  std::uint32_t verdict : 32 - kNonceBitCount;
  /// Lets the owner recognize a re-sent request that it has applied. 0 means none.
  std::uint32_t nonce : kNonceBitCount;
};

}  // namespace flowring
