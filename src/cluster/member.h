#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "ring/ring.h"
#include "wire/message.h"

namespace flowring {

enum class MemberRole : std::uint8_t { kServiceCard = 0, kInterfaceCard = 1, kController = 2 };

enum class MemberState : std::uint8_t {
  kActive = 0,
  kDraining = 1,  ///< It still serves, but its partitions or clients are moving to other cards.
  kDead = 2,      ///< Confirmed dead. It stays listed at least while an assignment names it.
};

/// The rule that suspected a member. The values are stored in the log.
enum class SuspicionCause : std::uint8_t {
  kUnspecified = 0,  ///< It is not suspected, or a release up to 0.3.0 wrote the entry.
  kMissingHeartbeats = 1,
  kLeaderLoss = 2,  ///< It is heard, but does not hear the leader.
  kUnansweredProbe = 3,
  kFailedLink = 4,
  kSlowClientLink = 5,
  kSlowness = 6,
};

/// Member::record_limit is this multiple of the mean at capacity. It covers the most that placement
/// gives a card, and the rounding of that to whole partitions.
inline constexpr double kRecordLimitHeadroom = kMaxHeldOverload + 0.01;

/// An embedded interface card asks to join with this id, and gets the lowest free one from it on.
/// No daemon can be configured with such an id.
inline constexpr CardId kFirstEmbeddedCardId = 1'000'000'001;

constexpr bool is_embedded_card(CardId card_id) { return card_id >= kFirstEmbeddedCardId; }

/// One incarnation, as the cluster log describes it.
struct Member {
  NodeId node_id = kNoNode;
  CardId card_id = 0;  ///< Unique over all roles.
  MemberRole role = MemberRole::kServiceCard;
  NodeAddress address;
  std::uint32_t pid = 0;
  double weight = 1;
  /// The most records that a service card holds, owned and replica together.
  std::uint64_t record_limit = 0;
  MemberState state = MemberState::kActive;
  bool is_suspected = false;
  /// The controller removes it once it is drained or dead and no assignment names it.
  bool is_leaving = false;
  RingVersion joined_version = 0;
  /// Why it is suspected or dead. For display only.
  std::string failure_reason = {};
  /// `card drain` has named this card, and `card resume` has not since. The next incarnation
  /// inherits such a drain, but not that of a restart.
  bool is_drained_by_operator = false;
  /// It has replaced an incarnation whose exit no process saw, as after the loss of its host.
  bool replaces_lost_card = false;
  SuspicionCause suspicion_cause = SuspicionCause::kUnspecified;
  /// Empty if the host is its own failure domain. The log keeps it equal for a host's members.
  std::string failure_domain = {};
  /// Those of its release. Both are 0 if a release up to 0.3.0 wrote the entry.
  ProtocolRange protocols = {};
  /// If not 0, the record limit that the card would have if every host had enough memory.
  std::uint64_t configured_record_limit = 0;
  /// The memory for all cards of a service card's host, or 0 if it is unknown.
  std::uint64_t host_memory_bytes = 0;

  std::uint64_t get_configured_record_limit() const {
    return configured_record_limit != 0 ? configured_record_limit : record_limit;
  }
  const std::string& get_failure_domain() const {
    return failure_domain.empty() ? address.host : failure_domain;
  }
  /// An interface card inside a client.
  bool is_embedded() const { return is_embedded_card(card_id); }
  /// Neither dead nor suspected.
  bool is_reachable() const { return state != MemberState::kDead && !is_suspected; }
  bool is_suspected_for(SuspicionCause cause) const {
    return state != MemberState::kDead && is_suspected && suspicion_cause == cause;
  }
  /// Reachable and not draining, so it can take more partitions or clients.
  bool is_available() const { return state == MemberState::kActive && !is_suspected; }

  bool operator==(const Member&) const = default;
};

std::size_t count_reachable_service_cards(std::span<const Member> members);

/// Throws std::invalid_argument unless `weight` is in the supported range.
void check_weight(double weight);

/// Throws std::invalid_argument unless `name` is a valid name of a failure domain.
void check_failure_domain(std::string_view name);

Separation get_separation(const Member& first, const Member& second);

/// Returns the largest part of the cluster that has `member` and lacks `peer`: its failure domain,
/// or its host if they share the domain.
const std::string& get_side_name(const Member& member, const Member& peer);

/// Returns "service card", "interface card" or "controller".
std::string_view to_string(MemberRole role);

/// Returns a name for messages, such as "service card 7".
std::string format_member_name(const Member& member);

/// Explains to an incarnation why it must exit. `member` is dead, or nullptr if it was removed.
std::string format_removal_reason(const Member* member);

}  // namespace flowring
