#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/device_path.h"
#include "flowring/descriptor.h"
#include "policy/policy_error.h"
#include "policy/statement.h"
#include "policy/stored_set.h"

namespace flowring {

/// The value of `ct state`.
enum class TrackingState : std::uint8_t { kNew, kEstablished, kRelated, kInvalid, kUntracked };

/// The fields of one packet that a rule can match.
template <typename Address>
struct PolicyQuery {
  Address source_address{};
  Address destination_address{};
  std::uint16_t source_port = 0;
  std::uint16_t destination_port = 0;
  std::uint16_t zone = 0;
  std::uint8_t protocol = 0;
  std::uint8_t icmp_type = 0;
  std::uint8_t icmp_code = 0;
  /// If false, no port, ICMP type or ICMP code expression matches, negated or not.
  bool has_transport_header = true;
  TrackingState state = TrackingState::kNew;
  /// With a null `device_path`: bit N is set if the path may be on side N.
  std::uint8_t side_mask = 0;
  const DevicePath* device_path = &kUnnamedDevicePath;
};

struct PolicyMatch {
  bool is_accepted;
  /// The deciding rule, or Policy::get_rule_count() for a chain's default verdict.
  std::uint32_t rule_index;

  bool operator==(const PolicyMatch&) const = default;
};

/// A `counter name` statement.
struct CounterUse {
  /// `FAMILY NAME`
  std::string table;
  std::string name;
  std::uint32_t rule_index;
};

namespace policy {
struct Ruleset;
struct ParsedText;
class PathSplit;
}  // namespace policy

/// A compiled nftables policy. Immutable, so any number of threads may share one.
class Policy {
 public:
  explicit Policy(const policy::Ruleset& ruleset);
  ~Policy();

  /// Passes the limits and logs that the packet reaches to `handler`. Without one, nothing is
  /// logged and no limit denies: the query is accepted if any outcome of its limits would accept
  /// it. That suits a saved connection. Does not allocate. Defined for Ipv4Address and Ipv6Address.
  template <typename Address>
  PolicyMatch evaluate(const PolicyQuery<Address>& query,
                       StatementHandler* handler = nullptr) const;

  /// True if a chain on the hook prerouting drops the packet before it can change its record.
  template <typename Address>
  bool drops_before_tracking(const PolicyQuery<Address>& query) const;
  /// Returns null unless the rule, which may be the default, is a `reject`.
  const RejectReply* find_reject_reply(std::uint32_t rule_index) const {
    return rule_index < reject_replies_.size() && reject_replies_[rule_index]
               ? &*reject_replies_[rule_index]
               : nullptr;
  }

  const std::vector<Limit>& get_limits() const { return limits_; }
  const std::vector<LogStatement>& get_logs() const { return logs_; }

  std::uint32_t get_rule_count() const { return static_cast<std::uint32_t>(rule_sources_.size()); }
  /// `rule_index` must be less than get_rule_count().
  std::size_t get_rule_line(std::uint32_t rule_index) const;
  /// The path of an included file, or empty for the main file.
  std::string_view get_rule_file(std::uint32_t rule_index) const;
  std::string_view get_rule_text(std::uint32_t rule_index) const;
  const std::vector<CounterUse>& get_counter_uses() const { return counter_uses_; }

  /// The first rule, or the default, that accepts every established packet that reaches it.
  std::optional<std::uint32_t> get_established_rule_index() const {
    return established_rule_index_;
  }
  /// False if evaluate() accepts every query whose state is kEstablished.
  bool can_drop_established() const { return can_drop_established_; }
  /// False if get_established_rule_index() decides every query whose state is kEstablished.
  bool filters_established() const { return filters_established_; }

  /// The result of evaluate() for every query whose state is kInvalid, if a single rule gives it
  /// and no such query reaches a limit or a log.
  const std::optional<PolicyMatch>& get_invalid_match() const { return invalid_match_; }
  /// False if evaluate() drops every query whose state is kInvalid.
  bool can_accept_invalid() const { return can_accept_invalid_; }

  /// True if the established rule decides the established packets of `query`'s tuple on every
  /// device path, or on every path of `side`.
  template <typename Address>
  bool reaches_established_rule(PolicyQuery<Address> query,
                                std::optional<unsigned> side = {}) const {
    query.state = TrackingState::kEstablished;
    query.device_path = nullptr;
    query.side_mask = side ? 1U << *side : 3;
    return !filters_established_ ||
           (established_rule_index_ &&
            evaluate(query) == PolicyMatch{true, *established_rule_index_});
  }

  /// True if a rule ahead of the established rule tests a device. That test divides the paths into
  /// the sides 0 and 1, such as the outside and the inside for a rule against spoofed sources.
  bool has_sides() const { return path_split_ != nullptr; }
  /// Requires has_sides().
  unsigned get_side(const DevicePath& path) const;
  bool has_same_sides(const Policy& other) const;

  /// False if every rule matches the same packets on both device paths.
  bool distinguishes_paths(bool is_ipv6, const DevicePath& left, const DevicePath& right) const;

  /// Valid constructs whose effect the author may not expect, for display to the operator.
  const std::vector<PolicyMessage>& get_warnings() const { return warnings_; }
  /// The heap memory of the lookup structures, without that of large sets.
  std::size_t get_classifier_bytes() const;
  /// Loads them into the cache, unless they are far too large for it. That is several times as fast
  /// as the dependent cache misses of a long series of evaluate() calls.
  void prefetch_classifier() const;
  /// True if evaluate() is short, and its structures stay in the cache of a card under load.
  bool is_small() const { return is_small_; }

 private:
  struct Classifiers;
  struct RuleSource {
    std::uint32_t file_index;
    std::uint32_t line;
    std::uint32_t text_offset;
    std::uint32_t text_length;
  };

  std::unique_ptr<const policy::PathSplit> path_split_;
  std::unique_ptr<const Classifiers> classifiers_;
  /// Null without such rules.
  std::unique_ptr<const Classifiers> pre_tracking_classifiers_;
  std::vector<std::optional<RejectReply>> reject_replies_;
  std::optional<std::uint32_t> established_rule_index_;
  std::optional<PolicyMatch> invalid_match_;
  bool can_accept_invalid_ = true;
  bool can_drop_established_ = false;
  bool filters_established_ = true;
  bool is_small_ = false;
  std::vector<RuleSource> rule_sources_;
  std::string rule_texts_;
  std::vector<std::string> files_;
  std::vector<CounterUse> counter_uses_;
  std::vector<Limit> limits_;
  std::vector<LogStatement> logs_;
  std::vector<PolicyMessage> warnings_;
};

/// Compiles the nftables subset of docs/policy.md. Throws PolicyError. The result depends only on
/// the arguments: no file, name service or clock is read.
std::shared_ptr<const Policy> compile_policy(std::string_view text, const StoredSets& sets = {});

struct PolicyChange {
  std::shared_ptr<const Policy> policy;
  /// If it and the previous policy accept a query, so does `policy`. It is nullptr unless it is
  /// much smaller than `policy`.
  std::shared_ptr<const Policy> retention_filter;
  /// If so, the same rule decides in both policies what the filter accepts, in any state and in
  /// both directions, and the policies have the same sides.
  bool retains_matches = false;
  /// Saves the next change from parsing this text again.
  std::shared_ptr<const policy::ParsedText> source;
};

/// As compile_policy(), for a `text` that replaces `previous`, which is empty for a first policy.
PolicyChange compile_policy_change(const PolicyChange& previous, std::string_view text,
                                   const StoredSets& sets = {});

/// The text of examples/mobile_core.nft, the policy of a cluster started without one.
std::string_view get_example_policy_text();

}  // namespace flowring
