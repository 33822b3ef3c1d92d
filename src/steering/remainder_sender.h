#pragma once

#include <algorithm>

#include "base/fifo.h"
#include "packet/stored_request.h"
#include "wire/message.h"

namespace flowring {

/// Gives one service card the key remainders that its short requests lacked (rule 16).
/// Not thread-safe.
class RemainderSender {
 public:
  void add_request(const StoredRequest<Ipv6Address>& request) {
    unsent_keys_.push_back({request.id, request.remainder});
    ++miss_count_;
  }

  /// Call after the replies to `request_count` requests. If 1/16 of a window's requests miss,
  /// those of the next windows all carry their remainder. The count adds up, because a long
  /// queue takes many short requests before the first miss returns. See journal/flow-ids.md.
  void record_replies(std::uint32_t request_count) {
    window_request_count_ += request_count;
    if (window_request_count_ >= kWindowRequestCount) {
      full_window_count_ =
          16 * miss_count_ >= window_request_count_
              ? std::min(full_window_count_ + kFullWindowCount, kMaxFullWindowCount)
              : full_window_count_ - std::min(full_window_count_, 1U);
      window_request_count_ = miss_count_ = 0;
    }
  }
  bool sends_all_remainders() const { return full_window_count_ != 0; }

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
  static constexpr std::uint32_t kWindowRequestCount = 64;
  static constexpr std::uint32_t kFullWindowCount = 64;
  static constexpr std::uint32_t kMaxFullWindowCount = 4096;

  Fifo<SplitKey> unsent_keys_;
  std::uint32_t window_request_count_ = 0;
  std::uint32_t miss_count_ = 0;
  std::uint32_t full_window_count_ = 0;
};

}  // namespace flowring
