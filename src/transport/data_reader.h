#pragma once

#include <algorithm>
#include <span>
#include <utility>
#include <vector>

#include <boost/container/vector.hpp>

#include "transport/link.h"

namespace flowring {

/// Divides one duty cycle's budget among the data channels of a node's links. Not thread-safe.
///
/// A shared memory header that another core wrote takes about 250 ns to load, and says where the
/// next one is. `kReadsInRounds` reads one message of each link at a time, so that those loads
/// overlap. A network link's turn is kTurnByteBudget, so that the replies to its small messages
/// fill fewer datagrams.
template <typename LinkType, bool kReadsInRounds = false>
class DataReader {
 public:
  /// See TransportConfig::has_long_cycles.
  explicit DataReader(bool has_long_cycles = false)
      : cycle_byte_budget_(has_long_cycles ? 2 * kCycleByteBudget : kCycleByteBudget),
        link_byte_budget_(has_long_cycles ? cycle_byte_budget_ : kChannelByteBudget) {}

  struct ReadyLink {
    LinkType* link;
    /// Read in this cycle.
    std::size_t byte_count;
  };

  /// Returns the `links` that have data, starting where the last cycle ran out of budget.
  std::span<ReadyLink> find_ready_links(std::span<LinkType* const> links) {
    ready_links_.resize(links.size(), boost::container::default_init);
    std::size_t ready_count = 0;
    for (LinkType* link : links) {  // Branch-free, so the loads of all headers overlap.
      ready_links_[ready_count] = {link, 0};
      ready_count += link->has_message(Channel::kData) ? 1 : 0;
    }
    const std::span<ReadyLink> ready_links(ready_links_.data(), ready_count);
    if (const LinkType* link = std::exchange(first_deferred_link_, nullptr)) {
      std::rotate(ready_links.begin(), std::ranges::find(ready_links, link, &ReadyLink::link),
                  ready_links.end());
    }
    return ready_links;
  }

  /// Overwrites `ready_links`, the result of find_ready_links().
  void read_messages(std::span<ReadyLink> ready_links, std::vector<InboundMessage>& messages) {
    std::size_t byte_count = 0;
    while (!ready_links.empty()) {
      std::size_t kept_count = 0;
      for (ReadyLink ready : ready_links) {
        const bool is_cycle_full = byte_count >= cycle_byte_budget_;
        const std::size_t turn_end_count = byte_count + kTurnByteBudget;
        bool has_budget = try_read_message(ready, is_cycle_full, byte_count, messages);
        while (!kReadsInRounds && has_budget && byte_count < turn_end_count &&
               ready.link->has_message(Channel::kData)) {
          has_budget = try_read_message(ready, is_cycle_full, byte_count, messages);
        }
        if (has_budget) {
          ready_links[kept_count++] = ready;
        }
      }
      for (const ReadyLink ready : ready_links.first(std::exchange(kept_count, 0))) {
        ready_links[kept_count] = ready;
        kept_count += ready.link->has_message(Channel::kData) ? 1 : 0;
      }
      ready_links = ready_links.first(kept_count);
    }
  }

 private:
  /// Each link may deliver this much beyond the cycle's budget, so that writes and acknowledgements
  /// never wait behind a backlog of requests.
  static constexpr std::size_t kMinLinkByteBudget = 2048;
  /// With longer turns, a saturated card reaches each link so rarely that its peers report it.
  static constexpr std::size_t kTurnByteBudget = 4096;

  [[gnu::always_inline]] bool try_read_message(ReadyLink& ready, bool is_cycle_full,
                                               std::size_t& cycle_byte_count,
                                               std::vector<InboundMessage>& messages) {
    LinkType& link = *ready.link;
    const std::size_t size = link.get_data_entry_size();
    const std::size_t link_budget = is_cycle_full ? kMinLinkByteBudget : link_byte_budget_;
    if (const std::size_t end_count = ready.byte_count + size;
        end_count > link_budget && end_count > link.get_min_read_budget()) {
      if (first_deferred_link_ == nullptr && is_cycle_full) {
        first_deferred_link_ = &link;
      }
      return false;
    }
    messages.push_back({link.get_peer(), Channel::kData, link.read_message(Channel::kData)});
    cycle_byte_count += size;
    ready.byte_count += size;
    return true;
  }

  std::size_t cycle_byte_budget_;
  std::size_t link_byte_budget_;
  boost::container::vector<ReadyLink> ready_links_;
  /// The link at which the last cycle ran out of budget. Only compared, so it may be stale.
  const LinkType* first_deferred_link_ = nullptr;
};

/// Returns what a message from the network takes of a budget. Small messages count for more, to
/// limit their number, and large ones for less, so that a link delivers three for each socket poll.
constexpr std::size_t get_network_entry_size(std::size_t message_size) {
  return std::min(message_size + 32, kChannelByteBudget / 3);
}

/// Reads the control channel of all network `links`, and their data channels through `data_reader`.
/// Removes the drained links and clears their `is_readable`.
template <typename LinkType>
void read_network_links(std::vector<LinkType*>& links, DataReader<LinkType>& data_reader,
                        std::vector<InboundMessage>& messages) {
  for (LinkType* link : links) {
    for (std::size_t byte_count = 0;
         byte_count < kChannelByteBudget && link->has_message(Channel::kControl);
         byte_count += get_network_entry_size(messages.back().bytes.size())) {
      messages.push_back(
          {link->get_peer(), Channel::kControl, link->read_message(Channel::kControl)});
    }
  }
  data_reader.read_messages(data_reader.find_ready_links(links), messages);
  std::erase_if(links, [](LinkType* link) {
    link->is_readable = link->has_message(Channel::kControl) || link->has_message(Channel::kData);
    return !link->is_readable;
  });
}

/// Moves all messages of the network `link`, whose peer has exited, to `context.final_messages`.
template <typename LinkType>
void read_final_messages(LinkType& link, LinkContext& context) {
  if (context.has_pending_reset(link.get_peer())) {
    return;  // They would overtake the reset of the previous link.
  }
  for (const Channel channel : kChannels) {
    while (link.has_message(channel)) {
      context.final_messages.push_back({link.get_peer(), channel, link.read_message(channel)});
    }
  }
}

}  // namespace flowring
