#include "transport/udp/udp_socket.h"

#include <fmt/core.h>
#include <netdb.h>
#include <netinet/udp.h>

#include <algorithm>
#include <cstring>

namespace flowring {
namespace {

constexpr std::size_t kReceiveSlotSize = 65536;
constexpr std::size_t kSendBufferSize = std::size_t{192} * 1024;
/// The kernel's limits for one GSO message.
constexpr std::size_t kMaxOffloadSize = 65000;
constexpr std::size_t kMaxOffloadSegmentCount = 64;
/// The kernel reduces this to net.core.rmem_max and net.core.wmem_max.
constexpr int kSocketBufferSize = 16 * 1024 * 1024;

void set_option(const FileDescriptor& socket, int level, int name, int value) {
  check_system_call(::setsockopt(socket.get(), level, name, &value, sizeof(value)), "setsockopt");
}

template <typename Value>
Value read_control_value(const cmsghdr* control) {
  Value value{};
  std::memcpy(&value, CMSG_DATA(control), sizeof(value));
  return value;
}

}  // namespace

std::optional<SocketAddress> SocketAddress::parse_address(const NodeAddress& address) {
  addrinfo hints{};
  hints.ai_flags = AI_NUMERICHOST | AI_NUMERICSERV;
  hints.ai_socktype = SOCK_DGRAM;
  addrinfo* results = nullptr;
  if (::getaddrinfo(address.ip_address.c_str(), std::to_string(address.port).c_str(), &hints,
                    &results) != 0) {
    return std::nullopt;
  }
  SocketAddress parsed_address;
  std::memcpy(&parsed_address.storage, results->ai_addr, results->ai_addrlen);
  ::freeaddrinfo(results);
  return parsed_address;
}

NodeAddress SocketAddress::to_node_address() const {
  std::array<char, NI_MAXHOST> text{};
  ::getnameinfo(&generic, sizeof(storage), text.data(), text.size(), nullptr, 0, NI_NUMERICHOST);
  static_assert(offsetof(sockaddr_in, sin_port) == offsetof(sockaddr_in6, sin6_port));
  return {"", text.data(), ntohs(storage.sin6_port)};
}

std::string SocketAddress::to_string() const {
  const NodeAddress address = to_node_address();
  return fmt::format("{} port {}", address.ip_address, address.port);
}

UdpSocket::Batch::Batch(std::size_t byte_count) : bytes(new std::byte[byte_count]) {
  for (std::size_t index = 0; index < kBatchSize; ++index) {
    Message& message = messages[index];
    headers[index].msg_hdr = {.msg_name = &message.address,
                              .msg_namelen = sizeof(message.address),
                              .msg_iov = &message.buffer,
                              .msg_iovlen = 1,
                              .msg_control = message.control.data(),
                              .msg_controllen = message.control.size(),
                              .msg_flags = 0};
  }
}

UdpSocket::UdpSocket(LinkContext& context)
    : context_(context),
      send_batch_(kSendBufferSize),
      receive_batch_(kBatchSize * kReceiveSlotSize) {
  TransportConfig& config = context.config;
  std::optional<SocketAddress> address = SocketAddress::parse_address(config.address);
  if (!address) {
    throw std::invalid_argument(fmt::format(
        "ip_address=\"{}\" must be a numeric IPv4 or IPv6 address", config.address.ip_address));
  }
  if (config.mtu < kMinMtu || config.mtu > kMaxMtu) {
    throw std::invalid_argument(
        fmt::format("mtu={} must be between {} and {}", config.mtu, kMinMtu, kMaxMtu));
  }
  const int family = address->storage.sin6_family;
  const std::size_t ip_header_size = family == AF_INET ? 20 : 40;
  max_datagram_size_ = config.mtu - ip_header_size - sizeof(udphdr);

  const std::string operation = "cannot bind UDP address " + address->to_string();
  socket_ = FileDescriptor(
      check_system_call(::socket(family, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), operation));
  set_option(socket_, SOL_SOCKET, SO_RCVBUF, kSocketBufferSize);
  set_option(socket_, SOL_SOCKET, SO_SNDBUF, kSocketBufferSize);
  set_option(socket_, SOL_UDP, UDP_GRO, 1);
  set_option(socket_, SOL_SOCKET, SO_TIMESTAMPNS, config.uses_receive_timestamps ? 1 : 0);
  socklen_t address_size = sizeof(*address);
  check_system_call(::bind(socket_.get(), &address->generic, address_size), operation);
  check_system_call(::getsockname(socket_.get(), &address->generic, &address_size), operation);
  config.address.port = address->to_node_address().port;

  for (std::size_t index = 0; index < kBatchSize; ++index) {
    receive_batch_.messages[index].buffer = {&receive_batch_.bytes[index * kReceiveSlotSize],
                                             kReceiveSlotSize};
  }
}

std::span<const ReceivedDatagram> UdpSocket::receive_datagrams() {
  received_datagrams_.clear();
  received_message_count_ =
      std::max(::recvmmsg(socket_.get(), receive_batch_.headers.data(), kBatchSize, 0, nullptr), 0);
  if (received_message_count_ != 0 && context_.config.uses_receive_timestamps) {
    const Duration wall_time = std::chrono::system_clock::now().time_since_epoch();
    wall_clock_epoch_ = Clock::now() - wall_time;
  }
  for (std::size_t index = 0; index < received_message_count_; ++index) {
    split_message(receive_batch_.headers[index]);
  }
  drain_time_ = was_batch_full() ? drain_time_ : context_.now;
  context_.counters.udp_datagrams_received += received_datagrams_.size();
  return received_datagrams_;
}

/// Appends the datagrams of `message` to `received_datagrams_`, and prepares it for reuse.
void UdpSocket::split_message(mmsghdr& message) {
  msghdr& header = message.msg_hdr;
  std::span bytes(static_cast<std::byte*>(header.msg_iov->iov_base), message.msg_len);
  int segment_size = static_cast<int>(bytes.size());
  TimePoint arrival_time = context_.now;
  for (cmsghdr* control = CMSG_FIRSTHDR(&header); control != nullptr;
       control = CMSG_NXTHDR(&header, control)) {
    if (control->cmsg_level == SOL_UDP) {  // Only UDP_GRO and SO_TIMESTAMPNS are enabled.
      segment_size = read_control_value<int>(control);
    } else {
      arrival_time = to_arrival_time(read_control_value<timespec>(control));
    }
  }
  do {
    const std::size_t size = std::min<std::size_t>(segment_size, bytes.size());
    received_datagrams_.push_back(
        {static_cast<const SocketAddress*>(header.msg_name), bytes.first(size), arrival_time});
    bytes = bytes.subspan(size);
  } while (!bytes.empty());
  header.msg_controllen = kControlSize;
}

/// `timestamp` is on the wall clock, which can step, so the result is limited to what is possible.
TimePoint UdpSocket::to_arrival_time(const timespec& timestamp) const {
  const TimePoint time = wall_clock_epoch_ + std::chrono::seconds(timestamp.tv_sec) +
                         std::chrono::nanoseconds(timestamp.tv_nsec);
  return std::min(std::max(time, drain_time_), context_.now);
}

std::byte* UdpSocket::reserve_datagram() {
  if (queued_message_count_ == kBatchSize ||
      queued_byte_count_ + max_datagram_size_ > kSendBufferSize) {
    flush_datagrams();
  }
  return &send_batch_.bytes[queued_byte_count_];
}

bool UdpSocket::can_extend_last_message(const SocketAddress& destination, std::size_t size) const {
  if (queued_message_count_ == 0 || !uses_segmentation_offload_) {
    return false;
  }
  const Batch::Message& message = send_batch_.messages[queued_message_count_ - 1];
  const std::size_t size_limit =
      std::min(kMaxOffloadSize, kMaxOffloadSegmentCount * message.segment_size);
  return size <= message.segment_size && message.buffer.iov_len % message.segment_size == 0 &&
         message.buffer.iov_len + size <= size_limit &&
         std::memcmp(&message.address.storage, &destination.storage, sizeof(sockaddr_in6)) == 0;
}

void UdpSocket::commit_datagram(const SocketAddress& destination, std::size_t size,
                                bool allows_offload) {
  if (allows_offload && can_extend_last_message(destination, size)) {
    send_batch_.messages[queued_message_count_ - 1].buffer.iov_len += size;
  } else {
    send_batch_.messages[queued_message_count_++] = {
        destination, {&send_batch_.bytes[queued_byte_count_], size}, size};
  }
  queued_byte_count_ += size;
  ++context_.counters.udp_datagrams_sent;
  context_.counters.udp_bytes_sent += size;
}

void UdpSocket::flush_datagrams() {
  for (std::size_t index = 0; index < queued_message_count_; ++index) {
    Batch::Message& message = send_batch_.messages[index];
    const auto segment_size = static_cast<std::uint16_t>(message.segment_size);
    auto* control = reinterpret_cast<cmsghdr*>(message.control.data());
    control->cmsg_level = SOL_UDP;
    control->cmsg_type = UDP_SEGMENT;
    control->cmsg_len = CMSG_LEN(sizeof(segment_size));
    std::memcpy(CMSG_DATA(control), &segment_size, sizeof(segment_size));
    send_batch_.headers[index].msg_hdr.msg_controllen =
        message.buffer.iov_len > segment_size ? CMSG_SPACE(sizeof(segment_size)) : 0;
  }
  for (std::size_t index = 0; index < queued_message_count_;) {
    const int sent_count =
        ::sendmmsg(socket_.get(), &send_batch_.headers[index], queued_message_count_ - index, 0);
    if (sent_count < 0) {
      handle_send_error(send_batch_.messages[index], errno);
    }
    index += std::max(sent_count, 1);
  }
  queued_message_count_ = 0;
  queued_byte_count_ = 0;
}

void UdpSocket::handle_send_error(const Batch::Message& message, int error_number) {
  ++context_.counters.udp_send_errors;
  if (error_number == EAGAIN || error_number == ENOBUFS) {
    return;  // Congestion, which the links handle as loss.
  }
  std::string text = fmt::format("cannot send to {}: {}", message.address.to_string(),
                                 std::generic_category().message(error_number));
  // The kernel fragments a single datagram that exceeds the route's MTU, but refuses a GSO message.
  if (message.buffer.iov_len > message.segment_size &&
      (error_number == EMSGSIZE || error_number == EINVAL || error_number == EIO)) {
    uses_segmentation_offload_ = false;
    text += fmt::format("; segmentation offload is now off; check that the network carries mtu={}",
                        context_.config.mtu);
  }
  context_.log_warning(LinkContext::Warning::kSend, text);
}

}  // namespace flowring
