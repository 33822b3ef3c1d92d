#pragma once

#include <algorithm>
#include <map>
#include <tuple>
#include <vector>

#include "cluster/cluster_state.h"
#include "service/limits/limit_messages.h"

namespace flowring {

inline constexpr std::uint32_t kMaxAggregatorCount = 64;

/// Combines the items for each card into messages. It discards what a link has no room for.
class LimitOutbox {
 public:
  LimitOutbox(MessageSink& sink, const ClusterState& state) : sink_(sink), state_(state) {}

  /// The aggregators are the owners of a few fixed partitions, so the log replaces a failed
  /// one, and a large cluster needs no link between each two cards.
  NodeId find_aggregator(SubscriberId subscriber) const {
    const std::uint32_t index = (subscriber >> 16U) % kMaxAggregatorCount;
    return state_.get_assignment(index * state_.get_partition_count() / kMaxAggregatorCount)
        .owner.holder;
  }

  template <typename Item>
  void add_item(NodeId receiver, const Item& item) {
    std::get<std::vector<Item>>(items_[receiver]).push_back(item);
  }

  /// Returns the latest time for the next call.
  TimePoint flush_items(TimePoint now) {
    if (items_.empty() || now < next_flush_time_) {
      return items_.empty() ? TimePoint::max() : next_flush_time_;
    }
    for (const auto& entry : items_) {
      std::apply([&](const auto&... lists) { (send_items(entry.first, std::span(lists)), ...); },
                 entry.second);
    }
    items_.clear();
    next_flush_time_ = now + kMinFlushInterval;
    return TimePoint::max();
  }

 private:
  static constexpr Duration kMinFlushInterval = std::chrono::microseconds(250);

  template <typename Item>
  void send_items(NodeId receiver, std::span<const Item> items) {
    constexpr std::size_t kMaxItemCount = (kMaxMessageSize - sizeof(MessageHeader)) / sizeof(Item);
    const MessageHeader header{.type = Item::kType, .ring_version = state_.get_version()};
    while (!items.empty()) {
      const std::span part = items.first(std::min(items.size(), kMaxItemCount));
      sink_.send_message(receiver, Channel::kData, {to_bytes(header), std::as_bytes(part)});
      items = items.subspan(part.size());
    }
  }

  MessageSink& sink_;
  const ClusterState& state_;
  /// A directive precedes the next round's poll.
  std::map<NodeId, std::tuple<std::vector<LimitAlert>, std::vector<LimitReport>,
                              std::vector<LimitDirective>, std::vector<LimitPoll>>>
      items_;
  TimePoint next_flush_time_ = TimePoint::min();
};

}  // namespace flowring
