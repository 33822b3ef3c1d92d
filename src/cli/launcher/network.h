#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "transport/file_descriptor.h"
#include "wire/node.h"

namespace flowring {

/// The first port of a host that listens off loopback.
inline constexpr std::uint16_t kDefaultPort = 7400;

/// Returns the numeric address of `name`. Throws std::runtime_error, also for a wildcard address.
std::string resolve_ip_address(const std::string& name);

/// Resolves "NAME", "NAME:PORT" or "[IPV6]:PORT". `host` is set to the numeric address.
NodeAddress resolve_endpoint(const std::string& text, std::uint16_t default_port);

/// Returns the local address from which this host reaches `peer`. Sends nothing.
std::string find_source_address(const NodeAddress& peer);

/// `address` must be one of this host.
bool is_udp_port_free(const NodeAddress& address);

/// Chooses ports for processes that bind them later. Until it is destroyed, no other launcher on
/// this machine chooses the same ports. Methods throw std::runtime_error.
class PortAllocator {
 public:
  /// Allocates upwards from `first_port`, or from a random port below the ephemeral range if 0.
  PortAllocator(std::string ip_address, std::uint16_t first_port);

  /// Returns the next port that is free for both TCP and UDP.
  std::uint16_t allocate_port();
  /// Returns the first of the next `count` consecutive free ports.
  std::uint16_t allocate_port_range(std::uint32_t count);
  /// Makes allocate_port() continue above `port`.
  void continue_after(std::uint16_t port);
  /// Reserves `port`, which must be free.
  void reserve_port(std::uint16_t port);
  /// Keeps every launcher away from `port`, bound or not. Returns false if another one holds it.
  bool lock_port(std::uint16_t port);
  /// Ends every reservation and lock.
  void release_ports() { locks_.clear(); }
  /// Reserves `port` if it is free.
  bool try_reserve_port(std::uint16_t port);

 private:
  std::string ip_address_;
  std::uint32_t next_port_;
  std::vector<FileDescriptor> locks_;
};

}  // namespace flowring
