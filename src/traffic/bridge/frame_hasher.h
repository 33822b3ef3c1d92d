#pragma once

#include <array>

#include "traffic/bridge/direction_hasher.h"
#include "traffic/bridge/frame_classifier.h"

namespace flowring::bridge {

/// Gives a frame the DirectionHash of its flow, from its bytes. A later fragment gets that of its
/// first fragment, if that was hashed recently. Not thread-safe.
class FrameHasher {
 public:
  struct Result {
    PendingFrames::DirectionHash hash = PendingFrames::kNoFlow;
    bool is_later_fragment = false;
    /// Of a fragment's source address, and 0 for any other frame.
    std::uint64_t source_hash = 0;
  };

  Result compute_hash(ByteSpan frame) {
    const ParsedPacket packet = parse_packet(
        {.bytes = frame, .zone = find_payload(frame, {{}, false, /*uses_vlan_zones=*/true}).zone});
    if (const auto* steps = std::get_if<Ipv4PacketSteps>(&packet)) {
      return hash_steps(*steps);
    }
    const auto* steps = std::get_if<Ipv6PacketSteps>(&packet);
    return steps != nullptr ? hash_steps(*steps) : Result{};
  }

 private:
  struct Datagram {
    std::uint64_t hash = 0;
    PendingFrames::DirectionHash flow_hash = 0;
  };

  template <typename Address>
  Result hash_steps(const PacketSteps<Address>& steps) {
    Descriptor<Address> descriptor = steps.get_all_descriptors().back();
    const PendingFrames::DirectionHash flow_hash = hasher_.compute_hash(descriptor);
    if (!steps.is_fragment()) {
      return {flow_hash};
    }
    descriptor.source_port = static_cast<std::uint16_t>(steps.fragment.datagram_id >> 16U);
    descriptor.destination_port = static_cast<std::uint16_t>(steps.fragment.datagram_id);
    descriptor.protocol = ip_protocol::kFragment;
    descriptor.kind = PacketKind::kData;
    const std::uint64_t hash = hasher_.compute_hash(descriptor);
    Datagram& datagram = datagrams_[(hash >> 32U) % datagrams_.size()];
    if (steps.fragment.extent.begin == 0) {
      datagram = {hash, flow_hash};
    }
    Descriptor<Address> source{};
    source.source_address = descriptor.source_address;
    source.zone = descriptor.zone;
    return {datagram.hash == hash ? datagram.flow_hash : hash, steps.fragment.extent.begin != 0,
            hasher_.compute_hash(source)};
  }

  DirectionHasher hasher_;
  /// Direct-mapped.
  std::array<Datagram, 4096> datagrams_{};
};

}  // namespace flowring::bridge
