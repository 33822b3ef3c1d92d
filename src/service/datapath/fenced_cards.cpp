#include "service/datapath/fenced_cards.h"

namespace flowring {

bool FencedCards::add_fence(const SessionFence& fence) {
  std::uint16_t& fence_number = fence_numbers_[fence.interface_card];
  fence_number = fence_number % UINT16_MAX + 1;
  std::vector<SessionFence>& fences = unconfirmed_fences_[fence.interface_card];
  const bool is_first = fences.empty();
  std::erase_if(fences, [&](const SessionFence& earlier) {
    return earlier.client == fence.client && earlier.session_id <= fence.session_id;
  });
  fences.push_back(fence);
  return is_first;
}

bool FencedCards::confirm_fences(NodeId interface_card, std::uint16_t fence_number) {
  const auto found = unconfirmed_fences_.find(interface_card);
  if (found == unconfirmed_fences_.end()) {
    return true;
  }
  const std::uint16_t expected_number = fence_numbers_.at(interface_card);
  if (fence_number == expected_number) {
    unconfirmed_fences_.erase(found);
    return true;
  }
  // If the notice is refused or lost, the card's next batch causes another.
  send_fences(sink_, interface_card,
              {.type = MessageType::kFenceNotice,
               .fence_number = expected_number,
               .ring_version = state_.get_version()},
              found->second);
  return false;
}

void FencedCards::remove_dead_members() {
  const auto is_dead = [&](const auto& item) { return state_.is_confirmed_dead(item.first); };
  boost::unordered::erase_if(unconfirmed_fences_, is_dead);
  boost::unordered::erase_if(fence_numbers_, is_dead);
}

}  // namespace flowring
