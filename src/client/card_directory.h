#pragma once

#include <memory>
#include <vector>

#include <boost/unordered/unordered_flat_map.hpp>

#include "client/card_session.h"
#include "wire/state_machine.h"

namespace flowring {

/// Discovers the interface cards, keeps a session with each, and selects one for each ingress.
class CardDirectory {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    /// No further verdict will come from `session`, which may be destroyed after this call.
    virtual void handle_session_loss(const CardSession& session) = 0;
  };

  /// See ClientCoreConfig for the first two parameters.
  CardDirectory(std::vector<NodeAddress> seed_addresses, std::string preferred_host,
                MessageSink& sink, Listener& listener);

  const ClusterView& get_view() const { return view_; }
  bool has_view() const { return view_.max_hold != Duration::zero(); }
  std::size_t get_ingress_count() const { return routes_.size(); }
  /// Returns whether an available card has yet to answer.
  bool has_missing_card() const { return has_missing_card_; }

  /// Returns nullptr if no card is open.
  CardSession* get_route(std::size_t ingress_index) const {
    return routes_[ingress_index < routes_.size() ? ingress_index : ingress_index % routes_.size()];
  }

  CardSession* find_session(NodeId node_id) const {
    const auto found = sessions_.find(node_id);
    return found == sessions_.end() ? nullptr : found->second.get();
  }

  void handle_view(CardSession& session, const SessionHeader& header, const ClusterView& view,
                   TimePoint now);
  void handle_peer_event(const PeerEvent& event, TimePoint now);

  /// Handles a SilenceTimer tick: abandons the sessions of failed cards.
  void process_tick(Duration elapsed, TimePoint now);

  /// Sends discovery requests and kClientHello. Returns the latest time for the next call.
  TimePoint open_sessions(TimePoint now) {
    return needs_hello_ || needs_discovery_ ? send_session_requests(now) : TimePoint::max();
  }

 private:
  TimePoint send_session_requests(TimePoint now);
  CardSession& add_session(NodeId node_id);
  void restart_session(CardSession& session);
  void abandon_session(const CardSession& session, TimePoint now);
  void replace_view(const ClusterView& view, TimePoint now);
  bool should_abandon(const CardSession& session) const;
  std::vector<CardSession*> find_best_sessions() const;
  void update_routes();

  std::vector<NodeAddress> seed_addresses_;
  std::string preferred_host_;
  MessageSink& sink_;
  Listener& listener_;
  ClusterView view_;
  RingVersion view_version_ = 0;
  SessionFences fences_;
  boost::unordered_flat_map<NodeId, std::unique_ptr<CardSession>> sessions_;
  /// One per available card, and at least one.
  std::vector<CardSession*> routes_{nullptr};
  std::uint32_t last_session_id_ = 0;
  bool has_missing_card_ = true;
  bool had_route_change_ = false;
  bool needs_hello_ = false;
  bool needs_discovery_ = true;
  TimePoint next_discovery_time_ = TimePoint::min();
};

}  // namespace flowring
