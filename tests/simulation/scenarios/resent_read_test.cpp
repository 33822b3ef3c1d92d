// Rules 17 and 18: a re-sent packet that only read its record keeps its position among the packets
// of its ingress.

#include "simulation/scenarios/scenario.h"

namespace flowring::simulation {
namespace {

class ResentReadTest : public Scenario {
 protected:
  explicit ResentReadTest(FlowType type = FlowType::kTcp)
      : Scenario(make_long_timeout_config(), {type}) {}

  /// The first client gets no further verdict from its interface card, and fails over by itself.
  void lose_verdicts() { cut_data(interface_, simulation_.clients.get_process(0)); }

  /// Returns the verdicts of the first ingress's operations from `first_operation` on.
  std::vector<Verdict> wait_for_second_attempts(std::uint32_t first_operation) {
    std::vector<Verdict> verdicts;
    for (std::uint32_t index = first_operation; index < flow_.operations.size(); ++index) {
      if (flow_.operations[index].ingress_id == kFirstIngress) {
        verdicts.push_back(wait_for_verdict(index));
        EXPECT_TRUE(flow_.operations[index].is_resent_by_client);
      }
    }
    return verdicts;
  }
};

TEST_F(ResentReadTest, segment_keeps_its_verdict_before_a_later_deletion) {
  open_connection();
  lose_verdicts();
  const auto first = submit_packet(kData);
  submit_packet(kDelete);
  EXPECT_EQ(wait_for_second_attempts(first), std::vector(2, kAcceptEstablished));
}

TEST_F(ResentReadTest, unknown_segment_is_not_accepted_by_the_steady_record_of_later_packets) {
  lose_verdicts();
  const auto first = submit_packet(kData);
  for (const Packet& packet : {kSyn, kSynAck, kData, kData}) {
    submit_packet(packet);
  }
  while (!flow_.operations[first].verdict) {
    decide_packet(kData, kSecondIngress);  // The steady path needs a lease.
  }
  EXPECT_EQ(wait_for_second_attempts(first),
            (std::vector{kDropUnknown, kAcceptNew, kAcceptEstablished, kAcceptEstablished,
                         kAcceptEstablished}));
}

TEST_F(ResentReadTest, ignored_reset_does_not_close_once_a_later_segment_has_made_it_exact) {
  open_connection();
  ASSERT_EQ(decide_packet({PacketKind::kData, true, kAckNumbers[2]}), kAcceptEstablished);
  lose_verdicts();
  const auto first = submit_packet({PacketKind::kTcpRst, false, kAckNumbers[3]});
  submit_packet({PacketKind::kData, true, kAckNumbers[3]});  // It is no write.
  EXPECT_EQ(wait_for_second_attempts(first), std::vector(2, kAcceptEstablished));
  // A closed record would accept this stale RST.
  EXPECT_EQ(decide_packet({PacketKind::kTcpRst, false, kAckNumbers[2]}), kDropInvalid);
}

// Seed 65010151. The later segment makes the RST stale.
TEST_F(ResentReadTest, last_reachable_card_repeats_its_verdict_of_an_ignored_reset) {
  open_connection();
  commit_repair(b_, nullptr);
  lose_verdicts();
  const auto first = submit_packet({PacketKind::kTcpRst, false, kAckNumbers[0] + 500});
  submit_packet({PacketKind::kData, true, kAckNumbers[1]});
  EXPECT_EQ(wait_for_second_attempts(first), std::vector(2, kAcceptEstablished));
}

TEST_F(ResentReadTest, last_reachable_card_does_not_decide_a_reset_that_it_has_refused) {
  open_connection();
  commit_repair(b_, nullptr);
  lose_verdicts();
  const auto first = submit_packet({PacketKind::kTcpRstAtSegmentEnd, false, kAckNumbers[0]});
  submit_packet({PacketKind::kData, true, kAckNumbers[1]});
  EXPECT_EQ(wait_for_second_attempts(first), (std::vector{kTimeout, kAcceptEstablished}));
}

TEST_F(ResentReadTest, packets_without_a_record_keep_their_verdicts_through_a_policy_load) {
  simulation_.monitor.get_policy_timeline(flow_.port);
  lose_verdicts();
  const auto first = submit_packet(kLookup);
  submit_packet(kFin);
  submit_packet(kSyn);
  commit_entry([&](EntryBuilder& builder) {
    builder.stage_policy(make_policy_text(flow_.port + 1));
    builder.activate_policy();
  });
  EXPECT_EQ(wait_for_second_attempts(first), (std::vector{kDropUnknown, kDropUnknown, kAcceptNew}));
}

/// The server's ACK has advanced its number without a write, and has lost its verdict.
class ResentAcknowledgementTest : public ResentReadTest {
 protected:
  void SetUp() override {
    open_connection();
    ASSERT_EQ(decide_packet({PacketKind::kData, false, kAckNumbers[1]}), kAcceptEstablished);
    lose_verdicts();
    acknowledgement_ = submit_packet({PacketKind::kData, true, kAckNumbers[1]});
  }

  /// The SYN is `new` only if the RST was exact, which takes the ACK's number.
  void reopen_from_other_ingress() {
    ASSERT_EQ(decide_packet(kExactReset, kSecondIngress), kAcceptEstablished);
    ASSERT_EQ(decide_packet(kSyn, kSecondIngress), kAcceptNew);
  }

  static constexpr Packet kExactReset{PacketKind::kTcpRst, false, kAckNumbers[1]};
  std::uint32_t acknowledgement_ = 0;
};

// Seed 112001471.
TEST_F(ResentAcknowledgementTest, it_is_not_dropped_after_its_number_has_verified_a_reset) {
  reopen_from_other_ingress();
  ASSERT_EQ(decide_packet(kDelete, kSecondIngress), kAcceptEstablished);
  EXPECT_EQ(wait_for_second_attempts(acknowledgement_), std::vector{kTimeout});
}

TEST_F(ResentAcknowledgementTest, it_is_not_dropped_on_the_record_of_its_next_write_either) {
  reopen_from_other_ingress();
  ASSERT_EQ(decide_packet(kDelete, kSecondIngress), kAcceptEstablished);
  submit_packet(kSyn);
  EXPECT_EQ(wait_for_second_attempts(acknowledgement_), (std::vector{kTimeout, kAcceptNew}));
}

TEST_F(ResentAcknowledgementTest, it_does_not_also_act_on_the_next_connection) {
  reopen_from_other_ingress();
  EXPECT_EQ(wait_for_second_attempts(acknowledgement_), std::vector{kTimeout});
  EXPECT_EQ(decide_packet(kSyn, kSecondIngress), kAcceptNew);  // It has seen no reply.
}

TEST_F(ResentAcknowledgementTest, it_passes_the_connection_that_the_reset_has_closed) {
  ASSERT_EQ(decide_packet(kExactReset, kSecondIngress), kAcceptEstablished);
  EXPECT_EQ(wait_for_second_attempts(acknowledgement_), std::vector{kAcceptEstablished});
}

TEST_F(ResentAcknowledgementTest, it_is_dropped_if_the_reset_found_a_later_number) {
  ASSERT_EQ(decide_packet({PacketKind::kData, true, kAckNumbers[2]}, kSecondIngress),
            kAcceptEstablished);
  ASSERT_EQ(decide_packet({PacketKind::kTcpRst, false, kAckNumbers[2]}, kSecondIngress),
            kAcceptEstablished);
  ASSERT_EQ(decide_packet(kDelete, kSecondIngress), kAcceptEstablished);
  EXPECT_EQ(wait_for_second_attempts(acknowledgement_), std::vector{kDropUnknown});
}

// An RST is checked only against the number of its receiver.
TEST_F(ResentReadTest, segment_is_dropped_after_a_reset_of_its_own_direction) {
  open_connection();
  ASSERT_EQ(decide_packet(kData), kAcceptEstablished);
  lose_verdicts();
  const auto first = submit_packet(kData);
  ASSERT_EQ(decide_packet(kReset, kSecondIngress), kAcceptEstablished);
  ASSERT_EQ(decide_packet(kDelete, kSecondIngress), kAcceptEstablished);
  EXPECT_EQ(wait_for_second_attempts(first), std::vector{kDropUnknown});
}

class VerdictOrderTest : public Scenario {
 protected:
  /// Returns another flow of the partition. If `shares_low_bits`, the owner cannot tell the numbers
  /// of its writes from those of `flow_`.
  Flow& add_neighbor_flow(bool shares_low_bits) {
    Clients& clients = simulation_.clients;
    const auto get_hash = [&](const Flow& flow) {
      return clients.visit_request(flow, [](const auto& request) { return request.id.get_hash(); });
    };
    const FlowHash own_hash = get_hash(flow_);
    for (;; clients.add_flow({})) {
      Flow flow{.index = static_cast<std::uint16_t>(clients.get_flows().size())};
      for (flow.port = 10'000; flow.port != 0; ++flow.port) {
        const FlowHash hash = get_hash(flow);
        if (get_partition(hash, cluster_.config.partition_count) == flow_.partition &&
            ((hash ^ own_hash) % 16384 == 0) == shares_low_bits) {
          return clients.add_flow(flow);
        }
      }
    }
  }

  /// Two lookups follow `write`, whose acknowledgement arrives between them. A later write of
  /// `other_flow` stays unacknowledged.
  void expect_ordered_lookups(const Packet& write, Flow& other_flow, Verdict expected_verdict) {
    open_connection();
    const auto acknowledgement_cut = cut_data(b_, a_);
    submit_packet(write, kSecondIngress);
    cut_data(a_, b_);
    simulation_.clients.submit_packet(other_flow, kSyn, kSecondIngress);
    environment_.run_for(1ms);
    const auto first = submit_packet(kLookup);
    network_.remove_cut(acknowledgement_cut);
    environment_.run_for(1ms);
    EXPECT_EQ(decide_packet(kLookup), expected_verdict);
    EXPECT_EQ(flow_.operations[first].verdict, expected_verdict);
  }
};

TEST_F(VerdictOrderTest, reader_does_not_wait_behind_a_later_write_of_another_flow) {
  expect_ordered_lookups(kFin, add_neighbor_flow(false), kAcceptEstablished);
}

TEST_F(VerdictOrderTest, reader_of_a_tombstone_does_not_outlast_it) {
  expect_ordered_lookups(kDelete, add_neighbor_flow(true), kDropUnknown);
}

/// The flow has been replied.
class ResentDatagramTest : public ResentReadTest {
 protected:
  ResentDatagramTest() : ResentReadTest(FlowType::kUdp) {}

  void SetUp() override {
    for (const Packet& packet : {kData, Packet{PacketKind::kData, true}, kData}) {
      decide_packet(packet);
    }
  }

  void delete_from_other_ingress() {
    ASSERT_EQ(decide_packet(kDelete, kSecondIngress), kAcceptEstablished);
  }

  /// Returns a datagram that follows a deletion. It shares a late batch with a much older packet,
  /// is overtaken by `next_packet`, and loses its refusal.
  std::uint32_t lose_refusal(const Packet& next_packet, std::uint32_t next_ingress) {
    const auto reply_cut = cut_data(a_, interface_);
    // A silent card gets no further batch, so the second packet stays queued.
    submit_packet(kLookup, kOtherClientIngress);
    environment_.run_for(cluster_.config.settings.max_hold / 4);
    submit_packet(kLookup, kOtherClientIngress);
    const TimePoint expiry_time = environment_.get_time() + cluster_.config.settings.max_hold;
    environment_.run_for(cluster_.config.settings.max_hold * 9 / 10);
    delete_from_other_ingress();
    environment_.run_for(expiry_time - 4ms - environment_.get_time());
    const auto request_cut = cut_data(interface_, a_);
    lose_verdicts();
    const auto datagram = submit_packet(kData);
    network_.remove_cut(reply_cut);
    environment_.run_for(2ms);
    submit_packet(next_packet, next_ingress);
    network_.remove_cut(request_cut);
    environment_.run_for(2ms);
    return datagram;
  }

  /// It shares the first interface card.
  static constexpr std::uint32_t kOtherClientIngress = Clients::kIngressesPerClient;
};

// Seed 52053979.
TEST_F(ResentDatagramTest, it_keeps_its_verdict_before_the_deletion_of_another_ingress) {
  lose_verdicts();
  const auto first = submit_packet(kData);
  delete_from_other_ingress();
  submit_packet(kData);
  EXPECT_EQ(wait_for_second_attempts(first), (std::vector{kAcceptEstablished, kAcceptNew}));
}

// By itself, the lookup would take the later state, and so follow the datagram.
TEST_F(ResentDatagramTest, it_keeps_an_earlier_lookup_before_the_deletion_too) {
  lose_verdicts();
  const auto first = submit_packet(kLookup);
  submit_packet(kData);
  delete_from_other_ingress();
  submit_packet(kLookup);
  submit_packet(kData);
  EXPECT_EQ(wait_for_second_attempts(first),
            (std::vector{kAcceptEstablished, kAcceptEstablished, kDropUnknown, kAcceptNew}));
}

// The policy that decided the datagram is gone, which must not continue the search.
TEST_F(ResentDatagramTest, it_takes_no_record_from_before_its_submission_after_a_policy_load) {
  const auto load_policy = [&](std::uint16_t denied_port) {
    commit_entry([&](EntryBuilder& builder) {
      builder.stage_policy(make_policy_text(denied_port));
      builder.activate_policy();
    });
  };
  load_policy(8002);  // It has a rule ahead of the established one.
  delete_from_other_ingress();
  ASSERT_EQ(decide_packet(kData, kSecondIngress), kAcceptNew);
  ASSERT_EQ(decide_packet({PacketKind::kData, true}, kSecondIngress), kAcceptEstablished);
  lose_verdicts();
  const auto first = submit_packet(kData);
  submit_packet(kDelete);
  load_policy(0);
  EXPECT_EQ(wait_for_second_attempts(first), (std::vector{kTimeout, kAcceptEstablished}));
}

TEST_F(ResentDatagramTest, it_is_not_accepted_by_a_deleted_record_if_its_owner_refused_it) {
  EXPECT_EQ(wait_for_second_attempts(lose_refusal(kData, kFirstIngress)),
            (std::vector{kTimeout, kAcceptNew}));
}

TEST_F(ResentDatagramTest,
       it_is_not_accepted_by_a_deleted_record_if_its_interface_card_refused_it) {
  const auto datagram = lose_refusal(kLookup, kOtherClientIngress);
  commit_step(StepKind::kTransfer, b_);  // B has refused nothing.
  submit_packet(kData);
  EXPECT_EQ(wait_for_second_attempts(datagram), (std::vector{kTimeout, kAcceptNew}));
}

}  // namespace
}  // namespace flowring::simulation
