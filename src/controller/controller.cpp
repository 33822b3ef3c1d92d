#include "controller/controller.h"

#include <algorithm>
#include <utility>

#include <fmt/core.h>

#include "cluster/chunk_replicator.h"
#include "cluster/log_codec.h"
#include "cluster/pickup_timer.h"
#include "controller/admin/admin_queue.h"
#include "controller/admin/event_reporter.h"
#include "controller/admin/policy_rollout.h"
#include "controller/admin/status_poller.h"
#include "controller/failure/failure_detector.h"
#include "controller/failure/message_forwarding.h"
#include "controller/log/cluster_start.h"
#include "controller/log/device_path_requests.h"
#include "controller/log/election.h"
#include "controller/log/id_reservations.h"
#include "controller/membership/embedded_membership.h"
#include "controller/membership/failure_domains.h"
#include "controller/membership/record_limits.h"

namespace flowring {
namespace {

using namespace std::chrono_literals;

/// Every entry briefly holds messages on every link (rule 1), so entries other than failovers are
/// spaced by this interval, plus a term per member.
constexpr Duration kMinEntryInterval = 5ms;
constexpr Duration kEntryIntervalPerMember = 50us;
/// An entry also costs about 2 ms of a core that a card may need. From this many connections on,
/// copying limits a rebalance, so the interval is 2 times as long, or 12 times during a repair.
constexpr std::uint64_t kLargeTableConnectionCount = 4'000'000;

ControllerConfig validate_config(ControllerConfig config) {
  if (config.initial_service_card_count < 2) {
    throw std::invalid_argument(fmt::format("initial_service_card_count={} must be at least 2",
                                            config.initial_service_card_count));
  }
  config.member.role = MemberRole::kController;
  return config;
}

}  // namespace

/// Routes input to the controller's parts, and combines their decisions into entries.
class Controller::Implementation {
 public:
  Implementation(const ControllerConfig& config, MessageSink& sink, Listener& listener)
      : config_(validate_config(config)), sink_(sink), listener_(listener) {
    if (config_.policy_override) {
      override_sets_ = std::make_shared<StoredSets>(config_.policy_override->sets);
      chunk_keeper_.keep_pending_sets(override_sets_);
    }
  }

  const ClusterState& get_state() const { return state_; }
  const ChunkCache& get_chunk_cache() const { return chunk_cache_; }
  bool is_leader() const { return state_.get_leader() == config_.member.node_id; }

  bool is_started() const { return start_guard_.is_started(); }
  StartStatus get_start_status(TimePoint now) const { return start_guard_.get_status(now); }
  std::string describe_store_problem(TimePoint now) const { return store_.describe_problem(now); }

  void record_exit_statement(const ExitStatement& statement) {
    start_guard_.record_exit_statement(statement);
    request_paced_decision();
  }

  void handle_messages(std::span<const InboundMessage> messages, TimePoint now) {
    const ControlChannel::ForeignHandler handle_foreign_message =
        [&](const proto::ControlMessage& message) {
          second_cluster_detector_.record_foreign_card(message.heartbeat().service_card_host(),
                                                       now);
        };
    for (const InboundMessage& segment : messages) {
      if (forward_message(segment, state_, sink_)) {
        continue;
      }
      if (auto message = channel_.receive_segment(segment, handle_foreign_message)) {
        handle_control_message(segment.sender, *message, now);
      }
    }
  }

  void handle_peer_event(const PeerEvent& event) {
    if (event.kind != PeerEvent::Kind::kDiscovered) {
      replicator_.forget_peer(event.peer);
    }
    if (event.kind == PeerEvent::Kind::kExited) {
      peers_.record_exit(event.peer);
      request_immediate_decision();
    }
    session_.handle_peer_event(event);
  }

  void handle_store_result(const StoreResult& result, TimePoint now) {
    if (result.kind > StoreRequest::Kind::kSaveSnapshot) {
      chunk_keeper_.handle_result(result, now);
      return;
    }
    if (result.kind == StoreRequest::Kind::kAppend) {
      has_untransmitted_entry_ = true;
      rebalancer_.handle_append_result(result.outcome == StoreResult::Outcome::kSuccess);
      id_reservations_.handle_append_result(result.outcome == StoreResult::Outcome::kSuccess);
    }
    store_.handle_result(result, now);
    request_immediate_decision();
  }

  void handle_plan_result(PlanResult result) {
    ring_manager_.handle_plan_result(std::move(result));
    request_paced_decision();
  }

  void submit_admin_command(AdminCommandId id, AdminCommand command, TimePoint now,
                            std::string api_token_name) {
    const auto* removal = std::get_if<RemoveCardsCommand>(&command);
    if (has_other_leader()) {
      listener_.handle_admin_result(make_redirect_result(id, get_leader_card_id()));
    } else if (std::holds_alternative<GetStatusCommand>(command)) {
      status_poller_.submit_command(id);
    } else if (removal != nullptr && removal->mode == RemoveCardsCommand::Mode::kForce &&
               config_.rejoins_running_cluster && !context_.is_started()) {
      AdminResult result = remove_before_start(*removal, now);
      result.id = id;
      listener_.handle_admin_result(std::move(result));
    } else if (const auto* allocation = std::get_if<AllocateCardIdsCommand>(&command);
               allocation != nullptr && !context_.is_started()) {
      id_reservations_.submit_command(id, allocation->count);
      request_paced_decision();
    } else {
      admin_queue_.submit_command(id, std::move(command), std::move(api_token_name));
      request_paced_decision();
    }
  }

  void cancel_admin_command(AdminCommandId id) {
    status_poller_.cancel_command(id);
    admin_queue_.cancel_command(id);
    id_reservations_.cancel_command(id);
  }

  TimePoint process_timeouts(TimePoint now) {
    if (failure_detector_ && now > wake_time_) {
      failure_detector_->handle_own_stall(now - wake_time_, now);
    }
    // The transport sends a new entry at the end of the cycle. The decisions that follow it take
    // tens of milliseconds with 1,000 cards, so they wait for the next cycle.
    const bool defers_decisions = std::exchange(has_untransmitted_entry_, false);
    if (!defers_decisions && now >= decision_time_) {
      make_decisions(now);
    }
    // So does a status, which would combine the new members with the old rebalancing progress.
    const TimePoint status_time = defers_decisions ? now : status_poller_.process_timeouts(now);
    const TimePoint probe_time =
        failure_detector_ ? failure_detector_->process_timeouts(now) : TimePoint::max();
    // The channel is last, because the others may queue output.
    wake_time_ = std::max(
        now, std::min({decision_time_, store_.process_timeouts(now), process_session_timeouts(now),
                       replicator_.process_timeouts(now), status_time, probe_time,
                       chunk_keeper_.process_timeouts(get_chunk_role(), now),
                       chunk_replicator_.process_timeouts(now), channel_.process_timeouts(now)}));
    return wake_time_;
  }

 private:
  bool has_other_leader() const { return !is_leader() && !session_.is_seeking_leader(); }
  CardId get_leader_card_id() const { return state_.find_member(state_.get_leader())->card_id; }
  void request_immediate_decision() { decision_time_ = TimePoint::min(); }
  void request_paced_decision() { decision_time_ = std::min(decision_time_, paced_entry_time_); }

  /// A controller that joined before it had read the store would get a snapshot without events.
  TimePoint process_session_timeouts(TimePoint now) {
    return store_.is_first_read_pending() ? TimePoint::max() : session_.process_timeouts(now);
  }

  /// The start drops every earlier member, so the removal only confirms that these have exited.
  AdminResult remove_before_start(const RemoveCardsCommand& removal, TimePoint now) {
    AdminResult result;
    if (start_guard_.get_status(now).phase == StartPhase::kListening || !store_.has_read_store()) {
      result.outcome = AdminResult::Outcome::kNotLeader;
      result.error_message = "this controller does not know yet whether the cluster is running";
      return result;
    }
    if (!start_guard_.decides_start()) {
      result.outcome = AdminResult::Outcome::kNotLeader;
      result.error_message = "only the first host's controller starts the cluster";
      return result;
    }
    try {
      start_guard_.record_removal(make_admin_operation(removal, context_)->list_stopped_nodes(now));
    } catch (const std::invalid_argument& error) {
      result.outcome = AdminResult::Outcome::kRefused;
      result.error_message = error.what();
    }
    return result;
  }

  ChunkKeeper::Role get_chunk_role() const {
    if (has_other_leader() || !store_.has_read_store()) {
      return ChunkKeeper::Role::kFollower;
    }
    return is_leader() ? ChunkKeeper::Role::kLeader : ChunkKeeper::Role::kCandidate;
  }

  /// A client outlives `down`, so its log may be that of a cluster that the operator has given up.
  /// It may supply later entries of this log's start, but never another start.
  bool has_foreign_client_log(const proto::ControlMessage& message) const {
    return message.is_from_embedded_card() && message.ring_version() > state_.get_version() &&
           message.start_generation() != state_.get_start_generation();
  }

  void handle_control_message(NodeId sender, proto::ControlMessage& message, TimePoint now) {
    if (start_guard_.is_misdirected(message.heartbeat()) ||
        (config_.rejoins_running_cluster && !start_guard_.was_removed(sender) &&
         second_cluster_detector_.intercept_earlier_start(sender, message, now))) {
      return;
    }
    if (has_foreign_client_log(message)) {
      if (message.has_heartbeat() && is_leader()) {
        send_heartbeat_reply(sender, "this card's log is that of another start", now);
      }
      return;
    }
    try {
      peers_.record_message(sender, message, now);
    } catch (const LogError& error) {
      send_heartbeat_reply(sender, fmt::format("the join request is invalid: {}", error.what()),
                           now);
      return;
    }
    if (store_.has_read_store()) {
      replicator_.note_peer_version(sender, message.ring_version(), now);
    }
    session_.handle_message(sender, message, now);
    replicator_.handle_message(sender, message, now);
    chunk_replicator_.handle_message(sender, message, now);
    if (failure_detector_) {
      failure_detector_->handle_message(sender, message, now);
    }
    if (message.has_heartbeat()) {
      send_heartbeat_reply(sender, find_removal_reason(sender, message, now), now);
      if (message.heartbeat().is_seeking_leader() || state_.get_staged_policy().version != 0) {
        request_paced_decision();
      }
    } else if (message.has_failure_report()) {
      handle_failure_report(message.failure_report());
    } else if (message.probe_reply().has_statistics()) {
      status_poller_.handle_probe_reply(sender, message.probe_reply());
    } else if (message.has_partition_report() && is_leader()) {
      rebalancer_.get_report_queue().add_report(sender, message.ring_version(),
                                                std::move(*message.mutable_partition_report()));
      request_paced_decision();
    } else if (message.has_device_path_request() && is_leader()) {
      device_path_requests_.add_request(message.device_path_request());
      request_paced_decision();
    }
  }

  std::string find_removal_reason(NodeId sender, const proto::ControlMessage& heartbeat,
                                  TimePoint now) const {
    if (const std::optional<Member>& joiner = peers_.get_record(sender).join_request;
        joiner && !context_.is_started()) {
      const ProtocolVersion version = select_start_protocol_version(config_, state_);
      if (!joiner->protocols.contains(version) && start_guard_.allows_start(now)) {
        return format_protocol_mismatch(version, joiner->protocols);
      }
    }
    if (!is_leader() || heartbeat.ring_version() > state_.get_version()) {
      return {};
    }
    if (const PeerRecord& record = peers_.get_record(sender); record.join_request) {
      return membership_.find_join_refusal(record);
    }
    if (state_.is_confirmed_dead(sender)) {
      return format_removal_reason(state_.find_member(sender));
    }
    const std::optional<std::uint64_t> hash =
        replicator_.find_history_hash(heartbeat.ring_version());
    if (hash && *hash != heartbeat.heartbeat().history_hash()) {
      return fmt::format("this card's log differs from the cluster's at ring_version={}",
                         heartbeat.ring_version());
    }
    return {};
  }

  bool is_service_card_without_state(NodeId peer) const {
    const PeerRecord& record = peers_.get_record(peer);
    const Member* member = record.join_request ? &*record.join_request : state_.find_member(peer);
    return record.ring_version == 0 && member != nullptr &&
           member->role == MemberRole::kServiceCard;
  }

  void send_heartbeat_reply(NodeId peer, std::string removal_reason, TimePoint now) {
    proto::ControlMessage message;
    proto::HeartbeatReply& reply = *message.mutable_heartbeat_reply();
    // A leader without a store lets the cards turn to another controller.
    reply.set_is_leader(is_leader() && store_.permits_leadership(now));
    // This makes a new card fetch a snapshot, and only the leader knows whether one is on its way.
    // Without a leader the card must fetch from here, because it needs the log to elect one.
    reply.set_is_member(!state_.is_confirmed_dead(peer) && !has_other_leader());
    reply.set_removal_reason(std::move(removal_reason));
    if (!has_other_leader() && is_service_card_without_state(peer)) {
      StoredSets sets = get_start_sets(config_, state_);
      if (context_.is_started()) {
        sets = state_.get_active_policy().sets;
        std::ranges::copy(state_.get_staged_policy().sets, std::back_inserter(sets));
      }
      *reply.mutable_policy_sets() = encode_stored_sets(sets);
    }
    if (!channel_.is_blocked(peer)) {
      channel_.send_message(peer, message);
    }
  }

  void handle_failure_report(const proto::FailureReport& report) {
    for (const NodeId node : report.exited_nodes()) {
      peers_.record_exit(node);
    }
    if (!report.backlogs().empty() && is_leader()) {
      request_paced_decision();
    } else if (is_leader()) {
      request_immediate_decision();
    }
  }

  void handle_state_change(const StateChange& change, TimePoint now) {
    if (context_.is_started()) {
      start_guard_.handle_cluster_start();
      override_sets_.reset();
    }
    if (change.has_policy_change) {
      chunk_cache_.handle_policy_change();
    }
    if (change.has_member_change) {
      peers_.handle_member_change();
      membership_.handle_member_change(now);
      record_limit_keeper_.handle_member_change();
      rebalancer_.get_report_queue().handle_member_change();
    }
    rebalancer_.handle_state_change(change);
    session_.handle_state_change(change);
    election_.handle_state_change(now);
    event_reporter_.handle_state_change(change, !store_.has_read_store());
    if (!is_leader()) {
      failure_detector_.reset();
    } else if (!failure_detector_) {
      failure_detector_.emplace(config_.member.node_id, state_, peers_, channel_,
                                config_.read_process_state, now);
    }
    request_immediate_decision();
  }

  void make_decisions(TimePoint now) {
    for (const NodeId node : peers_.remove_expired_records(now)) {
      replicator_.forget_peer(node);
      sink_.remove_peer(node);
    }
    if (!context_.is_started()) {
      start_guard_.detect_running_cluster(now);
    }
    if (context_.is_started()) {
      override_sets_.reset();
      id_reservations_.reject_commands();
      rebalancer_.update_progress(now);
      event_reporter_.handle_rebalance_progress(rebalancer_.is_degraded(),
                                                rebalancer_.is_rebalancing());
    }
    const bool allows_paced_entry = now >= paced_entry_time_ && store_.is_ready();
    // A process with a later version has entries that this controller must fetch first.
    if (store_.is_ready() && !peers_.has_newer_peer(now)) {
      propose_entry(allows_paced_entry, now);
    }
    if (has_other_leader()) {
      admin_queue_.redirect_commands(get_leader_card_id());
    } else if (is_leader() && store_.is_ready()) {
      admin_queue_.finish_complete_commands(now);
    }
    schedule_decision(allows_paced_entry, now);
  }

  Duration compute_entry_interval() const {
    const int large_table_factor = rebalancer_.is_degraded() ? 12 : 2;
    return kMinEntryInterval *
               (peers_.count_connections() < kLargeTableConnectionCount ? 1 : large_table_factor) +
           kEntryIntervalPerMember * std::ssize(state_.get_members());
  }

  void schedule_decision(bool allowed_paced_entry, TimePoint now) {
    if (allowed_paced_entry) {
      paced_entry_time_ = now + compute_entry_interval();
    }
    decision_time_ = now + state_.get_settings().heartbeat_interval / 2;
    // While the store is busy, its result triggers the next decision.
    if (store_.is_ready() &&
        (!allowed_paced_entry || !admin_queue_.is_empty() || rebalancer_.has_deferred_step(now))) {
      request_paced_decision();
    }
    if (failure_detector_) {
      decision_time_ = std::min(decision_time_, failure_detector_->get_next_deadline(now));
    }
  }

  void propose_entry(bool allows_paced_entry, TimePoint now) {
    EntryBuilder builder(state_, config_.member.node_id);
    bool is_failover = false;
    if (!context_.is_started()) {
      if (start_guard_.allows_start(now) && !id_reservations_.add_entry(builder, now)) {
        add_cluster_start(config_, start_guard_, state_, peers_, ring_manager_, builder, now);
      }
    } else if (!is_leader()) {
      add_takeover(builder, now);
    } else {
      failure_detector_->handle_rebalance_progress(rebalancer_.is_degraded(),
                                                   rebalancer_.is_rebalancing());
      failure_detector_->update_members(builder, now);
      // An owner without a replica refuses new connections, whereas without a repair they wait.
      if (!membership_.is_awaiting_restart(builder.get_members(), now)) {
        rebalancer_.add_failover_steps(builder);
      }
      // A failover's entry has nothing else, so that it is small and commits quickly.
      is_failover = !builder.is_empty();
      if (!is_failover && allows_paced_entry) {
        add_paced_changes(builder, now);
      }
    }
    if (store_.is_store_behind() &&
        (is_leader() ? election_.hears_quorum(now) : !builder.is_empty())) {
      store_.save_snapshot(now);
    }
    // A read may only have missed the newest entries, so the append is tried in any case.
    if (!builder.is_empty() && (allows_paced_entry || !store_.is_store_behind())) {
      const EntryAnnotation annotation{config_.read_unix_time_ms(), rebalancer_.get_progress()};
      store_.append_entry(builder.serialize_entry(annotation), is_failover, now);
    }
  }

  /// The store may be a backup from before a finalization, so the controller keeps running.
  bool check_protocol_support() {
    const ProtocolVersion version = state_.get_protocol_version();
    const bool is_supported = config_.member.protocols.contains(version);
    if (!is_supported && std::exchange(reported_protocol_version_, version) != version) {
      listener_.handle_event({ControllerEvent::Severity::kError,
                              format_protocol_mismatch(version, config_.member.protocols)});
    }
    return is_supported;
  }

  void add_takeover(EntryBuilder& builder, TimePoint now) {
    const Member* self = state_.find_member(config_.member.node_id);
    const Member* predecessor = state_.find_card(config_.member.card_id);
    if (!check_protocol_support() || (self != nullptr && self->state == MemberState::kDead) ||
        (predecessor != nullptr && predecessor->role != MemberRole::kController) ||
        !election_.should_take_over(admin_queue_.list_stopped_nodes(now), now)) {
      return;
    }
    Member member = make_member(config_.member);
    if (self != nullptr) {
      member.joined_version = self->joined_version;
      member.failure_domain = self->failure_domain;
    }
    for (Member& update : list_join_updates(std::move(member), builder.get_members())) {
      builder.update_member(std::move(update));
    }
  }

  void add_pickup_end(EntryBuilder& builder, TimePoint now) {
    const Settings& settings = state_.get_settings();
    if (now >= pickup_timer_.update_end_time(settings, now) &&
        settings.tcp_pickup_duration != Duration::zero() && builder.is_empty()) {
      Settings new_settings = settings;
      new_settings.tcp_pickup_duration = {};
      builder.set_settings(new_settings);
    }
  }

  void add_paced_changes(EntryBuilder& builder, TimePoint now) {
    admin_queue_.add_changes(builder, now);
    const bool awaits_sweeps = policy_activator_.add_activation(builder, now);
    device_path_requests_.add_changes(builder);
    add_pickup_end(builder, now);
    membership_.admit_joiners(builder, now);
    record_limit_keeper_.add_changes(builder, rebalancer_.is_rebalancing());
    membership_.remove_unused_members(rebalancer_.get_summary(), builder, now);
    // The sweep of a degraded partition can wait for a card that never returns. And
    // `flowring down` fails if its drain makes no progress.
    const bool allows_moves =
        !awaits_sweeps || rebalancer_.is_degraded() || membership_.has_draining_member();
    rebalancer_.add_planned_steps(builder, allows_moves, now);
    embedded_membership_.add_changes(builder, !admin_queue_.is_empty(), now);
  }

  const ControllerConfig config_;
  MessageSink& sink_;
  Listener& listener_;

  ClusterState state_{config_.member.protocols};
  ControlChannel channel_{sink_, state_};
  LogReplicator replicator_{
      config_.member.node_id, state_, sink_, channel_,
      [this](const StateChange& change, TimePoint now) { handle_state_change(change, now); }};
  /// Makes this controller a member like any other while it does not lead.
  ControllerSession session_{config_.member, state_, sink_, channel_, [](CardStatistics&) {}};
  EventHistory event_history_{state_};
  StoreSession store_{config_, state_, replicator_, event_history_, listener_};
  ChunkCache chunk_cache_{state_};
  ChunkReplicator chunk_replicator_{config_.member.node_id, state_, chunk_cache_, channel_};
  ChunkKeeper chunk_keeper_{state_, chunk_cache_, store_, listener_};
  /// Kept in the store until the cluster has started.
  std::shared_ptr<const StoredSets> override_sets_;
  PeerRecordTable peers_{state_};
  SecondClusterDetector second_cluster_detector_{state_, listener_};
  StartGuard start_guard_{config_, state_, peers_, store_, second_cluster_detector_, listener_};
  IdReservations id_reservations_{config_, state_, peers_, listener_};
  Election election_{config_.member, state_, peers_};
  Membership membership_{state_, peers_};
  RecordLimitKeeper record_limit_keeper_;
  EmbeddedMembership embedded_membership_{state_, peers_};
  RingManager ring_manager_{state_, listener_};
  Rebalancer rebalancer_{state_, peers_, ring_manager_};
  /// Present while this controller leads.
  std::optional<FailureDetector> failure_detector_;
  const ControllerContext context_{
      config_,        state_,        peers_, membership_,  rebalancer_,
      event_history_, chunk_keeper_, store_, start_guard_, second_cluster_detector_};
  PolicyActivator policy_activator_{context_};
  PickupTimer pickup_timer_;
  AdminQueue admin_queue_{context_, listener_};
  StatusPoller status_poller_{context_, failure_detector_, session_, store_, channel_, listener_};
  EventReporter event_reporter_{state_, event_history_, listener_};
  DevicePathRequests device_path_requests_;

  bool has_untransmitted_entry_ = false;
  ProtocolVersion reported_protocol_version_ = 0;
  TimePoint decision_time_ = TimePoint::min();
  /// The earliest time for an entry that is not a failover.
  TimePoint paced_entry_time_ = TimePoint::min();
  /// The last result of process_timeouts(). A much later call reveals a stall.
  TimePoint wake_time_ = TimePoint::max();
};

Controller::Controller(const ControllerConfig& config, MessageSink& sink, Listener& listener)
    : implementation_(std::make_unique<Implementation>(config, sink, listener)) {}

Controller::~Controller() = default;

void Controller::handle_messages(std::span<const InboundMessage> messages, TimePoint now) {
  implementation_->handle_messages(messages, now);
}

void Controller::handle_peer_event(const PeerEvent& event, TimePoint /*now*/) {
  implementation_->handle_peer_event(event);
}

TimePoint Controller::process_timeouts(TimePoint now) {
  return implementation_->process_timeouts(now);
}

void Controller::handle_store_result(const StoreResult& result, TimePoint now) {
  implementation_->handle_store_result(result, now);
}

void Controller::handle_plan_result(PlanResult result, TimePoint /*now*/) {
  implementation_->handle_plan_result(std::move(result));
}

void Controller::submit_admin_command(AdminCommandId id, AdminCommand command, TimePoint now,
                                      std::string api_token_name) {
  implementation_->submit_admin_command(id, std::move(command), now, std::move(api_token_name));
}

void Controller::cancel_admin_command(AdminCommandId id) {
  implementation_->cancel_admin_command(id);
}

const ClusterState& Controller::get_state() const { return implementation_->get_state(); }

void Controller::record_exit_statement(const ExitStatement& statement) {
  implementation_->record_exit_statement(statement);
}

std::string Controller::describe_store_problem(TimePoint now) const {
  return implementation_->describe_store_problem(now);
}

const ChunkCache& Controller::get_chunk_cache() const { return implementation_->get_chunk_cache(); }

StartStatus Controller::get_start_status(TimePoint now) const {
  return implementation_->get_start_status(now);
}

bool Controller::is_started() const { return implementation_->is_started(); }

bool Controller::is_leader() const { return implementation_->is_leader(); }

}  // namespace flowring
