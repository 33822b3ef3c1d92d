#pragma once

#include <netinet/in.h>
#include <sys/socket.h>

#include <array>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "transport/file_descriptor.h"
#include "transport/link.h"

namespace flowring {

/// An IPv4 or IPv6 address with a port.
union SocketAddress {
  /// Returns nothing if `address.ip_address` is not numeric.
  static std::optional<SocketAddress> parse_address(const NodeAddress& address);
  /// The result has an empty `host`.
  NodeAddress to_node_address() const;
  std::string to_string() const;
  bool has_valid_family() const {
    return storage.sin6_family == AF_INET || storage.sin6_family == AF_INET6;
  }
  SocketAddress with_port(std::uint16_t port) const {
    SocketAddress address = *this;
    address.storage.sin6_port = htons(port);
    return address;
  }

  sockaddr_in6 storage{};
  sockaddr generic;
};

struct ReceivedDatagram {
  const SocketAddress* source = nullptr;
  std::span<std::byte> bytes;
  /// The time of the poll, unless TransportConfig::uses_receive_timestamps is set.
  TimePoint arrival_time;
};

/// A non-blocking UDP socket that batches with sendmmsg(), recvmmsg(), GSO and GRO.
/// A datagram that cannot be sent is counted and dropped. Not thread-safe.
class UdpSocket {
 public:
  /// Binds `context.config.address` and stores the bound port there.
  /// Throws std::invalid_argument or std::system_error.
  explicit UdpSocket(LinkContext& context);

  int get_descriptor() const { return socket_.get(); }
  /// Returns the largest UDP payload within the MTU.
  std::size_t get_max_datagram_size() const { return max_datagram_size_; }

  /// Returns one batch, which is valid until the next call.
  std::span<const ReceivedDatagram> receive_datagrams();
  /// Returns whether the last batch was full, so that more datagrams may be waiting.
  bool was_batch_full() const { return received_message_count_ == kBatchSize; }

  /// Returns room for get_max_datagram_size() bytes, which commit_datagram() then queues.
  std::byte* reserve_datagram();
  /// Without `allows_offload`, the datagram joins no earlier one in a GSO message, which a packet
  /// filter or a virtual device can treat as one large packet.
  void commit_datagram(const SocketAddress& destination, std::size_t size,
                       bool allows_offload = true);
  void flush_datagrams();

 private:
  static constexpr std::size_t kBatchSize = 32;
  static constexpr std::size_t kControlSize =
      CMSG_SPACE(sizeof(int)) + CMSG_SPACE(sizeof(timespec));

  /// The arguments of sendmmsg() or recvmmsg(). One message holds consecutive datagrams of
  /// `segment_size` bytes, of which the last may be shorter.
  struct Batch {
    struct Message {
      SocketAddress address;
      iovec buffer{};
      std::size_t segment_size = 0;
      alignas(cmsghdr) std::array<char, kControlSize> control{};
    };

    explicit Batch(std::size_t byte_count);

    std::array<mmsghdr, kBatchSize> headers{};
    std::array<Message, kBatchSize> messages{};
    /// Uninitialized, so that unused pages are not resident.
    std::unique_ptr<std::byte[]> bytes;  // NOLINT(modernize-avoid-c-arrays)
  };

  void split_message(mmsghdr& message);
  TimePoint to_arrival_time(const timespec& timestamp) const;
  bool can_extend_last_message(const SocketAddress& destination, std::size_t size) const;
  void handle_send_error(const Batch::Message& message, int error_number);

  LinkContext& context_;
  FileDescriptor socket_;
  std::size_t max_datagram_size_ = 0;
  bool uses_segmentation_offload_ = true;
  std::size_t queued_message_count_ = 0;
  std::size_t queued_byte_count_ = 0;
  std::size_t received_message_count_ = 0;
  /// When a poll last emptied the socket.
  TimePoint drain_time_{};
  /// The monotonic time at which the wall clock read 0, as of the last poll with timestamps.
  TimePoint wall_clock_epoch_{};
  std::vector<ReceivedDatagram> received_datagrams_;
  Batch send_batch_;
  Batch receive_batch_;
};

}  // namespace flowring
