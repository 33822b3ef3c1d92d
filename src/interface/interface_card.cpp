#include "interface/interface_card.h"

#include <algorithm>

#include "steering/cluster_view.h"

namespace flowring {
namespace {

/// Bounds a duty cycle, for which replies and new packets wait. Only requests gain from waiting,
/// since they form larger messages. See journal/decisions/crowded-hosts.md.
constexpr std::size_t kMaxSentLinksPerCycle = 64;

}  // namespace

InterfaceCard::InterfaceCard(const InterfaceCardConfig& config, MessageSink& sink)
    : sink_(sink),
      agent_(config.member, sink, *this),
      sessions_(sink),
      router_(config.hash_key, config.max_pending_packet_count, sink, sessions_),
      card_list_server_(agent_.get_state(), sink) {}

void InterfaceCard::handle_messages(std::span<const InboundMessage> messages, TimePoint now) {
  while (!messages.empty()) {
    const std::span group =
        messages.first(std::min(messages.size(), PacketRouter::kPrefetchGroupSize));
    messages = messages.subspan(group.size());
    router_.prefetch_reply_state(group);
    for (const InboundMessage& message : group) {
      if (driver_.admit_message(message, now)) [[likely]] {
        handle_held_message(message, now);
      }
    }
  }
}

void InterfaceCard::handle_held_message(const InboundMessage& message, TimePoint now) {
  malformed_message_count_ += handle_message(message, now) ? 0 : 1;
}

bool InterfaceCard::handle_message(const InboundMessage& message, TimePoint now) {
  switch (reinterpret_cast<const MessageHeader*>(message.bytes.data())->type) {
    case MessageType::kSessionFences:
      for (SessionFence fence : read_fences(message.bytes)) {
        fence.client = message.sender;
        router_.add_fence(fence, now);
      }
      return true;
    case MessageType::kFenceNotice:
      for (const SessionFence& fence : read_fences(message.bytes)) {
        sessions_.close_session(fence.client, fence.session_id);
      }
      [[fallthrough]];
    case MessageType::kReplies:
    case MessageType::kDeferredReplies:
      return driver_.handle_service_message(message, now);
    default:
      return handle_client_message(message, now);
  }
}

bool InterfaceCard::handle_client_message(const InboundMessage& message, TimePoint now) {
  switch (ByteReader(message.bytes).read_value<MessageHeader>()->type) {
    case MessageType::kClientHello:
      if (const auto* hello = ByteReader(message.bytes).read_value<ClientHello>()) {
        sessions_.open_session(message.sender, hello->session_id, now, hello->identity);
        return true;
      }
      return false;
    case MessageType::kClientPackets:
      return visit_client_batches(message.bytes, [&](const ClientHeader& batch, auto descriptors) {
        driver_.get_slow_link_monitor().record_client_batch(batch.count,
                                                            batch.get_queueing_delay());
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
  DevicePathMessage reply{
      {.type = MessageType::kDevicePathReply}, request->path, request->path_index};
  if (const auto id = get_state().find_device_path_id(request->path)) {
    reply.id = *id;
  } else if (get_state().get_device_paths().size() <= kMaxDevicePathId) {
    agent_.request_device_path(request->path);
    return true;
  }
  sink_.send_message(message.sender, Channel::kData, {to_bytes(reply)});
  return true;
}

void InterfaceCard::handle_peer_event(const PeerEvent& event, TimePoint now) {
  driver_.handle_peer_event(event, now);
  if (event.kind != PeerEvent::Kind::kDiscovered) {
    sessions_.close_session(event.peer);
  }
}

TimePoint InterfaceCard::process_timeouts(TimePoint now) {
  cycle_time_ = now;
  if (driver_.monitor_links(now)) {
    sessions_.process_tick(now);
    sessions_.close_idle_sessions(now);
  }
  // The agent can deliver entries and held messages, so it runs before the output is sent.
  const TimePoint next_time = agent_.process_timeouts(now);
  if (!sessions_.is_busy()) {
    return next_time;
  }
  const TimePoint output_time = driver_.flush_output(now, kMaxSentLinksPerCycle);
  sessions_.send_output(now);
  return sessions_.is_busy() ? std::min(next_time, output_time) : next_time;
}

void InterfaceCard::handle_state_change(const StateChange& change, TimePoint /*now*/) {
  driver_.handle_state_change(change);
  if (change.has_member_change || change.has_settings_change) {
    sessions_.publish_view(make_cluster_view(agent_), get_state().get_version());
  }
}

void InterfaceCard::fill_statistics(CardStatistics& statistics) {
  sessions_.fill_statistics(statistics, cycle_time_);
  statistics.clock_seconds = to_seconds(cycle_time_.time_since_epoch());
  if (statistics.is_detailed) {
    router_.fill_statistics(statistics);
    statistics.counters["malformed_data_messages"] = malformed_message_count_;
  }
}

}  // namespace flowring
