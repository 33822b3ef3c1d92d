#include "export/collector_output.h"

#include <linux/sockios.h>
#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <fmt/core.h>

#include <charconv>
#include <thread>

namespace flowring {
namespace {

constexpr Duration kRetryInterval = std::chrono::milliseconds(250);
constexpr Duration kDeliveryPollInterval = std::chrono::microseconds(500);
constexpr int kPollTimeoutMs = 100;
/// Datagrams may be this far ahead of their rate.
constexpr Duration kMaxBurstDuration = std::chrono::microseconds(500);
constexpr std::size_t kMinStreamWriteSize = 128 << 10;

}  // namespace

CollectorOutput::CollectorOutput(const CollectorConfig& config,
                                 std::unique_ptr<MessageEncoder> encoder,
                                 const std::atomic<bool>& is_aborted)
    : config_(config), encoder_(std::move(encoder)), is_aborted_(is_aborted) {
  const std::size_t colon_index = config.endpoint.rfind(':');
  host_ = config.endpoint.substr(0, colon_index);
  port_ = colon_index == std::string::npos ? "" : config.endpoint.substr(colon_index + 1);
  const bool has_brackets = host_.starts_with('[') && host_.ends_with(']');
  if (has_brackets) {
    host_ = host_.substr(1, host_.size() - 2);
  }
  std::uint16_t port = 0;
  const char* const port_end = port_.data() + port_.size();
  if (std::from_chars(port_.data(), port_end, port).ptr != port_end || port == 0 || host_.empty() ||
      host_.find_first_of(has_brackets ? "/[]" : "/[]:") != std::string::npos) {
    throw std::invalid_argument(fmt::format(
        "collector '{}' must be HOST:PORT or [IPV6_ADDRESS]:PORT, with a port from 1 to 65535",
        config.endpoint));
  }
}

void CollectorOutput::write_records(ByteSpan records) {
  while (true) {
    try {
      if (!socket_.is_open()) {
        connect_socket();
      }
      send_records(records);
      break;
    } catch (const std::runtime_error& error) {
      socket_ = {};
      if (is_aborted_) {
        throw std::runtime_error(fmt::format(
            "collector {} has not taken the last records, which stay in the cluster: {}",
            config_.endpoint, last_error_.empty() ? error.what() : last_error_));
      }
      if (std::exchange(last_error_, error.what()) != error.what()) {
        fmt::print(stderr, "flowring export: collector {}: {}; retrying\n", config_.endpoint,
                   last_error_);
      }
      std::this_thread::sleep_for(kRetryInterval);
    }
  }
  if (!std::exchange(last_error_, {}).empty()) {
    fmt::print(stderr, "flowring export: collector {} takes records again\n", config_.endpoint);
  }
}

void CollectorOutput::connect_socket() {
  addrinfo hints{};
  hints.ai_socktype = config_.uses_tcp ? SOCK_STREAM : SOCK_DGRAM;
  addrinfo* first_address = nullptr;
  if (const int error = ::getaddrinfo(host_.c_str(), port_.c_str(), &hints, &first_address)) {
    throw std::runtime_error(fmt::format("cannot resolve the host: {}", ::gai_strerror(error)));
  }
  const std::unique_ptr<addrinfo, decltype(&::freeaddrinfo)> owner(first_address, ::freeaddrinfo);
  // Each attempt takes the next address: over UDP, only a later error shows that one is wrong.
  std::vector<const addrinfo*> addresses;
  for (const addrinfo* address = first_address; address != nullptr; address = address->ai_next) {
    addresses.push_back(address);
  }
  const addrinfo& address = *addresses[connection_count_++ % addresses.size()];
  socket_ = FileDescriptor(check_system_call(
      ::socket(address.ai_family, address.ai_socktype | SOCK_NONBLOCK | SOCK_CLOEXEC, 0),
      "socket"));
  if (config_.uses_tcp) {
    const int is_enabled = 1;
    check_system_call(
        ::setsockopt(socket_.get(), IPPROTO_TCP, TCP_NODELAY, &is_enabled, sizeof is_enabled),
        "TCP_NODELAY");
  }
  const int result = ::connect(socket_.get(), address.ai_addr, address.ai_addrlen);
  check_system_call(errno == EINPROGRESS ? 0 : result, "cannot connect");
  wait_until_writable();
  encoder_->restart_session();
}

void CollectorOutput::send_records(ByteSpan records) {
  if (!config_.uses_tcp) {
    encoder_->encode_records(records, [&](std::string_view message) { send_datagram(message); });
    check_socket();
    return;
  }
  std::string unsent;
  encoder_->encode_records(records, [&](std::string_view message) {
    if (unsent += message; unsent.size() >= kMinStreamWriteSize) {
      send_bytes(unsent);
      unsent.clear();
    }
  });
  send_bytes(unsent);
  wait_until_delivered();
}

void CollectorOutput::send_bytes(std::string_view bytes) {
  while (!bytes.empty()) {
    const ssize_t size = ::send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
    if (size < 0 && errno == EAGAIN) {
      wait_until_writable();
    } else {
      bytes.remove_prefix(static_cast<std::size_t>(check_system_call(size, "cannot send")));
    }
  }
}

void CollectorOutput::send_datagram(std::string_view message) {
  const TimePoint now = Clock::now();
  next_datagram_time_ = std::max(next_datagram_time_, now) +
                        Duration(std::chrono::seconds(1)) / config_.max_datagrams_per_second;
  if (next_datagram_time_ > now + kMaxBurstDuration) {
    std::this_thread::sleep_for(next_datagram_time_ - now - kMaxBurstDuration / 2);
    check_socket();
  }
  send_bytes(message);
}

void CollectorOutput::wait_until_writable() const {
  pollfd request{socket_.get(), POLLOUT, 0};
  for (int ready_count = 0; ready_count <= 0; check_socket()) {
    ready_count = ::poll(&request, 1, kPollTimeoutMs);
  }
}

void CollectorOutput::wait_until_delivered() const {
  while (true) {
    int unacknowledged_size = 0;
    check_system_call(::ioctl(socket_.get(), SIOCOUTQ, &unacknowledged_size), "SIOCOUTQ");
    check_socket();
    if (unacknowledged_size == 0) {
      return;
    }
    std::this_thread::sleep_for(kDeliveryPollInterval);
  }
}

/// Throws the socket's pending error, or one for an abort.
void CollectorOutput::check_socket() const {
  int error_number = 0;
  socklen_t size = sizeof error_number;
  check_system_call(::getsockopt(socket_.get(), SOL_SOCKET, SO_ERROR, &error_number, &size),
                    "SO_ERROR");
  if (error_number != 0 || is_aborted_) {
    throw std::system_error(error_number != 0 ? error_number : ETIMEDOUT, std::generic_category(),
                            "cannot send");
  }
}

}  // namespace flowring
