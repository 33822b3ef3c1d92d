#pragma once

#include "cluster/member_agent.h"
#include "interface/card_list_server.h"
#include "interface/client_sessions.h"
#include "packet/flow_hasher.h"
#include "steering/packet_router.h"
#include "steering/slow_link_monitor.h"
#include "wire/silence_timer.h"
#include "wire/state_machine.h"

namespace flowring {

struct InterfaceCardConfig {
  MemberConfig member;
  HashKey hash_key{};
  /// Limits the packets without a verdict. Each takes 33 to 150 bytes, allocated on demand.
  std::size_t max_pending_packet_count = std::size_t{1} << 22U;
};

/// Takes packets from clients, steers each to its partition's owner and returns the verdict.
/// `sink` must outlive it. Not thread-safe. Malformed messages are counted and dropped.
class InterfaceCard final : public StateMachine, private MemberAgent::Listener {
 public:
  InterfaceCard(const InterfaceCardConfig& config, MessageSink& sink);

  const MemberAgent& get_agent() const { return agent_; }
  const ClusterState& get_state() const { return agent_.get_state(); }
  /// Returns the number of received packets that have no verdict yet.
  std::size_t get_pending_count() const { return router_.get_pending_count(); }
  void fill_statistics(CardStatistics& statistics) override;

  void handle_messages(std::span<const InboundMessage> messages, TimePoint now) override;
  void handle_peer_event(const PeerEvent& event, TimePoint now) override;
  TimePoint process_timeouts(TimePoint now) override;

 private:
  void handle_state_change(const StateChange& change, TimePoint now) override;
  void handle_held_message(const InboundMessage& message, TimePoint now) override;
  void handle_link_reset(NodeId peer) override { router_.reset_link(peer); }

  void handle_message(const InboundMessage& message, TimePoint now);
  void handle_session_fences(const InboundMessage& message, TimePoint now);
  void handle_fence_notice(const InboundMessage& message);
  /// These return false if the message is malformed.
  bool handle_client_message(const InboundMessage& message, TimePoint now);
  bool handle_device_path_request(const InboundMessage& message);

  MessageSink& sink_;
  MemberAgent agent_;
  ClientSessions sessions_;
  PacketRouter router_;
  CardListServer card_list_server_;
  SilenceTimer silence_timer_;
  SlowLinkMonitor slow_link_monitor_{agent_.get_config().node_id};
  TimePoint cycle_time_;
  std::size_t reachable_service_card_count_ = 0;
  std::uint64_t malformed_message_count_ = 0;
};

}  // namespace flowring
