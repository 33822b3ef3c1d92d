#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <map>
#include <mutex>
#include <vector>

#include "conntrack/address_set.h"

namespace flowring {

/// Delays the confirmation of a purge until no earlier batch can select its addresses. Such a batch
/// may hold an abandoned attempt, which would delete the next subscriber's connections.
/// Thread-safe.
class ConfirmationOrder {
 public:
  using BatchId = std::uint64_t;

  BatchId begin_batch(std::vector<AddressPrefix> prefixes) {
    normalize_prefixes(prefixes);
    const std::scoped_lock lock(mutex_);
    prefixes_by_batch_.emplace(++last_batch_id_, std::move(prefixes));
    return last_batch_id_;
  }

  /// Calls `confirm`, now or in a later end_batch(). It must not call this object.
  void confirm_request(BatchId batch_id, std::vector<AddressPrefix> prefixes,
                       std::function<void()> confirm) {
    Confirmation confirmation{batch_id, std::move(prefixes), std::move(confirm)};
    const std::scoped_lock lock(mutex_);
    if (!try_confirm(confirmation)) {
      waiting_confirmations_.push_back(std::move(confirmation));
    }
  }

  void end_batch(BatchId batch_id) {
    const std::scoped_lock lock(mutex_);
    prefixes_by_batch_.erase(batch_id);
    std::erase_if(waiting_confirmations_,
                  [&](const Confirmation& confirmation) { return try_confirm(confirmation); });
  }

 private:
  struct Confirmation {
    BatchId batch_id = 0;
    std::vector<AddressPrefix> prefixes;
    std::function<void()> confirm;
  };

  /// `prefixes` must be a result of normalize_prefixes().
  static bool has_overlap(const std::vector<AddressPrefix>& prefixes, const AddressPrefix& prefix) {
    const auto next = std::ranges::upper_bound(prefixes, prefix);
    return (next != prefixes.begin() && std::prev(next)->contains_prefix(prefix)) ||
           (next != prefixes.end() && prefix.contains_prefix(*next));
  }

  bool try_confirm(const Confirmation& confirmation) const {
    for (auto batch = prefixes_by_batch_.begin();
         batch != prefixes_by_batch_.lower_bound(confirmation.batch_id); ++batch) {
      if (std::ranges::any_of(confirmation.prefixes, [&](const AddressPrefix& prefix) {
            return has_overlap(batch->second, prefix);
          })) {
        return false;
      }
    }
    confirmation.confirm();
    return true;
  }

  std::mutex mutex_;
  BatchId last_batch_id_ = 0;
  /// Of the running batches.
  std::map<BatchId, std::vector<AddressPrefix>> prefixes_by_batch_;
  std::vector<Confirmation> waiting_confirmations_;
};

}  // namespace flowring
