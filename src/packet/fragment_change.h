#pragma once

#include <cstdint>

namespace flowring {

/// The `sequence` of a kLaterFragment request that is refused if it would wait for its record.
inline constexpr std::uint32_t kNonBlockingFragmentRead = UINT32_MAX;
/// As kNonBlockingFragmentRead, and the reads that wait for that record are then refused too.
inline constexpr std::uint32_t kCancelFragmentReads = UINT32_MAX - 1;

/// The `sequence` of any other request for a fragment record.
struct FragmentChange {
  static constexpr unsigned kNonceBitCount = 21;
  static constexpr std::uint32_t kMaxNonce = (1U << kNonceBitCount) - 1;

  /// The Verdict to store, or in a read with `is_by_writer` the one that was stored.
  std::uint32_t verdict : 30 - kNonceBitCount;
  /// `nonce` is that of an obsolete write. A read ignores its verdict, and a deletion any other.
  std::uint32_t names_write : 1;
  /// In a read or a deletion: the same client has written this record for its datagram.
  std::uint32_t is_by_writer : 1;
  /// Lets the owner recognize a re-sent request that it has applied. 0 means none.
  std::uint32_t nonce : kNonceBitCount;
};

}  // namespace flowring
