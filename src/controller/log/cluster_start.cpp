#include "controller/log/cluster_start.h"

#include <algorithm>
#include <utility>

#include <fmt/core.h>

#include "controller/placement/target_map.h"

namespace flowring {
namespace {

MemberTable collect_members(const ControllerConfig& config, const ClusterState& state,
                            const PeerRecordTable& peers, TimePoint now) {
  MemberTable members;
  members.update_member(make_member(config.member));
  for (const PeerRecord* joiner : peers.list_joiners(now)) {
    if (joiner->join_request->card_id != config.member.card_id &&
        joiner->is_ready_to_join(get_start_sets(config, state))) {
      members.update_member(*joiner->join_request);
    }
  }
  return members;
}

}  // namespace

void StartGuard::handle_cluster_start() {
  if (!std::exchange(has_cluster_started_, true)) {
    listener_.record_cluster_start();
  }
}

bool StartGuard::allows_start(TimePoint now) {
  if (!first_attempt_time_ && has_cluster_started_) {
    listener_.handle_event(
        {ControllerEvent::Severity::kWarning,
         fmt::format("the metadata store has lost the log of start_generation={}; waiting for a "
                     "card that has it. If every card has stopped, run `flowring down` and "
                     "`flowring up`, or raise start_generation",
                     config_.start_generation)});
  }
  first_attempt_time_ = first_attempt_time_.value_or(now);
  return !has_cluster_started_ && now >= *first_attempt_time_ + config_.start_delay;
}

const StoredSets& get_start_sets(const ControllerConfig& config, const ClusterState& state) {
  return config.policy_override ? config.policy_override->sets : state.get_active_policy().sets;
}

void add_cluster_start(const ControllerConfig& config, const ClusterState& state,
                       const PeerRecordTable& peers, RingManager& ring_manager,
                       EntryBuilder& builder, TimePoint now) {
  const MemberTable members = collect_members(config, state, peers, now);
  std::vector<RingCard> cards;
  for (const Member& card : list_service_cards(members)) {
    cards.push_back(make_ring_card(card));
  }
  if (cards.size() < config.initial_service_card_count) {
    return;
  }
  const bool is_first_start = state.get_version() == 0;
  const std::uint32_t partition_count =
      is_first_start ? config.partition_count : state.get_partition_count();
  Settings settings = is_first_start ? config.initial_settings : state.get_settings();
  if (!config.setting_overrides.empty()) {
    settings = apply_setting_values(settings, config.setting_overrides);
  }
  const PlanResult plan =
      ring_manager.take_initial_plan(std::move(cards), settings, partition_count);
  if (!plan) {
    return;
  }
  TargetMap targets;
  targets.update_targets(members, plan->tokens, partition_count);
  if (std::any_of(targets.get_runs().begin(), targets.get_runs().end(),
                  [](const TargetRun& run) { return run.replica == kNoNode; })) {
    return;  // The planned cards are gone.
  }

  builder.start_cluster(config.start_generation, partition_count);
  for (const Member& member : members.get_members()) {
    builder.update_member(member);
  }
  for (const TargetRun& run : targets.get_runs()) {
    builder.add_step({StepKind::kAssign, run.range, run.owner, run.replica});
  }
  builder.set_tokens(plan->tokens, plan->input_hash);
  builder.set_settings(settings);
  if (is_first_start || config.policy_override) {
    auto [text, sets] = config.policy_override.value_or(PolicySource{config.initial_policy_text});
    builder.stage_policy(std::move(text), std::move(sets));
    builder.activate_policy();
  }
}

}  // namespace flowring
