#include "controller/admin/admin_operation.h"

#include <algorithm>
#include <map>
#include <utility>

#include <fmt/core.h>

#include "controller/admin/policy_rollout.h"
#include "controller/admin/upgrade_finalization.h"
#include "controller/membership/failure_domains.h"
#include "controller/membership/record_limits.h"
#include "controller/membership/removal_check.h"

namespace flowring {
namespace {

using Mode = RemoveCardsCommand::Mode;
using Completion = std::optional<AdminResult>;

Completion complete_if(bool is_complete) {
  return is_complete ? Completion(std::in_place) : std::nullopt;
}

const Member& get_card(CardId card_id, const ClusterState& state) {
  const Member* member = state.find_card(card_id);
  if (member == nullptr) {
    throw std::invalid_argument(fmt::format("card {} is not a member of the cluster", card_id));
  }
  return *member;
}

/// Returns the newest incarnations of the cards of `host`. A forced removal also covers the host's
/// controller. It spares a replacement with the same name: the running members that joined after
/// all the silent ones.
std::set<NodeId> select_host_nodes(const std::string& host, bool is_forced,
                                   const ControllerContext& context, TimePoint now) {
  const ClusterState& state = context.state;
  std::set<NodeId> nodes;
  std::set<NodeId> later_nodes;
  for (const Member& member : state.get_members()) {
    if (member.address.host != host || state.find_card(member.card_id) != &member ||
        (!is_forced && member.role == MemberRole::kController)) {
      continue;
    }
    later_nodes.insert(member.node_id);
    if (is_forced && member.node_id != context.config.member.node_id &&
        !context.peers.is_heard(member.node_id, now)) {
      nodes.merge(later_nodes);
    }
  }
  return nodes.empty() ? later_nodes : nodes;
}

template <typename Command>
bool is_in_named_domain(const Member& member, const Command& command) {
  return !command.failure_domain.empty() && member.get_failure_domain() == command.failure_domain;
}

/// Returns the newest incarnations of the cards that `command` names.
template <typename Command>
std::set<NodeId> select_nodes(const Command& command, bool is_forced,
                              const ControllerContext& context, TimePoint now) {
  std::set<std::string> domain_hosts;
  for (const Member& member : context.state.get_members()) {
    if (is_in_named_domain(member, command)) {
      domain_hosts.insert(member.address.host);
    }
  }
  std::set<NodeId> nodes;
  for (const std::string& host : domain_hosts) {
    nodes.merge(select_host_nodes(host, is_forced, context, now));
  }
  if (!command.failure_domain.empty() && nodes.empty()) {
    throw std::invalid_argument(
        fmt::format("failure domain '{}' has no card in the cluster", command.failure_domain));
  }
  if (!command.host.empty()) {
    std::set<NodeId> host_nodes = select_host_nodes(command.host, is_forced, context, now);
    if (host_nodes.empty()) {
      throw std::invalid_argument(
          fmt::format("host '{}' has no card in the cluster", command.host));
    }
    nodes.merge(host_nodes);
  }
  for (const CardId card_id : command.card_ids) {
    nodes.insert(get_card(card_id, context.state).node_id);
  }
  return nodes;
}

/// Returns the newest incarnations of the members that `command` names, without any check.
template <typename Command>
std::vector<const Member*> list_named_members(const Command& command, const ClusterState& state) {
  std::vector<const Member*> members;
  for (const Member& member : state.get_members()) {
    if (state.find_card(member.card_id) == &member &&
        ((!command.host.empty() && member.address.host == command.host) ||
         is_in_named_domain(member, command) ||
         std::ranges::count(command.card_ids, member.card_id) != 0)) {
      members.push_back(&member);
    }
  }
  return members;
}

/// Applies `update` to each of `nodes` that is a member.
template <typename Updater>
void update_members(const std::set<NodeId>& nodes, EntryBuilder& builder, Updater update) {
  for (const NodeId node : nodes) {
    if (const Member* member = builder.get_members().find_member(node)) {
      Member updated_member = *member;
      update(updated_member);
      if (updated_member != *member) {
        builder.update_member(std::move(updated_member));
      }
    }
  }
}

template <typename Command>
class OperationBase : public AdminOperation {
 public:
  OperationBase(Command command, const ControllerContext& context)
      : command_(std::move(command)), context_(context), state_(context.state) {}

  void handle_commit(RingVersion commit_version) override { commit_version_ = commit_version; }

 protected:
  /// Completes when the cluster is balanced, with what has moved since `first_version`. Unless
  /// `nodes`, the command's cards, is empty, it does not wait for the failovers of other cards.
  Completion poll_balance(RingVersion first_version, const std::set<NodeId>& nodes) {
    const Rebalancer& rebalancer = context_.rebalancer;
    if (nodes.empty() || !rebalancer.has_only_failover_moves(nodes)) {
      move_end_version_.reset();
    } else if (!move_end_version_) {
      move_end_version_ = state_.get_version();
    }
    const std::optional<RingVersion> version =
        rebalancer.is_rebalancing() ? move_end_version_ : state_.get_version();
    if (!version || !has_heartbeats_from(*version, context_)) {
      return std::nullopt;
    }
    AdminResult result;
    result.rebalance = rebalancer.summarize_rebalance(first_version);
    return result;
  }

  Command command_;
  const ControllerContext& context_;
  const ClusterState& state_;
  RingVersion commit_version_ = 0;

 private:
  std::optional<RingVersion> move_end_version_;
};

class LoadPolicyOperation : public OperationBase<LoadPolicyCommand> {
 public:
  using OperationBase::OperationBase;

  std::optional<CommandScope> get_scope() const override { return CommandScope::kPolicy; }

  // The controller activates a staged policy by itself, so that a new leader does too.
  bool add_changes(EntryBuilder& builder, TimePoint now) override {
    context_.chunk_keeper.keep_pending_sets(sets_);
    const VersionedPolicy& policy = state_.get_latest_policy();
    return (*policy.text == command_.text && policy.sets == *sets_) || stage_policy(builder, now);
  }

  void handle_commit(RingVersion /*commit_version*/) override {
    policy_version_ = state_.get_active_policy().version;
    activation_version_ = state_.get_version();
  }

  Completion poll_completion(TimePoint now) override {
    const bool is_enforced = is_version_enforced(activation_version_, context_);
    if (!is_enforced && outage_timer_.poll_expiry(state_, now)) {
      throw std::invalid_argument(
          "the policy is active, but unreachable cards may still use the old one: " +
          describe_outage(context_));
    }
    return complete_if(is_enforced && is_policy_compiled(policy_version_, context_));
  }

 private:
  bool stage_policy(EntryBuilder& builder, TimePoint now) const {
    if (command_.base_version != 0 && command_.base_version != state_.get_latest_policy().version) {
      throw std::invalid_argument("another command has changed the policy");
    }
    if (context_.chunk_keeper.are_stored(*sets_)) {
      builder.stage_policy(command_.text, *sets_, command_.base_version != 0);
      return true;
    }
    if (const auto failure = context_.chunk_keeper.find_lasting_failure(now)) {
      throw std::invalid_argument("cannot store the policy's large sets: " + *failure);
    }
    return false;
  }

  const std::shared_ptr<const StoredSets> sets_ = std::make_shared<StoredSets>(command_.sets);
  OutageTimer outage_timer_;
  RingVersion policy_version_ = 0;
  RingVersion activation_version_ = 0;
};

class SetSettingsOperation : public OperationBase<SetSettingsCommand> {
 public:
  using OperationBase::OperationBase;

  std::optional<CommandScope> get_scope() const override { return CommandScope::kSettings; }

  bool add_changes(EntryBuilder& builder, TimePoint /*now*/) override {
    check_settings_are_active(command_.values, state_.get_protocol_version());
    const Settings settings = apply_setting_values(
        state_.get_settings(), command_.only_raises
                                   ? select_higher_values(state_.get_settings(), command_.values)
                                   : command_.values);
    if (settings != state_.get_settings()) {
      builder.set_settings(settings);
    }
    return true;
  }

  Completion poll_completion(TimePoint /*now*/) override {
    return complete_if(command_.only_raises || has_heartbeats_from(commit_version_, context_));
  }
};

class SetExporterOperation : public OperationBase<SetExporterCommand> {
 public:
  using OperationBase::OperationBase;

  std::optional<CommandScope> get_scope() const override { return CommandScope::kSettings; }

  bool add_changes(EntryBuilder& builder, TimePoint /*now*/) override {
    FlowExporters exporters = state_.get_flow_exporters();
    if (command_.is_registered) {
      exporters.try_emplace(command_.name, builder.get_version());
    } else if (exporters.erase(command_.name) == 0) {
      throw std::invalid_argument(fmt::format(
          "no exporter has the name '{}'; `flowring export list` shows them", command_.name));
    }
    if (exporters.size() > kMaxExporterCount) {
      throw std::invalid_argument(fmt::format(
          "the cluster already has {} exporter names: remove one with `flowring export forget`",
          kMaxExporterCount));
    }
    if (exporters != state_.get_flow_exporters()) {
      builder.set_flow_exporters(std::move(exporters));
    }
    return true;
  }

  Completion poll_completion(TimePoint /*now*/) override {
    const FlowExporters& exporters = state_.get_flow_exporters();
    AdminResult result;
    result.exporter_id = exporters.contains(command_.name) ? exporters.at(command_.name) : 0;
    const RingVersion version = result.exporter_id != 0 ? result.exporter_id : commit_version_;
    return has_heartbeats_from(version, context_) ? Completion(result) : std::nullopt;
  }
};

class SetCapacityOperation : public OperationBase<SetCapacityCommand> {
 public:
  using OperationBase::OperationBase;

  std::optional<CommandScope> get_scope() const override { return CommandScope::kCards; }

  bool add_changes(EntryBuilder& builder, TimePoint /*now*/) override {
    add_capacity_change(command_.capacity, command_.memory_bytes_by_host, command_.features,
                        context_.peers, builder);
    return true;
  }

  Completion poll_completion(TimePoint /*now*/) override {
    return complete_if(has_heartbeats_from(commit_version_, context_));
  }
};

class SetApiTokenOperation : public OperationBase<SetApiTokenCommand> {
 public:
  using OperationBase::OperationBase;

  std::optional<CommandScope> get_scope() const override { return CommandScope::kSettings; }

  bool add_changes(EntryBuilder& builder, TimePoint /*now*/) override {
    ApiTokens tokens = state_.get_api_tokens();
    if (!command_.api_token) {
      if (tokens.erase(command_.name) == 0) {
        throw std::invalid_argument(fmt::format("no token has name={}", command_.name));
      }
    } else if (const auto other = std::ranges::find_if(tokens,
                                                       [&](const auto& item) {
                                                         return item.first == command_.name ||
                                                                item.second.digest ==
                                                                    command_.api_token->digest;
                                                       });
               other != tokens.end()) {
      throw std::invalid_argument(
          fmt::format("token {} has that name or digest: revoke it first", other->first));
    } else if (tokens.size() == kMaxApiTokenCount) {
      throw std::invalid_argument(fmt::format("at most {} tokens can exist", kMaxApiTokenCount));
    } else {
      tokens.emplace(command_.name, *command_.api_token);
    }
    builder.set_api_tokens(std::move(tokens));
    return true;
  }

  Completion poll_completion(TimePoint /*now*/) override {
    return complete_if(std::ranges::all_of(state_.get_members(), [&](const Member& member) {
      return member.role != MemberRole::kController || !member.is_reachable() ||
             member.node_id == context_.config.member.node_id ||
             context_.peers.get_record(member.node_id).heartbeat_version >= commit_version_;
    }));
  }
};

class RemoveCardsOperation : public OperationBase<RemoveCardsCommand> {
 public:
  using OperationBase::OperationBase;

  std::optional<CommandScope> get_scope() const override { return CommandScope::kCards; }

  bool add_changes(EntryBuilder& builder, TimePoint now) override {
    if (!start_time_ || !is_forced()) {
      nodes_ = select_nodes(command_, is_forced(), context_, now);
      if (!is_forced()) {
        check_controllers();
        check_removal(nodes_, command_.mode, state_, context_.peers);
      }
      start_time_ = now;
    }
    if (is_forced() && !has_verified_silence(now)) {
      return false;
    }
    update_members(nodes_, builder, [&](Member& member) {
      member.is_leaving = member.is_leaving || removes_members();
      if (member.state != MemberState::kDead && is_forced()) {
        member.state = MemberState::kDead;
        member.failure_reason = "an operator removed it by force";
      } else if (member.state != MemberState::kDead) {
        member.state = MemberState::kDraining;
      }
      member.is_drained_by_operator |= command_.mode == Mode::kDrain;
    });
    return true;
  }

  void handle_commit(RingVersion commit_version) override {
    commit_version_ = commit_version;
    nodes_.clear();
    for (const Member* member : list_named_members(command_, state_)) {
      const bool is_affected =
          is_forced() ? member->state == MemberState::kDead && member->is_leaving
                      : !removes_members() || (member->role != MemberRole::kController &&
                                               member->joined_version < commit_version);
      if (is_affected) {
        nodes_.insert(member->node_id);
        card_ids_[member->node_id] = member->card_id;
      }
    }
  }

  Completion poll_completion(TimePoint now) override {
    for (const NodeId node : nodes_) {
      // The caller will stop the card, so an incarnation that has joined meanwhile counts too.
      const Member* member =
          is_forced() ? state_.find_member(node) : state_.find_card(card_ids_.at(node));
      if (member == nullptr || (member->role == MemberRole::kController && !removes_members())) {
        continue;
      }
      // A poll does not follow every entry, so a resumed card may already be draining again.
      if (removes_members() ? !member->is_leaving : member->state == MemberState::kActive) {
        throw std::invalid_argument(
            fmt::format("another command resumed or restarted {}", format_member_name(*member)));
      }
      if (removes_members() ||
          (member->state == MemberState::kDraining &&
           !context_.membership.is_drained(*member, context_.rebalancer.get_summary(), now))) {
        return std::nullopt;
      }
    }
    return poll_balance(commit_version_, nodes_);
  }

  std::set<NodeId> list_stopped_nodes(TimePoint now) const override {
    return is_forced() && !start_time_ ? select_nodes(command_, true, context_, now)
                                       : std::set<NodeId>{};
  }

 private:
  bool is_forced() const { return command_.mode == Mode::kForce; }
  bool removes_members() const { return is_forced() || command_.mode == Mode::kRemove; }

  void check_controllers() const {
    for (const NodeId node : nodes_) {
      const Member& member = *state_.find_member(node);
      if (member.role == MemberRole::kController && member.state != MemberState::kDead &&
          command_.mode != Mode::kRestart) {
        throw std::invalid_argument(fmt::format(
            "{} cannot be drained: stop it, then remove it by force", format_member_name(member)));
      }
    }
  }

  /// A card that is confirmed dead while it runs could give wrong verdicts, so listen for it first.
  bool has_verified_silence(TimePoint now) const {
    const Duration interval = state_.get_settings().heartbeat_interval;
    bool has_live_member = false;
    for (const NodeId node : nodes_) {
      if (state_.is_confirmed_dead(node)) {
        continue;
      }
      if (node == context_.config.member.node_id ||
          context_.peers.get_record(node).last_message_time > *start_time_ + interval) {
        throw std::invalid_argument(
            fmt::format("{} is still running: stop it before a forced removal",
                        format_member_name(*state_.find_member(node))));
      }
      has_live_member = true;
    }
    return !has_live_member || now >= *start_time_ + 3 * interval;
  }

  std::optional<TimePoint> start_time_;
  std::set<NodeId> nodes_;
  std::map<NodeId, CardId> card_ids_;
};

class ResumeCardsOperation : public OperationBase<ResumeCardsCommand> {
 public:
  using OperationBase::OperationBase;

  std::optional<CommandScope> get_scope() const override { return CommandScope::kCards; }

  bool add_changes(EntryBuilder& builder, TimePoint now) override {
    const std::set<NodeId> nodes = select_nodes(command_, false, context_, now);
    update_members(nodes, builder, [](Member& member) {
      if (member.state == MemberState::kDraining) {
        member.state = MemberState::kActive;
        member.is_leaving = false;
      }
      member.is_drained_by_operator = false;
    });
    return true;
  }

  void handle_commit(RingVersion commit_version) override {
    commit_version_ = commit_version;
    for (const Member* member : list_named_members(command_, state_)) {
      nodes_.insert(member->node_id);
    }
  }

  Completion poll_completion(TimePoint /*now*/) override {
    return poll_balance(commit_version_, nodes_);
  }

 private:
  std::set<NodeId> nodes_;
};

class SetWeightOperation : public OperationBase<SetWeightCommand> {
 public:
  using OperationBase::OperationBase;

  std::optional<CommandScope> get_scope() const override { return CommandScope::kCards; }

  bool add_changes(EntryBuilder& builder, TimePoint /*now*/) override {
    const Member& card = get_card(command_.card_id, state_);
    if (card.role != MemberRole::kServiceCard) {
      throw std::invalid_argument(
          fmt::format("{} has no weight: it is not a service card", format_member_name(card)));
    }
    if (card.weight != command_.weight) {
      check_weight_change(card.node_id, command_.weight, state_, context_.peers);
    }
    update_members({card.node_id}, builder,
                   [&](Member& member) { member.weight = command_.weight; });
    return true;
  }

  void handle_commit(RingVersion commit_version) override {
    commit_version_ = commit_version;
    if (const Member* card = state_.find_card(command_.card_id)) {
      nodes_ = {card->node_id};
    }
  }

  Completion poll_completion(TimePoint /*now*/) override {
    return poll_balance(commit_version_, nodes_);
  }

 private:
  std::set<NodeId> nodes_;
};

class SetFailureDomainOperation : public OperationBase<SetFailureDomainCommand> {
 public:
  using OperationBase::OperationBase;

  std::optional<CommandScope> get_scope() const override { return CommandScope::kCards; }

  bool add_changes(EntryBuilder& builder, TimePoint /*now*/) override {
    check_failure_domain(command_.failure_domain);
    if (list_host_nodes().empty()) {
      throw std::invalid_argument(
          fmt::format("host '{}' has no member in the cluster", command_.host));
    }
    for (Member& member :
         relabel_host(command_.host, command_.failure_domain, builder.get_members())) {
      builder.update_member(std::move(member));
    }
    return true;
  }

  Completion poll_completion(TimePoint /*now*/) override {
    return poll_balance(commit_version_, list_host_nodes());
  }

 private:
  std::set<NodeId> list_host_nodes() const {
    std::set<NodeId> nodes;
    for (const Member& member : state_.get_members()) {
      if (member.address.host == command_.host) {
        nodes.insert(member.node_id);
      }
    }
    return nodes;
  }
};

class WaitUntilBalancedOperation : public OperationBase<WaitUntilBalancedCommand> {
 public:
  using OperationBase::OperationBase;

  std::optional<CommandScope> get_scope() const override { return std::nullopt; }
  bool add_changes(EntryBuilder& /*builder*/, TimePoint /*now*/) override { return true; }

  Completion poll_completion(TimePoint now) override {
    std::optional<RingVersion> first_join_version;
    std::set<NodeId> nodes;
    for (const CardId card_id : command_.card_ids) {
      const Member* member = state_.find_card(card_id);
      if (member == nullptr || !has_final_state(*member, now)) {
        return std::nullopt;
      }
      nodes.insert(member->node_id);
      first_join_version =
          std::min(first_join_version.value_or(member->joined_version), member->joined_version);
    }
    if (!is_policy_compiled(state_.get_active_policy().version, context_)) {
      return std::nullopt;
    }
    return poll_balance(first_join_version.value_or(0), nodes);
  }

 private:
  bool has_final_state(const Member& member, TimePoint now) const {
    return member.is_drained_by_operator
               ? context_.membership.is_drained(member, context_.rebalancer.get_summary(), now)
               : member.is_available();
  }
};

class AllocateCardIdsOperation : public OperationBase<AllocateCardIdsCommand> {
 public:
  using OperationBase::OperationBase;

  std::optional<CommandScope> get_scope() const override { return CommandScope::kCardIds; }

  bool add_changes(EntryBuilder& builder, TimePoint now) override {
    // An earlier append may still take effect, so the range changes only once the log has taken it.
    if (first_id_ <= state_.get_highest_card_id()) {
      first_id_ =
          find_unused_card_ids(context_.config, state_, context_.peers, command_.count, now);
    }
    builder.reserve_card_ids(first_id_ + command_.count - 1);
    return true;
  }

  Completion poll_completion(TimePoint /*now*/) override {
    AdminResult result;
    result.first_card_id = first_id_;
    return result;
  }

 private:
  CardId first_id_ = 0;
};

class ReadBarrierOperation : public OperationBase<ReadBarrierCommand> {
 public:
  using OperationBase::OperationBase;

  std::optional<CommandScope> get_scope() const override { return std::nullopt; }
  bool add_changes(EntryBuilder& /*builder*/, TimePoint /*now*/) override { return true; }

  Completion poll_completion(TimePoint /*now*/) override {
    return complete_if(context_.store.is_confirmed(request_number_));
  }

 private:
  const std::uint64_t request_number_ = context_.store.request_confirmation();
};

struct OperationFactory {
  using Result = std::unique_ptr<AdminOperation>;

  const ControllerContext& context;

  Result operator()(GetStatusCommand /*command*/) const { return nullptr; }
  Result operator()(FinalizeUpgradeCommand command) const {
    return make_finalization(command, context);
  }
  Result operator()(LoadPolicyCommand command) const {
    return std::make_unique<LoadPolicyOperation>(std::move(command), context);
  }
  Result operator()(SetSettingsCommand command) const {
    return std::make_unique<SetSettingsOperation>(std::move(command), context);
  }
  Result operator()(SetExporterCommand command) const {
    return std::make_unique<SetExporterOperation>(std::move(command), context);
  }
  Result operator()(SetCapacityCommand command) const {
    return std::make_unique<SetCapacityOperation>(std::move(command), context);
  }
  Result operator()(SetApiTokenCommand command) const {
    return std::make_unique<SetApiTokenOperation>(std::move(command), context);
  }
  Result operator()(RemoveCardsCommand command) const {
    return std::make_unique<RemoveCardsOperation>(std::move(command), context);
  }
  Result operator()(ResumeCardsCommand command) const {
    return std::make_unique<ResumeCardsOperation>(std::move(command), context);
  }
  Result operator()(SetWeightCommand command) const {
    return std::make_unique<SetWeightOperation>(command, context);
  }
  Result operator()(SetFailureDomainCommand command) const {
    return std::make_unique<SetFailureDomainOperation>(std::move(command), context);
  }
  Result operator()(AllocateCardIdsCommand command) const {
    return std::make_unique<AllocateCardIdsOperation>(command, context);
  }
  Result operator()(ReadBarrierCommand command) const {
    return std::make_unique<ReadBarrierOperation>(command, context);
  }
  Result operator()(WaitUntilBalancedCommand command) const {
    return std::make_unique<WaitUntilBalancedOperation>(std::move(command), context);
  }
};

}  // namespace

bool has_heartbeats_from(RingVersion version, const ControllerContext& context) {
  const std::vector<Member>& members = context.state.get_members();
  return std::all_of(members.begin(), members.end(), [&](const Member& member) {
    return member.role == MemberRole::kController || !member.is_reachable() ||
           context.peers.get_record(member.node_id).heartbeat_version >= version;
  });
}

std::unique_ptr<AdminOperation> make_admin_operation(AdminCommand command,
                                                     const ControllerContext& context) {
  return std::visit(OperationFactory{context}, std::move(command));
}

}  // namespace flowring
