#pragma once

#include <immintrin.h>

#include <cstdint>
#include <span>

#include "packet/aes.h"
#include "packet/flow_key.h"
#include "packet/stored_request.h"

/// What the AVX2 and the AVX-512 code of FlowHasher share.
namespace flowring::key_layout {

/// The last 8 bytes of a key are its tail: ports, zone, protocol and flags.
inline constexpr std::uint64_t kTailReversedBit = std::uint64_t{FlowKey<Ipv4Address>::kReversedFlag}
                                                  << 56U;
inline constexpr std::uint64_t kTailKeyMask = (std::uint64_t{1} << 56U) - 1;

/// Byte shuffles of an IPv4 tuple. The first two put (address << 16 | port) in both halves.
inline __m128i get_source_shuffle() {
  return _mm_setr_epi8(8, 9, 0, 1, 2, 3, -1, -1, 8, 9, 0, 1, 2, 3, -1, -1);
}
inline __m128i get_destination_shuffle() {
  return _mm_setr_epi8(10, 11, 4, 5, 6, 7, -1, -1, 10, 11, 4, 5, 6, 7, -1, -1);
}
inline __m128i get_swap_shuffle() {
  return _mm_setr_epi8(4, 5, 6, 7, 0, 1, 2, 3, 10, 11, 8, 9, 12, 13, 14, 15);
}

/// Converts all `descriptors` with AVX2, and with AES of at most `width`. Returns false if none is
/// ICMP or has kAuthenticationHeaderFlag.
template <typename Address>
bool make_paired_requests(const Aes128& cipher, AesWidth width,
                          std::span<const Descriptor<Address>> descriptors,
                          StoredRequest<Address>* output);

/// Converts a prefix of `descriptors`, and returns its length. Requires AesWidth::k512.
template <typename Address>
std::size_t make_wide_requests(const Aes128& cipher,
                               std::span<const Descriptor<Address>> descriptors,
                               StoredRequest<Address>* output);

}  // namespace flowring::key_layout
