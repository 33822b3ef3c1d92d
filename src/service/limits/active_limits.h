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

struct ActiveLimit {
  bool is_count() const { return definition.kind == Limit::Kind::kConnectionCount; }
  bool has_key() const { return definition.key_field != Limit::KeyField::kNone; }

  /// A count keeps it when its number changes. A rate does not.
  LimitId id;
  /// Makes the SubscriberIds of different limits independent.
  LimitKey salt;
  double tokens_per_second;
  double burst;
  Limit definition;
};

/// The limits of the active policy. Not thread-safe.
class ActiveLimits {
 public:
  explicit ActiveLimits(const HashKey& hash_key);

  /// Invalidates all references to limits.
  void set_limits(const std::vector<Limit>& limits);

  /// In the order of Policy::get_limits().
  const std::vector<ActiveLimit>& get_limits() const { return limits_; }
  /// Returns nullptr if the active policy has no such limit.
  const ActiveLimit* find_limit(LimitId id) const {
    const auto found = indexes_.find(id);
    return found == indexes_.end() ? nullptr : &limits_[found->second];
  }

  SubscriberId hash_subscriber(const ActiveLimit& limit, LimitKey key) const {
    const LimitKey salted = key ^ limit.salt;
    return _mm_cvtsi128_si64(cipher_.encrypt_block(
        make_block(static_cast<std::uint64_t>(salted), static_cast<std::uint64_t>(salted >> 64U))));
  }

 private:
  Aes128 cipher_;
  std::vector<ActiveLimit> limits_;
  boost::unordered_flat_map<LimitId, std::uint32_t> indexes_;
};

/// Returns an address or prefix and the name of its set, such as "2001:db8::/64 @connections".
std::string format_subscriber(const Limit& limit, LimitKey key);

}  // namespace flowring
