#pragma once

#include <array>
#include <cstdint>
#include <cstring>
#include <optional>
#include <span>

#include "base/bytes.h"
#include "packet/flow_key.h"
#include "packet/stored_request.h"

// The requests of one message, in columns:
//
//   ids        16 bytes each
//   formats    1 byte each, padded with zeros to a multiple of 8
//   sequences  4 bytes for each request whose `sequence` is not 0
//   details    for each full request: its flags, and for IPv6 its KeyRemainder; padded to 2 bytes
//
// A short request is a kData packet that is not re-sent. It takes 17 or 21 bytes.

namespace flowring {

/// Bits of a request's format, beside FlowKey::kReversedFlag.
namespace request_format {
inline constexpr std::uint8_t kIpv6 = 1;
inline constexpr std::uint8_t kFull = 2;
inline constexpr std::uint8_t kHasSequence = 4;
inline constexpr std::uint8_t kReversed = FlowKey<Ipv4Address>::kReversedFlag;
}  // namespace request_format

inline constexpr std::size_t kMaxRequestSize = sizeof(FlowId) + 1 + 4 + 1 + sizeof(KeyRemainder);
inline constexpr std::size_t kMaxRequestsPerMessage = 340;

struct RequestColumns {
  std::span<const FlowId> ids;
  const std::uint8_t* formats;
  const std::uint32_t* sequences;
  const std::uint8_t* details;
};

/// Returns nullopt if `reader` has too few bytes for `count` requests.
std::optional<RequestColumns> read_request_columns(ByteReader& reader, std::size_t count);

/// Writes `count` requests to `output`, which is 8-byte aligned, and returns their end.
/// `get_request(index)` returns a pair: a pointer to a StoredRequest, and whether it is of IPv6.
template <typename RequestGetter>
std::byte* write_request_columns(std::size_t count, const RequestGetter& get_request,
                                 bool sends_all_remainders, std::byte* output) {
  using namespace request_format;
  std::byte* const formats = output + count * sizeof(FlowId);
  std::memset(formats + count / 8 * 8, 0, 8);
  std::byte* end = formats + (count + 7) / 8 * 8;
  std::array<std::uint16_t, kMaxRequestsPerMessage> full_indexes;
  std::size_t full_count = 0;
  for (std::size_t index = 0; index < count; ++index) {  // Branch-free: formats are unpredictable.
    const auto [request, is_ipv6] = get_request(index);
    const unsigned flags = request->flags;
    const std::uint32_t sequence = request->sequence;
    const auto is_full = static_cast<unsigned>(
        ((flags & ~kReversed) | request->needs_remainder | (is_ipv6 & sends_all_remainders)) != 0);
    const auto has_sequence = static_cast<unsigned>(sequence != 0);
    std::memcpy(output + index * sizeof(FlowId), &request->id, sizeof(FlowId));
    formats[index] = static_cast<std::byte>((flags & kReversed) + is_ipv6 * kIpv6 +
                                            is_full * kFull + has_sequence * kHasSequence);
    std::memcpy(end, &sequence, sizeof sequence);
    end += has_sequence * sizeof sequence;
    full_indexes[full_count] = index;
    full_count += is_full;
  }
  for (const std::uint16_t index : std::span(full_indexes).first(full_count)) {
    const auto [request, is_ipv6] = get_request(index);
    *end++ = std::byte{request->flags};
    if (is_ipv6) {
      std::memcpy(end, &static_cast<const StoredRequest<Ipv6Address>*>(request)->remainder,
                  sizeof(KeyRemainder));
      end += sizeof(KeyRemainder);
    }
  }
  *end = {};
  return end + full_count % 2;
}

}  // namespace flowring
