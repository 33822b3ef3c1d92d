#include "frames/frame_checker.h"

#include <cstring>

#include "base/check.h"

namespace flowring::frames {
namespace {

constexpr std::uint32_t kMaxSlotCount = 1U << 22U;
constexpr std::uint32_t kDeniedTag = UINT32_MAX;
constexpr std::uint64_t kUnusedPacketId = UINT64_MAX;

}  // namespace

template <typename Address>
ByteSpan FrameChecker::add_frame(const Descriptor<Address>& descriptor, std::size_t device_index,
                                 PacketResult expected_result) {
  if (has_policy_ && get_action(expected_result.verdict) != Action::kAccept) {
    add_result(expected_result);
    build_frame(descriptor, kDeniedTag, denied_frame_);
    return denied_frame_.get_bytes();
  }
  if (free_tags_.empty()) {
    free_tags_.push_back(static_cast<std::uint32_t>(slots_.size()));
    slots_.emplace_back();
    FLOWRING_CHECK(slots_.size() < kMaxSlotCount);
  }
  Slot& slot = slots_[free_tags_.back() % kMaxSlotCount];
  slot.tag = free_tags_.back();
  free_tags_.pop_back();
  build_frame(descriptor, slot.tag, slot.frame);
  slot.expected_result = expected_result;
  slot.flow_hash = std::hash<std::string_view>{}(
      {reinterpret_cast<const char*>(&descriptor), offsetof(Descriptor<Address>, kind)});
  slot.sequence_number = ++sequence_number_;
  slot.age_s = 0;
  slot.device_index = static_cast<std::uint8_t>(device_index);
  slot.is_pending = true;
  ++flows_[slot.flow_hash].pending_count;
  return slot.frame.get_bytes();
}

template ByteSpan FrameChecker::add_frame(const Ipv4Descriptor&, std::size_t, PacketResult);
template ByteSpan FrameChecker::add_frame(const Ipv6Descriptor&, std::size_t, PacketResult);

std::string_view FrameChecker::check_frame(ByteSpan bytes, std::size_t device_index) {
  const std::optional<std::uint32_t> tag = read_tag(bytes);
  const std::string_view error = tag ? find_error(bytes, *tag, device_index) : "";
  if (!error.empty()) {
    results_.push_back({kUnusedPacketId, 1, {}});
  }
  return error;
}

std::string_view FrameChecker::find_error(ByteSpan bytes, std::uint32_t tag,
                                          std::size_t device_index) {
  if (tag == kDeniedTag) {
    return "a denied frame was forwarded";
  }
  const std::size_t index = tag % kMaxSlotCount;
  if (index >= slots_.size() || !slots_[index].is_pending || slots_[index].tag != tag) {
    return "a frame arrived twice, after its timeout, or with a changed tag";
  }
  Slot& slot = slots_[index];
  const bool is_in_order = release_slot(slot, slot.expected_result.verdict);
  if (bytes.size() != slot.frame.size ||
      std::memcmp(bytes.data(), slot.frame.bytes.data(), bytes.size()) != 0) {
    return "a frame was changed";
  }
  if (device_index == slot.device_index) {
    return "a frame left through the device that it entered";
  }
  return is_in_order ? "" : "a frame was overtaken within its flow";
}

void FrameChecker::expire_frames(TimePoint now) {
  if (now < next_expiry_time_) {
    return;
  }
  next_expiry_time_ = now + std::chrono::seconds(1);
  for (Slot& slot : slots_) {
    if (slot.is_pending && ++slot.age_s > kLossTimeout.count()) {
      release_slot(slot, make_verdict(Action::kTimeout, Reason::kUnavailable));
    }
  }
}

bool FrameChecker::release_slot(Slot& slot, Verdict verdict) {
  slot.is_pending = false;
  free_tags_.push_back(slot.tag + kMaxSlotCount);
  add_result({slot.expected_result.packet_id, verdict});
  const auto position = flows_.find(slot.flow_hash);
  Flow& flow = position->second;
  const bool is_in_order = slot.sequence_number > flow.sequence_number;
  flow.sequence_number = std::max(flow.sequence_number, slot.sequence_number);
  if (--flow.pending_count == 0) {
    flows_.erase(position);
  }
  return is_in_order;
}

void FrameChecker::add_result(PacketResult result) {
  const std::uint64_t first_packet_id = result.packet_id / 64 * 64;
  if (results_.is_empty() || results_.get_values().back().first_packet_id != first_packet_id ||
      results_.get_values().back().verdict != result.verdict) {
    results_.push_back({first_packet_id, 0, result.verdict});
  }
  results_.get_values().back().packet_mask |= std::uint64_t{1} << result.packet_id % 64;
}

}  // namespace flowring::frames
