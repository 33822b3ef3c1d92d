#pragma once

#include <cstdint>
#include <string>

namespace flowring {

/// Names one incarnation: one run of a card, controller or client. Random and never reused.
using NodeId = std::uint64_t;
inline constexpr NodeId kNoNode = 0;

/// Where a process listens. Its successive incarnations may have the same address.
struct NodeAddress {
  /// The failure domain. Processes with the same `host` can share memory.
  std::string host;
  /// A numeric IPv4 or IPv6 address.
  std::string ip_address;
  std::uint16_t port = 0;

  bool operator==(const NodeAddress&) const = default;
};

}  // namespace flowring
