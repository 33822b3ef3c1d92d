#pragma once

#include <algorithm>
#include <array>

#include "base/fifo.h"
#include "packet/request_columns.h"
#include "wire/message.h"

namespace flowring {

/// Gives one service card the key remainders that its short requests lacked (rule 16).
/// Not thread-safe.
class RemainderSender {
 public:
  void add_request(const StoredRequest<Ipv6Address>& request) {
    unsent_keys_.push_back({request.id, request.remainder});
    monitors_[static_cast<std::size_t>(request.sequence != 0)].record_miss();
  }

  /// Call after the replies to `request_count` requests.
  void record_replies(std::uint32_t request_count) {
    for (MissMonitor& monitor : monitors_) {
      monitor.record_replies(request_count);
    }
  }
  Expansion get_expansion() const {
    return {monitors_[0].is_expanding(), monitors_[1].is_expanding()};
  }

  bool has_unsent_keys() const { return !unsent_keys_.is_empty(); }

  /// Returns false if the link had no room for all of them.
  bool send_keys(MessageSink& sink, NodeId service_card) {
    constexpr std::size_t kMaxCount = (kMaxMessageSize - sizeof(MessageHeader)) / sizeof(SplitKey);
    const MessageHeader header{.type = MessageType::kRemainders};
    while (has_unsent_keys()) {
      const auto keys =
          unsent_keys_.get_values().first(std::min(unsent_keys_.get_size(), kMaxCount));
      if (!sink.send_message(service_card, Channel::kData,
                             {to_bytes(header), std::as_bytes(keys)})) {
        return false;
      }
      unsent_keys_.pop_front(keys.size());
    }
    return true;
  }

 private:
  /// Expands one kind of requests for a period once their misses cost more than that would. No miss
  /// is seen during the period, so it doubles if they resume at once. See
  /// journal/decisions/write-path.md.
  class MissMonitor {
   public:
    void record_miss() { miss_cost_ += kRequestsPerMiss; }
    void record_replies(std::uint32_t request_count) {
      if ((miss_cost_ | period_) == 0) [[likely]] {
        return;
      }
      const auto subtract_requests = [&](std::uint32_t& count) {
        count -= std::min(count, request_count);
      };
      subtract_requests(is_expanding() ? remaining_count_ : period_);
      subtract_requests(miss_cost_);
      if (miss_cost_ >= kMinPeriod) {
        miss_cost_ = 0;
        remaining_count_ = period_ = std::clamp(2 * period_, kMinPeriod, kMaxPeriod);
      }
    }
    bool is_expanding() const { return remaining_count_ != 0; }

   private:
    /// About this many expanded requests take as much time as one miss.
    static constexpr std::uint32_t kRequestsPerMiss = 256;
    static constexpr std::uint32_t kMinPeriod = 1U << 12U;
    static constexpr std::uint32_t kMaxPeriod = 1U << 19U;

    // In requests of the link.
    std::uint32_t miss_cost_ = 0;
    std::uint32_t period_ = 0;
    std::uint32_t remaining_count_ = 0;
  };

  Fifo<SplitKey> unsent_keys_;
  /// For the requests without a sequence, and those with one.
  std::array<MissMonitor, 2> monitors_;
};

}  // namespace flowring
