#include "transport/shared_memory/link_poller.h"

namespace flowring {
namespace {

constexpr Duration kControlPollInterval = std::chrono::microseconds(250);

}  // namespace

LinkPoller::LinkPoller(const TransportConfig& config)
    : data_reader_(config.has_long_cycles),
      control_poll_interval_(kControlPollInterval * config.polling_interval_factor) {}

void LinkPoller::read_messages(std::span<SharedMemoryLink* const> links, TimePoint now,
                               std::vector<InboundMessage>& messages) {
  for (SharedMemoryLink* link : read_links_) {
    link->get_reader(Channel::kData).release_messages();
  }
  read_links_.clear();
  if (now >= next_control_poll_time_) {
    next_control_poll_time_ = now + control_poll_interval_;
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
  const auto ready_links = data_reader_.find_ready_links(links);
  for (const auto& ready : ready_links) {
    read_links_.push_back(ready.link);
  }
  data_reader_.read_messages(ready_links, messages);
}

}  // namespace flowring
