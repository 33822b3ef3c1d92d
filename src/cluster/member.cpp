#include "cluster/member.h"

#include <algorithm>
#include <cctype>
#include <cmath>
#include <stdexcept>

#include <fmt/format.h>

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

void check_failure_domain(std::string_view name) {
  constexpr std::size_t kMaxLength = 64;  // That of a Linux host name.
  const auto is_alphanumeric = [](unsigned char character) { return std::isalnum(character) != 0; };
  const auto is_valid = [&](char character) {
    return is_alphanumeric(character) || character == '.' || character == '_' || character == '-';
  };
  if (name.empty() || name.size() > kMaxLength || !is_alphanumeric(name.front()) ||
      !std::ranges::all_of(name, is_valid)) {
    throw std::invalid_argument(
        fmt::format("failure_domain={:?} must be 1 to {} ASCII letters, digits, '.', '_' or '-', "
                    "and start with a letter or digit",
                    name.substr(0, 2 * kMaxLength), kMaxLength));
  }
}

Separation get_separation(const Member& first, const Member& second) {
  if (first.address.host == second.address.host) {
    return Separation::kSameHost;
  }
  return first.get_failure_domain() == second.get_failure_domain() ? Separation::kOtherHost
                                                                   : Separation::kOtherDomain;
}

const std::string& get_side_name(const Member& member, const Member& peer) {
  return get_separation(member, peer) == Separation::kOtherDomain ? member.get_failure_domain()
                                                                  : member.address.host;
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
