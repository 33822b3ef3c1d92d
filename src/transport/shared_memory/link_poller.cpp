#include "transport/shared_memory/link_poller.h"

#include <algorithm>

namespace flowring {
namespace {

constexpr Duration kControlPollInterval = std::chrono::microseconds(250);

/// Each link may deliver this much beyond the cycle's budget, so that writes and acknowledgements
/// never wait behind a backlog of requests.
constexpr std::size_t kMinLinkByteBudget = 2048;

}  // namespace

void LinkPoller::read_messages(std::span<SharedMemoryLink* const> links, TimePoint now,
                               std::vector<InboundMessage>& messages) {
  for (SharedMemoryLink* link : read_links_) {
    link->get_reader(Channel::kData).release_messages();
  }
  read_links_.clear();
  if (now >= next_control_poll_time_) {
    next_control_poll_time_ = now + kControlPollInterval;
    for (SharedMemoryLink* link : links) {
      link->get_reader(Channel::kControl).prefetch_header();
    }
    for (SharedMemoryLink* link : links) {
      if (link->read_messages(Channel::kControl, kChannelByteBudget, messages) >=
          kChannelByteBudget) {
        schedule_control_poll();
      }
    }
  }
  read_data_messages(links, messages);
}

void LinkPoller::read_data_messages(std::span<SharedMemoryLink* const> links,
                                    std::vector<InboundMessage>& messages) {
  std::span<ReadyLink> ready_links = find_ready_links(links);
  if (ready_links.empty()) {
    return;
  }
  if (const SharedMemoryLink* link = std::exchange(first_deferred_link_, nullptr)) {
    std::rotate(ready_links.begin(), std::ranges::find(ready_links, link, &ReadyLink::link),
                ready_links.end());
  }
  for (const ReadyLink& ready : ready_links) {
    read_links_.push_back(ready.link);
  }

  std::size_t byte_count = 0;
  while (!ready_links.empty()) {
    std::size_t kept_count = 0;
    for (const auto [link, link_byte_count] : ready_links) {
      const std::size_t size = link->get_reader(Channel::kData).get_entry_size();
      const std::size_t link_budget =
          byte_count < cycle_byte_budget_ ? link_byte_budget_ : kMinLinkByteBudget;
      if (link_byte_count + size > std::max(link_budget, link->get_min_read_budget())) {
        if (first_deferred_link_ == nullptr && byte_count >= cycle_byte_budget_) {
          first_deferred_link_ = link;
        }
        continue;
      }
      link->read_data_message(messages);
      byte_count += size;
      ready_links[kept_count++] = {link, link_byte_count + size};
    }
    for (const ReadyLink ready : ready_links.first(std::exchange(kept_count, 0))) {
      ready_links[kept_count] = ready;
      kept_count += ready.link->get_reader(Channel::kData).has_message() ? 1 : 0;
    }
    ready_links = ready_links.first(kept_count);
  }
}

// Branch-free, so the loads of all headers overlap.
std::span<LinkPoller::ReadyLink> LinkPoller::find_ready_links(
    std::span<SharedMemoryLink* const> links) {
  ready_links_.resize(links.size(), boost::container::default_init);
  std::size_t ready_count = 0;
  for (SharedMemoryLink* link : links) {
    ready_links_[ready_count] = {link, 0};
    ready_count += link->get_reader(Channel::kData).has_message() ? 1 : 0;
  }
  return {ready_links_.data(), ready_count};
}

}  // namespace flowring
