#pragma once

#include <memory>
#include <vector>

#include <boost/unordered/unordered_flat_map.hpp>

#include "client/card_session.h"
#include "wire/state_machine.h"

namespace flowring {

enum class DevicePathStatus : std::uint8_t { kPending, kRegistered, kRefused };

/// Discovers the interface cards, keeps a session with each, and selects one for each ingress.
class CardDirectory {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    /// No further verdict will come from `session`, which may be destroyed after this call.
    virtual void handle_session_loss(const IngressSession& session) = 0;
    /// Returns whether `session` has a pending packet other than a fragment request.
    virtual bool has_ordered_packets(const IngressSession& session) = 0;
    /// `fence` must precede all later packets.
    virtual void handle_fence(const SessionFence& fence, TimePoint now) = 0;
  };

  /// See ClientCoreConfig for the first two parameters.
  CardDirectory(std::vector<NodeAddress> seed_addresses, std::string preferred_host,
                const ClientIdentity& identity, MessageSink& sink, Listener& listener);

  const ClusterView& get_view() const { return view_; }
  bool has_view() const { return view_.max_hold != Duration::zero(); }
  std::size_t get_ingress_count() const { return routes_.size(); }
  /// Returns whether an available card has yet to answer.
  bool has_missing_card() const { return has_missing_card_; }
  bool has_usable_card() const { return !needs_discovery_; }
  void set_seed_addresses(const std::vector<NodeAddress>& addresses) {
    seed_addresses_ = addresses;
  }

  /// Returns nullptr if no card is open.
  CardSession* get_route(std::size_t ingress_index) const {
    return routes_[ingress_index < routes_.size() ? ingress_index : ingress_index % routes_.size()];
  }

  CardSession* find_session(NodeId node_id) const {
    const auto found = sessions_.find(node_id);
    return found == sessions_.end() ? nullptr : found->second.get();
  }

  /// Returns this client's index of `path`, which is 0 for kUnnamedDevicePath, and starts to ask
  /// each card for its id.
  std::uint16_t add_device_path(const DevicePath& path);
  std::size_t get_device_path_count() const { return device_paths_.size(); }
  const DevicePath& get_device_path(std::size_t path_index) const {
    return device_paths_[path_index].path;
  }
  DevicePathStatus get_device_path_status(std::size_t path_index) const {
    return device_paths_[path_index].status;
  }
  /// Returns false if `reply` answers no request.
  bool handle_device_path_reply(CardSession& session, const DevicePathMessage& reply);

  /// Returns false unless `message` is a ProtocolRefusal.
  bool handle_refusal(ByteSpan message);
  /// Returns the cluster's version if a card has refused this client since the last view, or 0.
  ProtocolVersion get_refused_version() const { return refused_version_; }

  void handle_view(CardSession& session, const SessionHeader& header, const ClusterView& view,
                   Duration polling_gap, TimePoint now);
  /// Takes the view of an embedded card. An idle session would not notice that its card is gone.
  void update_view(const ClusterView& view, RingVersion ring_version, TimePoint now);
  void handle_peer_event(const PeerEvent& event, TimePoint now);

  /// Fences the sessions with `interface_card` up to `session_id` (rule 15).
  void add_fence(NodeId interface_card, std::uint32_t session_id, TimePoint now);

  /// Handles a SilenceTimer tick: abandons the sessions of failed cards.
  void process_tick(Duration elapsed, bool has_embedded_route, TimePoint now);

  /// Sends discovery requests, kClientHello and kDevicePathRequest. Returns the latest time for the
  /// next call.
  TimePoint open_sessions(TimePoint now) {
    const TimePoint next_time =
        needs_hello_ || needs_discovery_ ? send_session_requests(now) : TimePoint::max();
    if (now >= next_path_request_time_) [[unlikely]] {
      send_device_path_requests(now);
    }
    return std::min(next_time, next_path_request_time_);
  }

 private:
  struct DevicePathEntry {
    DevicePath path;
    /// As of the last reply.
    DevicePathStatus status;
  };

  struct Stall {
    NodeId card = kNoNode;
    /// The addition to the suspicion timeout that would cover twice this stall.
    Duration allowance{};
  };

  TimePoint send_session_requests(TimePoint now);
  void send_device_path_requests(TimePoint now);
  CardSession& add_session(NodeId node_id);
  void restart_session(CardSession& session);
  void abandon_session(const CardSession& session, TimePoint now);
  void replace_view(const ClusterView& view, TimePoint now);
  bool close_retired_sessions(TimePoint now);
  void record_stall(const Stall& stall);
  bool should_abandon(const CardSession& session, bool has_embedded_route) const;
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
  /// Lengthens the wait for a silent card to twice the recent stalls of two cards. If all stall in
  /// turn, a fixed timeout would end each attempt of a packet before its verdict.
  Duration stall_allowance_{};
  Stall longest_stall_;
  bool has_missing_card_ = true;
  bool had_route_change_ = false;
  bool needs_hello_ = false;
  bool needs_discovery_ = true;
  TimePoint next_discovery_time_ = TimePoint::min();
  Duration discovery_interval_;
  bool has_open_session_ = false;
  std::vector<DevicePathEntry> device_paths_{{kUnnamedDevicePath, DevicePathStatus::kRegistered}};
  TimePoint next_path_request_time_ = TimePoint::max();
  ClientIdentity identity_;
  ProtocolVersion refused_version_ = 0;
};

}  // namespace flowring
