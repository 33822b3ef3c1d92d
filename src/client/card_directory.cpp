#include "client/card_directory.h"

#include <algorithm>
#include <stdexcept>
#include <tuple>
#include <utility>

#include <fmt/core.h>

namespace flowring {
namespace {

constexpr Duration kRetryInterval = std::chrono::milliseconds(50);
/// After the last card has exited, packets wait for the discovery of its successor.
constexpr Duration kFirstDiscoveryInterval = std::chrono::milliseconds(2);

/// A packet can wait for `max_hold` on its way to the interface card, again on its way to the
/// service card, and again there. The fourth covers the drift of the clocks.
constexpr int kMaxHoldsPerFenceLifetime = 4;

/// Of `max_hold`. A packet must still have time for another card after the longest allowance.
constexpr int kMaxStallAllowanceDivisor = 4;
constexpr int kStallDecayDivisor = 16;

/// Lower is better.
auto get_rank(const CardSession& session) {
  return std::tuple(session.is_closing(), session.is_overdue(), session.get_status(),
                    session.is_retiring());
}

bool is_available(const ClusterView::Card& card) {
  return card.status == ClusterView::CardStatus::kAvailable;
}

/// Keeps the cards of `host` and a few substitutes. A session with every card would make each
/// change of the card list cost the product of the cluster's clients and cards.
void remove_distant_cards(std::vector<ClusterView::Card>& cards, const std::string& host) {
  constexpr int kSubstituteCount = 4;
  const auto is_local = [&](const ClusterView::Card& card) { return card.address.host == host; };
  const auto first_local = std::find_if(cards.begin(), cards.end(), is_local);
  if (host.empty() || first_local == cards.end()) {
    return;
  }
  std::rotate(cards.begin(), first_local, cards.end());
  int remote_count = 0;
  std::erase_if(cards, [&](const ClusterView::Card& card) {
    return !is_local(card) && (!is_available(card) || ++remote_count > kSubstituteCount);
  });
}

}  // namespace

CardDirectory::CardDirectory(std::vector<NodeAddress> seed_addresses, std::string preferred_host,
                             const ClientIdentity& identity, MessageSink& sink, Listener& listener)
    : seed_addresses_(std::move(seed_addresses)),
      preferred_host_(std::move(preferred_host)),
      sink_(sink),
      listener_(listener),
      discovery_interval_(kRetryInterval),
      identity_(identity) {}

TimePoint CardDirectory::send_session_requests(TimePoint now) {
  if (std::exchange(needs_hello_, false)) {
    for (const auto& [node_id, session] : sessions_) {
      needs_hello_ |= !session->send_hello(identity_);
    }
  }
  if (!needs_discovery_) {
    return needs_hello_ ? now + kRetryInterval : TimePoint::max();
  }
  if (now >= next_discovery_time_) {
    next_discovery_time_ = now + discovery_interval_;
    discovery_interval_ = std::min(discovery_interval_ * 5 / 4, kRetryInterval);
    for (const NodeAddress& address : seed_addresses_) {
      sink_.discover_peer(address);
    }
    // The seed cards may have left the cluster long ago.
    for (const ClusterView::Card& card : view_.cards) {
      sink_.discover_peer(card.address);
    }
  }
  return next_discovery_time_;
}

std::uint16_t CardDirectory::add_device_path(const DevicePath& path) {
  const std::size_t path_index =
      std::ranges::find(device_paths_, path, &DevicePathEntry::path) - device_paths_.begin();
  if (path_index > kMaxDevicePathId) {
    throw std::runtime_error(
        fmt::format("a client can name at most {} device paths", kMaxDevicePathId));
  }
  if (path_index == device_paths_.size()) {
    device_paths_.push_back({path, DevicePathStatus::kPending});
    next_path_request_time_ = TimePoint::min();
  }
  return static_cast<std::uint16_t>(path_index);
}

void CardDirectory::send_device_path_requests(TimePoint now) {
  next_path_request_time_ = TimePoint::max();
  for (const auto& [node_id, session] : sessions_) {
    for (std::uint32_t index = 0; index < device_paths_.size(); ++index) {
      if (!session->has_exited() && !session->find_device_path_id(index)) {
        const DevicePathMessage request{
            {.type = MessageType::kDevicePathRequest}, device_paths_[index].path, index};
        sink_.send_message(node_id, Channel::kData, {to_bytes(request)});
        next_path_request_time_ = now + kRetryInterval;
      }
    }
  }
}

bool CardDirectory::handle_device_path_reply(CardSession& session, const DevicePathMessage& reply) {
  if (reply.path_index == 0 || reply.path_index >= device_paths_.size()) {
    return false;
  }
  device_paths_[reply.path_index].status =
      reply.id != 0 ? DevicePathStatus::kRegistered : DevicePathStatus::kRefused;
  if (reply.id != 0) {
    session.set_device_path_id(reply.path_index, reply.id);
  }
  return true;
}

bool CardDirectory::handle_refusal(ByteSpan message) {
  const auto* refusal = ByteReader(message).read_value<ProtocolRefusal>();
  if (refusal == nullptr || refusal->header.type != MessageType::kProtocolRefusal) {
    return false;
  }
  refused_version_ = refusal->active_version;
  return true;
}

void CardDirectory::handle_view(CardSession& session, const SessionHeader& header,
                                const ClusterView& view, Duration polling_gap, TimePoint now) {
  if (!session.apply_header(header, polling_gap, now)) {
    return;
  }
  refused_version_ = 0;
  // With no usable card, the cluster may have been created again, with lower ring versions and
  // other cards. An older view that lists a known card comes from one that lacks entries of the
  // log.
  const auto is_known = [&](const ClusterView::Card& card) {
    return std::ranges::count(view_.cards, card.node_id, &ClusterView::Card::node_id) != 0;
  };
  const bool is_stale =
      header.header.ring_version < view_version_ && std::ranges::any_of(view.cards, is_known);
  if (header.header.ring_version > view_version_ || (needs_discovery_ && !is_stale)) {
    view_version_ = header.header.ring_version;
    replace_view(view, now);
  }
  update_routes();
}

void CardDirectory::update_view(const ClusterView& view, RingVersion ring_version, TimePoint now) {
  if (ring_version > view_version_) {
    view_version_ = ring_version;
    replace_view(view, now);
    update_routes();
  }
}

void CardDirectory::replace_view(const ClusterView& view, TimePoint now) {
  view_ = view;
  remove_distant_cards(view_.cards, preferred_host_);
  auto unlisted_sessions = std::exchange(sessions_, {});
  for (const ClusterView::Card& card : view_.cards) {
    if (const auto found = unlisted_sessions.find(card.node_id); found != unlisted_sessions.end()) {
      sessions_[card.node_id] = std::move(found->second);
      unlisted_sessions.erase(found);
    } else {
      sink_.add_peer(card.node_id, card.address);
    }
    CardSession& session = add_session(card.node_id);
    session.set_status(card.status);
    session.set_retiring(false);
  }
  for (auto& [node_id, session] : unlisted_sessions) {
    const auto card = std::ranges::find(view.cards, node_id, &ClusterView::Card::node_id);
    const bool has_failed = card != view.cards.end()
                                ? card->status == ClusterView::CardStatus::kSuspected
                                : session->get_status() != ClusterView::CardStatus::kDraining;
    if (has_failed || !session->has_batches()) {
      abandon_session(*session, now);
      sink_.remove_peer(node_id);
    } else {
      session->set_status(ClusterView::CardStatus::kDraining);
      session->set_retiring(true);
      sessions_[node_id] = std::move(session);
    }
  }
}

/// Returns whether it has closed a session.
bool CardDirectory::close_retired_sessions(TimePoint now) {
  const auto close_if_finished = [&](const auto& item) {
    const CardSession& session = *item.second;
    if (!session.is_retiring() || session.has_batches()) {
      return false;
    }
    abandon_session(session, now);
    sink_.remove_peer(item.first);
    return true;
  };
  return boost::unordered::erase_if(sessions_, close_if_finished) != 0;
}

CardSession& CardDirectory::add_session(NodeId node_id) {
  std::unique_ptr<CardSession>& session = sessions_[node_id];
  if (session == nullptr) {
    session = std::make_unique<CardSession>(node_id, sink_, view_, fences_);
    restart_session(*session);
    next_path_request_time_ = TimePoint::min();
  }
  return *session;
}

void CardDirectory::restart_session(CardSession& session) {
  session.restart(++last_session_id_);
  needs_hello_ = true;
}

void CardDirectory::add_fence(NodeId interface_card, std::uint32_t session_id, TimePoint now) {
  const auto lifetime_ms = static_cast<std::uint32_t>(kMaxHoldsPerFenceLifetime * view_.max_hold /
                                                      std::chrono::milliseconds(1));
  // The interface card that receives the fence fills in the client.
  const SessionFence fence{interface_card, kNoNode, session_id, lifetime_ms};
  fences_.add_fence(fence, now);
  listener_.handle_fence(fence, now);
}

void CardDirectory::abandon_session(const CardSession& session, TimePoint now) {
  if (session.has_batches()) {
    add_fence(session.get_node_id(), session.get_session_id(), now);
  }
  if (session.is_open()) {
    listener_.handle_session_loss(session);
  }
}

void CardDirectory::handle_peer_event(const PeerEvent& event, TimePoint now) {
  if (event.kind == PeerEvent::Kind::kDiscovered) {
    add_session(event.peer);
    return;
  }
  CardSession* session = find_session(event.peer);
  if (session == nullptr || session->has_exited()) {
    return;
  }
  fences_.handle_link_reset(event.peer);
  abandon_session(*session, now);
  restart_session(*session);
  if (event.kind == PeerEvent::Kind::kExited) {
    session->mark_exited();
    sink_.remove_peer(event.peer);
  }
  update_routes();
}

void CardDirectory::process_tick(Duration elapsed, bool has_embedded_route, TimePoint now) {
  for (Duration* allowance : {&stall_allowance_, &longest_stall_.allowance}) {
    *allowance -= std::min(*allowance, elapsed / kStallDecayDivisor);
  }
  bool has_change = false;
  for (const auto& [node_id, session] : sessions_) {
    const Duration allowance =
        2 * session->process_tick(elapsed, stall_allowance_) - view_.suspicion_timeout;
    // A longer silence was a failure.
    if (allowance <= view_.max_hold / kMaxStallAllowanceDivisor) {
      record_stall({node_id, allowance});
    }
    has_change |= session->is_overdue() || session->is_closing() ||
                  (session->is_unresponsive() &&
                   session->get_status() == ClusterView::CardStatus::kAvailable);
  }
  for (const auto& [node_id, session] : sessions_) {
    if (should_abandon(*session, has_embedded_route)) {
      abandon_session(*session, now);
      restart_session(*session);
      has_change = true;
    }
  }
  has_change |= close_retired_sessions(now);
  // An overdue card becomes usable again by answering, which the next tick notices here.
  if (std::exchange(had_route_change_, has_change) || has_change) {
    update_routes();
  }
}

/// The stalls of one card raise no allowance, because the other cards can take its packets.
void CardDirectory::record_stall(const Stall& stall) {
  if (stall.card != longest_stall_.card) {
    const Duration allowance = std::min(stall.allowance, longest_stall_.allowance);
    stall_allowance_ = std::max(stall_allowance_, allowance);
  }
  if (stall.allowance > longest_stall_.allowance) {
    longest_stall_ = stall;
  }
}

/// A session without an alternative is kept, because its link delivers again after an outage.
bool CardDirectory::should_abandon(const CardSession& session, bool has_embedded_route) const {
  const bool is_suspected = session.get_status() == ClusterView::CardStatus::kSuspected;
  // A closing card does not wait for its fragment requests, and its exit can go unnoticed.
  const bool is_leaving =
      session.is_closing() && session.has_batches() && !listener_.has_ordered_packets(session);
  if (!session.is_overdue() && !is_leaving && !(is_suspected && session.has_batches())) {
    return false;
  }
  return has_embedded_route || !session.has_batches() ||
         session.get_silent_time() >= view_.max_hold ||
         get_rank(*find_best_sessions().front()) < get_rank(session);
}

/// Returns the open sessions of the best rank, ordered by node id.
std::vector<CardSession*> CardDirectory::find_best_sessions() const {
  std::vector<CardSession*> best_sessions;
  for (const auto& [node_id, session] : sessions_) {
    if (!session->is_open()) {
      continue;
    }
    if (best_sessions.empty() || get_rank(*session) < get_rank(*best_sessions.front())) {
      best_sessions = {session.get()};
    } else if (get_rank(*session) == get_rank(*best_sessions.front())) {
      best_sessions.push_back(session.get());
    }
  }
  std::sort(best_sessions.begin(), best_sessions.end(), [](const auto* left, const auto* right) {
    return left->get_node_id() < right->get_node_id();
  });
  return best_sessions;
}

void CardDirectory::update_routes() {
  const std::vector<CardSession*> substitutes = find_best_sessions();
  const auto get_substitute = [&] {
    return substitutes.empty() ? nullptr : substitutes[routes_.size() % substitutes.size()];
  };
  routes_.clear();
  has_missing_card_ = substitutes.empty();
  const auto is_preferred = [this](const ClusterView::Card& card) {
    return is_available(card) && !preferred_host_.empty() && card.address.host == preferred_host_;
  };
  const bool has_preferred_card = std::any_of(view_.cards.begin(), view_.cards.end(), is_preferred);
  for (const ClusterView::Card& card : view_.cards) {
    if (has_preferred_card ? is_preferred(card) : is_available(card)) {
      CardSession* session = find_session(card.node_id);
      has_missing_card_ |= !session->is_open() && !session->has_exited();
      // One substitute would carry two cards' packets until the cluster suspects the card.
      if (!session->is_unresponsive()) {
        routes_.push_back(session->is_usable() ? session : get_substitute());
      }
    }
  }
  if (routes_.empty()) {
    routes_.push_back(get_substitute());
  }
  // The exit of a closing card on another host can go unnoticed.
  const bool has_open_session = !substitutes.empty() && !substitutes.front()->is_closing();
  if (std::exchange(has_open_session_, has_open_session) && !has_open_session) {
    next_discovery_time_ = TimePoint::min();
    discovery_interval_ = kFirstDiscoveryInterval;
  }
  needs_discovery_ = substitutes.empty() || !substitutes.front()->is_usable();
}

}  // namespace flowring
