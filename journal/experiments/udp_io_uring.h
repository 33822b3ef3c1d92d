// UdpSocket's two system calls through io_uring (liburing 2.3). See journal/decisions/udp-link.md.
// It replaced sendmmsg() by send_messages(), recvmmsg() by receive_datagrams(), and the descriptor
// that a sleeping node polls by get_descriptor().

#pragma once

#include <liburing.h>

#include <cstring>

#include "base/check.h"
#include "transport/udp/udp_socket.h"

namespace flowring {

class UringSocket {
 public:
  explicit UringSocket(int socket) : socket_(socket) {
    FLOWRING_CHECK(io_uring_queue_init(kBufferCount, &send_ring_, IORING_SETUP_COOP_TASKRUN) == 0);
    // With TASKRUN_FLAG, polling an empty socket needs no system call.
    FLOWRING_CHECK(io_uring_queue_init(kBufferCount, &receive_ring_,
                                       IORING_SETUP_COOP_TASKRUN | IORING_SETUP_TASKRUN_FLAG) == 0);
    io_uring_buf_reg registration{};
    registration.ring_addr = reinterpret_cast<std::uint64_t>(buffer_ring_.data());
    registration.ring_entries = kBufferCount;
    FLOWRING_CHECK(io_uring_register_buf_ring(&receive_ring_, &registration, 0) == 0);
    for (std::uint16_t id = 0; id < kBufferCount; ++id) {
      used_buffer_ids_.push_back(id);
    }
    receive_header_.msg_namelen = 32;
    receive_header_.msg_controllen = CMSG_SPACE(sizeof(int));
  }

  ~UringSocket() {
    io_uring_queue_exit(&receive_ring_);
    io_uring_queue_exit(&send_ring_);
  }

  int get_descriptor() const { return receive_ring_.ring_fd; }

  void send_messages(std::span<mmsghdr> headers) {
    if (headers.empty()) {
      return;
    }
    for (mmsghdr& header : headers) {
      io_uring_prep_sendmsg(io_uring_get_sqe(&send_ring_), socket_, &header.msg_hdr, MSG_DONTWAIT);
    }
    io_uring_submit_and_wait(&send_ring_, headers.size());
    io_uring_cq_advance(&send_ring_, io_uring_cq_ready(&send_ring_));
  }

  void receive_datagrams(std::vector<ReceivedDatagram>& datagrams) {
    return_buffers();
    if (!std::exchange(is_armed_, true)) {
      io_uring_sqe* request = io_uring_get_sqe(&receive_ring_);
      io_uring_prep_recvmsg_multishot(request, socket_, &receive_header_, 0);
      request->flags |= IOSQE_BUFFER_SELECT;
      request->buf_group = 0;
      io_uring_submit(&receive_ring_);
    }
    for (io_uring_cqe* completion = nullptr; io_uring_peek_cqe(&receive_ring_, &completion) == 0;
         io_uring_cqe_seen(&receive_ring_, completion)) {
      is_armed_ = (completion->flags & IORING_CQE_F_MORE) != 0;
      if ((completion->flags & IORING_CQE_F_BUFFER) != 0) {
        split_buffer(completion->flags >> IORING_CQE_BUFFER_SHIFT, datagrams);
      }
    }
  }

 private:
  static constexpr unsigned kBufferCount = 32;
  static constexpr unsigned kBufferSize = 65536 + 128;

  void return_buffers() {
    for (const std::uint16_t id : used_buffer_ids_) {
      io_uring_buf& entry = buffer_ring_[tail_++ % kBufferCount];
      entry.addr = reinterpret_cast<std::uint64_t>(&buffers_[id * kBufferSize]);
      entry.len = kBufferSize;
      entry.bid = id;
    }
    used_buffer_ids_.clear();
    io_uring_smp_store_release(&buffer_ring_[0].resv, tail_);  // The ring's tail.
  }

  void split_buffer(std::uint16_t id, std::vector<ReceivedDatagram>& datagrams) {
    used_buffer_ids_.push_back(id);
    auto* message = reinterpret_cast<io_uring_recvmsg_out*>(&buffers_[id * kBufferSize]);
    ByteSpan bytes(static_cast<std::byte*>(io_uring_recvmsg_payload(message, &receive_header_)),
                   message->payloadlen);
    int segment_size = static_cast<int>(bytes.size());
    if (const cmsghdr* control = io_uring_recvmsg_cmsg_firsthdr(message, &receive_header_)) {
      std::memcpy(&segment_size, CMSG_DATA(control), sizeof(segment_size));
    }
    while (!bytes.empty()) {
      const std::size_t size = std::min<std::size_t>(segment_size, bytes.size());
      datagrams.push_back(
          {static_cast<SocketAddress*>(io_uring_recvmsg_name(message)), bytes.first(size)});
      bytes = bytes.subspan(size);
    }
  }

  alignas(4096) std::array<io_uring_buf, kBufferCount> buffer_ring_{};
  std::vector<std::byte> buffers_{kBufferCount * kBufferSize};
  std::vector<std::uint16_t> used_buffer_ids_;
  io_uring send_ring_{};
  io_uring receive_ring_{};
  msghdr receive_header_{};
  int socket_;
  std::uint16_t tail_ = 0;
  bool is_armed_ = false;
};

}  // namespace flowring
