#include "cli/launcher/network.h"

#include <fmt/core.h>
#include <netdb.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <array>
#include <charconv>
#include <limits>
#include <memory>
#include <random>

namespace flowring {
namespace {

using AddressList = std::unique_ptr<addrinfo, decltype(&::freeaddrinfo)>;

// Linux's ephemeral ports, which any process may take at any time, start at 32768.
constexpr std::uint32_t kMinRandomPort = 10'000;
constexpr std::uint32_t kRandomPortCount = 20'000;

AddressList resolve_address(const std::string& name, std::uint16_t port) {
  addrinfo* addresses = nullptr;
  const int error = ::getaddrinfo(name.c_str(), std::to_string(port).c_str(), nullptr, &addresses);
  if (error != 0) {
    throw std::runtime_error(
        fmt::format("cannot resolve address '{}': {}", name, ::gai_strerror(error)));
  }
  return {addresses, ::freeaddrinfo};
}

std::string format_ip_address(const addrinfo& address) {
  std::array<char, NI_MAXHOST> text{};
  ::getnameinfo(address.ai_addr, address.ai_addrlen, text.data(), text.size(), nullptr, 0,
                NI_NUMERICHOST);
  return text.data();
}

FileDescriptor open_socket(int family, int type) {
  return FileDescriptor(check_system_call(::socket(family, type | SOCK_CLOEXEC, 0), "socket"));
}

bool can_bind(const std::string& ip_address, std::uint16_t port, int type) {
  const AddressList address = resolve_address(ip_address, port);
  const FileDescriptor socket = open_socket(address->ai_family, type);
  const int ignores_time_wait = type == SOCK_STREAM ? 1 : 0;
  ::setsockopt(socket.get(), SOL_SOCKET, SO_REUSEADDR, &ignores_time_wait,
               sizeof ignores_time_wait);
  const std::string operation =
      fmt::format("cannot listen on address={} port={}", ip_address, port);
  const int result = ::bind(socket.get(), address->ai_addr, address->ai_addrlen);
  if (result != 0 && errno == EADDRINUSE) return false;
  check_system_call(result, operation);
  return true;
}

/// Prefers a port far from those in use: a gap among the ports of another cluster belongs to a
/// crashed process, which needs it to restart.
std::uint32_t choose_first_port(const std::string& ip_address) {
  constexpr std::uint32_t kPortDistance = 48;
  constexpr int kMaxAttemptCount = 16;
  for (int attempt_count = 1;; ++attempt_count) {
    const std::uint32_t first_port = kMinRandomPort + std::random_device()() % kRandomPortCount;
    std::uint32_t port = first_port - kPortDistance;
    while (port < first_port + kPortDistance &&
           can_bind(ip_address, static_cast<std::uint16_t>(port), SOCK_DGRAM)) {
      ++port;
    }
    if (port == first_port + kPortDistance || attempt_count == kMaxAttemptCount) return first_port;
  }
}

}  // namespace

std::string resolve_ip_address(const std::string& name) {
  std::string ip_address = format_ip_address(*resolve_address(name, 0));
  if (ip_address == "0.0.0.0" || ip_address == "::") {
    throw std::runtime_error(fmt::format(
        "address '{}' is a wildcard: give the address at which peers reach the host", name));
  }
  return ip_address;
}

NodeAddress resolve_endpoint(const std::string& text, std::uint16_t default_port) {
  std::string name = text;
  std::uint16_t port = default_port;
  const std::size_t colon = text.rfind(':');
  if (colon != std::string::npos && (colon == text.find(':') || text[colon - 1] == ']')) {
    const char* const end = text.data() + text.size();
    const std::from_chars_result result = std::from_chars(text.data() + colon + 1, end, port);
    if (result.ec != std::errc() || result.ptr != end || port == 0) {
      throw std::runtime_error(fmt::format("the port of '{}' must be from 1 to 65535", text));
    }
    name.resize(colon);
  }
  if (name.starts_with('[') && name.ends_with(']')) name = name.substr(1, name.size() - 2);
  const std::string ip_address = resolve_ip_address(name);
  return {ip_address, ip_address, port};
}

std::string find_source_address(const NodeAddress& peer) {
  const AddressList address = resolve_address(peer.ip_address, peer.port);
  const FileDescriptor socket = open_socket(address->ai_family, SOCK_DGRAM);
  const std::string operation = "cannot reach address " + peer.ip_address;
  check_system_call(::connect(socket.get(), address->ai_addr, address->ai_addrlen), operation);
  check_system_call(::getsockname(socket.get(), address->ai_addr, &address->ai_addrlen), operation);
  return format_ip_address(*address);
}

bool is_udp_port_free(const NodeAddress& address) {
  return can_bind(address.ip_address, address.port, SOCK_DGRAM);
}

PortAllocator::PortAllocator(std::string ip_address, std::uint16_t first_port)
    : ip_address_(std::move(ip_address)),
      next_port_(first_port != 0 ? first_port : choose_first_port(ip_address_)) {}

std::uint16_t PortAllocator::allocate_port() {
  while (next_port_ <= std::numeric_limits<std::uint16_t>::max()) {
    const auto port = static_cast<std::uint16_t>(next_port_++);
    if (try_reserve_port(port)) return port;
  }
  throw std::runtime_error(fmt::format("no port up to 65535 is free on address={}", ip_address_));
}

std::uint16_t PortAllocator::allocate_port_range(std::uint32_t count) {
  std::uint16_t first_port = allocate_port();
  for (std::uint32_t length = 1; length < count; ++length) {
    if (const std::uint16_t port = allocate_port(); port != first_port + length) {
      first_port = port;
      length = 0;
    }
  }
  return first_port;
}

void PortAllocator::reserve_port(std::uint16_t port) {
  if (!try_reserve_port(port)) {
    throw std::runtime_error(fmt::format("port={} of address={} is in use", port, ip_address_));
  }
}

// The lock is an abstract socket name: like a port, it belongs to the network namespace, is shared
// by all users, and ends with its process.
bool PortAllocator::lock_port(std::uint16_t port) {
  sockaddr_un name{.sun_family = AF_UNIX, .sun_path = {}};
  fmt::format_to_n(&name.sun_path[1], sizeof name.sun_path - 1, "flowring-port/{}/{}", port,
                   ip_address_);
  FileDescriptor lock = open_socket(AF_UNIX, SOCK_STREAM);
  if (::bind(lock.get(), reinterpret_cast<const sockaddr*>(&name), sizeof name) != 0) return false;
  locks_.push_back(std::move(lock));
  return true;
}

void PortAllocator::continue_after(std::uint16_t port) { next_port_ = port + 1U; }

bool PortAllocator::try_reserve_port(std::uint16_t port) {
  return lock_port(port) && can_bind(ip_address_, port, SOCK_DGRAM) &&
         can_bind(ip_address_, port, SOCK_STREAM);
}

}  // namespace flowring
