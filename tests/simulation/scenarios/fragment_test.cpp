#include <gmock/gmock.h>

#include "client/fragment_tracker.h"
#include "simulation/scenarios/scenario.h"

namespace flowring::simulation {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::Eq;
using testing::Optional;

/// One datagram, with its first fragment at the first client and its last at the second. Its
/// headers and its tuple both belong to the partition (A; B).
class FragmentScenarioTest : public Scenario {
 protected:
  FragmentScenarioTest() {
    const FlowHasher hasher(cluster_.hash_key);
    const auto is_elsewhere = [&](const auto& descriptor) {
      return get_partition(hasher.make_request(descriptor).id.get_hash(),
                           cluster_.config.partition_count) != flow_.partition;
    };
    while (is_elsewhere(descriptor_)) {
      ++descriptor_.source_port;
    }
    while (is_elsewhere(encode_fragment_request(
        compute_datagram_digest(make_datagram_key(make_fragment(0)), kNoDeviceGroup), {}))) {
      ++datagram_id_;
    }
  }

  Ipv4PacketSteps make_fragment(std::uint32_t index) const {
    Ipv4PacketSteps steps(descriptor_);
    steps.fragment = {datagram_id_, {8 * index, 8 * index + 8, index == 0}};
    return steps;
  }

  void submit_fragment(std::uint32_t index, std::uint32_t ingress_id) {
    simulation_.clients.submit_unrecorded_packet(
        make_fragment(index), ingress_id,
        [this, index](Verdict verdict) { verdicts_.at(index) = verdict; });
  }

  void save_connection() {
    Ipv4Descriptor packet = descriptor_;
    for (const Verdict expected_verdict : {kAcceptNew, kAcceptEstablished, kAcceptEstablished}) {
      simulation_.clients.submit_unrecorded_packet(
          Ipv4PacketSteps(packet), kFirstIngress,
          [=](Verdict verdict) { EXPECT_EQ(verdict, expected_verdict); });
      simulation_.wait_for_results();
      std::swap(packet.source_address, packet.destination_address);
      std::swap(packet.source_port, packet.destination_port);
    }
  }

  /// Returns once the owner holds the last fragment.
  void share_last_fragment() {
    submit_fragment(1, kSecondIngress);
    environment_.run_for(FragmentTracker::kHoldTime + 2ms);
    ASSERT_EQ(a_.get_card().get_statistics().gauges.at("held_fragment_count"), 1);
  }

  void submit_first_fragment() {
    submit_fragment(0, kFirstIngress);
    environment_.run_for(FragmentTracker::kHoldTime + 3ms);
  }

  Ipv4Descriptor descriptor_{{10}, {20}, 1, 443, Clients::kUnrecordedZone, 17, {}, 0, 0};
  std::uint32_t datagram_id_ = 0;
  std::array<std::optional<Verdict>, 2> verdicts_;
  MemberProcess& second_interface_ = cluster_.get_member(kFirstInterfaceCardId + 1);
};

TEST_F(FragmentScenarioTest, next_owner_rebuilds_an_incomplete_datagram) {
  share_last_fragment();
  crash_and_repair(a_, c_);
  submit_first_fragment();
  simulation_.wait_for_results();
  EXPECT_THAT(verdicts_, Each(Optional(kAcceptNew)));
}

TEST_F(FragmentScenarioTest, transfer_does_not_wait_for_an_incomplete_datagram) {
  share_last_fragment();
  commit_step(StepKind::kTransfer, b_);
  submit_first_fragment();
  environment_.run_for(10ms);
  EXPECT_THAT(verdicts_, Each(Optional(kAcceptNew)));
}

TEST_F(FragmentScenarioTest, fragment_whose_reply_is_lost_gets_its_logged_verdict) {
  share_last_fragment();
  cut_data(a_, second_interface_);
  submit_first_fragment();
  ASSERT_THAT(verdicts_, ElementsAre(Optional(kAcceptNew), Eq(std::nullopt)));
  crash_and_repair(a_, c_);
  simulation_.wait_for_results();
  EXPECT_EQ(verdicts_[1], kAcceptNew);
}

/// The datagram has passed, but only B still has the verdict of its last fragment.
class LostFragmentResultTest : public FragmentScenarioTest {
 protected:
  void SetUp() override {
    share_last_fragment();
    cut_data(a_, second_interface_);
    submit_first_fragment();
    ASSERT_THAT(verdicts_, ElementsAre(Optional(kAcceptNew), Eq(std::nullopt)));
    cut_data(second_interface_, b_);
    backfill_cut_ = cut_data(b_, c_);
    crash_and_repair(a_, c_);
  }

  Network::CutId backfill_cut_{};
};

TEST_F(LostFragmentResultTest, fragment_is_no_orphan_after_a_merge) {
  commit_repair(b_, d_);
  network_.remove_cut(backfill_cut_);
  simulation_.wait_for_results();
  EXPECT_EQ(verdicts_[1], kTimeout);
}

TEST_F(LostFragmentResultTest, fragment_is_no_orphan_after_a_declared_loss) {
  expects_loss_ = true;
  crash_and_repair(b_, d_);
  commit_step(StepKind::kDeclareLoss, c_);
  simulation_.wait_for_results();
  EXPECT_EQ(verdicts_[1], kTimeout);
}

/// The datagram has created a record, and its first fragment's client pauses before kPublish.
class UnpublishedVerdictTest : public FragmentScenarioTest {
 protected:
  void SetUp() override {
    share_last_fragment();
    submit_fragment(0, kFirstIngress);
    ASSERT_TRUE(environment_.run_until([&] { return count_records(a_) == 1; }, 10ms));
    first_client_.pause_process();
    environment_.run_for(2ms);
    ASSERT_THAT(verdicts_, Each(Eq(std::nullopt)));
  }

  /// The late kPublish finds no datagram, since the last fragment has expired by then.
  void expect_timeouts() {
    EXPECT_TRUE(environment_.run_until([&] { return verdicts_[1].has_value(); },
                                       2 * cluster_.config.settings.max_hold));
    first_client_.resume_process();
    simulation_.wait_for_results();
    EXPECT_THAT(verdicts_, Each(Optional(kTimeout)));
  }

  Process& first_client_ = simulation_.clients.get_process(0);
};

TEST_F(UnpublishedVerdictTest, fragment_is_no_orphan_after_a_move) {
  commit_step(StepKind::kTransfer, b_);
  expect_timeouts();
}

TEST_F(UnpublishedVerdictTest, fragment_is_no_orphan_after_a_failover) {
  crash_and_repair(a_, c_);
  expect_timeouts();
}

TEST_F(UnpublishedVerdictTest, datagram_passes_if_its_client_resumes_after_a_move) {
  commit_step(StepKind::kTransfer, b_);
  first_client_.resume_process();
  simulation_.wait_for_results();
  EXPECT_THAT(verdicts_, Each(Optional(kAcceptNew)));
}

TEST_F(UnpublishedVerdictTest, no_verdict_precedes_the_replica_s_copy_of_the_published_results) {
  cut_data(a_, b_);
  first_client_.resume_process();
  environment_.run_for(5ms);
  EXPECT_THAT(verdicts_, Each(Eq(std::nullopt)));
  crash_and_repair(a_, c_);
  simulation_.wait_for_results();
  EXPECT_THAT(verdicts_, Each(Optional(kAcceptNew)));
}

TEST_F(FragmentScenarioTest, no_decision_precedes_the_replica_s_copy_of_the_completion) {
  share_last_fragment();
  const auto stream_cut = cut_data(a_, b_);
  submit_first_fragment();
  EXPECT_EQ(count_records(a_), 0);
  network_.remove_cut(stream_cut);
  simulation_.wait_for_results();
  EXPECT_THAT(verdicts_, Each(Optional(kAcceptNew)));
}

TEST_F(FragmentScenarioTest, no_verdict_precedes_the_replica_s_copy_of_the_results) {
  descriptor_.kind = PacketKind::kInvalid;  // Its decision needs no write.
  share_last_fragment();
  cut_data(a_, b_);
  submit_first_fragment();
  EXPECT_THAT(verdicts_, Each(Eq(std::nullopt)));
  crash_and_repair(a_, c_);
  simulation_.wait_for_results();
  EXPECT_THAT(verdicts_, Each(Optional(kDropInvalid)));
}

TEST_F(FragmentScenarioTest, withdrawal_of_a_resent_request_waits_until_the_replica_has_the_fence) {
  descriptor_.kind = PacketKind::kInvalid;
  submit_first_fragment();
  const auto stream_cut = cut_data(a_, b_);
  cut_link(interface_, simulation_.clients.get_process(0));
  submit_fragment(1, kFirstIngress);
  environment_.run_for(3 * cluster_.config.settings.suspicion_timeout);
  EXPECT_THAT(verdicts_, Each(Eq(std::nullopt)));
  network_.remove_cut(stream_cut);
  simulation_.wait_for_results();
  EXPECT_THAT(verdicts_, Each(Optional(kDropInvalid)));
}

// Each request makes the owner redirect the other. The second interface card holds them for longer.
TEST_F(FragmentScenarioTest, redirected_request_that_is_older_than_max_hold_is_not_sent_again) {
  const Duration max_hold = cluster_.config.settings.max_hold;
  cut_data(interface_, a_);
  const auto request_cut = cut_data(second_interface_, a_);
  submit_fragment(0, kFirstIngress);
  submit_fragment(1, Clients::kIngressesPerClient);
  environment_.run_for(max_hold * 2 / 3);
  interface_.crash_process(true);
  environment_.run_for(max_hold / 3 + 10ms);
  ASSERT_THAT(verdicts_, Each(Eq(std::nullopt)));
  network_.remove_cut(request_cut);
  environment_.run_for(20ms);
  EXPECT_THAT(verdicts_, testing::Contains(Optional(kTimeout)));
  cluster_.start_member(kFirstInterfaceCardId);
}

TEST_F(FragmentScenarioTest, closing_interface_card_does_not_wait_for_an_incomplete_datagram) {
  share_last_fragment();
  InterfaceCard& card = dynamic_cast<InterfaceProcess&>(second_interface_).get_card();
  ASSERT_EQ(card.get_pending_count(), 1);
  EXPECT_FALSE(card.has_busy_session());
}

TEST_F(FragmentScenarioTest, datagram_of_a_saved_connection_survives_a_failover) {
  save_connection();
  share_last_fragment();
  cut_data(interface_, a_);
  submit_first_fragment();
  crash_and_repair(a_, c_);
  simulation_.wait_for_results();
  EXPECT_THAT(verdicts_, Each(Optional(kAcceptEstablished)));
}

/// The owner has the last fragment, and holds the request of the first one for lack of a lease.
class HeldFragmentRequestTest : public FragmentScenarioTest {
 protected:
  void SetUp() override {
    const Settings& settings = cluster_.config.settings;
    const TimePoint expiry_time = environment_.get_time() + settings.max_hold * 7 / 8;
    share_last_fragment();
    cut_link(b_, a_);
    environment_.run_for(settings.lease_duration);
    submit_first_fragment();
    environment_.run_for(expiry_time - kMargin - environment_.get_time());
    ASSERT_THAT(verdicts_, Each(Eq(std::nullopt)));
  }

  static constexpr Duration kMargin = 50ms;
};

TEST_F(HeldFragmentRequestTest, datagram_passes_after_a_repair_shortly_before_its_expiry) {
  crash_and_repair(b_, c_);
  simulation_.wait_for_results();
  EXPECT_THAT(verdicts_, Each(Optional(kAcceptNew)));
}

TEST_F(HeldFragmentRequestTest, datagram_expires_and_no_fragment_passes_after_a_later_repair) {
  environment_.run_for(2 * kMargin);
  EXPECT_EQ(verdicts_[1], kDropUnknown);
  crash_and_repair(b_, c_);
  simulation_.wait_for_results();
  EXPECT_THAT(verdicts_[0], Optional(testing::AnyOf(kDropUnknown, kTimeout)));
}

TEST_F(FragmentScenarioTest, datagram_survives_a_cut_that_delays_one_of_its_fragments) {
  const Duration max_hold = cluster_.config.settings.max_hold;
  save_connection();
  for (Duration length = max_hold / 10; length <= max_hold * 8 / 10; length += max_hold / 10) {
    verdicts_ = {};
    share_last_fragment();
    const auto request_cut = cut_data(interface_, a_);
    submit_fragment(0, kFirstIngress);
    environment_.run_for(length);
    network_.remove_cut(request_cut);
    simulation_.wait_for_results();
    ASSERT_THAT(verdicts_, Each(Optional(kAcceptEstablished))) << "length_ms=" << length / 1ms;
  }
}

// If the wait restarted at the next owner, the interface card would end it with `timeout`.
TEST_F(FragmentScenarioTest, move_does_not_change_when_an_orphan_is_dropped) {
  const Duration max_hold = cluster_.config.settings.max_hold;
  share_last_fragment();
  environment_.run_for(max_hold / 3);
  commit_step(StepKind::kTransfer, b_);
  environment_.run_for(max_hold / 2);
  EXPECT_EQ(verdicts_[1], std::nullopt);
  simulation_.wait_for_results();
  EXPECT_EQ(verdicts_[1], kDropUnknown);
}

TEST_F(FragmentScenarioTest, orphan_is_dropped_after_its_client_changes_the_interface_card) {
  share_last_fragment();
  cut_link(second_interface_, simulation_.clients.get_process(1));
  simulation_.wait_for_results();
  EXPECT_EQ(verdicts_[1], kDropUnknown);
}

TEST_F(FragmentScenarioTest, orphan_is_dropped_if_only_its_second_attempt_arrives) {
  cut_link(second_interface_, simulation_.clients.get_process(1));
  submit_fragment(1, kSecondIngress);
  simulation_.wait_for_results();
  EXPECT_EQ(verdicts_[1], kDropUnknown);
}

TEST_F(FragmentScenarioTest, orphan_is_dropped_after_a_failover_of_its_owner) {
  share_last_fragment();
  crash_and_repair(a_, c_);
  simulation_.wait_for_results();
  EXPECT_EQ(verdicts_[1], kDropUnknown);
}

TEST_F(FragmentScenarioTest, moved_orphan_does_not_shorten_the_deadline_of_a_saved_packet) {
  const Duration max_hold = cluster_.config.settings.max_hold;
  open_connection();
  // A batch has a deadline only on a link that has had a reply.
  for (int count = 0; count < 30; ++count) {
    Flow& flow = simulation_.clients.add_flow({});
    simulation_.clients.submit_packet(flow, flow.make_lookup(), kSecondIngress);
  }
  share_last_fragment();
  environment_.run_for(max_hold * 2 / 3);
  const auto redirect_cut = cut_data(a_, second_interface_);
  const auto request_cut = cut_data(second_interface_, b_);
  commit_step(StepKind::kTransfer, b_);
  const std::uint32_t operation = submit_packet({}, kSecondIngress);
  network_.remove_cut(redirect_cut);
  environment_.run_for(1ms);
  submit_packet({}, kSecondIngress);
  environment_.run_for(max_hold / 2);
  network_.remove_cut(request_cut);
  EXPECT_EQ(wait_for_verdict(operation), kAcceptEstablished);
}

TEST_F(FragmentScenarioTest, last_card_reassembles_a_datagram_of_a_saved_connection) {
  save_connection();
  commit_repair(b_, nullptr);
  share_last_fragment();
  submit_first_fragment();
  EXPECT_THAT(verdicts_, Each(Optional(kAcceptEstablished)));
}

}  // namespace
}  // namespace flowring::simulation
