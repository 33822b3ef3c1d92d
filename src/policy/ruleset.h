#pragma once

#include <array>
#include <string>
#include <vector>

#include "policy/data_type.h"
#include "policy/line_map.h"
#include "policy/rule.h"
#include "policy/stored_set.h"

namespace flowring::policy {

/// Per-family arrays are in this order.
inline constexpr std::array<std::uint8_t, 2> kAddressFamilies{kIpv4Family, kIpv6Family};
template <typename Address>
inline constexpr std::size_t kFamilyIndex = sizeof(Address) == sizeof(Ipv4Address) ? 0 : 1;

/// The meaning of a policy text, which must outlive it: all its chains as one list, in which the
/// first matching rule decides or names the rule from which the search continues.
struct Ruleset {
  /// True if the first rule whose fields match always decides, under its own index.
  bool is_first_match_list() const;

  std::vector<Rule> rules;
  std::array<bool, kAddressFamilies.size()> is_accepted_by_default{true, true};
  /// The written rules that forwarded packets can reach.
  std::vector<Token> sources;
  std::vector<CounterUse> counter_uses;
  std::vector<Limit> limits;
  std::vector<LogStatement> logs;
  /// By source index.
  std::vector<std::optional<RejectReply>> reject_replies;
  /// The rules of chains that run before connection tracking come first.
  std::size_t pre_tracking_rule_count = 0;
  LineMap line_map{""};
  std::vector<PolicyMessage> warnings;
};

/// Throws a PolicyError with all errors of `text`. For `is_new_text`, see
/// ErrorList::enable_load_errors().
Ruleset parse_ruleset(std::string_view text, const StoredSets& stored_sets = {},
                      bool is_new_text = false);

}  // namespace flowring::policy
