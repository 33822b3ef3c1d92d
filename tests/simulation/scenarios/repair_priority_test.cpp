// The order in which an owner sends the backfills that were requested from it.

#include "service/partition/partition_store.h"
#include "simulation/scenarios/scenario.h"

namespace flowring::simulation {
namespace {

class RepairPriorityTest : public Scenario {
 protected:
  /// Sending one record uses up a cycle's budget.
  static ClusterConfig make_slow_copy_config() {
    ClusterConfig config = make_config();
    config.partition_count = 64;
    config.cpu_costs.table_entry = 500us;
    return config;
  }

  RepairPriorityTest() : Scenario(make_slow_copy_config()) {}
};

TEST_F(RepairPriorityTest, owner_sends_a_repair_before_an_earlier_planned_backfill) {
  for (int record_count = 0; record_count < 4;) {
    Flow& flow = simulation_.clients.add_flow({});
    if (flow.partition == flow_.partition) {
      simulation_.clients.submit_packet(flow, kSyn, kFirstIngress);
      ++record_count;
    }
  }
  open_connection();
  const auto& runs = cluster_.get_state().get_assignments().get_runs();
  const auto run = std::ranges::find_if(runs, [&](const AssignmentRun& candidate) {
    const NodeId replica = candidate.assignment.replicas.front().holder;
    return candidate.assignment.owner.holder == a_.node_id && replica != b_.node_id &&
           replica != d_.node_id;
  });
  ASSERT_NE(run, runs.end());
  const PartitionId partition = run->range.begin;
  Member failed_card = *cluster_.get_state().find_member(run->assignment.replicas.front().holder);
  failed_card.is_suspected = true;

  const Network::CutId cut_id = cut_data(d_, a_);
  commit_step(StepKind::kAddReplica, d_);
  commit_entry([&](EntryBuilder& builder) {
    builder.update_member(failed_card);
    builder.add_step(
        {StepKind::kRepair, {partition, partition + 1}, failed_card.node_id, d_.node_id});
  });
  environment_.run_for(5ms);
  network_.remove_cut(cut_id);

  const PartitionStore& store = d_.get_card().get_store();
  ASSERT_TRUE(
      environment_.run_until([&] { return store.find_partition(partition)->is_complete(); }, 1s));
  EXPECT_FALSE(has_complete_copy(d_));
  EXPECT_TRUE(environment_.run_until([&] { return has_complete_copy(d_); }, 1s));
}

}  // namespace
}  // namespace flowring::simulation
