#include "packet/flow_hasher.h"

#include <bit>

#include "packet/ip_protocol.h"
#include "packet/key_layout.h"
#include "packet/packet_kind.h"
#include "packet/transport_header.h"

namespace flowring {
namespace {

using namespace key_layout;

template <typename Value>
Value load_value(const void* object, std::size_t offset = 0) {
  Value value;
  std::memcpy(&value, static_cast<const char*>(object) + offset, sizeof value);
  return value;
}

__m128i derive_secret(const HashKey& key, std::uint64_t ip_version) {
  return Aes128(load_value<__m128i>(key.data())).encrypt_block(make_block(ip_version, 0));
}

/// The input of CBC-MAC. IPv4 has only the first block.
struct KeyBlocks {
  __m128i first;
  __m128i second;
  __m128i third;
};

void set_fields(ShortRequest& request, std::uint32_t sequence, std::uint8_t flags,
                std::uint8_t format) {
  using namespace request_format;
  request.sequence = sequence;
  request.flags = flags;
  request.format = format | (flags & kReversed) |
                   static_cast<int>((flags & ~kReversed) != 0) * kFull |
                   static_cast<int>(sequence != 0) * kHasSequence;
  request.verdict = {};
  request.reserved = 0;
}

/// Fills all of `request` but its id.
KeyBlocks order_endpoints(const Ipv4Descriptor& descriptor, StoredRequest<Ipv4Address>& request) {
  const __m128i reversed_bit = make_block(0, kTailReversedBit);
  const __m128i tuple = _mm_andnot_si128(reversed_bit, load_value<__m128i>(&descriptor));
  const __m128i is_reversed = _mm_cmpgt_epi64(_mm_shuffle_epi8(tuple, get_source_shuffle()),
                                              _mm_shuffle_epi8(tuple, get_destination_shuffle()));
  const __m128i swapped = _mm_shuffle_epi8(tuple, get_swap_shuffle()) | reversed_bit;
  const __m128i ordered = _mm_blendv_epi8(tuple, swapped, is_reversed);
  set_fields(request, descriptor.sequence, _mm_extract_epi8(ordered, 15), 0);
  return {ordered & make_block(UINT64_MAX, kTailKeyMask), __m128i{}, __m128i{}};
}

KeyBlocks order_endpoints(const Ipv6Descriptor& descriptor, StoredRequest<Ipv6Address>& request) {
  // Bit i of a mask is set if that address has the greater or equal byte i, so comparing the
  // masks compares the addresses at their last differing byte.
  const auto source = load_value<__m128i>(&descriptor);
  const auto destination = load_value<__m128i>(&descriptor, 16);
  const __m128i maximum = _mm_max_epu8(source, destination);
  const auto compute_rank = [&](__m128i address, std::uint16_t port) {
    return static_cast<std::uint32_t>(_mm_movemask_epi8(_mm_cmpeq_epi8(address, maximum))) << 16U |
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
  const bool is_dns = descriptor.source_port == kDnsPort || descriptor.destination_port == kDnsPort;
  set_fields(request, descriptor.sequence, tail >> 56U,
             request_format::kIpv6 | (is_dns ? request_format::kFull : 0));
  _mm_storeu_si64(&request.remainder.high_address_prefix, high_address);
  std::memcpy(&request.remainder.low_address, &low_address, sizeof low_address);
  return {low_address, _mm_move_epi64(high_address),
          _mm_insert_epi64(high_address, tail & kTailKeyMask, 0)};
}

/// The rounds of one key depend on each other, so only several keys fill the AES units.
template <std::size_t... Indexes, typename Address>
[[gnu::flatten]] void convert_descriptors(const Aes128& cipher, const Descriptor<Address>* input,
                                          StoredRequest<Address>* output) {
  std::array keys{order_endpoints(input[Indexes], output[Indexes])...};
  cipher.encrypt_blocks(keys[Indexes].first...);
  if constexpr (kIsIpv6<Address>) {
    cipher.encrypt_blocks((keys[Indexes].first ^= keys[Indexes].second)...);
    cipher.encrypt_blocks((keys[Indexes].first ^= keys[Indexes].third)...);
  }
  (std::memcpy(&output[Indexes].id, &keys[Indexes].first, sizeof(FlowId)), ...);
}

/// Two hosts that query each other have one key if each identifier equals the other query's
/// make_icmp_port(). For the query of the high endpoint, kReversedFlag then is part of the id.
template <typename Address>
void separate_opposite_queries(const Aes128& cipher, const Descriptor<Address>& descriptor,
                               StoredRequest<Address>& request) {
  using enum PacketKind;
  const auto kind = static_cast<PacketKind>(request.flags & FlowKey<Address>::kKindMask);
  const bool has_query_tuple = kind == kIcmpRequest || kind == kIcmpReply ||
                               kind == kRelatedLookup || kind == kDeleteRecord ||
                               kind == kLoadRecord;
  if (!has_query_tuple || !is_icmp_request_port(descriptor.source_port, kIsIpv6<Address>) ||
      !is_icmp_request_port(descriptor.destination_port, kIsIpv6<Address>)) {
    return;
  }
  const bool is_reply = kind == kIcmpReply || (kind == kRelatedLookup && descriptor.sequence != 0);
  if (is_reply != ((request.flags & FlowKey<Address>::kReversedFlag) != 0)) {
    const __m128i flag =
        kIsIpv6<Address> ? make_block(kTailReversedBit, 0) : make_block(0, kTailReversedBit);
    const __m128i id =
        cipher.encrypt_block(cipher.decrypt_block(load_value<__m128i>(&request.id)) ^ flag);
    std::memcpy(&request.id, &id, sizeof(FlowId));
  }
}

/// Keeps the order of the descriptor's bytes, and makes the id from those after the KeyRemainder.
[[gnu::noinline]] void convert_fragment_request(const Aes128& cipher,
                                                const Ipv6Descriptor& descriptor,
                                                StoredRequest<Ipv6Address>& request) {
  const __m128i id = cipher.encrypt_block(load_value<__m128i>(&descriptor, sizeof(KeyRemainder)) &
                                          make_block(UINT64_MAX, kTailKeyMask));
  std::memcpy(&request.id, &id, sizeof(FlowId));
  set_fields(request, descriptor.sequence, request.flags & ~request_format::kReversed,
             request_format::kIpv6);
  request.remainder = get_remainder(load_value<FlowKey<Ipv6Address>>(&descriptor));
}

/// Returns true for ICMP, and for IPv6 with kAuthenticationHeaderFlag. It takes one comparison.
template <typename Address>
bool needs_adjustment(const Descriptor<Address>& descriptor) {
  if constexpr (kIsIpv6<Address>) {
    static_assert(offsetof(Ipv6Descriptor, kind) == offsetof(Ipv6Descriptor, protocol) + 1 &&
                  kAuthenticationHeaderFlag == 0x80);
    const auto fields = load_value<std::uint16_t>(&descriptor, offsetof(Ipv6Descriptor, protocol));
    return static_cast<std::int16_t>((fields & 0x80FFU) ^ ip_protocol::kIcmpv6) <= 0;
  }
  return descriptor.protocol == ip_protocol::kIcmp;
}

template <typename Address>
[[gnu::noinline]] void adjust_request(const Aes128& cipher, const Descriptor<Address>& descriptor,
                                      StoredRequest<Address>& request) {
  if constexpr (kIsIpv6<Address>) {
    if (request.get_kind() == PacketKind::kFragmentRequest) {
      convert_fragment_request(cipher, descriptor, request);
      return;
    }
  }
  if (descriptor.protocol == ip_protocol::kIcmpOf<Address>) {
    separate_opposite_queries(cipher, descriptor, request);
  }
  if (kIsIpv6<Address> && has_authentication_header(descriptor)) {
    request.format |= request_format::kAuthenticated | request_format::kFull;
  }
}

}  // namespace

FlowHasher::FlowHasher(const HashKey& key)
    : ipv4_cipher_(derive_secret(key, 4)), ipv6_cipher_(derive_secret(key, 6)) {}

template <typename Address>
void FlowHasher::make_requests(std::span<const Descriptor<Address>> descriptors,
                               StoredRequest<Address>* output) const {
  const Aes128& cipher = kIsIpv6<Address> ? ipv6_cipher_ : ipv4_cipher_;
  std::size_t index = make_wide_requests(cipher, descriptors, output);
  for (; index + 4 <= descriptors.size(); index += 4) {
    convert_descriptors<0, 1, 2, 3>(cipher, &descriptors[index], output + index);
  }
  for (; index < descriptors.size(); ++index) {
    convert_descriptors<0>(cipher, &descriptors[index], output + index);
  }
  const std::size_t descriptor_count = descriptors.size();
#pragma GCC unroll 8
  for (index = 0; index < descriptor_count; ++index) {
    if (needs_adjustment(descriptors[index])) [[unlikely]] {
      adjust_request(cipher, descriptors[index], output[index]);
    }
  }
}

Ipv6Request FlowHasher::restore_fragment_request(const StoredRequest<Ipv6Address>& stored) const {
  FlowKey<Ipv6Address> key = restore_key<Ipv6Address>(stored.id, &stored.remainder);
  const __m128i block = ipv6_cipher_.decrypt_block(load_block(&stored.id));
  std::memcpy(reinterpret_cast<char*>(&key) + sizeof(KeyRemainder), &block, sizeof block);
  key.flags = stored.flags;
  return {key, stored.id, stored.sequence, false};
}

template <typename Address>
Request<Address> FlowHasher::make_request(const Descriptor<Address>& descriptor) const {
  StoredRequest<Address> stored;
  make_requests<Address>({&descriptor, 1}, &stored);
  Request<Address> request = restore_request(stored);
  request.extension = descriptor.reserved;
  return request;
}

template void FlowHasher::make_requests(std::span<const Ipv4Descriptor>,
                                        StoredRequest<Ipv4Address>*) const;
template void FlowHasher::make_requests(std::span<const Ipv6Descriptor>,
                                        StoredRequest<Ipv6Address>*) const;
template Ipv4Request FlowHasher::make_request(const Ipv4Descriptor&) const;
template Ipv6Request FlowHasher::make_request(const Ipv6Descriptor&) const;

}  // namespace flowring
