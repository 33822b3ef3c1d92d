#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <cstring>
#include <span>

#include "packet/aes.h"
#include "packet/flow_key.h"
#include "packet/stored_request.h"

namespace flowring {

using HashKey = std::array<std::uint8_t, 16>;

/// Returns a key for the use that `label` names. It differs from those of FlowHasher.
inline __m128i derive_cipher_key(const HashKey& hash_key, std::uint64_t label) {
  return Aes128(std::bit_cast<__m128i>(hash_key)).encrypt_block(make_block(label, label));
}

/// Orders the endpoints of descriptors, and converts between their keys and FlowIds. Immutable and
/// thread-safe. See journal/decisions/flow-ids.md.
///
/// The id is AES-128 CBC-MAC under a derived key for each family. An IPv4 key is one block, so its
/// id is a permutation of it. An IPv6 key is three: two hold the KeyRemainder, and the last holds
/// the other 16 bytes, which decryption returns.
///
/// Endpoints are ordered by their address as a little-endian integer, then by their port.
/// Opposite ICMP queries have different ids even if their keys are equal. The id of a
/// kFragmentRequest is the encryption of the last 16 bytes of its key: see fragment_request.h.
class FlowHasher {
 public:
  /// It uses the widest AES instructions of this CPU, up to `max_width`.
  explicit FlowHasher(const HashKey& key, AesWidth max_width = AesWidth::k512);

  /// Writes one request for each descriptor to `output`. `descriptor.kind`, with its kResentFlag
  /// bit, becomes part of the flags.
  template <typename Address>
  void make_requests(std::span<const Descriptor<Address>> descriptors,
                     StoredRequest<Address>* output) const;

  /// As make_requests(), followed by restore_request().
  template <typename Address>
  Request<Address> make_request(const Descriptor<Address>& descriptor) const;

  template <typename Address>
  Request<Address> restore_request(const StoredRequest<Address>& stored) const {
    const KeyRemainder* remainder = nullptr;
    if constexpr (kIsIpv6<Address>) {
      if (stored.get_kind() == PacketKind::kFragmentRequest) [[unlikely]] {
        return restore_fragment_request(stored);
      }
      remainder = &stored.remainder;
    }
    FlowKey<Address> key = restore_key<Address>(stored.id, remainder);
    key.flags = stored.flags;
    return {key, stored.id, stored.sequence, (stored.format & request_format::kAuthenticated) != 0};
  }

  /// Returns the key of `id`, without flags. Only IPv6 reads `*remainder`.
  template <typename Address>
  FlowKey<Address> restore_key(const FlowId& id, const KeyRemainder* remainder) const {
    FlowKey<Address> key;
    __m128i block = load_block(&id);
    if constexpr (kIsIpv6<Address>) {
      const __m128i low_address = load_block(&remainder->low_address);
      const __m128i prefix = _mm_loadu_si64(&remainder->high_address_prefix);
      block = ipv6_cipher_.decrypt_block(block) ^
              ipv6_cipher_.encrypt_block(ipv6_cipher_.encrypt_block(low_address) ^ prefix);
      const __m128i high_address = _mm_blend_epi32(prefix, block, 0xC);
      std::memcpy(&key.low_address, &low_address, sizeof low_address);
      std::memcpy(&key.high_address, &high_address, sizeof high_address);
      _mm_storeu_si64(reinterpret_cast<char*>(&key) + offsetof(FlowKey<Address>, low_port), block);
    } else {
      block = ipv4_cipher_.decrypt_block(block);
      std::memcpy(&key, &block, sizeof key);
    }
    key.flags = 0;
    return key;
  }

 private:
  Ipv6Request restore_fragment_request(const StoredRequest<Ipv6Address>& stored) const;

  static __m128i load_block(const void* bytes) {
    return _mm_loadu_si128(static_cast<const __m128i_u*>(bytes));
  }

  Aes128 ipv4_cipher_;
  Aes128 ipv6_cipher_;
  AesWidth width_;
};

}  // namespace flowring
