// Segments whose transition the owner has memoized, on records to which it must not apply.

#include "service/partition/partition_store.h"
#include "simulation/scenarios/scenario.h"

namespace flowring::simulation {
namespace {

class ShortPathTest : public Scenario {
 protected:
  ShortPathTest() : Scenario(make_config(), {.is_ipv6 = true}) {}
};

TEST_F(ShortPathTest, syn_ack_does_not_revive_a_record_that_the_sweep_has_yet_to_delete) {
  const Duration max_idle_time = cluster_.config.settings.timeouts.tcp_half_open_ms * 1ms - 100ms;
  ASSERT_EQ(decide_packet(kSyn), kAcceptNew);
  environment_.run_for(get_lifetime(&Timeouts::tcp_half_open_ms) - max_idle_time);
  // The late SYN-ACKs of these flows renew the lease, and fill the TransitionCache.
  std::array<Flow*, 16> flows{};
  for (Flow*& flow : flows) {
    flow = &add_flow_to_partition();
    simulation_.clients.submit_packet(*flow, kSyn, kFirstIngress);
  }
  environment_.run_for(max_idle_time);
  for (Flow* flow : flows) {
    simulation_.clients.submit_packet(*flow, kSynAck, kFirstIngress);
    environment_.run_for(500us);
  }
  ASSERT_EQ(count_records(a_), 1 + flows.size());
  EXPECT_EQ(get_action(decide_packet(kSynAck)), Action::kDrop);
}

TEST_F(ShortPathTest, fin_of_another_key_with_the_same_id_is_refused) {
  open_connection();
  const FlowId id =
      simulation_.clients.visit_request(flow_, [](const auto& request) { return request.id; });
  simulation_.expectations.allows_full_table = true;
  const TableView& view = a_.get_card().get_store().get_view(id, true);
  std::uint8_t& address_byte = view.get_remainder(view.find_slot(id))->low_address[0];
  address_byte ^= 1U;
  EXPECT_EQ(get_action(decide_packet(kFin)), Action::kRefused);
  address_byte ^= 1U;
  EXPECT_EQ(get_record(a_).state, RecordState::kEstablished);
}

}  // namespace
}  // namespace flowring::simulation
