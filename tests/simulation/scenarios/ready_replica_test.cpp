// A new owner answers inherited records on the steady path, where rules 9 and 16 permit that.

#include "service/partition/partition_store.h"
#include "simulation/scenarios/scenario.h"

namespace flowring::simulation {
namespace {

class ReadyReplicaTest : public Scenario {
 protected:
  using Scenario::Scenario;

  /// All cards have applied the same policies, so their generations are equal.
  bool is_ready(const ServiceProcess& card, std::uint8_t generation) {
    constexpr std::uint8_t kCheckedFlags = RecordValue::kSteadyFlag | RecordValue::kDirtyFlag;
    const TableView& view =
        card.get_card().get_store().get_views()[get_table_index(flow_.partition, false)];
    return view.tags[0] != kNoPeer && get_record(card).policy_generation == generation &&
           (get_record(card).local_flags & kCheckedFlags) == RecordValue::kSteadyFlag;
  }

  void activate_policy(std::uint16_t denied_port) {
    commit_entry([&](EntryBuilder& builder) {
      builder.stage_policy(make_policy_text(denied_port));
      builder.activate_policy();
    });
  }
};

TEST_F(ReadyReplicaTest, successor_of_a_dead_owner_inherits_steady_records) {
  open_connection();
  cut_data(c_, b_);
  crash_and_repair(a_, c_);
  EXPECT_TRUE(is_ready(b_, get_record(a_).policy_generation));
}

TEST_F(ReadyReplicaTest, planned_move_keeps_records_steady) {
  open_connection();
  environment_.run_for(10ms);
  add_complete_replica(c_);
  commit_step(StepKind::kTransfer, c_);
  EXPECT_TRUE(is_ready(c_, get_record(b_).policy_generation));
}

TEST_F(ReadyReplicaTest, replica_follows_a_policy_load) {
  open_connection();
  const std::uint8_t initial_generation = get_record(a_).policy_generation;
  EXPECT_EQ(get_record(b_).policy_generation, initial_generation);
  activate_policy(8001);
  crash_and_repair(a_, c_);
  EXPECT_TRUE(is_ready(b_, initial_generation + 1));
}

TEST_F(ReadyReplicaTest, write_under_an_older_policy_does_not_count_as_evaluated) {
  simulation_.monitor.get_policy_timeline(flow_.port);
  decide_packet(kSyn);
  decide_packet(kSynAck);
  const auto cut = cut_data(a_, b_);
  submit_packet(kData);
  a_.pause_process();
  activate_policy(flow_.port);
  network_.remove_cut(cut);
  environment_.run_for(10ms);
  ASSERT_EQ(get_record(b_).state, RecordState::kEstablished);
  EXPECT_EQ(get_record(b_).policy_generation, 0);
  crash_and_repair(a_, c_);
  EXPECT_EQ(decide_packet(kData), kDropUnknown);
}

TEST_F(ReadyReplicaTest, inherited_acknowledgement_numbers_are_lower_bounds) {
  open_connection();
  ASSERT_NE(get_record(b_).local_flags & tcp_flags::kAckCurrentPair, 0);
  cut_data(c_, b_);
  crash_and_repair(a_, c_);
  EXPECT_EQ(get_record(b_).local_flags & tcp_flags::kAckCurrentPair, 0);
}

class SlowPromotionTest : public Scenario {
 protected:
  SlowPromotionTest() : Scenario(make_slow_config()) {}

  static ClusterConfig make_slow_config() {
    ClusterConfig config = make_long_timeout_config();
    config.cpu_costs.table_entry = 50us;
    return config;
  }
};

TEST_F(SlowPromotionTest, packet_ahead_of_the_sweep_leaves_its_numbers_as_lower_bounds) {
  std::vector<Flow*> flows(500);
  std::ranges::generate(flows, [this] { return &add_flow_to_partition(); });
  const auto send_to_flows = [&](const Packet& packet) {
    for (Flow* flow : flows) {
      simulation_.clients.submit_packet(*flow, packet, kFirstIngress);
    }
    simulation_.wait_for_results();
    ASSERT_EQ(get_action(*flows.back()->operations.back().verdict), Action::kAccept);
  };
  for (const Packet& packet : {kSyn, kSynAck, kData}) {
    send_to_flows(packet);
  }
  send_to_flows(
      {PacketKind::kData, false, kAckNumbers[1]});  // The numbers are then no longer saved.
  crash_and_repair(a_, c_);
  decide_packet(kLookup);  // Acquires the lease.
  send_to_flows(kData);
  const Partition& partition = *b_.get_card().get_store().find_partition(flow_.partition);
  ASSERT_FALSE(partition.is_promotion_applied());
  std::size_t lower_bound_count = 0;
  partition.get_copy().visit_entries([&](const RecordTable& /*table*/, const Slot& slot) {
    lower_bound_count += slot.value.has_lost_acks() ? 1 : 0;
  });
  EXPECT_EQ(lower_bound_count, flows.size());
}

class UnkeyedReplicaTest : public ReadyReplicaTest {
 protected:
  UnkeyedReplicaTest()
      : ReadyReplicaTest(make_config(), {.type = FlowType::kUdp, .is_ipv6 = true}) {}
};

TEST_F(UnkeyedReplicaTest, record_is_not_steady_while_a_packet_waits_for_its_key) {
  // A link without a reading of the service card's clock delivers nothing.
  decide_packet(kLookup);
  Flow* other_flow = &flow_;
  while (cluster_.get_state().get_assignment(other_flow->partition).owner.holder != b_.node_id) {
    other_flow = &simulation_.clients.add_flow({});
  }
  simulation_.clients.submit_packet(*other_flow, kLookup, kSecondIngress);
  simulation_.wait_for_results();

  const auto write_cut = cut_data(a_, b_);
  submit_packet(kData);
  // The first client would send no reply before its packet has a verdict.
  submit_packet({PacketKind::kData, true}, Clients::kIngressesPerClient);
  commit_step(StepKind::kTransfer, b_);
  const Process& second_interface = cluster_.get_member(kFirstInterfaceCardId + 1);

  cut_data(b_, second_interface);
  submit_packet(kData, kFirstIngress + 1);
  network_.remove_cut(write_cut);
  environment_.run_for(10ms);
  ASSERT_EQ(get_record(b_).state, RecordState::kReplied);
  ASSERT_EQ(b_.get_card().get_statistics().gauges.at("held_request_count"), 1);
  EXPECT_FALSE(is_ready(b_, get_record(a_).policy_generation));
}

}  // namespace
}  // namespace flowring::simulation
