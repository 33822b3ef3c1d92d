#include "service/replication/merge_detour.h"

namespace flowring {
namespace {

static_assert(sizeof(ForwardedStreamHeader) <= sizeof(StreamHeader), "a chunk must fit");

/// Of MessageHeader::flags: a ForwardedHeader precedes session fences, and no stream items.
constexpr std::uint8_t kFencesFlag = 1;
constexpr std::size_t kMaxFenceCount =
    (kMaxMessageSize - sizeof(ForwardedHeader)) / sizeof(SessionFence);

bool has_merge_items(const ServicePeer& peer) {
  return !peer.stream.is_acknowledged(peer.merge_write_number);
}

}  // namespace

void MergeDetour::add_fence(const SessionFence& fence, TimePoint now) {
  std::erase_if(fences_, [&](const auto& item) { return item.second <= now; });
  fences_.emplace_back(fence, now + std::chrono::milliseconds(fence.lifetime_ms));
}

std::vector<SessionFence> MergeDetour::list_fences(TimePoint now) const {
  std::vector<SessionFence> fences;
  for (const auto& [fence, expiry_time] : fences_) {
    if (now < expiry_time) {
      fences.emplace_back(fence).lifetime_ms = (expiry_time - now) / std::chrono::milliseconds(1);
    }
  }
  return fences;
}

void MergeDetour::repeat_items(const ServicePeer& peer, TimePoint now) {
  if (has_merge_items(peer)) {
    send_message(peer, peer.stream.get_first_unacknowledged_part(), now);
  }
}

std::optional<MergeDetour::Message> MergeDetour::read_message(const InboundMessage& message,
                                                              TimePoint now) {
  const auto* forwarded = ByteReader(message.bytes).read_value<ForwardedHeader>();
  if (forwarded == nullptr || state_.find_member(message.sender)->role != MemberRole::kController ||
      state_.is_confirmed_dead(forwarded->peer)) {
    return std::nullopt;
  }
  ServicePeer& peer = peers_.find_or_add_peer(forwarded->peer);
  Route& route = routes_[peer.node_id];
  route.input_time = now;
  const std::uint16_t fence_number = forwarded->header.fence_number;
  if ((forwarded->header.flags & kFencesFlag) != 0) {
    route.fence_number = fence_number;
    const ByteSpan bytes = message.bytes.subspan(sizeof(ForwardedHeader));
    return Message{
        .fences = ByteReader(bytes).read_array<SessionFence>(bytes.size() / sizeof(SessionFence))};
  }
  ByteReader reader(message.bytes);
  const auto* header = reader.read_value<ForwardedStreamHeader>();
  if (header == nullptr || peer.has_exited ||
      (fence_number != 0 && fence_number != route.fence_number)) {
    return std::nullopt;
  }
  route.needs_acknowledgement |= !reader.get_remaining_bytes().empty();
  return Message{.peer = &peer,
                 .header = {forwarded->header, header->byte_offset, header->last_write_number,
                            header->acknowledged_write_number, peer.credit},
                 .items = reader.get_remaining_bytes()};
}

void MergeDetour::serve_routes(TimePoint now) {
  std::erase_if(routes_, [&](const auto& item) {
    return state_.is_confirmed_dead(item.first) ||
           item.second.input_time < now - state_.get_settings().heartbeat_timeout;
  });
  for (auto& [node, route] : routes_) {
    const ServicePeer& peer = peers_.find_or_add_peer(node);
    const bool needs_acknowledgement = std::exchange(route.needs_acknowledgement, false);
    if (peer.stream.is_acknowledged(route.sent_number) && has_merge_items(peer)) {
      const OutboundStream::Part part = peer.stream.get_first_unacknowledged_part();
      route.sent_number = part.last_write_number;
      send_message(peer, part, now);
    } else if (needs_acknowledgement) {
      send_message(peer, {}, now);
    }
  }
}

/// Rule 15: nothing may overtake a session fence. The leader can lose any message, so all fences
/// precede each one, which names them by `fence_number`.
void MergeDetour::send_message(const ServicePeer& peer, const OutboundStream::Part& part,
                               TimePoint now) {
  const std::vector<SessionFence> fences = list_fences(now);
  if (fences.size() > kMaxFenceCount) {
    return;  // They expire within seconds.
  }
  ForwardedHeader forwarded{{.type = MessageType::kForwarded, .ring_version = state_.get_version()},
                            peer.node_id};
  if (!fences.empty()) {
    fence_number_ = fence_number_ % UINT16_MAX + 1;
    forwarded.header.fence_number = fence_number_;
    ForwardedHeader fence_header = forwarded;
    fence_header.header.flags = kFencesFlag;
    sink_.send_message(state_.get_leader(), Channel::kData,
                       {to_bytes(fence_header), std::as_bytes(std::span(fences))});
  }
  const ForwardedStreamHeader header{forwarded, part.byte_offset, part.last_write_number,
                                     peer.received_write_number};
  sink_.send_message(state_.get_leader(), Channel::kData, {to_bytes(header), part.items});
}

}  // namespace flowring
