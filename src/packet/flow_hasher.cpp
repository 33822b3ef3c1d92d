#include "packet/flow_hasher.h"

#include <algorithm>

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
  request.flags &= ~request_format::kReversed;
  request.format &= ~request_format::kReversed;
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

FlowHasher::FlowHasher(const HashKey& key, AesWidth max_width)
    : ipv4_cipher_(derive_secret(key, 4)),
      ipv6_cipher_(derive_secret(key, 6)),
      width_(std::min(max_width, get_max_aes_width())) {}

template <typename Address>
void FlowHasher::make_requests(std::span<const Descriptor<Address>> descriptors,
                               StoredRequest<Address>* output) const {
  const Aes128& cipher = kIsIpv6<Address> ? ipv6_cipher_ : ipv4_cipher_;
  const std::size_t wide_count =
      width_ == AesWidth::k512 ? make_wide_requests(cipher, descriptors, output) : 0;
  const bool may_need_adjustment =
      make_paired_requests(cipher, width_, descriptors.subspan(wide_count), output + wide_count);
  const std::size_t tested_count = may_need_adjustment ? descriptors.size() : wide_count;
#pragma GCC unroll 8
  for (std::size_t index = 0; index < tested_count; ++index) {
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
