#include <deque>
#include <random>

#include "unit/interface/router_fixture.h"

namespace flowring {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

TEST_F(RouterTest, transfer_waits_for_the_old_owner_and_keeps_arrival_order) {
  submit_packet(0);
  submit_packet(0);
  const Batch old_batch = receive_batch(kCardA);
  submit_packet(0);
  transfer_partition(0, kCardB);
  transfer_partition(1, kCardB);
  publish_assignments();
  submit_packet(0);
  submit_packet(1);
  EXPECT_THAT(receive_batch(kCardB).packet_numbers, ElementsAre(4));

  answer_batch(old_batch, {kDeferredReply, kRedirectReply});
  EXPECT_THAT(receive_batches(kCardB), IsEmpty());
  answer_deferred(old_batch, 0, kRedirectAppliedReply);
  const Batch batch = receive_batch(kCardB);
  EXPECT_THAT(batch.packet_numbers, ElementsAre(0, 1, 2, 3));
  EXPECT_THAT(batch.resent_flags, ElementsAre(true, false, false, false));
  EXPECT_EQ(batch.header.header.ring_version, ring_version);
}

TEST_F(RouterTest, repair_resends_at_once_even_to_the_same_owner) {
  submit_packet(0);
  submit_packet(1);
  const Batch old_batch = receive_batch(kCardA);
  submit_packet(0);
  repair_partition(0, kCardA);
  publish_assignments();
  const Batch batch = receive_batch(kCardA);
  EXPECT_THAT(batch.packet_numbers, ElementsAre(0, 2));
  EXPECT_THAT(batch.resent_flags, ElementsAre(true, false));

  answer_batch(old_batch, {kRedirectReply, kDrop});
  answer_all(batch, kAccept);
  EXPECT_THAT(receive_batches(kCardA), IsEmpty()) << "rule 11: no third attempt";
  EXPECT_THAT(verdicts, ElementsAre(Pair(0, kAccept), Pair(1, kDrop), Pair(2, kAccept)));
}

TEST_F(RouterTest, removing_the_old_owners_copy_sends_nothing_again) {
  submit_packet(0);
  const Batch old_batch = receive_batch(kCardA);
  transfer_partition(0, kCardC);
  publish_assignments();
  submit_packet(0);
  ++ring_version;
  assignments[0].replicas = {{kCardB}};
  publish_assignments();
  EXPECT_THAT(receive_batches(kCardC), IsEmpty());
  answer_all(old_batch, kAccept);
  EXPECT_THAT(receive_batch(kCardC).packet_numbers, ElementsAre(1));
  EXPECT_THAT(verdicts, ElementsAre(Pair(0, kAccept)));
}

TEST_F(RouterTest, snapshot_that_skips_a_repair_still_resends) {
  submit_packet(0);
  receive_batch(kCardA);
  repair_partition(0, kCardB);
  transfer_partition(0, kCardA);
  publish_assignments();
  EXPECT_THAT(receive_batch(kCardA).resent_flags, ElementsAre(true));
}

TEST_F(RouterTest, timeout_of_the_outstanding_packet_releases_the_partition) {
  submit_packet(0);
  receive_batch(kCardA);
  transfer_partition(0, kCardB);
  publish_assignments();
  now += kMaxHold * 2 / 3;
  submit_packet(0);
  now += kMaxHold * 2 / 3;
  EXPECT_THAT(receive_batch(kCardB).packet_numbers, ElementsAre(1));
  EXPECT_EQ(get_action(verdicts.at(0)), Action::kTimeout);
}

TEST_F(RouterTest, packet_that_cannot_be_resent_is_not_reported_as_refused) {
  submit_packet(0);
  receive_batch(kCardA);
  sink.blocked_peers.insert(kCardB);
  repair_partition(0, kCardB);
  publish_assignments();
  now += 2 * kMaxHold;
  run_duty_cycle();
  EXPECT_EQ(get_action(verdicts.at(0)), Action::kTimeout);
}

/// Packet 0 has missed its deadline, and packet 1 is unanswered in the next batch.
class LatePacketTest : public RouterTest {
 protected:
  void SetUp() override {
    submit_packet(0, PacketKind::kTcpSyn);
    answer_all(receive_batch(kCardA), kRedirectReply);  // Brings a reading of the clock.
    const Batch late_batch = receive_batch(kCardA);
    now += std::chrono::milliseconds(1);
    submit_packet(0);
    next_batch_ = receive_batch(kCardA);
    answer_all(late_batch, kLateReply);
  }

  Batch next_batch_;
};

TEST_F(LatePacketTest, repair_marks_it_as_resent) {
  repair_partition(0, kCardB);
  publish_assignments();
  EXPECT_THAT(receive_batch(kCardB).resent_flags, ElementsAre(true, true));
}

TEST_F(LatePacketTest, link_reset_marks_it_as_resent) {
  router.reset_link(kCardA);
  EXPECT_THAT(receive_batch(kCardA).resent_flags, ElementsAre(true, true));
}

TEST_F(LatePacketTest, it_is_refused_if_it_is_overtaken_during_a_transfer) {
  transfer_partition(0, kCardB);
  publish_assignments();
  answer_all(next_batch_, kDrop);
  EXPECT_THAT(receive_batches(kCardB), IsEmpty());
  EXPECT_EQ(get_action(verdicts.at(0)), Action::kRefused);
}

TEST_F(RouterTest, requests_report_a_refusal_for_max_hold_unless_its_session_was_closed) {
  const auto reports_refusal = [&](Verdict verdict) {
    submit_packet(2);
    const Batch batch = receive_batch(kCardB);
    answer_all(batch, verdict);
    return (batch.header.header.flags & RequestsHeader::kRefusalFlag) != 0;
  };
  EXPECT_FALSE(reports_refusal(make_verdict(Action::kRefused, Reason::kTableFull)));
  now += kMaxHold;
  EXPECT_TRUE(reports_refusal(kAccept));
  now += std::chrono::milliseconds(1);
  EXPECT_FALSE(reports_refusal(kAccept));

  submit_packet(0);
  sessions.open_session(kClient, 0, now);
  run_duty_cycle();
  batch_counts[kClient] = 0;
  verdicts.clear();
  EXPECT_FALSE(reports_refusal(kAccept));
}

TEST_F(RouterTest, extension_travels_only_with_its_kind_in_every_attempt) {
  submit_packet(0, PacketKind::kSctpInit);
  submit_packet(0, PacketKind::kSctpTaggedInitAck);
  EXPECT_THAT(receive_batch(kCardA).extensions, ElementsAre(0, kFirstExtension + 1));
  std::array<Ipv4Descriptor, 2> descriptors{};
  router.restore_descriptors([&](std::uint32_t batch_id, std::uint32_t /*offset*/) {
    return reinterpret_cast<std::byte*>(&descriptors[batch_id]);
  });
  EXPECT_EQ(descriptors[1].reserved, kFirstExtension + 1);

  repair_partition(0, kCardB);
  publish_assignments();
  const Batch batch = receive_batch(kCardB);
  EXPECT_THAT(batch.extensions, ElementsAre(0, kFirstExtension + 1));
  answer_all(batch, kAccept);
  submit_packet(0, PacketKind::kSctpInitAck);
  EXPECT_THAT(receive_batch(kCardB).extensions, IsEmpty());
}

TEST_F(RouterTest, link_reset_resends_and_ignores_earlier_replies) {
  submit_packet(0);
  const Batch old_batch = receive_batch(kCardA);
  router.reset_link(kCardA);
  const Batch batch = receive_batch(kCardA);
  EXPECT_THAT(batch.resent_flags, ElementsAre(true));
  answer_all(old_batch, kDrop);
  answer_all(batch, kAccept);
  EXPECT_THAT(verdicts, ElementsAre(Pair(0, kAccept)));
}

TEST_F(RouterTest, random_handoffs_apply_each_partitions_packets_in_arrival_order) {
  std::mt19937 random(testing::UnitTest::GetInstance()->random_seed());
  SCOPED_TRACE(testing::UnitTest::GetInstance()->random_seed());
  std::vector<PartitionId> partitions;
  std::map<PartitionId, std::deque<std::uint32_t>> unapplied_numbers;

  // Rule 12. Only a packet that is marked re-sent may be applied again.
  const auto serve_card = [&](NodeId card) {
    for (const Batch& batch : receive_batches(card)) {
      std::vector<Verdict> replies;
      for (const std::uint32_t number : batch.packet_numbers) {
        const Assignment& assignment = assignments[partitions[number]];
        auto& expected = unapplied_numbers[partitions[number]];
        const bool is_applied =
            assignment.owner.holder == card && batch.header.header.ring_version >= assignment.term;
        if (is_applied && !expected.empty() && number >= expected.front()) {
          ASSERT_EQ(number, expected.front());
          expected.pop_front();
        } else if (is_applied) {
          ASSERT_TRUE(batch.resent_flags[replies.size()]);
        }
        replies.push_back(is_applied ? kAccept : kRedirectReply);
      }
      publish_assignments();  // Rule 1.
      const bool is_deferred = random() % 4 == 0;
      ASSERT_TRUE(is_deferred ? answer_all(batch, kDeferredReply) : answer_batch(batch, replies));
      for (; is_deferred && !replies.empty(); replies.pop_back()) {
        answer_deferred(batch, replies.size() - 1, replies.back());
      }
    }
  };

  for (int step = 0; step < 50'000 && !HasFailure(); ++step) {
    const PartitionId partition = random() % kTestPartitionCount;
    const NodeId card = kCardA + random() % 3;
    const auto choice = random() % 100;
    if (choice < 70) {
      partitions.push_back(partition);
      unapplied_numbers[partition].push_back(submit_packet(partition));
    } else if (choice < 88) {
      serve_card(card);
    } else if (choice < 92) {
      transfer_partition(partition, card);
    } else if (choice < 94) {
      repair_partition(partition, card);
    } else if (choice < 98) {
      publish_assignments();
    } else {
      sink.blocked_peers = {card + 1};
    }
  }
  sink.blocked_peers.clear();
  for (NodeId round = 0; round < 30; ++round) {
    serve_card(kCardA + round % 3);
  }
  EXPECT_EQ(verdicts.size(), packet_count);
  EXPECT_EQ(router.get_pending_count(), 0);
}

}  // namespace
}  // namespace flowring
