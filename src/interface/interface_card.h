#pragma once

#include "cluster/member_agent.h"
#include "interface/card_list_server.h"
#include "interface/client_sessions.h"
#include "packet/flow_hasher.h"
#include "steering/router_driver.h"
#include "wire/state_machine.h"

namespace flowring {

struct InterfaceCardConfig {
  MemberConfig member;
  HashKey hash_key{};
  /// Limits the packets without a verdict.
  std::size_t max_pending_packet_count = PacketRouter::kDefaultMaxPendingCount;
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

  /// Prepares a planned exit: from now on, clients keep their further packets as unsent.
  void start_closing() { sessions_.start_closing(); }
  /// Returns whether a client has a pending packet, or output that the sink has yet to take.
  /// Fragment requests do not count: they may wait for fragments that a closing card rejects.
  bool has_busy_session() { return sessions_.is_busy_beyond(router_.count_fragment_requests()); }

  void handle_messages(std::span<const InboundMessage> messages, TimePoint now) override;
  void handle_peer_event(const PeerEvent& event, TimePoint now) override;
  TimePoint process_timeouts(TimePoint now) override;

 private:
  void handle_state_change(const StateChange& change, TimePoint now) override;
  void handle_held_message(const InboundMessage& message, TimePoint now) override;
  void handle_link_reset(NodeId peer) override { router_.reset_link(peer); }

  /// These return false if the message is malformed.
  bool handle_message(const InboundMessage& message, TimePoint now);
  bool handle_client_message(const InboundMessage& message, TimePoint now);
  bool handle_device_path_request(const InboundMessage& message);

  MessageSink& sink_;
  MemberAgent agent_;
  ClientSessions sessions_;
  PacketRouter router_;
  CardListServer card_list_server_;
  RouterDriver driver_{agent_, router_};
  TimePoint cycle_time_;
  std::uint64_t malformed_message_count_ = 0;
};

}  // namespace flowring
