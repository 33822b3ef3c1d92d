#include "admin/monitoring/cluster_sample.h"

#include <algorithm>

#include "base/utf8.h"
#include "controller/placement/assignment_summary.h"
#include "policy/policy.h"

namespace flowring {
namespace {

constexpr std::size_t kMaxRuleTextBytes = 120;
constexpr std::uint32_t kMaxSegmentCount = 1024;

RingSegment::Health get_health(const Assignment& assignment, const MemberTable& members) {
  if (is_unreachable(assignment, members)) return RingSegment::Health::kUnreachable;
  if (is_degraded(assignment, members)) return RingSegment::Health::kDegraded;
  return assignment.replicas.size() > 1 || assignment.transfer_source != kNoNode
             ? RingSegment::Health::kMoving
             : RingSegment::Health::kReplicated;
}

}  // namespace

std::vector<RuleDescription> describe_rules(const PolicySource& source) {
  const std::shared_ptr<const Policy> policy = compile_policy(source.text, source.sets);
  std::vector<RuleDescription> rules;
  for (std::uint32_t index = 0; index < policy->get_rule_count(); ++index) {
    const std::string_view text = policy->get_rule_text(index);
    rules.push_back({policy->get_rule_line(index),
                     replace_invalid_utf8(text.substr(0, kMaxRuleTextBytes)) +
                         (text.size() > kMaxRuleTextBytes ? "..." : ""),
                     std::string(policy->get_rule_file(index))});
  }
  for (const CounterUse& use : policy->get_counter_uses()) {
    rules[use.rule_index].counter_uses.push_back(use);
  }
  rules.push_back({0, "chain default"});
  return rules;
}

std::vector<RingSegment> summarize_ring(const ClusterState& state, const MemberTable& members) {
  const std::uint32_t partition_count = state.get_partition_count();
  const std::uint32_t segment_count = std::min(partition_count, kMaxSegmentCount);
  std::vector<RingSegment> segments(segment_count);
  for (std::uint32_t index = 0; index < segment_count; ++index) {
    RingSegment& segment = segments[index];
    const PartitionRange range{index * partition_count / segment_count,
                               (index + 1) * partition_count / segment_count};
    if (const Member* owner = state.find_member(state.get_assignment(range.begin).owner.holder)) {
      segment.owner = owner->card_id;
    }
    state.get_assignments().visit_range(
        range, [&](PartitionRange /*run*/, const Assignment& assignment) {
          segment.health = std::max(segment.health, get_health(assignment, members));
        });
  }
  return segments;
}

}  // namespace flowring
