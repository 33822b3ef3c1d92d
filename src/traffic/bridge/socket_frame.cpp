#include "traffic/bridge/socket_frame.h"

#include <arpa/inet.h>

#include <array>

namespace flowring::bridge {

SocketFrame make_socket_frame(OffloadHeader offload, ByteSpan bytes,
                              std::optional<VlanTag> removed_tag) {
  offload.flags &= OffloadHeader::kNeedsChecksumFlag;  // The other flags are for receivers only.
  if (!removed_tag) {
    return {{}, offload, {bytes.begin(), bytes.end()}};
  }
  constexpr std::size_t kTagOffset = 12;
  const std::array tag = {htons(removed_tag->ether_type), htons(removed_tag->control_information)};
  offload.checksum_start += offload.flags != 0 ? sizeof tag : 0;
  offload.header_length += offload.header_length != 0 ? sizeof tag : 0;
  return {{},
          offload,
          concatenate_bytes({bytes.first(kTagOffset), to_bytes(tag), bytes.subspan(kTagOffset)})};
}

}  // namespace flowring::bridge
