#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "packet/ip_protocol.h"
#include "traffic/bridge/backend.h"

namespace flowring::bridge {

/// The layout of `struct virtio_net_hdr`, whose Linux header is not valid C++. It describes the
/// checksum and the segmentation that the transmitting device must still perform.
struct OffloadHeader {
  static constexpr std::uint8_t kNeedsChecksumFlag = 1;
  /// kNeedsChecksumFlag, and the flag with which a device marks a checksum as verified.
  static constexpr std::uint8_t kChecksumFlags = 3;

  /// Returns nullopt unless the frame combines TCP segments or UDP datagrams.
  std::optional<std::uint8_t> get_segmented_protocol() const {
    constexpr unsigned kEcnFlag = 0x80;
    switch (segmentation_type & ~kEcnFlag) {
      case 1:  // VIRTIO_NET_HDR_GSO_TCPV4
      case 4:  // VIRTIO_NET_HDR_GSO_TCPV6
        return ip_protocol::kTcp;
      case 5:  // VIRTIO_NET_HDR_GSO_UDP_L4
        return ip_protocol::kUdp;
      default:
        return std::nullopt;
    }
  }

  std::uint8_t flags = 0;
  std::uint8_t segmentation_type = 0;
  std::uint16_t header_length = 0;
  std::uint16_t segment_size = 0;
  std::uint16_t checksum_start = 0;
  std::uint16_t checksum_offset = 0;
};
static_assert(sizeof(OffloadHeader) == 10);

/// The packet socket's copy of a frame.
struct SocketFrame : FrameBuffer {
  OffloadHeader offload;
  std::vector<std::byte> bytes;
};

struct VlanTag {
  std::uint16_t ether_type = 0;
  std::uint16_t control_information = 0;
};

/// Copies a received frame, and restores the outer VLAN tag if the kernel has removed one.
/// `bytes` must hold at least an Ethernet header.
SocketFrame make_socket_frame(OffloadHeader offload, ByteSpan bytes,
                              std::optional<VlanTag> removed_tag);

}  // namespace flowring::bridge
