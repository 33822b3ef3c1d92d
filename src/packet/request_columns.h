#pragma once

#include <cstdint>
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

inline constexpr std::size_t kMaxRequestSize = sizeof(FlowId) + 1 + 4 + 1 + sizeof(KeyRemainder);
inline constexpr std::size_t kMaxRequestsPerMessage = 340;

inline constexpr std::uint64_t kEachByte = 0x0101010101010101;

/// Returns the size of a request's details, for each byte of `formats`.
constexpr std::uint64_t get_detail_sizes(std::uint64_t formats) {
  const std::uint64_t full_bits = formats / request_format::kFull & kEachByte;
  return full_bits + (full_bits & formats / request_format::kIpv6) * sizeof(KeyRemainder);
}

struct RequestColumns {
  std::span<const FlowId> ids;
  const std::uint8_t* formats;
  const std::uint32_t* sequences;
  const std::uint8_t* details;
};

/// Returns nullopt if `reader` has too few bytes for `count` requests.
std::optional<RequestColumns> read_request_columns(ByteReader& reader, std::size_t count);

/// The short IPv6 requests that are to carry their remainder.
struct Expansion {
  /// Mostly UDP.
  bool without_sequence = false;
  /// Mostly TCP.
  bool with_sequence = false;
};

/// Writes `requests`, which are the bases of StoredRequests, to `output`, which is 8-byte aligned.
/// Returns their end.
std::byte* write_request_columns(std::span<const ShortRequest* const> requests, Expansion expansion,
                                 std::byte* output);

}  // namespace flowring
