#pragma once

#include <cstdint>
#include <limits>
#include <string>

#include "base/partition.h"

namespace flowring {

/// Names a card across its incarnations.
using CardId = std::uint32_t;
inline constexpr CardId kNoCard = std::numeric_limits<CardId>::max();

/// The limit on held partitions relative to a card's share. The rest of the promised 15% is for the
/// variance of the records per partition.
inline constexpr double kMaxHeldOverload = 1.13;

/// Returns whether the cards outside a host or failure domain with `share` of the total weight are
/// too few to hold a copy of every partition.
constexpr bool is_dominant_share(double share) { return (1 - share) * kMaxHeldOverload < 0.5; }

/// How far apart two cards are, in ascending order.
enum class Separation : std::uint8_t { kSameHost, kOtherHost, kOtherDomain };

/// A service card, as the ring sees it.
struct RingCard {
  CardId id = kNoCard;
  std::string host;
  /// From 1e-6 to 1e12. Only the ratios between cards matter.
  double weight = 1.0;
  /// Equal for all cards of a host.
  std::string failure_domain = host;

  bool operator==(const RingCard&) const = default;
};

/// A virtual node. A ring is a vector of tokens in strictly ascending order of `position`.
struct Token {
  /// The last partition of the token's arc, which begins after the previous token's position.
  PartitionId position = 0;
  CardId card_id = kNoCard;
  /// If false, the arc's replica is the next token in another failure domain, where one exists. If
  /// true, it is the next token on another host, or on another card if the host is dominant. Set
  /// only in a dominant domain.
  bool allows_same_domain_replica = false;

  bool operator==(const Token&) const = default;
};

}  // namespace flowring
