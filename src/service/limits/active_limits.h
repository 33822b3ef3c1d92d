#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include <boost/unordered/unordered_flat_map.hpp>

#include "packet/flow_hasher.h"
#include "policy/policy.h"

namespace flowring {

/// A keyed hash of one limit and one of its keys, equal on all cards. A subscriber is whatever a
/// key stands for, and a limit without a key has one.
using SubscriberId = std::uint64_t;
/// Names a limit between cards, and from one policy to the next.
using LimitId = std::uint32_t;

/// With a lower threshold or allowance, every subscriber would be tracked.
inline constexpr double kMinAllowance = 2;

inline constexpr std::uint64_t kHashMultiplier = 0x9E3779B97F4A7C15;

/// Returns the XOR of the halves of the 128-bit product.
inline std::uint64_t fold_product(std::uint64_t left, std::uint64_t right) {
  const LimitKey product = LimitKey{left} * right;
  return static_cast<std::uint64_t>(product) ^ static_cast<std::uint64_t>(product >> 64U);
}

struct ActiveLimit {
  bool is_count() const { return definition.kind == Limit::Kind::kConnectionCount; }
  bool has_key() const { return definition.key_field != Limit::KeyField::kNone; }
  /// Two multiplications have a fifth of the latency of AES. No result leaves the cluster.
  SubscriberId hash_subscriber(LimitKey key) const {
    const LimitKey salted = key ^ salt;
    return fold_product(
        fold_product(static_cast<std::uint64_t>(salted), static_cast<std::uint64_t>(salted >> 64U)),
        kHashMultiplier);
  }

  /// A count keeps it when its number changes. A rate does not.
  LimitId id;
  /// The secret key of its SubscriberIds.
  LimitKey salt;
  double tokens_per_second;
  double burst;
  // See ActiveLimits::set_share().
  /// A card tracks a subscriber that has this many connections there.
  std::uint32_t card_threshold;
  /// The card's share is too small to be watched through an index or a cell. While there is ample
  /// room, a subscriber is therefore tracked from its first packet.
  bool needs_early_tracking;
  Limit definition;
};

/// The limits of the active policy. Not thread-safe.
class ActiveLimits {
 public:
  explicit ActiveLimits(const HashKey& hash_key);

  /// Invalidates all references to limits.
  void set_limits(const std::vector<Limit>& limits);

  /// Call after set_limits(). `share` is this card's fraction of each limit.
  void set_share(double share);
  double get_share() const { return share_; }

  /// In the order of Policy::get_limits().
  const std::vector<ActiveLimit>& get_limits() const { return limits_; }
  /// Returns nullptr if the active policy has no such limit.
  const ActiveLimit* find_limit(LimitId id) const {
    const auto found = indexes_.find(id);
    return found == indexes_.end() ? nullptr : &limits_[found->second];
  }

 private:
  Aes128 cipher_;
  double share_ = 0;
  std::vector<ActiveLimit> limits_;
  boost::unordered_flat_map<LimitId, std::uint32_t> indexes_;
};

/// Returns an address or prefix and the name of its set, such as "2001:db8::/64 @connections".
std::string format_subscriber(const Limit& limit, LimitKey key);

}  // namespace flowring
