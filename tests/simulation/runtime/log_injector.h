#pragma once

#include "cluster/entry_builder.h"
#include "simulation/runtime/member_processes.h"

namespace flowring {
class ControlChannel;
}

namespace flowring::simulation {

/// Commits entries in the leader's name, and sends the log to chosen members. This produces at will
/// what a real controller produces rarely, such as the suspicion of a card with a fresh lease.
class LogInjector final : public Process, private StateMachine {
 public:
  LogInjector(Network& network, Store& store);
  ~LogInjector() override;

  /// Requires Store::is_disk_current(). EntryBuilder checks the preconditions of each step.
  void commit_entry(const std::function<void(EntryBuilder&)>& add_changes);
  /// Sends what `member` lacks, unless it has yet to join.
  void send_log(const MemberProcess& member, bool is_snapshot = false);

 private:
  StateMachine& get_state_machine() override { return *this; }
  void handle_messages(std::span<const InboundMessage> /*messages*/, TimePoint /*now*/) override {}
  void handle_peer_event(const PeerEvent& /*event*/, TimePoint /*now*/) override {}
  TimePoint process_timeouts(TimePoint now) override;

  Store& store_;
  std::unique_ptr<ControlChannel> channel_;
};

/// Adds the suspicion of a member, or its end, to an entry.
void set_suspected(EntryBuilder& builder, NodeId node_id, bool is_suspected);

}  // namespace flowring::simulation
