#include "interface/interface_card.h"

#include <algorithm>
#include <map>

namespace flowring {
namespace {

ClusterView::CardStatus get_card_status(const Member& member) {
  if (member.is_suspected) {
    return ClusterView::CardStatus::kSuspected;
  }
  return member.is_available() ? ClusterView::CardStatus::kAvailable
                               : ClusterView::CardStatus::kDraining;
}

ClusterView make_cluster_view(const ClusterState& state) {
  std::map<CardId, const Member*> members;
  for (const Member& member : state.get_members()) {
    if (member.role == MemberRole::kInterfaceCard && member.state != MemberState::kDead) {
      members[member.card_id] = &member;
    }
  }
  ClusterView view{state.get_settings().suspicion_timeout, state.get_settings().max_hold, {}};
  for (const auto& [card_id, member] : members) {
    view.cards.push_back({member->node_id, member->address, get_card_status(*member)});
  }
  return view;
}

}  // namespace

InterfaceCard::InterfaceCard(const InterfaceCardConfig& config, MessageSink& sink)
    : sink_(sink),
      agent_(config.member, sink, *this),
      sessions_(sink),
      router_(config.hash_key, config.max_pending_packet_count, sink, sessions_),
      card_list_server_(agent_.get_state(), sink) {}

void InterfaceCard::handle_messages(std::span<const InboundMessage> messages, TimePoint now) {
  for (const InboundMessage& message : messages) {
    if (agent_.admit_message(message, now)) [[likely]] {
      handle_message(message, now);
    } else {
      router_.record_activity(message.sender);
    }
  }
}

void InterfaceCard::handle_held_message(const InboundMessage& message, TimePoint now) {
  handle_message(message, now);
}

void InterfaceCard::handle_message(const InboundMessage& message, TimePoint now) {
  const MessageType type = reinterpret_cast<const MessageHeader*>(message.bytes.data())->type;
  if (type == MessageType::kSessionFences) [[unlikely]] {
    return handle_session_fences(message, now);
  }
  if (type == MessageType::kFenceNotice) [[unlikely]] {
    return handle_fence_notice(message);
  }
  const bool is_reply = type == MessageType::kReplies || type == MessageType::kDeferredReplies;
  if (!(is_reply ? router_.handle_replies(message, now) : handle_client_message(message, now))) {
    ++malformed_message_count_;
  }
}

void InterfaceCard::handle_session_fences(const InboundMessage& message, TimePoint now) {
  for (SessionFence fence : read_fences(message.bytes)) {
    fence.client = message.sender;
    router_.add_fence(fence, now);
  }
}

void InterfaceCard::handle_fence_notice(const InboundMessage& message) {
  for (const SessionFence& fence : read_fences(message.bytes)) {
    sessions_.close_session(fence.client, fence.session_id);
  }
  const auto fence_number = ByteReader(message.bytes).read_value<MessageHeader>()->fence_number;
  if (fence_number != 0) {
    router_.confirm_fence_notice(message.sender, fence_number);
  }
}

bool InterfaceCard::handle_client_message(const InboundMessage& message, TimePoint now) {
  const auto* header = ByteReader(message.bytes).read_value<ClientHeader>();
  if (header == nullptr) {
    return false;
  }
  switch (header->header.type) {
    case MessageType::kClientHello:
      sessions_.open_session(message.sender, header->session_id, now);
      return true;
    case MessageType::kClientPackets:
      return visit_client_batches(message.bytes, [&](const ClientHeader& batch, auto descriptors) {
        slow_link_monitor_.record_client_batch(batch.count, batch.get_queueing_delay());
        if (batch.device_path_id >= get_state().get_device_paths().size()) [[unlikely]] {
          ++malformed_message_count_;
        } else if (const auto session_index = sessions_.admit_batch(message.sender, batch, now)) {
          router_.route_packets(descriptors, *session_index, batch, now);
        }
      });
    case MessageType::kDevicePathRequest:
      return handle_device_path_request(message);
    case MessageType::kCardListRequest:
      return card_list_server_.handle_request(message, now);
    default:
      return false;
  }
}

bool InterfaceCard::handle_device_path_request(const InboundMessage& message) {
  const auto* request = ByteReader(message.bytes).read_value<DevicePathMessage>();
  if (request == nullptr) {
    return false;
  }
  const std::vector<DevicePath>& paths = get_state().get_device_paths();
  DevicePathMessage reply{
      {.type = MessageType::kDevicePathReply}, request->path, request->path_index};
  if (const auto found = std::ranges::find(paths, request->path); found != paths.end()) {
    reply.id = static_cast<DevicePathId>(found - paths.begin());
  } else if (paths.size() <= kMaxDevicePathId) {
    agent_.request_device_path(request->path);
    return true;
  }
  sink_.send_message(message.sender, Channel::kData, {to_bytes(reply)});
  return true;
}

void InterfaceCard::handle_peer_event(const PeerEvent& event, TimePoint now) {
  agent_.handle_peer_event(event, now);
  if (event.kind != PeerEvent::Kind::kDiscovered) {
    sessions_.close_session(event.peer);
  }
  if (event.kind == PeerEvent::Kind::kReset) {
    router_.reset_link(event.peer);
  }
}

TimePoint InterfaceCard::process_timeouts(TimePoint now) {
  cycle_time_ = now;
  if (silence_timer_.consume_tick(now, get_state().get_settings().suspicion_timeout)) {
    sessions_.process_tick();
    sessions_.close_idle_sessions(now);
    for (const NodeId service_card : router_.process_tick(now)) {
      agent_.report_overdue(service_card, now);
    }
  }
  if (now >= slow_link_monitor_.get_next_sample_time()) {
    const Duration delay = get_state().get_settings().slow_delay;
    agent_.report_backlogs(slow_link_monitor_.take_sample(
        router_.list_delayed_cards(now - delay), reachable_service_card_count_, delay, now));
  }
  // The agent can deliver entries and held messages, so it runs before the output is sent.
  const TimePoint next_time = agent_.process_timeouts(now);
  if (!sessions_.is_busy()) {
    return next_time;
  }
  router_.expire_packets(now);
  router_.send_requests(now);
  const TimePoint flush_time = router_.flush_verdicts(now);
  sessions_.send_output(now);
  return sessions_.is_busy() ? std::min({next_time, flush_time, silence_timer_.get_next_tick_time(),
                                         slow_link_monitor_.get_next_sample_time()})
                             : next_time;
}

void InterfaceCard::handle_state_change(const StateChange& change, TimePoint /*now*/) {
  const ClusterState& state = get_state();
  router_.set_max_hold(state.get_settings().max_hold);
  router_.apply_assignments(
      state.get_version(), state.get_partition_count(), change.partitions,
      [&](PartitionId partition) -> const Assignment& { return state.get_assignment(partition); });
  if (change.has_member_change) {
    reachable_service_card_count_ = count_reachable_service_cards(state.get_members());
    router_.remove_links([&](NodeId node_id) { return state.find_member(node_id) == nullptr; });
  }
  if (change.has_member_change || change.has_settings_change) {
    sessions_.publish_view(make_cluster_view(state), state.get_version());
  }
}

void InterfaceCard::fill_statistics(CardStatistics& statistics) {
  sessions_.fill_statistics(statistics);
  statistics.clock_seconds = to_seconds(cycle_time_.time_since_epoch());
  if (statistics.is_detailed) {
    router_.fill_statistics(statistics);
    statistics.counters["malformed_data_messages"] = malformed_message_count_;
  }
}

}  // namespace flowring
