#include "wire/session_fences.h"

#include <algorithm>
#include <vector>

namespace flowring {
namespace {

/// How long an expired fence stays known. Transit prolongs a fence, so one that counted as new
/// again would circulate among the service cards, and invalidate each confirmation of its card.
constexpr Duration kExpiredFenceRetention = std::chrono::minutes(1);

}  // namespace

std::span<const SessionFence> read_fences(ByteSpan message) {
  const ByteSpan payload = message.subspan(sizeof(MessageHeader));
  return ByteReader(payload).read_array<SessionFence>(payload.size() / sizeof(SessionFence));
}

bool send_fences(MessageSink& sink, NodeId peer, MessageHeader header,
                 std::span<const SessionFence> fences) {
  constexpr std::size_t kMaxCount =
      (kMaxMessageSize - sizeof(MessageHeader)) / sizeof(SessionFence);
  const std::uint16_t fence_number = header.fence_number;
  while (!fences.empty()) {
    const std::span segment = fences.first(std::min(fences.size(), kMaxCount));
    fences = fences.subspan(segment.size());
    header.fence_number = fences.empty() ? fence_number : 0;
    if (!sink.send_message(peer, Channel::kData, {to_bytes(header), std::as_bytes(segment)})) {
      return false;
    }
  }
  return true;
}

bool SessionFences::add_fence(const SessionFence& fence, TimePoint now) {
  const TimePoint expiry_time = now + std::chrono::milliseconds(fence.lifetime_ms);
  if (now >= next_cleanup_time_) {
    next_cleanup_time_ = now + kExpiredFenceRetention;
    boost::unordered::erase_if(entries_, [&](const auto& item) {
      return item.second.expiry_time + kExpiredFenceRetention <= now;
    });
    sent_sequences_.clear();
  }
  const auto [position, is_new] = entries_.try_emplace({fence.interface_card, fence.client});
  if (!is_new && position->second.session_id >= fence.session_id) {
    return false;
  }
  position->second = {fence.session_id, expiry_time, ++last_sequence_};
  last_expiry_time_ = std::max(last_expiry_time_, expiry_time);
  return true;
}

bool SessionFences::send_new_fences(MessageSink& sink, NodeId peer, RingVersion ring_version,
                                    TimePoint now) {
  std::uint64_t& sent_sequence = sent_sequences_[peer];
  if (sent_sequence == last_sequence_) {
    return true;
  }
  std::vector<SessionFence> fences;
  for (const auto& [key, entry] : entries_) {
    if (entry.sequence > sent_sequence && now < entry.expiry_time) {
      const auto lifetime = (entry.expiry_time - now) / std::chrono::milliseconds(1);
      fences.push_back(
          {key.first, key.second, entry.session_id, static_cast<std::uint32_t>(lifetime)});
    }
  }
  if (!send_fences(sink, peer, {.type = MessageType::kSessionFences, .ring_version = ring_version},
                   fences)) {
    return false;
  }
  sent_sequence = last_sequence_;
  return true;
}

}  // namespace flowring
