#pragma once

#include <fmt/format.h>
#include <netinet/in.h>

#include <algorithm>

#include "policy/address_value.h"
#include "policy/policy.h"
#include "policy/ruleset.h"
#include "policy/set_index.h"

namespace flowring::policy {

/// Records the statements of one packet. Bit N % 64 of `exceeded_mask` is the result of its Nth
/// limit.
struct RecordingHandler final : StatementHandler {
  explicit RecordingHandler(std::uint64_t mask) : exceeded_mask(mask) {}

  bool is_limit_exceeded(std::uint32_t limit_index, LimitKey key) override {
    calls.push_back(fmt::format("limit {} {:x}", limit_index, key));
    return (exceeded_mask >> limit_count++ % 64 & 1U) != 0;
  }
  void log_packet(std::uint32_t log_index) override {
    calls.push_back(fmt::format("log {}", log_index));
  }

  std::uint64_t exceeded_mask;
  unsigned limit_count = 0;
  std::vector<std::string> calls;
};

/// The reference for the classifier: tries each rule in order. A limit's condition always holds if
/// `handler` is null.
template <typename Address>
PolicyMatch evaluate_linearly(const Ruleset& ruleset, const PolicyQuery<Address>& query,
                              StatementHandler* handler = nullptr) {
  const bool is_icmp = query.protocol == IPPROTO_ICMP || query.protocol == IPPROTO_ICMPV6;
  const std::uint32_t source_port =
      is_icmp ? query.icmp_type * 256U + query.icmp_code : query.source_port;
  std::array<FieldValue, kFieldCount> values{};
  values[kSourceAddress] = get_address_value(query.source_address);
  values[kDestinationAddress] = get_address_value(query.destination_address);
  values[kSourcePort] = query.has_transport_header ? source_port : kAbsentPort;
  values[kDestinationPort] = query.has_transport_header ? query.destination_port : kAbsentPort;
  values[kZone] = query.zone;
  values[kProtocol] = query.protocol;
  values[kState] = static_cast<unsigned>(query.state);
  values[kFamily] = kAddressFamilies[kFamilyIndex<Address>];
  values[kInputName] = get_address_value(query.device_path->input.name);
  values[kInputGroup] = query.device_path->input.group;
  values[kOutputName] = get_address_value(query.device_path->output.name);
  values[kOutputGroup] = query.device_path->output.group;
  const auto passes_test = [&](const SetTest& test) {
    const auto address = static_cast<decltype(get_address_value(Address{}))>(values[test.field]);
    return std::ranges::none_of(test.sets, [&](const auto& set) {
             return set->contains(address);
           }) == test.is_negated;
  };
  const auto run_statement = [&](const Statement& statement) {
    if (statement.kind == Statement::Kind::kLog) {
      handler->log_packet(statement.index);
      return true;
    }
    return handler->is_limit_exceeded(statement.index,
                                      ruleset.limits[statement.index].make_key(query)) ==
           (statement.kind == Statement::Kind::kOverLimit);
  };
  for (std::size_t index = 0; index < ruleset.rules.size();) {
    const Rule& rule = ruleset.rules[index++];
    if (rule.is_accepted &&
        std::equal(rule.fields.begin(), rule.fields.end(), values.begin(),
                   [](const IntervalSet& set, FieldValue value) { return set.contains(value); }) &&
        std::ranges::all_of(rule.set_tests, passes_test)) {
      if (handler != nullptr && !std::ranges::all_of(rule.statements, run_statement)) {
        index = rule.failure_index;
        continue;
      }
      if (rule.next_index == 0) {
        return {*rule.is_accepted, rule.source_index};
      }
      index = rule.next_index;
    }
  }
  return {ruleset.is_accepted_by_default[kFamilyIndex<Address>],
          static_cast<std::uint32_t>(ruleset.sources.size())};
}

}  // namespace flowring::policy
