#pragma once

#include <algorithm>
#include <vector>

#include "cluster/inspection_messages.h"
#include "policy/policy.h"
#include "service/inspection/remaining_time.h"

namespace flowring {

/// `is_accepted` is the rule's verdict, which names a chain's default.
inline RuleSource describe_rule(const Policy& policy, std::uint32_t rule_index, bool is_accepted) {
  using Text = decltype(RuleSource::text);
  if (rule_index >= policy.get_rule_count()) {
    return {0, Text(is_accepted ? "policy accept" : "policy drop")};
  }
  return {static_cast<std::uint32_t>(policy.get_rule_line(rule_index)),
          Text(policy.get_rule_text(rule_index)), Text(policy.get_rule_file(rule_index))};
}

/// Decides `request` without storing the result. `entry` is its key's record, or is not live.
template <typename Address>
PacketTrace trace_request(const Request<Address>& request, const DevicePath& device_path,
                          const Partition& partition, const Entry<Address>& entry,
                          TrackerRules rules, TimePoint now) {
  // The packet's path need not be registered in the cluster.
  std::vector<DevicePath> device_paths = *rules.device_paths;
  const auto path_id = static_cast<DevicePathId>(std::ranges::find(device_paths, device_path) -
                                                 device_paths.begin());
  if (path_id == device_paths.size()) {
    device_paths.push_back(device_path);
  }
  rules.device_paths = &device_paths;

  const bool is_live = entry.value.is_live();
  const RecordValue value =
      is_live ? apply_timeout_history(partition, entry.key,
                                      partition.get_current_value(entry.value, now), rules, now)
              : RecordValue{};
  const Decision decision = decide_packet(request, is_live ? &value : nullptr, rules,
                                          to_tick_ms(now), {path_id, entry.device_path_id});
  PacketTrace trace{.rule = describe_rule(*rules.policy, decision.rule_index,
                                          get_action(decision.verdict) == Action::kAccept),
                    .verdict = decision.verdict};
  if (const std::optional<std::uint32_t> remaining_s =
          is_live ? find_remaining_s(partition, entry, rules, now) : std::nullopt) {
    trace.record = summarize_record(entry, *rules.timeouts);
    trace.record.timeout_s = *remaining_s;
    trace.admitting_rule = describe_rule(*rules.policy, find_admitting_rule(entry, rules), true);
  }
  if (decision.change == RecordChange::kNone) {
    trace.next_record = trace.record;
  } else if (decision.change != RecordChange::kDelete) {
    const Entry<Address> next_entry{request.key, decision.value};
    trace.next_record = summarize_record(next_entry, *rules.timeouts);
    trace.next_record.timeout_s = compute_remaining_s(next_entry, rules, now);
  }
  return trace;
}

}  // namespace flowring
