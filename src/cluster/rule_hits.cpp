#include "cluster/rule_hits.h"

#include <algorithm>
#include <utility>

#include "cluster/control.pb.h"
#include "policy/policy_source.h"

namespace flowring {

proto::RuleHits RuleHitEncoder::encode_increments(RingVersion policy_version,
                                                  std::span<const std::uint64_t> hit_counts) {
  if (std::exchange(policy_version_, policy_version) != policy_version) {
    reported_counts_.clear();
  }
  reported_counts_.resize(hit_counts.size());
  proto::RuleHits report;
  report.set_policy_version(policy_version);
  std::uint32_t previous_index = 0;
  for (std::uint32_t index = 0; index < hit_counts.size(); ++index) {
    if (hit_counts[index] > reported_counts_[index]) {
      report.add_index_deltas(index - std::exchange(previous_index, index));
      report.add_increments(hit_counts[index] - reported_counts_[index]);
      reported_counts_[index] = hit_counts[index];
    }
  }
  return report;
}

void RuleHitTotals::add_increments(const proto::RuleHits& report) {
  if (report.policy_version() < policy_version_) {
    return;
  }
  if (std::exchange(policy_version_, report.policy_version()) != report.policy_version()) {
    hit_counts_.clear();
  }
  std::size_t rule_index = 0;
  const int item_count = std::min(report.index_deltas_size(), report.increments_size());
  for (int item_index = 0; item_index < item_count; ++item_index) {
    rule_index += report.index_deltas(item_index);
    if (rule_index >= hit_counts_.size()) {
      if (rule_index > kMaxPolicyBytes) {  // A rule takes at least one byte.
        return;
      }
      hit_counts_.resize(rule_index + 1);
    }
    hit_counts_[rule_index] += report.increments(item_index);
  }
}

std::vector<std::uint64_t> RuleHitTotals::get_hit_counts(RingVersion policy_version) const {
  return policy_version == policy_version_ ? hit_counts_ : std::vector<std::uint64_t>{};
}

}  // namespace flowring
