#include "transport/shared_memory/link_poller.h"

#include <bit>

namespace flowring {
namespace {

/// Bounds the cost of a cycle without input. See journal/decisions/doorbells.md.
constexpr std::size_t kMaxPolledLinkCount = 96;

}  // namespace

template <typename Visitor>
void LinkPoller::visit_links(std::size_t group_index, std::uint64_t mask, const Visitor& visit) {
  for (; mask != 0; mask &= mask - 1) {
    visit(*links_.get_address(group_index * kLinksPerDoorbell + std::countr_zero(mask)));
  }
}

void LinkPoller::schedule_read(SharedMemoryLink& link) {
  group_count_ = std::max<std::size_t>(group_count_, link.get_index() / kLinksPerDoorbell + 1);
  get_group(link).enabled_mask |= get_doorbell_bit(link.get_index());
  link.enable_doorbells();
  for (const Channel channel : kChannels) {
    schedule_read(link, channel);
  }
}

void LinkPoller::schedule_read(SharedMemoryLink& link, Channel channel) {
  get_group(link).scheduled_masks[to_index(channel)] |= get_doorbell_bit(link.get_index());
}

void LinkPoller::remove_link(SharedMemoryLink& link) {
  LinkGroup& group = get_group(link);
  group.enabled_mask &= ~get_doorbell_bit(link.get_index());
  group.polled_mask &= group.enabled_mask;
  polled_link_count_ -= link.is_polled() ? 1 : 0;
  std::erase(read_links_, &link);
}

std::uint64_t LinkPoller::take_announced_links(std::size_t group_index, Channel channel) {
  LinkGroup& group = groups_[group_index];
  return (status_.take_doorbells(group_index, channel) |
          std::exchange(group.scheduled_masks[to_index(channel)], 0)) &
         group.enabled_mask;
}

bool LinkPoller::read_messages(std::vector<InboundMessage>& messages) {
  for (SharedMemoryLink* link : read_links_) {
    link->get_reader(Channel::kData).release_messages();
  }
  read_links_.clear();
  candidate_links_.clear();
  for (std::size_t index = 0; index < group_count_; ++index) {
    visit_links(index, take_announced_links(index, Channel::kControl),
                [&](SharedMemoryLink& link) { read_control_messages(link, messages); });
    visit_links(index, take_announced_links(index, Channel::kData) | groups_[index].polled_mask,
                [&](SharedMemoryLink& link) { candidate_links_.push_back(&link); });
  }
  const auto ready_links = data_reader_.find_ready_links(candidate_links_);
  for (const auto& ready : ready_links) {
    read_links_.push_back(ready.link);
  }
  data_reader_.read_messages(ready_links, messages);
  for (SharedMemoryLink* link : read_links_) {
    poll_or_schedule(*link);
  }
  return !read_links_.empty();
}

void LinkPoller::read_control_messages(SharedMemoryLink& link,
                                       std::vector<InboundMessage>& messages) {
  if (link.read_messages(Channel::kControl, kChannelByteBudget, messages) != 0) {
    schedule_read(link, Channel::kControl);  // Releases these messages, and reads any others.
  }
}

/// Call after reading data from `link`, whose budget may have ended before its messages did.
void LinkPoller::poll_or_schedule(SharedMemoryLink& link) {
  if (link.is_polled()) {
    return;
  }
  if (polled_link_count_ < kMaxPolledLinkCount) {
    ++polled_link_count_;
    get_group(link).polled_mask |= get_doorbell_bit(link.get_index());
    link.set_polled(true);
  } else if (link.has_message(Channel::kData)) {
    schedule_read(link, Channel::kData);
  }
}

void LinkPoller::stop_polling() {
  for (std::size_t index = 0; index < group_count_; ++index) {
    visit_links(index, std::exchange(groups_[index].polled_mask, 0), [&](SharedMemoryLink& link) {
      link.set_polled(false);
      schedule_read(link, Channel::kData);
    });
  }
  polled_link_count_ = 0;
}

bool LinkPoller::has_input() {
  bool has_input = false;
  for (std::size_t index = 0; index < group_count_; ++index) {
    for (const Channel channel : kChannels) {
      const std::uint64_t mask = take_announced_links(index, channel);
      groups_[index].scheduled_masks[to_index(channel)] = mask;
      visit_links(index, mask,
                  [&](const SharedMemoryLink& link) { has_input |= link.has_message(channel); });
    }
  }
  return has_input;
}

}  // namespace flowring
