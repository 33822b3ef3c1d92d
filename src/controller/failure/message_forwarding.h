#pragma once

#include "cluster/cluster_state.h"
#include "wire/forwarded_message.h"

namespace flowring {

/// Passes on a kForwarded `message` between two live service cards, if the link has room for it.
/// Returns false if `message` has another type.
inline bool forward_message(const InboundMessage& message, const ClusterState& state,
                            MessageSink& sink) {
  ByteReader reader(message.bytes);
  const auto* header = reader.read_value<ForwardedHeader>();
  if (header == nullptr || header->header.type != MessageType::kForwarded) {
    return false;
  }
  const auto is_live_service_card = [&](NodeId node) {
    return !state.is_confirmed_dead(node) &&
           state.find_member(node)->role == MemberRole::kServiceCard;
  };
  if (is_live_service_card(message.sender) && is_live_service_card(header->peer)) {
    sink.send_message(
        header->peer, Channel::kData,
        {to_bytes(ForwardedHeader{header->header, message.sender}), reader.get_remaining_bytes()});
  }
  return true;
}

}  // namespace flowring
