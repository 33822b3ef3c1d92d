#pragma once

#include "cluster/member_agent.h"
#include "packet/flow_hasher.h"
#include "wire/state_machine.h"

namespace flowring {

struct InterfaceCardConfig {
  MemberConfig member;
  HashKey hash_key{};
  /// The limit for the memory that holds packets without a verdict. It is allocated on demand.
  std::size_t max_buffer_bytes = std::size_t{256} << 20U;
};

class InterfaceCard final : public StateMachine {
 public:
  InterfaceCard(const InterfaceCardConfig& config, MessageSink& sink);

  const ClusterState& get_state() const;
  /// Returns the number of received packets that have no verdict yet.
  std::size_t get_pending_count() const;

  void handle_messages(std::span<const InboundMessage> messages, TimePoint now) override;
  void handle_peer_event(const PeerEvent& event, TimePoint now) override;
  TimePoint process_timeouts(TimePoint now) override;
};

}  // namespace flowring
