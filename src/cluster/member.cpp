#include "cluster/member.h"

#include <algorithm>
#include <cmath>
#include <stdexcept>

#include <fmt/core.h>

namespace flowring {

std::size_t count_reachable_service_cards(std::span<const Member> members) {
  return std::ranges::count_if(members, [](const Member& member) {
    return member.role == MemberRole::kServiceCard && member.is_reachable();
  });
}

void check_weight(double weight) {
  constexpr double kMinWeight = 0.001;
  constexpr double kMaxWeight = 1000;
  if (std::isnan(weight) || weight < kMinWeight || weight > kMaxWeight) {
    throw std::invalid_argument(
        fmt::format("weight={} must be from {} to {}", weight, kMinWeight, kMaxWeight));
  }
}

std::string_view to_string(MemberRole role) {
  switch (role) {
    case MemberRole::kServiceCard:
      return "service card";
    case MemberRole::kInterfaceCard:
      return "interface card";
    case MemberRole::kController:
      break;
  }
  return "controller";
}

std::string format_member_name(const Member& member) {
  return fmt::format("{}{} {}", member.is_embedded() ? "embedded " : "", to_string(member.role),
                     member.card_id);
}

std::string format_removal_reason(const Member* member) {
  return member == nullptr ? "this card was removed from the cluster"
                           : "the cluster confirmed this card as dead: " + member->failure_reason;
}

}  // namespace flowring
