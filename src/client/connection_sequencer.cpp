#include "client/connection_sequencer.h"

#include <algorithm>

namespace flowring {

ConnectionSequencer::Access ConnectionSequencer::classify_control_packet(
    ConnectionKey key, const ShortRequest& request, std::uint8_t ingress_bit) {
  const PacketKind kind = request.get_kind();
  // Fragment records recognize a repeated attempt by its nonce.
  if (is_stateless(kind) || kind >= PacketKind::kLaterFragment) {
    return {};
  }
  switch (kind) {
    case PacketKind::kTcpSyn:
    case PacketKind::kRelatedLookup:
    case PacketKind::kSctpPayload:
      return {key, request.flags, ingress_bit};
    case PacketKind::kSctpTagLookup:
      return {key, kBarrierClass};
    default:
      return {key, kExclusiveClass};
  }
}

bool ConnectionSequencer::enqueue_packet(Access access, std::uint64_t id,
                                         Duration submission_time) {
  Queue& queue = queues_[access.key];
  if (access.packet_class == kBarrierClass && queue.run_count > kMaxWaitingRunCount) {
    return false;
  }
  // Opposite payloads travel together after the first reply, so they cost no round trip each.
  const unsigned class_mask =
      is_payload_class(access.packet_class) ? ~unsigned{kDirectionFlag} : ~0U;
  const bool starts_run =
      queue.packets.is_empty() || access.packet_class >= kExclusiveClass ||
      ((access.packet_class ^ queue.packets.get_values().back().packet_class) & class_mask) != 0;
  queue.packets.push_back(
      {id, submission_time, access.packet_class, access.ingress_bit, starts_run});
  queue.run_count += starts_run ? 1 : 0;
  connections_.at(access.key).has_queue = true;
  return true;
}

void ConnectionSequencer::advance_connection(ConnectionKey key, Connection& connection,
                                             Verdict verdict) {
  const std::uint8_t packet_class = connection.packet_class;
  const bool is_denied =
      get_reason(verdict) != Reason::kNew && get_action(verdict) != Action::kTimeout;
  // Neither direction has then created a record that would change the other's verdict.
  const bool are_both_denied = is_denied && connection.follows_denial;
  if (is_payload_class(packet_class) &&
      (verdict == make_verdict(Action::kAccept, Reason::kEstablished) || are_both_denied)) {
    connection.mixes_directions = true;
  }
  if (connection.has_queue) {
    release_packets(key, connection, get_action(verdict) > Action::kDrop);
    connection.follows_denial =
        is_denied && connection.packet_class == (packet_class ^ kDirectionFlag);
  }
}

void ConnectionSequencer::release_packets(ConnectionKey key, Connection& connection,
                                          bool follows_failure) {
  Queue& queue = queues_.at(key);
  const bool changes_class =
      connection.in_flight_count == 0 &&
      !connection.can_add_packet({key, queue.packets.get_values().front().packet_class,
                                  queue.packets.get_values().front().ingress_bit});
  const bool is_single_attempt = changes_class && queue.run_count > kMaxWaitingRunCount;
  if (changes_class) {
    connection = {.packet_class = is_single_attempt
                                      ? kExclusiveClass
                                      : queue.packets.get_values().front().packet_class};
  }
  std::size_t released_count = 0;
  for (const WaitingPacket& packet : queue.packets.get_values()) {
    const Access access{key, packet.packet_class, packet.ingress_bit};
    if (connection.in_flight_count != 0 && !is_single_attempt &&
        !connection.can_add_packet(access)) {
      break;
    }
    released_packets_.push_back({packet.id, is_single_attempt});
    connection.add_packet(access);
    ++released_count;
    if (packet.packet_class == kBarrierClass) {
      break;
    }
  }
  queue.remove_first_packets(released_count);
  queue.has_advanced |= released_count != 0 && !follows_failure;
  connection.has_queue = !queue.packets.is_empty();
  if (!connection.has_queue) {
    queues_.erase(key);
  }
}

void ConnectionSequencer::release_overdue_payloads(Duration submission_time) {
  std::vector<ConnectionKey> keys;
  for (const auto& [key, queue] : queues_) {
    if (queue.packets.get_values().front().submission_time <= submission_time) {
      keys.push_back(key);
    }
  }
  for (const ConnectionKey key : keys) {
    if (Connection& connection = connections_.at(key); is_payload_class(connection.packet_class)) {
      connection.mixes_directions = true;
      release_packets(key, connection, false);
    }
  }
}

std::vector<std::uint64_t> ConnectionSequencer::take_expired_packets(Duration polling_time,
                                                                     Duration max_hold) {
  std::vector<std::uint64_t> ids;
  erase_if(queues_, [&](auto& item) {
    Queue& queue = item.second;
    if (std::exchange(queue.has_advanced, false)) {
      queue.progress_time = polling_time;
    }
    const std::span packets = queue.packets.get_values();
    std::size_t expired_count = 0;
    for (;
         expired_count < packets.size() && std::max(packets[expired_count].submission_time,
                                                    queue.progress_time) <= polling_time - max_hold;
         ++expired_count) {
      ids.push_back(packets[expired_count].id);
    }
    queue.remove_first_packets(expired_count);
    if (queue.packets.is_empty()) {
      connections_.at(item.first).has_queue = false;
    }
    return queue.packets.is_empty();
  });
  return ids;
}

void ConnectionSequencer::Queue::remove_first_packets(std::size_t packet_count) {
  run_count -=
      std::ranges::count_if(packets.get_values().first(packet_count), &WaitingPacket::starts_run);
  packets.pop_front(packet_count);
}

}  // namespace flowring
