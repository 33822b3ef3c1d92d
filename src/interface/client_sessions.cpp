#include "interface/client_sessions.h"

#include <algorithm>
#include <set>

#include "wire/peer_clock.h"

namespace flowring {
namespace {

constexpr std::uint32_t kKeepAliveTickCount = 2;
constexpr std::size_t kMaxGroupsPerMessage =
    (kMaxMessageSize - sizeof(SessionHeader)) / sizeof(VerdictGroup);
/// The client library never has more packets pending, so such a peer is not reading its verdicts.
constexpr std::size_t kMaxSessionPendingCount = std::size_t{1} << 24U;

/// Returns how many of `groups` the next message takes. Rule 17: those of one batch are not in the
/// order of their packets, so they share a message.
std::size_t count_sendable_groups(std::span<const VerdictGroup> groups) {
  std::size_t count = std::min(groups.size(), kMaxGroupsPerMessage);
  while (count < groups.size() && count > kMaxGroupsPerMessage - ClientHeader::kMaxCount &&
         groups[count].batch_id == groups[count - 1].batch_id) {
    --count;
  }
  return count;
}

}  // namespace

void ClientSessions::publish_view(const ClusterView& view, RingVersion ring_version) {
  std::vector<std::byte> encoded_view = encode_cluster_view(view);
  view_version_ = ring_version;
  if (encoded_view == encoded_view_) {
    return;
  }
  encoded_view_ = std::move(encoded_view);
  protocol_version_ = view.protocol_version;
  for (std::size_t index = 0; index < sessions_.size(); ++index) {
    if (sessions_[index].client != kNoNode &&
        !identities_[index].protocols.contains(protocol_version_)) {
      disconnect_client(sessions_[index].client);  // It then sends a hello, and learns why.
    }
  }
  for (const auto& [client, session_index] : indexes_by_client_) {
    sessions_[session_index].needs_view = true;
    mark_busy(session_index);
  }
}

void ClientSessions::open_session(NodeId client, std::uint32_t session_id, TimePoint now,
                                  const ClientIdentity& identity) {
  close_session(client);
  if (protocol_version_ != 0 && !identity.protocols.contains(protocol_version_)) {
    ++refused_session_count_;
    sink_.send_message(client, Channel::kData,
                       {to_bytes(ProtocolRefusal{.active_version = protocol_version_})});
    return;
  }
  if (indexes_by_client_.size() == kMaxSessionCount && !evict_idle_session(now)) {
    ++refused_session_count_;
    return;
  }
  if (free_indexes_.empty()) {
    free_indexes_.push_back(static_cast<std::uint32_t>(sessions_.size()));
    sessions_.emplace_back();
    identities_.emplace_back();
  }
  const std::uint32_t session_index = free_indexes_.back();
  free_indexes_.pop_back();
  indexes_by_client_[client] = session_index;
  identities_[session_index] = identity;
  fair_share_.reset_session(session_index);
  Session& session = sessions_[session_index];
  session.client = client;
  session.session_id = session_id;
  session.last_input_time = now;
  session.needs_view = !encoded_view_.empty();
  mark_busy(session_index);
}

void ClientSessions::start_closing() {
  is_closing_ = true;
  for (const auto& [client, session_index] : indexes_by_client_) {
    sessions_[session_index].needs_rejection = true;
    mark_busy(session_index);
  }
}

bool ClientSessions::is_busy_beyond(std::size_t ignored_count) const {
  std::size_t pending_count = 0;
  for (const std::uint32_t session_index : busy_indexes_) {
    const Session& session = sessions_[session_index];
    pending_count += session.pending_count;
    if (!session.verdicts.is_empty() || session.needs_view || session.needs_rejection) {
      return true;
    }
  }
  return pending_count > ignored_count;
}

void ClientSessions::close_session(NodeId client, std::uint32_t max_session_id) {
  const auto found = indexes_by_client_.find(client);
  if (found == indexes_by_client_.end() || sessions_[found->second].session_id > max_session_id) {
    return;
  }
  Session& session = sessions_[found->second];
  session.client = kNoNode;
  has_abandoned_packets_ |= session.pending_count != 0;
  mark_busy(found->second);
  indexes_by_client_.erase(found);
}

void ClientSessions::disconnect_client(NodeId client) {
  close_session(client);
  sink_.remove_peer(client);
}

/// A UDP client that exits without closing cannot be told from an idle one, which reconnects.
bool ClientSessions::evict_idle_session(TimePoint now) {
  const auto get_idle_start_time = [](const Session& session) {
    return session.client == kNoNode || session.pending_count != 0 ? TimePoint::max()
                                                                   : session.last_input_time;
  };
  const Session& session = *std::ranges::min_element(sessions_, {}, get_idle_start_time);
  if (get_idle_start_time(session) > now - kMinEvictionIdleTime) {
    return false;
  }
  disconnect_client(session.client);
  return true;
}

std::optional<std::uint32_t> ClientSessions::admit_batch(NodeId client, const ClientHeader& header,
                                                         TimePoint now) {
  const auto found = indexes_by_client_.find(client);
  if (found == indexes_by_client_.end() || is_closing_ ||
      header.session_id != sessions_[found->second].session_id ||
      header.batch_sequence != sessions_[found->second].next_batch_sequence) {
    ++ignored_batch_count_;
    return std::nullopt;
  }
  const std::uint32_t session_index = found->second;
  Session& session = sessions_[session_index];
  session.last_input_time = now;
  mark_busy(session_index);
  if (to_clock_ns(now) > header.deadline_ns) {
    ++late_batch_count_;
    session.needs_rejection = true;
    return std::nullopt;
  }
  if (session.pending_count + session.verdicts.get_size() + header.count >
      kMaxSessionPendingCount) {
    ++ignored_batch_count_;
    disconnect_client(client);
    return std::nullopt;
  }
  ++session.next_batch_sequence;
  session.pending_count += header.count;
  fair_share_.record_packets(session_index, header.count);
  return session_index;
}

void ClientSessions::mark_busy(std::uint32_t session_index) {
  if (!std::exchange(sessions_[session_index].is_busy, true)) {
    busy_indexes_.push_back(session_index);
  }
}

void ClientSessions::process_tick(TimePoint now) {
  if (fair_share_.is_update_due(now)) {
    fair_share_.update_shares(verdict_counts_.count_decided_packets(), now);
  }
  for (const std::uint32_t session_index : busy_indexes_) {
    ++sessions_[session_index].silent_tick_count;
  }
}

void ClientSessions::send_output(TimePoint now) {
  std::erase_if(busy_indexes_, [&](std::uint32_t session_index) {
    Session& session = sessions_[session_index];
    if (session.client != kNoNode) {
      const bool is_sent = send_session_output(session, now);
      session.is_busy = !is_sent || session.pending_count != 0;
    } else if (session.pending_count == 0) {
      session = {};
      free_indexes_.push_back(session_index);
    }
    return !session.is_busy;
  });
}

bool ClientSessions::send_session_output(Session& session, TimePoint now) {
  if (session.needs_view) [[unlikely]] {
    const MessageHeader header{.type = MessageType::kClusterView, .ring_version = view_version_};
    if (!send_message(session, header, 0, encoded_view_, now)) {
      return false;
    }
    session.needs_view = false;
  }
  while (!session.verdicts.is_empty() || session.needs_rejection ||
         session.silent_tick_count >= kKeepAliveTickCount) {
    const std::size_t count = count_sendable_groups(session.verdicts.get_values());
    MessageHeader header{.type = MessageType::kClientVerdicts};
    header.flags = session.needs_rejection ? SessionHeader::kRejectedFlag : 0;
    const ByteSpan payload = std::as_bytes(session.verdicts.get_values().first(count));
    if (!send_message(session, header, count, payload, now)) {
      return false;
    }
    session.verdicts.pop_front(count);
    session.needs_rejection = false;
  }
  return true;
}

bool ClientSessions::send_message(Session& session, MessageHeader message_header, std::size_t count,
                                  ByteSpan payload, TimePoint now) {
  message_header.flags |= is_closing_ ? SessionHeader::kClosingFlag : 0;
  const SessionHeader header{.header = message_header,
                             .session_id = session.session_id,
                             .next_batch_sequence = session.next_batch_sequence,
                             .clock_ns = to_clock_ns(now),
                             .count = static_cast<std::uint32_t>(count)};
  if (!sink_.send_message(session.client, Channel::kData, {to_bytes(header), payload})) {
    return false;
  }
  session.silent_tick_count = 0;
  return true;
}

void ClientSessions::close_idle_sessions(TimePoint now) {
  if (now < next_idle_check_time_) {
    return;
  }
  next_idle_check_time_ = now + kIdleTimeout / 10;
  for (const Session& session : sessions_) {
    if (session.client != kNoNode && now - session.last_input_time >= kIdleTimeout) {
      disconnect_client(session.client);
    }
  }
}

std::vector<ClientIdentity> ClientSessions::list_clients(bool is_detailed) const {
  constexpr std::size_t kMaxClientCount = 256;
  const ProtocolVersion own_version = get_supported_protocols().max;
  std::set<ClientIdentity> clients;
  for (const auto& [client, session_index] : indexes_by_client_) {
    if (is_detailed || identities_[session_index].protocols.max < own_version) {
      clients.insert(identities_[session_index]);
    }
  }
  std::vector<ClientIdentity> oldest_clients(clients.begin(), clients.end());
  oldest_clients.resize(std::min(clients.size(), kMaxClientCount));
  return oldest_clients;
}

void ClientSessions::fill_statistics(CardStatistics& statistics, TimePoint now) {
  verdict_counts_.fill_statistics(statistics, now);
  statistics.clients = list_clients(statistics.is_detailed);
  if (!statistics.is_detailed) {
    return;
  }
  statistics.counters["late_client_batches"] = late_batch_count_;
  statistics.counters["ignored_client_batches"] = ignored_batch_count_;
  statistics.counters["refused_client_sessions"] = refused_session_count_;
  statistics.gauges["client_sessions"] = indexes_by_client_.size();
}

}  // namespace flowring
