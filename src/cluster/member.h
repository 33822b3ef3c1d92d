#pragma once

#include <cstdint>
#include <string_view>

#include "wire/node.h"

namespace flowring {

/// Names a card or controller across its incarnations. Unique over all roles.
using CardId = std::uint32_t;

enum class MemberRole : std::uint8_t { kServiceCard, kInterfaceCard, kController };

enum class MemberState : std::uint8_t {
  kActive,
  kDraining,  ///< It still serves, but its partitions or clients are moving to other cards.
  kDead,      ///< Confirmed dead. It stays listed at least while an assignment names it.
};

/// One incarnation, as the cluster log describes it.
struct Member {
  NodeId node_id = kNoNode;
  CardId card_id = 0;
  MemberRole role = MemberRole::kServiceCard;
  NodeAddress address;
  std::uint32_t pid = 0;
  double weight = 1;
  /// The most records that a service card holds, owned and replica together.
  std::uint64_t record_limit = 0;
  MemberState state = MemberState::kActive;
  bool is_suspected = false;

  /// Neither dead nor suspected.
  bool is_reachable() const { return state != MemberState::kDead && !is_suspected; }
  /// Reachable and not draining, so it can take more partitions or clients.
  bool is_available() const { return state == MemberState::kActive && !is_suspected; }

  bool operator==(const Member&) const = default;
};

/// Returns "service card", "interface card" or "controller".
std::string_view to_string(MemberRole role);

}  // namespace flowring
