#pragma once

#include <map>

#include "cluster/member_agent.h"
#include "unit/controller/fake_network.h"

namespace flowring::test {

/// A real MemberAgent around a card that holds no records. It reports backfills and transfers as
/// finished when the other card is connected, and reports disconnected peers as overdue.
class FakeCard : public FakeNode, private StateMachine, private MemberAgent::Listener {
 public:
  static constexpr std::uint32_t kRecordsPerPartition = 100;
  static constexpr Duration kCompileDuration = std::chrono::milliseconds(40);

  /// Without `has_traffic`, it reports nobody as overdue.
  FakeCard(FakeNetwork& network, MemberConfig config, bool has_traffic);

  const MemberAgent& get_agent() const { return agent_; }
  const ClusterState& get_state() const { return agent_.get_state(); }
  /// A policy became active before this card had compiled it.
  bool had_uncompiled_policy() const { return had_uncompiled_policy_; }
  void report_backlog(const Backlog& backlog) { agent_.report_backlogs({&backlog, 1}); }
  /// Without reports, a repair never ends.
  void stop_partition_reports() { reports_partitions_ = false; }
  /// Without a finished sweep, no further policy is activated.
  void set_sweep_finished(bool is_finished) { is_sweep_finished_ = is_finished; }

 private:
  StateMachine& get_state_machine() override { return *this; }
  void handle_messages(std::span<const InboundMessage> messages, TimePoint now) override;
  void handle_peer_event(const PeerEvent& event, TimePoint now) override {
    agent_.handle_peer_event(event, now);
  }
  TimePoint process_timeouts(TimePoint now) override;
  void handle_state_change(const StateChange& change, TimePoint now) override;
  void handle_held_message(const InboundMessage& /*message*/, TimePoint /*now*/) override {}
  void fill_statistics(CardStatistics& statistics) override;

  bool is_connected(NodeId peer) const;
  void add_report_items(PartitionId partition, const Assignment& assignment,
                        PartitionReport& report) const;
  void report_partitions();
  void report_overdue_peers(TimePoint now);

  MemberAgent agent_;
  bool has_traffic_;
  bool reports_partitions_ = true;
  bool is_sweep_finished_ = true;
  /// The runs in which this card holds a live copy.
  std::vector<AssignmentRun> held_runs_;
  /// When each peer was last connected.
  std::map<NodeId, TimePoint> contact_times_;
  TimePoint report_time_;
  std::set<std::pair<PartitionId, RingVersion>> completed_backfills_;
  RingVersion newest_policy_version_ = 0;
  RingVersion compiled_policy_version_ = 0;
  TimePoint compile_end_time_;
  bool had_uncompiled_policy_ = false;
};

}  // namespace flowring::test
