#include "service/replication/peer_table.h"

#include <algorithm>
#include <limits>

#include "base/check.h"
#include "cluster/extended_lease.h"

namespace flowring {
namespace {

/// The pacing of small stream messages. See journal/decisions/first-packets.md.
constexpr int kMessagesPerRoundTrip = 4;
constexpr Duration kMaxMessageInterval = std::chrono::microseconds(100);

/// Grants and acknowledgements use different channels, so an older credit can arrive later.
void update_credit(ServicePeer& peer, const CreateCredit& credit) {
  if (static_cast<std::int32_t>(credit.received_count - peer.credit.received_count) >= 0) {
    peer.credit = credit;
  }
}

}  // namespace

PeerTable::PeerTable(MessageSink& sink, MemberAgent& agent)
    : sink_(sink), agent_(agent), peers_(kNoPeer + 1), renewal_deadlines_{TimePoint::min()} {}

ServicePeer* PeerTable::find_peer(NodeId node_id) const {
  const auto found = peers_by_node_.find(node_id);
  return found == peers_by_node_.end() ? nullptr : found->second;
}

ServicePeer& PeerTable::find_or_add_peer(NodeId node_id) {
  ServicePeer*& peer = peers_by_node_[node_id];
  if (peer == nullptr) {
    const auto index = static_cast<std::size_t>(
        std::find(peers_.begin() + kNoPeer + 1, peers_.end(), nullptr) - peers_.begin());
    FLOWRING_CHECK(index <= std::numeric_limits<PeerIndex>::max());
    peers_.resize(std::max(peers_.size(), index + 1));
    renewal_deadlines_.resize(peers_.size(), TimePoint::min());
    peers_[index] = std::make_unique<ServicePeer>();
    peer = peers_[index].get();
    peer->node_id = node_id;
    peer->index = static_cast<PeerIndex>(index);
  }
  return *peer;
}

std::optional<Duration> PeerTable::find_queueing_delay(NodeId node_id) const {
  const Member* member = agent_.get_state().find_member(node_id);
  if (member == nullptr || member->address.host == agent_.get_config().address.host) {
    return std::nullopt;
  }
  return sink_.get_queueing_delay(node_id);
}

void PeerTable::remove_former_members() {
  for (std::unique_ptr<ServicePeer>& peer : peers_) {
    if (peer != nullptr && agent_.get_state().find_member(peer->node_id) == nullptr) {
      std::erase(output_queue_, peer.get());
      peers_by_node_.erase(peer->node_id);
      renewal_deadlines_[peer->index] = TimePoint::min();
      peer.reset();
    }
  }
}

void PeerTable::renew_due_leases(std::size_t request_count, TimePoint now) {
  constexpr std::size_t kMinRequestCount = 16;
  // The steady path records no use, so this ends the leases of former replicas.
  constexpr Duration kUseTimeout = std::chrono::seconds(1);
  if (request_count < kMinRequestCount || now < next_renewal_time_) {
    return;
  }
  next_renewal_time_ = now + agent_.get_state().get_settings().lease_duration / 32;
  for (std::size_t index = 0; index < peers_.size(); ++index) {
    ServicePeer* peer = peers_[index].get();
    if (renewal_deadlines_[index] < next_renewal_time_ && peer != nullptr &&
        peer->lease_use_time > now - kUseTimeout) {
      request_lease(*peer, now);
    }
  }
}

bool PeerTable::renew_used_lease(ServicePeer& peer, TimePoint now) {
  peer.lease_use_time = now;
  request_lease(peer, now);
  return now < peer.held_lease.get_expiry();
}

void PeerTable::request_lease(ServicePeer& peer, TimePoint now) {
  if (!peer.held_lease.is_requested()) {
    const Settings& settings = agent_.get_state().get_settings();
    const Duration min_duration = peer.held_lease.has_recurring_late_grants(now)
                                      ? get_extended_lease_duration(settings)
                                      : min_lease_duration_;
    peer.held_lease.start_request(std::max(settings.lease_duration, min_duration), now);
    renewal_deadlines_[peer.index] = peer.held_lease.get_renewal_deadline();
    queue_output(peer);
  }
}

void PeerTable::handle_lease_request(ServicePeer& peer, const LeaseRequest& request) {
  peer.granted_lease.accept_request(request);
  queue_output(peer);
}

void PeerTable::handle_lease_grant(ServicePeer& peer, const LeaseGrant& grant, TimePoint now) {
  if (peer.held_lease.accept_grant(grant, agent_.get_state().get_settings().lease_duration, now)) {
    renewal_deadlines_[peer.index] = peer.held_lease.get_renewal_deadline();
    peer.liveness.record_progress();
    update_credit(peer, grant.credit);
  }
}

void PeerTable::handle_stream_header(ServicePeer& peer, const StreamHeader& header,
                                     ByteSpan new_items, TimePoint now) {
  // Only an answer ends the silence: the peer's own writes still arrive across a one-way cut.
  if (!peer.stream.is_acknowledged(header.acknowledged_write_number)) {
    peer.stream.acknowledge_items(header.acknowledged_write_number);
    // No lease could be held across a longer path.
    peer.backlog.record_acknowledgement(peer.stream,
                                        agent_.get_state().get_settings().lease_duration / 2, now);
    if (peer.sampled_write_number != 0 && peer.stream.is_acknowledged(peer.sampled_write_number)) {
      peer.replication_lag = now - peer.sampled_write_time;
      replication_lag_.record_duration(peer.replication_lag);
      peer.sampled_write_number = 0;
    }
    peer.liveness.record_progress();
    peer.stream_liveness.record_progress();
  }
  update_credit(peer, header.credit);
  if (!new_items.empty()) {
    peer.received_byte_count += new_items.size();
    peer.received_write_number = header.last_write_number;
    peer.needs_acknowledgement = true;
    queue_output(peer);
  }
}

bool PeerTable::add_session_fence(const SessionFence& fence, TimePoint now) {
  const bool is_new = session_fences_.add_fence(fence, now);
  if (is_new) {
    fence_write_number_ = last_write_number_;
  }
  return is_new;
}

void PeerTable::handle_link_reset(NodeId node_id) {
  session_fences_.handle_link_reset(node_id);
  if (ServicePeer* peer = find_peer(node_id)) {
    peer->stream.rewind_items();
    peer->needs_acknowledgement = true;
    peer->held_lease.repeat_request();
    queue_output(*peer);
  }
}

bool PeerTable::flush_output(std::uint64_t free_record_count, TimePoint now) {
  if (output_queue_.empty()) {
    return true;
  }
  const std::uint64_t share =
      (free_record_count + peers_by_node_.size()) / (peers_by_node_.size() + 1);
  const auto credit_count = static_cast<std::uint32_t>(std::min<std::uint64_t>(share, 1U << 30U));
  std::erase_if(output_queue_, [&](ServicePeer* peer) {
    peer->is_queued_for_output = !flush_peer(*peer, credit_count, now) && !is_dead(*peer);
    return !peer->is_queued_for_output;
  });
  return output_queue_.empty();
}

/// Returns true if nothing remains to be sent.
bool PeerTable::flush_peer(ServicePeer& peer, std::uint32_t credit_count, TimePoint now) {
  const RingVersion ring_version = agent_.get_state().get_version();
  const CreateCredit credit{peer.received_create_count, credit_count};
  const auto send_lease_message = [&](auto message) {
    message.header.ring_version = ring_version;
    return sink_.send_message(peer.node_id, Channel::kControl, {to_bytes(message)});
  };
  const bool is_request_flushed = peer.held_lease.flush_request(send_lease_message);
  const bool is_grant_flushed = peer.granted_lease.flush_grant(now, [&](LeaseGrant grant) {
    grant.header.flags = refusal_state_;
    grant.credit = credit;
    return send_lease_message(grant);
  });

  // A peer that has yet to answer would not read another small message any sooner, and each one
  // makes a backlogged card slower still.
  if (now < peer.next_send_time && peer.stream.can_defer_sending()) {
    return false;
  }
  const auto send_stream_message = [&](ByteSpan items, std::uint64_t byte_offset,
                                       WriteNumber last_write_number) {
    const StreamHeader header{{.type = MessageType::kStreamData, .ring_version = ring_version},
                              byte_offset,
                              last_write_number,
                              peer.received_write_number,
                              credit};
    const bool is_sent =
        session_fences_.forward_fences(sink_, peer.node_id, header.header.ring_version, now) &&
        sink_.send_message(peer.node_id, Channel::kData, {to_bytes(header), items});
    peer.needs_acknowledgement &= !is_sent;
    peer.next_send_time =
        now + std::min(peer.replication_lag / kMessagesPerRoundTrip, kMaxMessageInterval);
    return is_sent;
  };
  if (peer.sampled_write_number == 0 && peer.stream.has_unsent_items()) {
    peer.sampled_write_number = peer.stream.get_appended_number();
    peer.sampled_write_time = now;
  }
  if (peer.stream.has_unsent_items()) {
    peer.backlog.record_items(peer.stream, now);
  }
  peer.stream.send_items(send_stream_message);
  if (peer.needs_acknowledgement) {
    send_stream_message({}, 0, 0);
  }

  is_any_reply_awaited_ |= peer.is_reply_awaited();
  return is_request_flushed && is_grant_flushed && !peer.needs_acknowledgement &&
         !peer.stream.has_unsent_items();
}

bool PeerTable::is_dead(const ServicePeer& peer) const {
  return peer.has_exited || agent_.get_state().is_confirmed_dead(peer.node_id);
}

}  // namespace flowring
