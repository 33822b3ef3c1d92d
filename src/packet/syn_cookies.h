#pragma once

#include <bit>
#include <cstdint>

#include "packet/flow_hasher.h"

namespace flowring {

/// Computes the acknowledgement number of the SYN-ACK that challenges a SYN. It depends only on the
/// cluster's key and the tuple, so any client can issue it and any owner can verify it. Immutable.
/// See journal/decisions/syn-challenges.md.
class SynCookies {
 public:
  explicit SynCookies(const HashKey& hash_key) : cipher_(derive_cipher_key(hash_key, kKeyLabel)) {}

  /// `is_reversed` is that of the SYN, and so of the RST that answers the challenge.
  std::uint32_t compute_cookie(const FlowId& id, bool is_reversed) const {
    const __m128i block = cipher_.encrypt_block(std::bit_cast<__m128i>(id));
    return static_cast<std::uint32_t>(_mm_cvtsi128_si64(block) >> (is_reversed ? 32 : 0));
  }

 private:
  static constexpr std::uint64_t kKeyLabel = 0x636F6F6B6965;

  Aes128 cipher_;
};

}  // namespace flowring
