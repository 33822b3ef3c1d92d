#pragma once

#include <immintrin.h>

#include <array>
#include <bit>
#include <cstdint>
#include <cstring>
#include <span>

#include "packet/flow_key.h"

namespace flowring {

using HashKey = std::array<std::uint8_t, 16>;

/// AES-128 encryption of single blocks.
class Aes128 {
 public:
  static constexpr int kRoundCount = 10;

  explicit Aes128(__m128i key);

  __m128i get_round_key(int round) const { return round_keys_[round]; }

  __m128i encrypt_block(__m128i block) const {
    block ^= round_keys_[0];
#pragma GCC unroll 9
    for (int round = 1; round < kRoundCount; ++round) {
      block = _mm_aesenc_si128(block, round_keys_[round]);
    }
    return _mm_aesenclast_si128(block, round_keys_[kRoundCount]);
  }

 private:
  __m128i round_keys_[kRoundCount + 1];  // std::array would drop the type's attributes.
};

/// Orders the endpoints of descriptors and hashes the resulting keys. Immutable and thread-safe.
///
/// The hash is the first 32 bits of one AES-128 block, under a derived key for each family. An IPv4
/// key is that block. An IPv6 key is first compressed to it by carry-less NH, a keyed universal
/// hash: each address is masked with a secret, its halves are multiplied, and the two products and
/// the rest of the key are XORed. Two keys collide there with a probability of at most 2^-64, so
/// the result is a pseudorandom function. See journal/keyed-hash.md.
///
/// Endpoints are ordered by their address as a little-endian integer, then by their port.
class FlowHasher {
 public:
  explicit FlowHasher(const HashKey& key);

  /// Ignores the per-packet bits of `key.flags`.
  template <typename Address>
  FlowHash compute_hash(const FlowKey<Address>& key) const {
    if constexpr (sizeof(Address) == 4) {
      return hash_ipv4_key(load_value<__m128i>(&key));
    } else {
      return hash_ipv6_key(load_value<__m128i>(&key), load_value<__m128i>(&key, 16),
                           load_value<std::uint64_t>(&key, 32));
    }
  }

  /// Copies `descriptor.kind`, with its kResentFlag bit, into the key's flags.
  template <typename Address>
  Request<Address> make_request(const Descriptor<Address>& descriptor) const {
    Request<Address> request;
    request.hash = make_key(descriptor, request.key);
    request.sequence = descriptor.sequence;
    return request;
  }

  /// Writes make_request() of each descriptor to `output`, with the widest instructions of this
  /// CPU.
  template <typename Address>
  void make_requests(std::span<const Descriptor<Address>> descriptors,
                     Request<Address>* output) const;

  /// The last 8 bytes of a key are its tail: ports, zone, protocol and flags.
  static constexpr std::uint64_t kTailReversedBit =
      std::uint64_t{FlowKey<Ipv4Address>::kReversedFlag} << 56U;
  static constexpr std::uint64_t kTailKeyMask =
      std::uint64_t{FlowKey<Ipv4Address>::kFragmentFlag} << 56U | ((std::uint64_t{1} << 56U) - 1);

  /// Byte shuffles of an IPv4 tuple. The first two put (address << 16 | port) in both halves.
  static __m128i get_source_shuffle() {
    return _mm_setr_epi8(8, 9, 0, 1, 2, 3, -1, -1, 8, 9, 0, 1, 2, 3, -1, -1);
  }
  static __m128i get_destination_shuffle() {
    return _mm_setr_epi8(10, 11, 4, 5, 6, 7, -1, -1, 10, 11, 4, 5, 6, 7, -1, -1);
  }
  static __m128i get_swap_shuffle() {
    return _mm_setr_epi8(4, 5, 6, 7, 0, 1, 2, 3, 10, 11, 8, 9, 12, 13, 14, 15);
  }

  static __m128i make_block(std::uint64_t low_word, std::uint64_t high_word) {
    return _mm_set_epi64x(static_cast<std::int64_t>(high_word),
                          static_cast<std::int64_t>(low_word));
  }

 private:
  template <typename Value>
  static Value load_value(const void* object, std::size_t offset = 0) {
    Value value;
    std::memcpy(&value, static_cast<const char*>(object) + offset, sizeof value);
    return value;
  }

  FlowHash hash_ipv4_key(__m128i key) const {
    const __m128i block = key & make_block(~std::uint64_t{0}, kTailKeyMask);
    return static_cast<FlowHash>(_mm_cvtsi128_si32(ipv4_cipher_.encrypt_block(block)));
  }

  FlowHash hash_ipv6_key(__m128i low_address, __m128i high_address, std::uint64_t tail) const {
    const auto multiply_halves = [](__m128i block) {
      return _mm_clmulepi64_si128(block, block, 1);
    };
    const __m128i block = multiply_halves(low_address ^ low_secret_) ^
                          multiply_halves(high_address ^ high_secret_) ^
                          make_block(tail & kTailKeyMask, 0);
    return static_cast<FlowHash>(_mm_cvtsi128_si32(ipv6_cipher_.encrypt_block(block)));
  }

  FlowHash make_key(const Ipv4Descriptor& descriptor, FlowKey<Ipv4Address>& key) const {
    const __m128i reversed_bit = make_block(0, kTailReversedBit);
    const __m128i tuple = _mm_andnot_si128(reversed_bit, load_value<__m128i>(&descriptor));
    const __m128i is_reversed = _mm_cmpgt_epi64(_mm_shuffle_epi8(tuple, get_source_shuffle()),
                                                _mm_shuffle_epi8(tuple, get_destination_shuffle()));
    const __m128i swapped = _mm_shuffle_epi8(tuple, get_swap_shuffle()) | reversed_bit;
    const __m128i ordered = _mm_blendv_epi8(tuple, swapped, is_reversed);
    std::memcpy(&key, &ordered, sizeof key);
    return hash_ipv4_key(ordered);
  }

  FlowHash make_key(const Ipv6Descriptor& descriptor, FlowKey<Ipv6Address>& key) const {
    // Bit i of a mask is set if that address has the greater or equal byte i, so comparing the
    // masks compares the addresses at their last differing byte.
    const auto source = load_value<__m128i>(&descriptor);
    const auto destination = load_value<__m128i>(&descriptor, 16);
    const __m128i maximum = _mm_max_epu8(source, destination);
    const auto compute_rank = [&](__m128i address, std::uint16_t port) {
      return static_cast<std::uint32_t>(_mm_movemask_epi8(_mm_cmpeq_epi8(address, maximum)))
                 << 16U |
             port;
    };
    const auto is_reversed =
        static_cast<std::uint64_t>(compute_rank(source, descriptor.source_port) >
                                   compute_rank(destination, descriptor.destination_port));

    const auto low_address = load_value<__m128i>(&descriptor, 16 * is_reversed);
    const auto high_address = load_value<__m128i>(&descriptor, 16 - 16 * is_reversed);
    auto tail = load_value<std::uint64_t>(&descriptor, 32);
    const std::uint32_t ports =
        std::rotl(static_cast<std::uint32_t>(tail), static_cast<int>(16 * is_reversed));
    tail = (tail & ~(kTailReversedBit | UINT32_MAX)) | is_reversed * kTailReversedBit | ports;
    std::memcpy(&key.low_address, &low_address, sizeof low_address);
    std::memcpy(&key.high_address, &high_address, sizeof high_address);
    std::memcpy(reinterpret_cast<char*>(&key) + 32, &tail, sizeof tail);
    return hash_ipv6_key(low_address, high_address, tail);
  }

  Aes128 ipv4_cipher_;
  Aes128 ipv6_cipher_;
  __m128i low_secret_;
  __m128i high_secret_;
  bool has_avx512_aes_;
};

}  // namespace flowring
