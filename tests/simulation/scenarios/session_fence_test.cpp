// Rule 15: no attempt of an abandoned session acts after its packet's verdict.

#include "simulation/scenarios/scenario.h"

namespace flowring::simulation {
namespace {

class SessionFenceTest : public Scenario {
 protected:
  /// The second client, and the first interface card.
  static constexpr std::uint32_t kOtherClientIngress = Clients::kIngressesPerClient;

  /// Leaves the first attempt of `packet` on the link to the owner, and makes the client abandon
  /// the interface card without being able to tell it.
  std::uint32_t delay_first_attempt(const Packet& packet) {
    decide_packet(kLookup);  // A link without a reading of the owner's clock delivers nothing.
    request_cut_ = cut_data(interface_, a_);
    const std::uint32_t operation = submit_packet(packet);
    cut_link(interface_, simulation_.clients.get_process(0));
    cut_link(simulation_.clients.get_process(0), interface_);
    return operation;
  }

  Network::CutId request_cut_ = 0;
};

TEST_F(SessionFenceTest, late_first_attempt_has_no_effect) {
  EXPECT_EQ(wait_for_verdict(delay_first_attempt(kSyn)), kAcceptNew);
  EXPECT_EQ(decide_packet(kDelete), kAcceptEstablished);
  network_.remove_cut(request_cut_);
  environment_.run_for(5ms);
  EXPECT_EQ(decide_packet(kData), kDropUnknown);
}

TEST_F(SessionFenceTest, new_owner_has_the_fence_from_the_stream) {
  EXPECT_EQ(wait_for_verdict(delay_first_attempt(kSyn)), kAcceptNew);
  EXPECT_EQ(decide_packet(kDelete), kAcceptEstablished);
  a_.crash_process(false);
  commit_repair(a_, c_);
  environment_.run_for(50ms);
  EXPECT_EQ(decide_packet(kData), kDropUnknown);
}

TEST_F(SessionFenceTest, resent_packet_of_a_steady_record_waits_until_the_replica_has_the_fence) {
  open_connection();
  EXPECT_EQ(decide_packet(kData), kAcceptEstablished);
  const auto stream_cut = cut_data(a_, b_);
  const std::uint32_t operation = delay_first_attempt(kData);
  environment_.run_for(2 * cluster_.config.settings.suspicion_timeout);
  EXPECT_TRUE(flow_.operations[operation].is_resent_by_client);
  EXPECT_TRUE(stays_pending(operation));
  network_.remove_cut(stream_cut);
  EXPECT_EQ(wait_for_verdict(operation), kAcceptEstablished);
}

TEST_F(SessionFenceTest, recovering_owner_drops_a_held_attempt_that_the_old_cards_have_answered) {
  open_connection();
  const std::set<const Process*> old_cards{&a_, &b_, &interface_};
  const Process& client = simulation_.clients.get_process(0);
  const auto cut = network_.add_cut([&](const Process& sender, const Process& receiver, Channel) {
    return &sender != &client && &receiver != &client &&
           old_cards.contains(&sender) != old_cards.contains(&receiver);
  });
  commit_repair(a_, c_);
  commit_repair(b_, d_);
  const std::uint32_t deletion = submit_packet(kDelete, kFirstIngress + 1);
  EXPECT_EQ(c_.get_card().get_statistics().gauges.at("held_request_count"), 1U);
  cut_link(cluster_.get_member(kFirstInterfaceCardId + 1), client);
  EXPECT_EQ(wait_for_verdict(deletion), kAcceptEstablished);
  open_connection();
  network_.remove_cut(cut);
  environment_.run_for(50ms);
  EXPECT_EQ(decide_packet(kData), kAcceptEstablished);
}

TEST_F(SessionFenceTest, other_sessions_of_a_fenced_card_keep_their_order) {
  EXPECT_EQ(wait_for_verdict(delay_first_attempt(kData)), kDropUnknown);
  const std::uint32_t syn = submit_packet(kSyn, kOtherClientIngress);
  const auto reply_cut = cut_data(a_, interface_);
  network_.remove_cut(request_cut_);
  const std::uint32_t syn_ack = submit_packet(kSynAck, kOtherClientIngress);
  network_.remove_cut(reply_cut);
  EXPECT_EQ(wait_for_verdict(syn), kAcceptNew);
  EXPECT_EQ(wait_for_verdict(syn_ack), kAcceptEstablished);
  EXPECT_FALSE(flow_.operations[syn].is_resent);
}

}  // namespace
}  // namespace flowring::simulation
