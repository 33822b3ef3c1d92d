#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "policy/interval_set.h"
#include "policy/policy.h"
#include "policy/token.h"

namespace flowring::policy {

/// Indexes Rule::fields.
enum Field : std::uint8_t {
  kSourceAddress,
  kDestinationAddress,
  /// The first 16 bits of the transport header: for ICMP, `type << 8 | code`.
  kSourcePort,
  kDestinationPort,
  kZone,
  kProtocol,
  kState,
  kFamily,
  /// A name's bytes, most significant first, so that a trailing wildcard is an interval.
  kInputName,
  kInputGroup,
  kOutputName,
  kOutputGroup,
  kFieldCount,
};

/// The fields with enough distinct values to separate many rules.
inline constexpr std::array kSelectiveFields{kDestinationAddress, kSourceAddress, kDestinationPort,
                                             kSourcePort, kZone};

/// Packs a match so that the lowest result is that of the first rule.
constexpr std::uint32_t encode_result(std::size_t rule_index, bool is_accepted) {
  return static_cast<std::uint32_t>(rule_index) << 1U | (is_accepted ? 1U : 0U);
}
constexpr PolicyMatch decode_result(std::uint32_t result) {
  return {(result & 1U) != 0, result >> 1U};
}

/// The value of both port fields in a packet without a transport header.
inline constexpr std::uint32_t kAbsentPort = 1U << 16U;

class SetIndex;

/// Tests whether an address is in any of `sets`, which are too large for the classifier.
struct SetTest {
  Field field;
  bool is_negated;
  std::vector<std::shared_ptr<const SetIndex>> sets;

  bool operator==(const SetTest& other) const;
};

/// Holds for a packet if every field's value is in the corresponding set, and every test passes.
struct Condition {
  std::array<IntervalSet, kFieldCount> fields;
  std::vector<SetTest> set_tests;

  void intersect_with(const Condition& other);
  std::size_t count_values() const;
  bool is_contradictory() const { return std::ranges::any_of(fields, &IntervalSet::is_empty); }
  /// True if any field from `first` to `last` excludes a value.
  bool tests_fields(Field first, Field last) const {
    return !std::ranges::all_of(&fields[first], &fields[last] + 1, &IntervalSet::is_universal);
  }
  bool tests_devices() const { return tests_fields(kInputName, kOutputGroup); }
  bool tests_only_state_and_family() const {
    return !tests_fields(kSourceAddress, kProtocol) && !tests_devices() && set_tests.empty();
  }

  bool operator==(const Condition&) const = default;
};

/// A limit or a log in one rule.
struct Statement {
  enum class Kind : std::uint8_t { kLog, kWithinLimit, kOverLimit };

  Kind kind;
  /// Of Ruleset::logs or Ruleset::limits.
  std::uint32_t index;
};

/// A written rule, or one of several that it expands to.
struct Rule : Condition {
  /// Empty for a rule without a verdict, which decides no packet.
  std::optional<bool> is_accepted = {};
  /// If not 0, a match decides nothing, and the search continues from this later rule.
  std::uint32_t next_index = 0;
  /// PolicyMatch::rule_index of the packets that it decides.
  std::uint32_t source_index = 0;
  Token source = {};
  /// They run after a match, until a limit's condition is false.
  std::vector<Statement> statements = {};
  /// The later rule from which the search then continues. 0 if no statement is a limit.
  std::uint32_t failure_index = 0;

  bool applies_to_family(std::uint8_t family) const {
    return is_accepted.has_value() && fields[kFamily].contains(family);
  }
};

}  // namespace flowring::policy
