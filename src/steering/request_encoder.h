#pragma once

#include <algorithm>
#include <cstdint>
#include <span>

#include "packet/request_columns.h"
#include "steering/request_pool.h"
#include "wire/request_runs.h"

namespace flowring {

/// Bounds the output of encode_requests(), which can exceed a message. The last term is padding.
inline constexpr std::size_t kMaxEncodedSize =
    kMaxRequestsPerMessage *
        (sizeof(RequestRun) + kMaxRequestSize + 4 * sizeof(std::uint16_t) + sizeof(std::uint32_t)) +
    16;

inline std::uint16_t to_saturated_ms(Duration duration) {
  return std::clamp<std::int64_t>(duration / std::chrono::milliseconds(1), 0, UINT16_MAX);
}

struct EncodingOptions {
  /// The send time, on the clocks of the router and of the process.
  TimePoint router_time;
  TimePoint process_time;
  Duration max_hold;
  Expansion expansion;
};

/// Writes at most kMaxRequestsPerMessage `packets` after `*header`, and returns their end. Obeys
/// kExtensionsFlag, sets the flags of the other columns, and records the attempt in the origins.
std::byte* encode_requests(RequestPool& pool, std::span<const PendingPacket> packets,
                           const EncodingOptions& options, RequestsHeader* header);

}  // namespace flowring
