#include "policy/policy.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "base/prefetch.h"
#include "policy/classifier.h"
#include "policy/retention_filter.h"
#include "policy/ruleset.h"

namespace flowring {
namespace {

using policy::Classifier;
using policy::Rule;
using policy::Ruleset;

/// How one address family's chain treats the packets of one TrackingState.
struct StateHandling {
  /// The first rule, or the default, that decides every such packet that reaches it.
  PolicyMatch remainder;
  bool can_drop = false;
  /// An earlier rule matches some of them.
  bool has_conditional_rule = false;
  bool can_accept = false;
  /// The first of those that tests a device.
  const Rule* device_rule = nullptr;
};

StateHandling analyze_state(const Ruleset& ruleset, std::size_t family_index, TrackingState state) {
  bool can_drop = false;
  bool can_accept = false;
  bool has_conditional_rule = false;
  const Rule* device_rule = nullptr;
  PolicyMatch remainder{ruleset.is_accepted_by_default[family_index],
                        static_cast<std::uint32_t>(ruleset.sources.size())};
  // Of the conditional rules that continue the search elsewhere.
  std::size_t max_next_index = 0;
  for (std::size_t index = 0; index < ruleset.rules.size();) {
    const Rule& rule = ruleset.rules[index++];
    if (!rule.applies_to_family(policy::kAddressFamilies[family_index]) ||
        !rule.fields[policy::kState].contains(static_cast<unsigned>(state))) {
      continue;
    }
    if (!rule.tests_only_state_and_family() || !rule.statements.empty()) {
      can_drop = can_drop || (rule.is_accepted == false && rule.next_index == 0);
      can_accept = can_accept || rule.is_accepted == true;
      max_next_index = std::max<std::size_t>({max_next_index, rule.next_index, rule.failure_index});
      has_conditional_rule = true;
      device_rule = device_rule == nullptr && rule.tests_devices() ? &rule : device_rule;
      continue;
    }
    if (max_next_index >= index) {  // Some packets reach rules that this search skips.
      can_drop = can_accept = true;
    }
    if (rule.next_index == 0) {
      remainder = {rule.is_accepted == true, rule.source_index};
      break;
    }
    index = rule.next_index;
  }
  return {remainder, can_drop || !remainder.is_accepted, has_conditional_rule,
          can_accept || remainder.is_accepted, device_rule};
}

/// Returns the handling of IPv4 and of IPv6.
std::pair<StateHandling, StateHandling> analyze_state(const Ruleset& ruleset, TrackingState state) {
  return {analyze_state(ruleset, policy::kFamilyIndex<Ipv4Address>, state),
          analyze_state(ruleset, policy::kFamilyIndex<Ipv6Address>, state)};
}

std::optional<PolicyMatch> find_constant_match(const Ruleset& ruleset, TrackingState state) {
  const auto [ipv4, ipv6] = analyze_state(ruleset, state);
  return ipv4.has_conditional_rule || ipv6.has_conditional_rule || ipv4.remainder != ipv6.remainder
             ? std::nullopt
             : std::optional(ipv4.remainder);
}

std::unique_ptr<const policy::PathSplit> find_path_split(const Ruleset& ruleset) {
  const auto [ipv4, ipv6] = analyze_state(ruleset, TrackingState::kEstablished);
  const Rule* const rule = ipv4.device_rule != nullptr ? ipv4.device_rule : ipv6.device_rule;
  return rule != nullptr && ipv4.remainder.is_accepted && ipv6.remainder.is_accepted
             ? std::make_unique<const policy::PathSplit>(*rule)
             : nullptr;
}

/// Appends a rule's text as one line: each continuation, with its comment lines, becomes a space.
void append_joined_lines(std::string_view text, std::string& output) {
  for (std::size_t end = text.find('\n'); end != std::string_view::npos; end = text.find('\n')) {
    if (const std::size_t last = text.find_last_not_of(" \t\\\r\n", end);
        last != std::string_view::npos && !text.starts_with('#')) {
      output.append(text.substr(0, last + 1)).push_back(' ');
    }
    text.remove_prefix(text.find_first_not_of(" \t", end + 1));
  }
  output.append(text);
}

}  // namespace

struct Policy::Classifiers {
  Classifiers(const Ruleset& ruleset, const policy::PathSplit* split)
      : by_family(Classifier<Ipv4Address>(ruleset, split),
                  Classifier<Ipv6Address>(ruleset, split)) {
    std::apply([&](const auto&... classifiers) { (classifiers.list_memory(memory), ...); },
               by_family);
    for (const std::span range : memory) {
      byte_count += range.size();
    }
  }

  std::tuple<Classifier<Ipv4Address>, Classifier<Ipv6Address>> by_family;
  policy::MemoryRanges memory;
  std::size_t byte_count = 0;
};

Policy::Policy(const Ruleset& ruleset)
    : path_split_(find_path_split(ruleset)),
      classifiers_(std::make_unique<const Classifiers>(ruleset, path_split_.get())),
      reject_replies_(ruleset.reject_replies),
      counter_uses_(ruleset.counter_uses),
      limits_(ruleset.limits),
      logs_(ruleset.logs),
      warnings_(ruleset.warnings) {
  if (ruleset.pre_tracking_rule_count != 0) {
    Ruleset first_rules;
    first_rules.rules.assign(
        ruleset.rules.begin(),
        ruleset.rules.begin() + static_cast<std::ptrdiff_t>(ruleset.pre_tracking_rule_count));
    pre_tracking_classifiers_ = std::make_unique<const Classifiers>(first_rules, nullptr);
  }
  constexpr std::size_t kMaxCachedBytes = std::size_t{64} << 10U;
  is_small_ =
      ruleset.rules.size() <= policy::kRulesPerWord && get_classifier_bytes() <= kMaxCachedBytes &&
      std::ranges::all_of(ruleset.rules, [](const Rule& rule) { return rule.set_tests.empty(); });
  invalid_match_ = find_constant_match(ruleset, TrackingState::kInvalid);
  const auto [invalid_ipv4, invalid_ipv6] = analyze_state(ruleset, TrackingState::kInvalid);
  can_accept_invalid_ = invalid_ipv4.can_accept || invalid_ipv6.can_accept;
  const auto [ipv4, ipv6] = analyze_state(ruleset, TrackingState::kEstablished);
  can_drop_established_ = ipv4.can_drop || ipv6.can_drop;
  if (ipv4.remainder.is_accepted && ipv6.remainder.is_accepted) {
    // If the families differ, no rule after the chosen one may drop an established packet.
    const auto [earlier, later] = std::minmax(ipv4.remainder.rule_index, ipv6.remainder.rule_index);
    established_rule_index_ = can_drop_established_ ? later : earlier;
    filters_established_ =
        earlier != later || ipv4.has_conditional_rule || ipv6.has_conditional_rule;
  }

  rule_sources_.reserve(ruleset.sources.size());
  for (const policy::Token& source : ruleset.sources) {
    const auto [file, line] = ruleset.line_map.find_position(source.line);
    if (files_.empty() || files_.back() != file) {
      files_.emplace_back(file);
    }
    const std::size_t offset = rule_texts_.size();
    append_joined_lines(source.text, rule_texts_);
    rule_sources_.push_back({static_cast<std::uint32_t>(files_.size() - 1),
                             static_cast<std::uint32_t>(line), static_cast<std::uint32_t>(offset),
                             static_cast<std::uint32_t>(rule_texts_.size() - offset)});
  }
  rule_texts_.shrink_to_fit();
}

Policy::~Policy() = default;

template <typename Address>
PolicyMatch Policy::evaluate(const PolicyQuery<Address>& query, StatementHandler* handler) const {
  return std::get<Classifier<Address>>(classifiers_->by_family).find_match(query, handler);
}

template <typename Address>
bool Policy::drops_before_tracking(const PolicyQuery<Address>& query) const {
  return pre_tracking_classifiers_ &&
         !std::get<Classifier<Address>>(pre_tracking_classifiers_->by_family)
              .find_match(query, nullptr)
              .is_accepted;
}

template bool Policy::drops_before_tracking(const PolicyQuery<Ipv4Address>&) const;
template bool Policy::drops_before_tracking(const PolicyQuery<Ipv6Address>&) const;
template PolicyMatch Policy::evaluate(const PolicyQuery<Ipv4Address>&, StatementHandler*) const;
template PolicyMatch Policy::evaluate(const PolicyQuery<Ipv6Address>&, StatementHandler*) const;

std::size_t Policy::get_rule_line(std::uint32_t rule_index) const {
  return rule_sources_.at(rule_index).line;
}

std::string_view Policy::get_rule_file(std::uint32_t rule_index) const {
  return files_[rule_sources_.at(rule_index).file_index];
}

std::string_view Policy::get_rule_text(std::uint32_t rule_index) const {
  const RuleSource& source = rule_sources_.at(rule_index);
  return std::string_view(rule_texts_).substr(source.text_offset, source.text_length);
}

unsigned Policy::get_side(const DevicePath& path) const { return path_split_->get_side(path); }

bool Policy::has_same_sides(const Policy& other) const {
  return has_sides() && other.has_sides() ? *path_split_ == *other.path_split_
                                          : has_sides() == other.has_sides();
}

bool Policy::distinguishes_paths(bool is_ipv6, const DevicePath& left,
                                 const DevicePath& right) const {
  const auto& [ipv4, ipv6] = classifiers_->by_family;
  return is_ipv6 ? ipv6.distinguishes_paths(left, right) : ipv4.distinguishes_paths(left, right);
}

std::size_t Policy::get_classifier_bytes() const { return classifiers_->byte_count; }

void Policy::prefetch_classifier() const {
  constexpr std::size_t kMaxPrefetchedBytes = std::size_t{2} << 20U;
  if (get_classifier_bytes() > kMaxPrefetchedBytes) {
    return;
  }
  for (const std::span range : classifiers_->memory) {
    prefetch_bytes(range.data(), range.size());
  }
}

std::shared_ptr<const Policy> compile_policy(std::string_view text, const StoredSets& sets) {
  return std::make_shared<const Policy>(policy::parse_ruleset(text, sets));
}

struct policy::ParsedText {
  ParsedText(std::string_view source_text, StoredSets stored_sets)
      : text(source_text), sets(std::move(stored_sets)) {}

  std::string text;
  StoredSets sets;
  Ruleset ruleset = parse_ruleset(text, sets);
};

PolicyChange compile_policy_change(const PolicyChange& previous, std::string_view text,
                                   const StoredSets& sets) {
  constexpr std::size_t kMinRuleCountRatio = 4;
  PolicyChange change;
  change.source = std::make_shared<const policy::ParsedText>(text, sets);
  const Ruleset& ruleset = change.source->ruleset;
  change.policy = std::make_shared<const Policy>(ruleset);
  if (!previous.source) {
    return change;
  }
  std::optional<Ruleset> filter;
  if (text == previous.source->text && change.policy->has_same_sides(*previous.policy)) {
    filter = policy::make_element_filter(previous.source->sets, sets);
  }
  change.retains_matches = filter.has_value();
  if (!filter) {
    filter = make_retention_filter(previous.source->ruleset, ruleset);
  }
  try {
    if (change.retains_matches ||
        filter->rules.size() * kMinRuleCountRatio <= ruleset.rules.size()) {
      change.retention_filter = std::make_shared<const Policy>(*filter);
    }
  } catch (const PolicyError&) {
    // The sets of two policies together can exceed the memory limit of one.
  }
  return change;
}

std::string_view get_example_policy_text() {
  return
#include "example_policy.inc"
      ;
}

}  // namespace flowring
