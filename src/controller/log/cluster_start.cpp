#include "controller/log/cluster_start.h"

#include <algorithm>
#include <utility>

#include <fmt/format.h>

#include "controller/placement/target_map.h"

namespace flowring {
namespace {

constexpr Duration kForeignCardTimeout = std::chrono::seconds(5);
/// Every service card that seeks a leader sends a heartbeat within this time.
constexpr Duration kEarlierStartListeningTime = std::chrono::seconds(2);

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

std::set<NodeId> list_holders(const ClusterState& state) {
  std::set<NodeId> holders;
  for (const auto& [range, assignment] : state.get_assignments().get_runs()) {
    holders.insert(assignment.owner.holder);
    for (const Copy& replica : assignment.replicas) {
      holders.insert(replica.holder);
    }
    for (const RetiredCopy& retired : assignment.retired_copies) {
      holders.insert(retired.copy.holder);
    }
    holders.insert(assignment.backup.holder);
  }
  return holders;
}

/// Returns whether a message from an earlier generation shows that the generation's table has
/// survived. A card that was failed over before the start also has records, but they are stale.
bool disproves_start(const ClusterState& state, NodeId sender,
                     const proto::ControlMessage& message) {
  const std::vector<EarlierStart>& starts = state.get_earlier_starts();
  if (starts.empty() || message.start_generation() < starts.front().generation) {
    return message.ring_version() > state.get_version();
  }
  const auto start =
      std::ranges::find(starts, message.start_generation(), &EarlierStart::generation);
  return start == starts.end() || message.ring_version() > start->last_version ||
         std::ranges::count(start->presumed_exits, sender) != 0;
}

}  // namespace

void StartGuard::handle_cluster_start() {
  if (!std::exchange(has_cluster_started_, true)) {
    listener_.record_cluster_start();
  }
}

bool StartGuard::is_started() const {
  return state_.get_version() != 0 && (state_.get_start_generation() >= config_.start_generation ||
                                       (config_.rejoins_running_cluster && has_cluster_started_));
}

StartPhase StartGuard::get_phase(TimePoint now) const {
  if (is_started()) {
    return StartPhase::kStarted;
  }
  // After a recorded start, only the log is missing.
  return has_cluster_started_ || now < listening_end_time_ || peers_.has_newer_peer(now)
             ? StartPhase::kListening
             : StartPhase::kWaiting;
}

std::size_t StartGuard::count_required_cards() const {
  const std::ptrdiff_t removed_count =
      std::ranges::count_if(state_.get_members(), [&](const Member& member) {
        return member.role == MemberRole::kServiceCard && removed_nodes_.contains(member.node_id);
      });
  return std::max<std::ptrdiff_t>(2, config_.initial_service_card_count - removed_count);
}

void StartGuard::detect_running_cluster(TimePoint now) {
  listening_end_time_ = std::min(listening_end_time_, now + config_.start_delay);
  const auto is_running = [&](const Member& member) {
    return member.state != MemberState::kDead && peers_.is_heard(member.node_id, now);
  };
  if (config_.rejoins_running_cluster && std::ranges::any_of(state_.get_members(), is_running)) {
    listener_.handle_event({ControllerEvent::Severity::kInfo,
                            fmt::format("continuing the cluster of start_generation={}",
                                        state_.get_start_generation())});
    handle_cluster_start();
  }
}

bool StartGuard::allows_start(TimePoint now) {
  if (has_cluster_started_) {
    report_refusal(
        fmt::format("the metadata store has lost the log of start_generation={}; waiting for a "
                    "card that has it. If every card has stopped, run `flowring down` and "
                    "`flowring up`, or raise start_generation",
                    config_.start_generation));
    return false;
  }
  const std::set<std::string> hosts =
      config_.rejoins_running_cluster ? list_unconfirmed_hosts(now) : std::set<std::string>{};
  if (now < listening_end_time_) {
    return false;
  }
  if (!hosts.empty()) {
    report_refusal(fmt::format(
        "the silent cards of {} may still hold connections; waiting for them. If a host is "
        "certainly off, run `flowring card remove --force --host NAME`",
        fmt::join(hosts, ", ")));
  }
  return decides_start() && hosts.empty() && !is_needed_by_foreign_cards(now);
}

bool StartGuard::decides_start() const {
  const std::vector<NodeAddress>& controllers = config_.member.controller_addresses;
  return !config_.rejoins_running_cluster || controllers.empty() ||
         controllers.front().ip_address == config_.member.address.ip_address;
}

void StartGuard::record_foreign_card(const std::string& host, TimePoint now) {
  if (!host.empty() && foreign_card_times_.insert_or_assign(host, now).second) {
    listener_.handle_event(
        {ControllerEvent::Severity::kError,
         fmt::format("service cards of an earlier cluster are still running on host {}", host)});
  }
}

// The start was a mistake if it followed an old log that lists no other host, or a firewall that
// imitated exits. A reply would tell the cards to exit, and their log must not replace this one.
bool StartGuard::intercept_earlier_start(NodeId sender, const proto::ControlMessage& message,
                                         TimePoint now) {
  if (message.ring_version() == 0 || message.start_generation() >= state_.get_start_generation() ||
      !config_.rejoins_running_cluster || removed_nodes_.contains(sender) ||
      state_.find_member(sender) != nullptr) {
    return false;
  }
  if (disproves_start(state_, sender, message)) {
    surviving_generations_.insert(message.start_generation());
  }
  if (surviving_generations_.contains(message.start_generation())) {
    record_foreign_card(message.heartbeat().service_card_host(), now);
  }
  if (std::exchange(last_earlier_message_time_, now) < now - kForeignCardTimeout) {
    first_earlier_message_time_ = now;
  }
  return now < first_earlier_message_time_ + kEarlierStartListeningTime ||
         !list_foreign_hosts(now).empty();
}

std::set<std::string> StartGuard::list_foreign_hosts(TimePoint now) const {
  std::set<std::string> hosts;
  for (const auto& [host, time] : foreign_card_times_) {
    if (now - time < kForeignCardTimeout) {
      hosts.insert(host);
    }
  }
  return hosts;
}

bool StartGuard::is_needed_by_foreign_cards(TimePoint now) const {
  const auto is_local = [&](const NodeAddress& address) {
    return address.ip_address == config_.member.address.ip_address;
  };
  return config_.rejoins_running_cluster && !list_foreign_hosts(now).empty() &&
         std::ranges::all_of(config_.member.controller_addresses, is_local);
}

bool StartGuard::is_superseded(TimePoint now) const {
  if (!is_needed_by_foreign_cards(now)) {
    return false;
  }
  if (!is_started()) {
    return get_phase(now) == StartPhase::kWaiting && list_unconfirmed_hosts(now).empty();
  }
  // The launcher could not keep an embedded card from opening a connection meanwhile.
  return state_.get_embedded_members().empty() &&
         std::ranges::all_of(state_.get_members(), [&](const Member& member) {
           const PeerRecord& record = peers_.get_record(member.node_id);
           const bool is_empty = record.heartbeat_version != 0 &&
                                 peers_.is_heard(member.node_id, now) &&
                                 record.statistics.owned_record_count == 0 &&
                                 record.statistics.replica_record_count == 0;
           return member.address.host == config_.member.address.host &&
                  (member.role != MemberRole::kServiceCard || member.state == MemberState::kDead ||
                   is_empty);
         });
}

std::vector<const Member*> StartGuard::list_unreplaced_holders(TimePoint now) const {
  const std::set<NodeId> holders = list_holders(state_);
  // Only one process can listen on a port.
  std::set<std::pair<std::string, std::uint16_t>> reused_endpoints{
      {config_.member.address.ip_address, config_.member.address.port}};
  for (const PeerRecord* joiner : peers_.list_joiners(now)) {
    const NodeAddress& address = joiner->join_request->address;
    reused_endpoints.emplace(address.ip_address, address.port);
  }
  std::vector<const Member*> members;
  for (const Member& member : state_.get_members()) {
    if (holders.contains(member.node_id) && member.state != MemberState::kDead &&
        !removed_nodes_.contains(member.node_id) &&
        !reused_endpoints.contains({member.address.ip_address, member.address.port})) {
      members.push_back(&member);
    }
  }
  return members;
}

std::set<std::string> StartGuard::list_unconfirmed_hosts(TimePoint now) const {
  std::set<std::string> hosts;
  for (const Member* member : list_unreplaced_holders(now)) {
    if (!config_.poll_exit(*member)) {
      hosts.insert(member->address.host);
    }
  }
  return hosts;
}

std::vector<NodeId> StartGuard::list_presumed_exits(TimePoint now) const {
  std::vector<NodeId> nodes;
  for (const Member* member : list_unreplaced_holders(now)) {
    if (config_.rejoins_running_cluster && member->address.host != config_.member.address.host) {
      nodes.push_back(member->node_id);
    }
  }
  return nodes;
}

void StartGuard::report_refusal(const std::string& message) {
  if (!std::exchange(has_reported_refusal_, true)) {
    listener_.handle_event({ControllerEvent::Severity::kWarning, message});
  }
}

const StoredSets& get_start_sets(const ControllerConfig& config, const ClusterState& state) {
  return config.policy_override ? config.policy_override->sets : state.get_active_policy().sets;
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
  const bool is_first_start = state.get_version() == 0;
  const std::uint32_t partition_count =
      is_first_start ? config.partition_count : state.get_partition_count();
  Settings settings = is_first_start ? config.initial_settings : state.get_settings();
  if (!is_first_start) {
    settings.tcp_pickup_duration = {};  // A stored pickup would begin again, in full.
  }
  if (!config.setting_overrides.empty()) {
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

  builder.start_cluster(config.start_generation, partition_count, guard.list_presumed_exits(now));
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
