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

/// A service card, as the ring sees it.
struct RingCard {
  CardId id = kNoCard;
  /// The failure domain.
  std::string host;
  /// From 1e-6 to 1e12. Only the ratios between cards matter.
  double weight = 1.0;

  bool operator==(const RingCard&) const = default;
};

/// A virtual node. A ring is a vector of tokens in strictly ascending order of `position`.
struct Token {
  /// The last partition of the token's arc, which begins after the previous token's position.
  PartitionId position = 0;
  CardId card_id = kNoCard;
  /// If false, the arc's replica is the next token on another host, where one exists. If true, it
  /// is the next token on another card. Set only on a host too large for host separation.
  bool allows_same_host_replica = false;

  bool operator==(const Token&) const = default;
};

}  // namespace flowring
