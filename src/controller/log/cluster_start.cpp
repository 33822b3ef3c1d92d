#include "controller/log/cluster_start.h"

#include <algorithm>
#include <utility>

#include <fmt/format.h>

#include "controller/membership/failure_domains.h"
#include "controller/membership/record_limits.h"
#include "controller/placement/target_map.h"

namespace flowring {
namespace {

MemberTable collect_members(const ControllerConfig& config, const ClusterState& state,
                            const PeerRecordTable& peers, TimePoint now) {
  MemberTable members;
  members.update_member(make_member(config.member));
  for (const PeerRecord* joiner : peers.list_joiners(now)) {
    if (joiner->join_request->card_id != config.member.card_id &&
        joiner->join_request->protocols.contains(select_start_protocol_version(config, state)) &&
        joiner->is_ready_to_join(get_start_sets(config, state))) {
      for (Member& update : list_join_updates(*joiner->join_request, members)) {
        members.update_member(std::move(update));
      }
    }
  }
  return members;
}

Settings raise_settings_for_joiners(Settings settings, const PeerRecordTable& peers,
                                    TimePoint now) {
  for (const PeerRecord* joiner : peers.list_joiners(now)) {
    try {
      settings = apply_setting_values(settings,
                                      select_higher_values(settings, joiner->min_start_settings));
    } catch (const std::invalid_argument&) {
      // Values that conflict with the operator's settings must not prevent the start.
    }
  }
  return settings;
}

}  // namespace

CardId find_unused_card_ids(const ControllerConfig& config, const ClusterState& state,
                            const PeerRecordTable& peers, std::uint32_t count, TimePoint now) {
  CardId first_id = std::max(state.get_highest_card_id() + 1, config.first_allocated_id);
  for (const PeerRecord* joiner : peers.list_joiners(now)) {
    first_id = std::max(first_id, joiner->join_request->card_id + 1);
  }
  if (first_id + count > kFirstEmbeddedCardId) {
    throw std::invalid_argument(
        fmt::format("count={} ids from first_id={} would exceed the highest card id, {}", count,
                    first_id, kFirstEmbeddedCardId - 1));
  }
  return first_id;
}

const StoredSets& get_start_sets(const ControllerConfig& config, const ClusterState& state) {
  return config.policy_override ? config.policy_override->sets : state.get_active_policy().sets;
}

ProtocolVersion select_start_protocol_version(const ControllerConfig& config,
                                              const ClusterState& state) {
  const ProtocolRange protocols = config.member.protocols;
  return state.has_table() ? std::max(state.get_protocol_version(), protocols.min) : protocols.max;
}

void add_cluster_start(const ControllerConfig& config, const StartGuard& guard,
                       const ClusterState& state, const PeerRecordTable& peers,
                       RingManager& ring_manager, EntryBuilder& builder, TimePoint now) {
  const MemberTable members = collect_members(config, state, peers, now);
  std::vector<RingCard> cards;
  for (const Member& card : list_service_cards(members)) {
    cards.push_back(make_ring_card(card));
  }
  if (cards.size() < guard.count_required_cards()) {
    return;
  }
  const bool is_first_start = !state.has_table();
  const std::uint32_t partition_count =
      state.get_version() == 0 ? config.partition_count : state.get_partition_count();
  Settings settings = is_first_start ? config.initial_settings : state.get_settings();
  if (!is_first_start) {
    settings.tcp_pickup_duration = {};  // A stored pickup would begin again, in full.
  }
  const ProtocolVersion protocol_version = select_start_protocol_version(config, state);
  if (!config.setting_overrides.empty()) {
    check_settings_are_active(config.setting_overrides, protocol_version);
    settings = apply_setting_values(settings, config.setting_overrides);
  }
  settings = raise_settings_for_joiners(settings, peers, now);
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

  builder.start_cluster(config.start_generation, partition_count, get_first_controller_id(config));
  builder.activate_protocol_version(protocol_version);
  for (const Member& member : members.get_members()) {
    builder.update_member(member);
  }
  for (const TargetRun& run : targets.get_runs()) {
    builder.add_step({StepKind::kAssign, run.range, run.owner, run.replica});
  }
  builder.set_tokens(plan->tokens, plan->input_hash);
  builder.set_settings(settings);
  add_start_capacity(state.get_capacity(), config.capacity, config.replaces_capacity, builder);
  if (is_first_start || config.policy_override) {
    auto [text, sets] = config.policy_override.value_or(PolicySource{config.initial_policy_text});
    builder.stage_policy(std::move(text), std::move(sets));
    builder.activate_policy();
  }
}

}  // namespace flowring
