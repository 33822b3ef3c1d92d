#include "service/service_card.h"

#include <algorithm>

#include "service/admission/random_source_reader.h"
#include "service/datapath/batch_processor.h"
#include "service/flow_log/interim_reporter.h"
#include "service/inspection/inspection_server.h"
#include "service/maintenance/expiry_sweeper.h"
#include "service/maintenance/table_resizer.h"
#include "service/partition/assignment_applier.h"
#include "service/policy/policy_sweeper.h"
#include "service/policy/replica_validator.h"
#include "service/replication/loopback_sink.h"
#include "service/replication/peer_monitor.h"
#include "service/replication/stream_receiver.h"
#include "service/scheduling/background_scheduler.h"

namespace flowring {
namespace {

constexpr Duration kBlockedOutputRetryInterval = std::chrono::microseconds(200);

MessageType get_message_type(const InboundMessage& message) {
  const auto* header = ByteReader(message.bytes).read_value<MessageHeader>();
  return header != nullptr ? header->type : MessageType{};
}

}  // namespace

/// Connects the components, and routes messages, events and time to them.
class ServiceCard::Implementation final : public MemberAgent::Listener {
 public:
  Implementation(const ServiceCardConfig& config, MessageSink& sink)
      : agent_(config.member, sink, *this),
        cpu_meter_(config.cpu_meter),
        loopback_(config.member.node_id, sink),
        store_(config.hash_key, config.member.record_limit, config.uses_background_threads),
        admission_(config.hash_key, state_.get_settings(), backlog_, RandomSourceReader(store_)),
        replies_(sink, state_),
        policy_(state_, agent_.get_chunk_cache(), store_, config.member.card_id,
                config.uses_background_threads, config.entry_scale),
        limiter_(config.member.node_id, config.hash_key, state_, store_, policy_.get_rules(),
                 loopback_),
        flow_log_(agent_, store_, peers_, connection_events_, config.read_unix_time_ms),
        copy_requester_(agent_, store_, peers_, backlog_.get_queue_delay(), config.entry_scale),
        copy_sender_(state_, store_, peers_, policy_.get_rules(), reporter_, flow_log_,
                     config.entry_scale),
        releaser_(state_, store_, peers_, replicator_, policy_.get_rules(), config.entry_scale) {
    if (config.uses_background_threads) {
      admission_.get_challenger().prefault_large_history(config.member.record_limit);
    }
  }

  void handle_messages(std::span<const InboundMessage> messages, TimePoint now) {
    prefetch_table_views(messages);
    while (!messages.empty()) {
      const std::size_t message_count = prefetch_stream_state(messages);
      for (const InboundMessage& message : messages.first(message_count)) {
        if (agent_.admit_message(message, now)) {
          dispatch_message(message, now);
        }
      }
      messages = messages.subspan(message_count);
    }
    process_requests(now);
  }

  void handle_held_message(const InboundMessage& message, TimePoint now) override {
    dispatch_message(message, now);
    process_requests(now);
  }

  void handle_peer_event(const PeerEvent& event, TimePoint now) {
    agent_.handle_peer_event(event, now);
    inspection_server_.handle_peer_event(event);
    ServicePeer* peer = peers_.find_peer(event.peer);
    if (peer != nullptr && event.kind == PeerEvent::Kind::kExited) {
      peer->has_exited = true;
    } else if (event.kind == PeerEvent::Kind::kReset) {
      handle_link_reset(event.peer);
    }
  }

  void handle_link_reset(NodeId peer) override { peers_.handle_link_reset(peer); }

  void handle_state_change(const StateChange& change, TimePoint now) override {
    store_.set_partition_count(state_.get_partition_count());
    store_.get_result_log().set_retention_ms(2 * state_.get_settings().max_hold /
                                             std::chrono::milliseconds(1));
    policy_.handle_state_change(now);
    policy_.poll_pickup(now);
    replica_validator_.handle_state_change();
    assignment_applier_.apply_change(change, now);
    flow_log_.handle_state_change(change);
    if (!change.partitions.empty()) {
      copy_requester_.update_spare_share();
      output_commit_.handle_assignment_change(state_);
      executor_.schedule_full_retry();
      executor_.redirect_fragments(change.partitions, now);
    }
    if (change.has_member_change) {
      peers_.remove_former_members();
      replies_.remove_dead_members();
      if (!peers_.has_session_fences(now)) {
        fenced_cards_.remove_dead_members();
      }
      if (const Member* self = state_.find_member(agent_.get_config().node_id)) {
        store_.set_record_limit(self->record_limit);
      }
      resizer_.handle_member_change(state_.get_members());
      admission_.update_capacity(state_.get_members(), state_.get_partition_count(),
                                 store_.get_table_context().get_entry_limit(), now);
    }
    limiter_.handle_state_change(change);
    ConnectionCounter& counter = limiter_.get_counter();
    connection_events_.set_next_observer(counter.is_enabled() ? &counter : nullptr);
  }

  TimePoint process_timeouts(TimePoint now) {
    backlog_.advance_time(now);
    peers_.set_refusal_state(backlog_.get_refusal_state());
    peers_.set_min_lease_duration(backlog_.get_min_lease_duration());
    sampler_.advance_time(now);
    flow_log_server_.advance_time(now);
    const RingVersion version = state_.get_version();
    const TimePoint deadline =
        agent_.is_joined() && !agent_.is_removed() ? finish_cycle(now) : TimePoint::max();
    const TimePoint agent_deadline = agent_.process_timeouts(now);
    return version == state_.get_version() ? std::min(deadline, agent_deadline) : now;
  }

  void fill_statistics(CardStatistics& statistics) override {
    statistics.owned_record_count = store_.get_owned_counts().live_count;
    statistics.replica_record_count = store_.get_replica_counts().live_count;
    statistics.table_bytes = store_.get_table_context().get_allocated_bytes();
    statistics.copied_record_count = copy_sender_.get_copied_record_count();
    statistics.network_entry_interval = releaser_.get_network_entry_interval();
    policy_sweeper_.fill_statistics(statistics);
    replies_.fill_statistics(statistics);
    backlog_.fill_statistics(statistics);
    sampler_.fill_statistics(store_, statistics);
    executor_.get_refusal_sampler().fill_statistics(statistics);
    limiter_.fill_statistics(statistics);
    admission_.get_challenger().fill_statistics(statistics);
    if (!statistics.is_detailed) {
      return;
    }
    reporter_.fill_statistics(statistics);
    flow_log_server_.fill_statistics(statistics);
    statistics.latency = peers_.get_replication_lag();
    statistics.rule_hit_counts = policy_.get_rule_hit_counts();
    statistics.counters.insert({
        {"expired_record_count",
         sweeper_.get_deleted_record_count() + policy_sweeper_.get_deleted_record_count()},
        {"orphan_fragment_count", executor_.get_fragment_table().get_orphan_count()},
        {"evicted_fragment_count", executor_.get_fragment_table().get_evicted_count()},
        {"flow_id_collision_count", executor_.get_collision_count()},
        {"stream_item_count", peers_.get_sent_item_count()},
        {"discarded_write_count", stream_receiver_.get_discarded_write_count()},
        {"background_time_us", scheduler_.get_used_time() / std::chrono::microseconds(1)},
        {"address_scan_partition_count",
         inspection_server_.get_address_scanner().get_scanned_partition_count()},
        {"rejected_message_count", rejected_message_count_},
    });
    statistics.gauges.insert({
        {"unconfirmed_record_count", store_.get_owned_counts().unconfirmed_count},
        {"unconfirmed_record_quota", admission_.get_quota(store_.get_owned_partition_count())},
        {"retired_copy_count", store_.get_retired_copy_count()},
        {"table_entry_count", store_.get_table_context().get_entry_count()},
        {"table_bytes", statistics.table_bytes},
        {"waiting_verdict_count", output_commit_.count_waiting_verdicts()},
        {"held_request_count", executor_.get_held_request_count()},
        {"held_fragment_count", executor_.get_fragment_table().get_fragment_count()},
    });
  }

  const MemberAgent& get_agent() const { return agent_; }
  const PartitionStore& get_store() const { return store_; }

 private:
  /// The cache misses of a message's lookups overlap only with each other, which is not enough for
  /// the small messages of a large cluster.
  void prefetch_table_views(std::span<const InboundMessage> messages) const {
    constexpr std::size_t kMaxRequestCount = 32;
    for (const InboundMessage& message : messages) {
      ByteReader reader(message.bytes);
      const auto* header = reader.read_value<RequestsHeader>();
      if (header != nullptr && header->header.type == MessageType::kRequests &&
          header->count <= kMaxRequestCount && agent_.is_joined()) {
        for (const FlowId& id : reader.read_array<FlowId>(header->count)) {
          prefetch_line(&store_.get_view(id, false));
        }
      }
    }
  }

  /// The table evicts each peer's and each partition's state between two of its messages.
  /// Returns how many of `messages` it has covered: no more than stay in the L1 cache.
  std::size_t prefetch_stream_state(std::span<const InboundMessage> messages) {
    constexpr std::size_t kMaxStreamByteCount = 2560;
    std::size_t message_count = 0;
    for (std::size_t byte_count = 0;
         message_count < messages.size() && byte_count < kMaxStreamByteCount;) {
      const InboundMessage& message = messages[message_count++];
      if (get_message_type(message) == MessageType::kStreamData &&
          message.bytes.size() >= sizeof(StreamHeader)) {
        byte_count += message.bytes.size();
        prefetch_object(stream_senders_.emplace_back(peers_.find_peer(message.sender)));
        stream_receiver_.prefetch_views(message.bytes.subspan(sizeof(StreamHeader)));
      }
    }
    stream_receiver_.prefetch_slots();
    for (const ServicePeer* peer : stream_senders_) {
      if (peer != nullptr) {
        peer->stream.prefetch_chunk();
        output_commit_.prefetch_verdicts(peer->index);
      }
    }
    stream_senders_.clear();
    return message_count;
  }

  void dispatch_message(const InboundMessage& message, TimePoint now) {
    // A reader is not a member, so it counts as dead.
    const bool is_accepted = state_.is_confirmed_dead(message.sender)
                                 ? inspection_server_.handle_message(message, now)
                                 : handle_member_message(message, now);
    rejected_message_count_ += is_accepted ? 0 : 1;
  }

  /// Returns false if the message is malformed.
  bool handle_member_message(const InboundMessage& message, TimePoint now) {
    switch (get_message_type(message)) {
      case MessageType::kRequests:
        return batch_processor_.add_batch(message, now);
      case MessageType::kRemainders:
        return executor_.handle_remainders(message.bytes, now);
      case MessageType::kSessionFences:
        add_fences(read_fences(message.bytes), now);
        return true;
      case MessageType::kForwarded:
        if (const auto inner = merge_detour_.read_message(message, now)) {
          add_fences(inner->fences, now);
          return inner->peer == nullptr ||
                 handle_stream_message(*inner->peer, inner->header, inner->items, now);
        }
        return false;
      default:
        return handle_peer_message(message, now);
    }
  }

  void add_fences(std::span<const SessionFence> fences, TimePoint now) {
    for (const SessionFence& fence : fences) {
      if (!peers_.add_session_fence(fence, now)) {
        continue;
      }
      merge_detour_.add_fence(fence, now);
      if (fenced_cards_.add_fence(fence)) {
        executor_.redirect_held_requests(fence.interface_card);
      }
    }
  }

  bool handle_peer_message(const InboundMessage& message, TimePoint now) {
    ServicePeer& peer = peers_.find_or_add_peer(message.sender);
    ByteReader reader(message.bytes);
    switch (get_message_type(message)) {
      case MessageType::kLeaseRequest:
        if (const auto* request = reader.read_value<LeaseRequest>()) {
          peers_.handle_lease_request(peer, *request);
        }
        return !reader.is_truncated();
      case MessageType::kLeaseGrant:
        if (const auto* grant = reader.read_value<LeaseGrant>()) {
          if (now >= peer.held_lease.get_expiry() || !peer.has_create_credit()) {
            executor_.schedule_retry();
          }
          backlog_.record_peer_refusal(grant->header.flags, now);
          peers_.handle_lease_grant(peer, *grant, now);
        }
        return !reader.is_truncated();
      case MessageType::kStreamData:
        if (const auto* header = reader.read_value<StreamHeader>()) {
          return handle_stream_message(peer, *header, reader.get_remaining_bytes(), now);
        }
        return false;
      default:
        return limiter_.handle_message(message, now);
    }
  }

  bool handle_stream_message(ServicePeer& peer, const StreamHeader& header, ByteSpan all_items,
                             TimePoint now) {
    const ByteSpan items = peer.select_new_items(header, all_items);
    if (!stream_receiver_.apply_items(peer, items, now)) {
      return false;
    }
    if (!peer.has_create_credit()) {
      executor_.schedule_retry();
    }
    peers_.handle_stream_header(peer, header, items, now);
    // A suspected card gets no further writes, so refusals would not shorten its queue.
    if (peer.backlog.has_standing_queue() && state_.is_reachable(peer.node_id) &&
        peers_.find_queueing_delay(peer.node_id)) [[unlikely]] {
      backlog_.record_congested_network(peer.backlog.is_queue_caused_by_openings(peer.stream));
    }
    output_commit_.release_verdicts(peer.index);
    return true;
  }

  void process_requests(TimePoint now) {
    if (agent_.is_joined()) {
      batch_processor_.process_batches(assignment_applier_.get_latest_term(), now);
    }
  }

  TimePoint retry_held_requests(TimePoint now) {
    if (fences_.remove_ended_fences(now)) {
      executor_.schedule_retry();
    }
    if (promotion_sweeper_.end_hold(now)) {
      executor_.schedule_retry();
    }
    return std::min({executor_.retry_held_requests(now), fences_.get_next_expiry(),
                     promotion_sweeper_.get_hold_end_time()});
  }

  TimePoint finish_cycle(TimePoint now) {
    const TimePoint protocol_deadline = process_protocol_timeouts(now);
    flush_output(now);  // Verdicts wait for these messages, so they precede the background work.
    const TimePoint background_deadline = scheduler_.run_tasks(
        now, releaser_, promotion_sweeper_, limiter_.get_counter(), limiter_.get_rebuilder(),
        copy_sender_, copy_requester_, sweeper_, resizer_, flow_log_server_,
        inspection_server_.get_scanner(), inspection_server_.get_address_scanner(), policy_sweeper_,
        replica_validator_, interim_reporter_);
    const TimePoint output_deadline = std::min(
        {flush_output(now), inspection_server_.serve_readers(now), limiter_.process_timeouts(now)});
    merge_detour_.send_output(now);
    return loopback_.has_messages()
               ? now
               : std::min({protocol_deadline, background_deadline, output_deadline});
  }

  TimePoint process_protocol_timeouts(TimePoint now) {
    for (const std::vector<std::byte>& bytes : loopback_.take_messages()) {
      dispatch_message({agent_.get_config().node_id, Channel::kData, bytes}, now);
    }
    replicator_.drop_acknowledged_tombstones();
    policy_.drop_old_timeouts(now);
    TimePoint deadline = retry_held_requests(now);
    releaser_.poll_acknowledgements(now);
    deadline =
        std::min({deadline, copy_requester_.process_timeouts(now),
                  copy_sender_.finish_backfills(now), peer_monitor_.detect_overdue_peers(now),
                  policy_.poll_compilation(now), policy_.poll_pickup(now)});
    policy_sweeper_.poll_changes(assignment_applier_.get_latest_term());
    return std::min(deadline, reporter_.send_reports(now));
  }

  TimePoint flush_output(TimePoint now) {
    // Little credit makes the owners wait, whereas none would make them refuse.
    constexpr std::uint64_t kThrottledRecordCount = 2048;
    const std::uint64_t record_count =
        std::min(store_.get_free_record_count(),
                 store_.get_resident_headroom() < kMinHeadroomForCreation ? kThrottledRecordCount
                                                                          : UINT64_MAX);
    const bool are_peers_flushed = peers_.flush_output(record_count, now);
    const bool are_replies_flushed = replies_.flush_output(now);
    return are_peers_flushed && are_replies_flushed ? TimePoint::max()
                                                    : now + kBlockedOutputRetryInterval;
  }

  MemberAgent agent_;
  const ClusterState& state_ = agent_.get_state();
  std::shared_ptr<CpuMeter> cpu_meter_;
  LoopbackSink loopback_;
  PartitionStore store_;
  BacklogMonitor backlog_{state_.get_settings()};
  ConnectionSampler sampler_;
  AdmissionControl admission_;
  ReplyWriter replies_;
  ActivePolicy policy_;
  Limiter limiter_;
  PeerTable peers_{loopback_, agent_};
  MergeDetour merge_detour_{loopback_, state_, peers_};
  PeerMonitor peer_monitor_{agent_, peers_, merge_detour_};
  Replicator replicator_{store_, peers_, policy_.get_rules()};
  ConnectionEvents connection_events_{store_, replicator_, policy_.get_rules()};
  FlowLog flow_log_;
  PacketLogger packet_logger_{store_, policy_.get_rules(), flow_log_};
  OutputCommit output_commit_{store_, peers_, replicator_, replies_};
  RequestExecutor executor_{state_,   store_,  peers_,     replicator_, output_commit_,
                            replies_, policy_, admission_, limiter_,    packet_logger_};
  ShortPath short_path_{store_,  peers_,     replicator_, output_commit_, replies_,
                        policy_, admission_, limiter_,    executor_};
  FencedCards fenced_cards_{loopback_, state_};
  BatchProcessor batch_processor_{state_.get_settings(),
                                  store_,
                                  peers_,
                                  short_path_,
                                  executor_,
                                  replies_,
                                  policy_,
                                  backlog_,
                                  sampler_,
                                  admission_,
                                  fenced_cards_};
  ExpirySweeper sweeper_{state_, store_, replicator_, executor_, policy_.get_rules()};
  FlowLogServer flow_log_server_{state_, store_, replicator_, flow_log_, loopback_};
  PolicySweeper policy_sweeper_{agent_, store_, replicator_, executor_, policy_, flow_log_server_};
  ReplicaValidator replica_validator_{store_, policy_};
  TableResizer resizer_{store_, agent_.get_config().weight};
  ProgressReporter reporter_{agent_, store_};
  CopyRequester copy_requester_;
  CopySender copy_sender_;
  PromotionSweeper promotion_sweeper_{store_};
  LeaseFences fences_{state_, store_, peers_, promotion_sweeper_};
  PartitionReleaser releaser_;
  AssignmentApplier assignment_applier_{agent_,          store_,    peers_,
                                        replicator_,     fences_,   promotion_sweeper_,
                                        copy_requester_, releaser_, reporter_};
  StreamReceiver stream_receiver_{state_,          store_,       policy_.get_rules(), executor_,
                                  copy_requester_, copy_sender_, reporter_,           flow_log_};
  InterimReporter interim_reporter_{state_,   store_, peers_, executor_, policy_.get_rules(),
                                    flow_log_};
  InspectionServer inspection_server_{state_,           store_,   executor_,
                                      replicator_,      policy_,  connection_events_,
                                      flow_log_server_, loopback_};
  BackgroundScheduler scheduler_{*cpu_meter_, backlog_.get_queue_delay()};
  std::vector<const ServicePeer*> stream_senders_;
  std::uint64_t rejected_message_count_ = 0;
};

ServiceCard::ServiceCard(const ServiceCardConfig& config, MessageSink& sink)
    : implementation_(std::make_unique<Implementation>(config, sink)) {}

ServiceCard::~ServiceCard() = default;

void ServiceCard::handle_messages(std::span<const InboundMessage> messages, TimePoint now) {
  implementation_->handle_messages(messages, now);
}

void ServiceCard::handle_peer_event(const PeerEvent& event, TimePoint now) {
  implementation_->handle_peer_event(event, now);
}

TimePoint ServiceCard::process_timeouts(TimePoint now) {
  return implementation_->process_timeouts(now);
}

const MemberAgent& ServiceCard::get_agent() const { return implementation_->get_agent(); }

const PartitionStore& ServiceCard::get_store() const { return implementation_->get_store(); }

CardStatistics ServiceCard::get_statistics() const {
  CardStatistics statistics;
  implementation_->fill_statistics(statistics);
  return statistics;
}

}  // namespace flowring
