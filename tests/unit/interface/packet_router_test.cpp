#include "support/known_issue.h"
#include "unit/interface/router_fixture.h"
#include "wire/silence_timer.h"

namespace flowring {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

constexpr Verdict kOverload = make_verdict(Action::kRefused, Reason::kOverload);

TEST_F(RouterTest, limited_sending_serves_all_links_in_turn_and_ends_despite_blocked_ones) {
  constexpr std::uint32_t kCardCount = 512;  // More than the narrow steering table can name.
  constexpr NodeId kFirstCard = 1000;
  std::vector<Assignment> owners(kCardCount);
  for (PartitionId partition = 0; partition < kCardCount; ++partition) {
    owners[partition].owner.holder = kFirstCard + partition;
  }
  router.apply_assignments(
      ++ring_version, kCardCount, {{{0, kCardCount}}},
      [&](PartitionId partition) -> const Assignment& { return owners[partition]; });
  const auto submit_packets = [&](PartitionId end_partition) {
    for (PartitionId partition = 0; partition < end_partition; ++partition) {
      submit_packet(partition, PacketKind::kData, kCardCount);
    }
  };
  submit_packets(kCardCount);
  for (PartitionId first = 0; first < kCardCount; first += 128) {
    EXPECT_FALSE(router.send_requests(now, 128));
    for (PartitionId partition = 0; partition < kCardCount; ++partition) {
      EXPECT_EQ(sink.take_messages(kFirstCard + partition).size(), partition / 128 == first / 128);
    }
    submit_packets(128);  // These links must wait for their next turn.
  }
  submit_packets(kCardCount);
  for (PartitionId partition = 0; partition < kCardCount; ++partition) {
    sink.blocked_peers.insert(kFirstCard + partition);
  }
  EXPECT_TRUE(router.send_requests(now, 128));
}

TEST_F(RouterTest, steers_by_partition_and_matches_replies_of_both_families) {
  submit_packet(0);
  submit_packet(2);
  submit_packet<Ipv6Address>(1);
  const Batch batch = receive_batch(kCardA);
  EXPECT_THAT(batch.packet_numbers, ElementsAre(0, 2));
  EXPECT_THAT(receive_batch(kCardB).packet_numbers, ElementsAre(1));
  answer_batch(batch, {kAccept, kDrop});
  EXPECT_THAT(verdicts, ElementsAre(Pair(0, kAccept), Pair(2, kDrop)));
  EXPECT_EQ(router.get_pending_count(), 1);
}

TEST_F(RouterTest, steers_to_more_links_than_one_byte_can_index) {
  for (NodeId card = 1000; card < 1300; ++card) {
    repair_partition(0, card);
    publish_assignments();
    const std::uint32_t packet_number = submit_packet(0);
    const Batch batch = receive_batch(card);
    ASSERT_THAT(batch.packet_numbers, ElementsAre(packet_number));
    answer_all(batch, kAccept);
  }
}

TEST_F(RouterTest, backlog_of_both_families_drains_oldest_first) {
  for (int index = 0; index < 1000; ++index) {
    index % 7 < 2 || index > 600 ? submit_packet<Ipv6Address>(0) : submit_packet(0);
  }
  std::uint32_t expected_number = 0;
  for (Batch& batch : receive_batches(kCardA)) {
    std::sort(batch.packet_numbers.begin(), batch.packet_numbers.end());
    for (const std::uint32_t packet_number : batch.packet_numbers) {
      ASSERT_EQ(packet_number, expected_number++);
    }
  }
  EXPECT_EQ(expected_number, packet_count);
}

TEST_F(RouterTest, deferred_reply_delays_no_other_packet_and_counts_once) {
  submit_packet(0);
  submit_packet(0);
  const Batch batch = receive_batch(kCardA);
  answer_batch(batch, {kDeferredReply, kAccept});
  EXPECT_THAT(verdicts, ElementsAre(Pair(1, kAccept)));
  answer_deferred(batch, 0, kDrop);
  answer_deferred(batch, 0, kAccept);
  EXPECT_THAT(verdicts, ElementsAre(Pair(0, kDrop), Pair(1, kAccept)));
}

TEST_F(RouterTest, one_message_answers_a_batch_and_earlier_deferred_packets) {
  submit_packet(0);
  const Batch first_batch = receive_batch(kCardA);
  answer_all(first_batch, kDeferredReply);
  submit_packet(0);
  EXPECT_TRUE(deliver_replies(receive_batch(kCardA), MessageType::kReplies, {kAccept},
                              {{first_batch.header.batch_id, 0, kDrop}}));
  EXPECT_THAT(verdicts, ElementsAre(Pair(0, kDrop), Pair(1, kAccept)));
}

TEST_F(RouterTest, latency_counts_each_packet_when_its_verdict_arrives) {
  for (int index = 0; index < 3; ++index) submit_packet(0);
  const Batch batch = receive_batch(kCardA);
  now += 7us;
  answer_batch(batch, {kDeferredReply, kAccept, kAccept});
  now += 1ms;
  answer_deferred(batch, 0, kAccept);
  CardStatistics statistics;
  router.fill_statistics(statistics);
  DurationHistogram expected;
  expected.record_duration(7us, 2);
  expected.record_duration(1007us);
  EXPECT_EQ(statistics.latency.bucket_counts, expected.bucket_counts);
}

TEST_F(RouterTest, malformed_replies_change_nothing) {
  submit_packet(0);
  Batch batch = receive_batch(kCardA);
  EXPECT_FALSE(answer_batch(batch, {kAccept, kAccept}));
  EXPECT_FALSE(router.handle_replies({kCardA, Channel::kData, MessageBytes(8)}, now));
  ++batch.header.batch_id;
  EXPECT_FALSE(answer_all(batch, kAccept));
  --batch.header.batch_id;
  EXPECT_THAT(verdicts, IsEmpty());
  EXPECT_TRUE(answer_all(batch, kAccept));
}

TEST_F(RouterTest, sent_packet_times_out_and_unsent_packet_is_refused) {
  submit_packet(0);
  const Batch batch = receive_batch(kCardA);
  sink.blocked_peers.insert(kCardA);
  submit_packet(0);
  now += kMaxHold - 1ms;
  run_duty_cycle();
  EXPECT_THAT(verdicts, IsEmpty());
  now += kMaxHold / 32;
  sink.blocked_peers.clear();
  run_duty_cycle();
  answer_all(batch, kAccept);
  EXPECT_THAT(verdicts, ElementsAre(Pair(0, make_verdict(Action::kTimeout, Reason::kUnavailable)),
                                    Pair(1, make_verdict(Action::kRefused, Reason::kUnavailable))));
  EXPECT_THAT(receive_batches(kCardA), IsEmpty());
}

TEST_F(RouterTest, deadline_is_on_the_service_cards_clock) {
  submit_packet(0);
  const Batch batch = receive_batch(kCardA);
  EXPECT_EQ(batch.header.deadline_ns, PeerClock::kExpiredDeadline);
  now += 100ms;
  answer_all(batch, kRedirectReply);
  EXPECT_NEAR(receive_batch(kCardA).header.deadline_ns, service_clock_ns + 900'000'000, 10);
}

class RequestDatingTest : public RouterTest {
 protected:
  /// Returns the time from the last reading of the service card's clock until the next packet, as
  /// that card derives it from the batch.
  Duration date_next_packet() {
    submit_packet(0);
    const RequestsHeader header = receive_batch(kCardA).header;
    return Duration(header.deadline_ns - service_clock_ns) - kMaxHold + header.send_offset_ms * 1ms;
  }
};

// An earlier date can only turn a drop into a refusal.
TEST_F(RequestDatingTest, drift_on_an_idle_link_dates_no_request_after_its_submission) {
  submit_packet(0);
  answer_all(receive_batch(kCardA), kAccept);
  now += 5s;
  constexpr Duration kSlowerClockTime = 5s - 50ms;
  EXPECT_NEAR(to_seconds(date_next_packet()), to_seconds(kSlowerClockTime), 0.001);
}

TEST_F(RequestDatingTest, delayed_first_readings_date_no_request) {
  std::vector<Batch> batches;
  for (int count = 0; count < 2; ++count) {
    submit_packet(0);
    batches.push_back(receive_batch(kCardA));
  }
  now += kMaxHold - 10ms;
  for (const Batch& batch : batches) {
    answer_all(batch, kAccept);
  }
  now += 100ms;
  submit_packet(0);
  const Batch undated_batch = receive_batch(kCardA);
  EXPECT_EQ(undated_batch.header.deadline_ns, PeerClock::kExpiredDeadline);
  answer_all(undated_batch, kAccept);
  EXPECT_NEAR(to_seconds(date_next_packet()), 0, 0.001);
}

TEST_F(RequestDatingTest, link_whose_replies_are_all_slow_uses_its_second_reading) {
  for (int count = 0; count < 2; ++count) {
    submit_packet(0);
    const Batch batch = receive_batch(kCardA);
    now += kMaxHold * 3 / 4;
    answer_all(batch, kAccept);
  }
  submit_packet(0);
  EXPECT_NE(receive_batch(kCardA).header.deadline_ns, PeerClock::kExpiredDeadline);
}

TEST_F(RouterTest, late_batches_are_sent_again_in_arrival_order) {
  submit_packet(0);
  const Batch first_batch = receive_batch(kCardA);
  submit_packet(0);
  const Batch second_batch = receive_batch(kCardA);
  answer_all(first_batch, kRedirectReply);
  submit_packet(0);
  EXPECT_THAT(receive_batches(kCardA), IsEmpty());
  answer_all(second_batch, kRedirectReply);
  const Batch batch = receive_batch(kCardA);
  EXPECT_THAT(batch.packet_numbers, ElementsAre(0, 1, 2));
  EXPECT_THAT(batch.resent_flags, ElementsAre(false, false, false));
}

TEST_F(RouterTest, expired_packet_is_not_sent_again_between_scans) {
  submit_packet(0);
  answer_all(receive_batch(kCardA), kDeferredReply);
  now += 1ms;
  const std::uint32_t expired_number = submit_packet(0);
  const Batch expired_batch = receive_batch(kCardA);
  answer_all(expired_batch, kDeferredReply);
  now += kMaxHold - 1ms;
  run_duty_cycle();
  ASSERT_EQ(verdicts.size(), 1);
  now += 1ms;
  const std::uint32_t new_number = submit_packet(1);
  answer_deferred(expired_batch, 0, kRedirectReply);
  EXPECT_THAT(receive_batch(kCardA).packet_numbers, ElementsAre(new_number));
  EXPECT_EQ(verdicts[expired_number], make_verdict(Action::kRefused, Reason::kUnavailable));
}

TEST_F(RouterTest, late_packet_is_sent_again_unless_a_later_batch_has_overtaken_it) {
  const std::uint32_t late_number = submit_packet(0, PacketKind::kTcpSyn);
  answer_all(receive_batch(kCardA), kLateReply);
  const Batch late_batch = receive_batch(kCardA);
  EXPECT_THAT(late_batch.packet_numbers, ElementsAre(late_number));
  now += 1ms;
  submit_packet(0);
  const Batch next_batch = receive_batch(kCardA);
  answer_all(late_batch, kLateReply);
  const std::uint32_t new_number = submit_packet(0);
  answer_all(next_batch, make_verdict(Action::kDrop, Reason::kUnknown));
  EXPECT_THAT(receive_batch(kCardA).packet_numbers, ElementsAre(new_number));
  EXPECT_EQ(verdicts[late_number], make_verdict(Action::kRefused, Reason::kUnavailable));
}

TEST_F(RouterTest, stalled_card_refuses_syn_first_and_leaves_room_for_other_cards) {
  for (std::size_t index = 0; index < kPacketCapacity / 4; ++index) {
    submit_packet(0);
  }
  const std::uint32_t syn_number = submit_packet(0, PacketKind::kTcpSyn);
  submit_packet(0);
  run_duty_cycle();
  EXPECT_THAT(verdicts, ElementsAre(Pair(syn_number, kOverload)));

  for (std::size_t index = 0; index < kPacketCapacity; ++index) {
    submit_packet(0);
  }
  EXPECT_EQ(router.get_pending_count(), kPacketCapacity / 2);
  const std::uint32_t other_number = submit_packet(2, PacketKind::kTcpSyn);
  EXPECT_THAT(receive_batch(kCardB).packet_numbers, ElementsAre(other_number));
  EXPECT_EQ(verdicts.size() + router.get_pending_count(), packet_count);
}

TEST_F(RouterTest, closed_loop_behind_a_slow_card_refuses_nothing) {
  // The card answers one full batch of 340 packets in 100 ms, and the client has two in flight.
  sink.blocked_peers = {kCardA};
  for (int time_ms = 1; time_ms <= 3000; ++time_ms) {
    now += 1ms;
    while (router.get_pending_count() < 680 && packet_count < 32 * 340) {
      submit_packet(0, PacketKind::kTcpSyn);
    }
    if (time_ms % 100 == 0) {
      sink.nearly_full_peers = std::exchange(sink.blocked_peers, {});
      answer_all(receive_batch(kCardA), kAccept);
    }
    router.record_activity(kCardA);
    router.process_tick(now);
    run_duty_cycle();
    ASSERT_EQ(verdicts.size(), time_ms / 100 * 340);
  }
}

class LargeBufferRouterTest : public RouterTest {
 protected:
  LargeBufferRouterTest() : RouterTest(100 * kPacketCapacity) {}

  /// Both cards get growing queues. kCardA replies, and kCardB is silent.
  void grow_queues() {
    sink.blocked_peers = {kCardA, kCardB};
    for (int tick = 0; tick < 30; ++tick) {
      submit_packet(0);
      submit_packet(2);
      now += 3ms;
      router.record_activity(kCardA);
      router.process_tick(now);
      run_duty_cycle();
    }
  }
};

TEST_F(LargeBufferRouterTest, growing_queue_refuses_a_syn_flood_only_if_the_card_is_not_silent) {
  grow_queues();
  for (int index = 0; index < 256; ++index) {
    submit_packet(0, PacketKind::kTcpSyn);
    submit_packet(2, PacketKind::kTcpSyn);
  }
  const std::uint32_t syn_number = submit_packet(0, PacketKind::kTcpSyn);
  submit_packet(0);
  submit_packet(2, PacketKind::kTcpSyn);
  sink.blocked_peers.clear();
  run_duty_cycle();
  submit_packet(0, PacketKind::kTcpSyn);
  run_duty_cycle();
  EXPECT_THAT(verdicts, ElementsAre(Pair(syn_number, kOverload)));
}

TEST_F(LargeBufferRouterTest, closed_loop_that_accumulates_at_one_card_refuses_nothing) {
  // The card answers one batch of 340 packets in 20 ms. Twice as many arrive until the client's
  // window is full, which then takes 200 ms to answer.
  sink.blocked_peers = {kCardA};
  for (int time_ms = 1; time_ms <= 1000; ++time_ms) {
    now += 1ms;
    for (int index = 0; index < 34 && router.get_pending_count() < 3400; ++index) {
      submit_packet(0, PacketKind::kTcpSyn);
    }
    if (time_ms % 20 == 0) {
      sink.nearly_full_peers = std::exchange(sink.blocked_peers, {});
      answer_all(receive_batch(kCardA), kAccept);
    }
    router.record_activity(kCardA);
    router.process_tick(now);
    run_duty_cycle();
    ASSERT_EQ(verdicts.size(), time_ms / 20 * 340) << time_ms;
  }
}

TEST_F(LargeBufferRouterTest, growing_queue_refuses_and_counts_an_init_flood) {
  grow_queues();
  for (int index = 0; index < 1000; ++index) {
    submit_packet(0, PacketKind::kSctpInit);
  }
  run_duty_cycle();
  ASSERT_GT(verdicts.size(), 500);
  CardStatistics statistics;
  sessions.fill_statistics(statistics, now);
  EXPECT_EQ(statistics.verdict_counts[kOverload], verdicts.size());
}

// Such a SYN may repeat that of a saved connection.
TEST_F(LargeBufferRouterTest, growing_queue_refuses_no_syn_of_ordinary_traffic) {
  grow_queues();
  for (int index = 0; index < 20'000; ++index) {
    submit_packet(0, index % 40 == 0 ? PacketKind::kTcpSyn : PacketKind::kData);
  }
  run_duty_cycle();
  EXPECT_THAT(verdicts, IsEmpty());
}

// The router has no records, so it refuses such a SYN like one of the flood.
TEST_F(LargeBufferRouterTest, growing_queue_refuses_no_repeated_syn_during_a_flood) {
  submit_packet(0, PacketKind::kTcpSyn);
  run_duty_cycle();
  answer_all(receive_batch(kCardA), kAccept);
  grow_queues();
  for (int index = 0; index < 256; ++index) {
    submit_packet(1, PacketKind::kTcpSyn);
  }
  const std::uint32_t syn_number = submit_packet(0, PacketKind::kTcpSyn);
  run_duty_cycle();
  EXPECT_KNOWN_ISSUE(
      EXPECT_THAT(verdicts, testing::Not(testing::Contains(Pair(syn_number, kOverload)))));
}

TEST_F(LargeBufferRouterTest, flood_behind_the_backlog_of_a_stall_is_refused_before_other_packets) {
  // The card answers 4 packets in 1 ms, in batches of 340. The backlog is that of 400 ms.
  sink.blocked_peers = {kCardA};
  std::vector<std::uint32_t> data_numbers;
  for (int time_ms = 1; time_ms <= 4000; ++time_ms) {
    now += 1ms;
    for (int index = 0; index < (time_ms == 1 ? 1600 : 2); ++index) {
      data_numbers.push_back(submit_packet(0));
    }
    for (int index = 0; index < 3; ++index) {
      submit_packet(0, PacketKind::kTcpSyn);
    }
    if (time_ms % 85 == 0) {
      sink.nearly_full_peers = std::exchange(sink.blocked_peers, {});
      answer_all(receive_batch(kCardA), kAccept);
    }
    if (time_ms == 1000) {
      data_numbers.clear();
    }
    router.record_activity(kCardA);
    router.process_tick(now);
    run_duty_cycle();
  }
  const auto is_refused = [&](std::uint32_t number) { return verdicts[number] == kOverload; };
  EXPECT_EQ(std::ranges::count_if(data_numbers, is_refused), 0);
}

TEST_F(RouterTest, queue_that_drains_soon_after_a_stall_refuses_nothing) {
  for (const Duration stall_duration : {80ms, 300ms, 800ms}) {
    sink.blocked_peers = {kCardA};
    submit_packet(0);
    for (int tick = 0; tick < 10; ++tick) {
      now += tick == 1 ? stall_duration : 3ms;
      router.record_activity(kCardA);
      router.process_tick(now);
      submit_packet(0, PacketKind::kTcpSyn);
      run_duty_cycle();
    }
    sink.blocked_peers.clear();
    answer_all(receive_batch(kCardA), kAccept);
  }
  EXPECT_EQ(verdicts.size(), packet_count);
  EXPECT_THAT(verdicts, testing::Each(Pair(testing::_, kAccept)));
}

TEST_F(RouterTest, twice_the_peak_load_is_refused_before_any_packet_expires) {
  // The card answers one full batch of 340 packets in 170 ms.
  sink.blocked_peers = {kCardA};
  for (int time_ms = 1; time_ms <= 30 * 170; ++time_ms) {
    now += 1ms;
    for (int index = 0; index < 4; ++index) {
      submit_packet(0);
    }
    if (time_ms % 170 == 0) {
      sink.nearly_full_peers = std::exchange(sink.blocked_peers, {});
      answer_all(receive_batch(kCardA), kAccept);
    }
    router.record_activity(kCardA);
    ASSERT_THAT(router.process_tick(now), IsEmpty());
    run_duty_cycle();
  }
  std::map<Verdict, int> counts;
  for (const auto& [packet_number, verdict] : verdicts) {
    ++counts[verdict];
  }
  EXPECT_THAT(counts, ElementsAre(Pair(kAccept, 30 * 340), Pair(kOverload, testing::Gt(8000))));
}

TEST_F(RouterTest, only_a_completely_silent_card_is_overdue) {
  submit_packet(0);
  submit_packet(2);
  run_duty_cycle();
  for (std::uint32_t tick = 0; tick < SilenceTimer::kTicksPerTimeout; ++tick) {
    EXPECT_THAT(router.process_tick(now), IsEmpty());
  }
  router.record_activity(kCardB);
  EXPECT_THAT(router.process_tick(now), ElementsAre(kCardA));
}

TEST_F(RouterTest, card_with_deferred_replies_is_overdue_only_if_it_ignores_probes) {
  submit_packet(0);
  answer_all(receive_batch(kCardA), kDeferredReply);
  for (int tick = 0; tick < 100; ++tick) {
    EXPECT_THAT(router.process_tick(now), IsEmpty());
    for (const Batch& probe : receive_batches(kCardA)) {
      EXPECT_TRUE(answer_batch(probe, {}));
    }
  }
  for (std::uint32_t tick = 0; tick <= SilenceTimer::kTicksPerTimeout; ++tick) {
    EXPECT_THAT(router.process_tick(now), IsEmpty());
  }
  EXPECT_THAT(router.process_tick(now), ElementsAre(kCardA));
}

TEST(SilenceTimerTest, own_stall_counts_as_one_tick) {
  SilenceTimer timer;
  EXPECT_TRUE(timer.consume_tick(TimePoint(0s), 24ms));
  EXPECT_TRUE(timer.consume_tick(TimePoint(10s), 24ms));
  EXPECT_FALSE(timer.consume_tick(TimePoint(10s + 2ms), 24ms));
  EXPECT_TRUE(timer.consume_tick(TimePoint(10s + 3ms), 24ms));
}

TEST_F(RouterTest, new_session_discards_the_packets_of_the_previous_one) {
  submit_packet(0);
  const Batch batch = receive_batch(kCardA);
  submit_packet(2);
  sessions.open_session(kClient, 1, now);
  answer_all(batch, kAccept);
  EXPECT_THAT(receive_batches(kCardB), IsEmpty());
  EXPECT_THAT(verdicts, IsEmpty());
  EXPECT_FALSE(sessions.is_busy());
}

TEST_F(RouterTest, late_client_batch_is_rejected_with_its_successors) {
  const std::int64_t now_ns = to_clock_ns(now);
  EXPECT_FALSE(sessions.admit_batch(kClient, {{}, 0, 0, now_ns - 1, 1}, now));
  EXPECT_FALSE(sessions.admit_batch(kClient, {{}, 0, 1, now_ns + 1, 1}, now));
  sessions.send_output(now);
  const MessageBytes message = sink.take_messages(kClient).at(0);
  const auto* header = ByteReader(message).read_value<SessionHeader>();
  EXPECT_EQ(header->header.flags, SessionHeader::kRejectedFlag);
  EXPECT_EQ(header->next_batch_sequence, 0);
  EXPECT_TRUE(sessions.admit_batch(kClient, {{}, 0, 0, now_ns, 1}, now));
}

TEST_F(RouterTest, keep_alives_are_sent_only_while_packets_are_pending) {
  const auto count_keep_alives = [&] {
    for (std::uint32_t tick = 0; tick < SilenceTimer::kTicksPerTimeout; ++tick) {
      sessions.process_tick(now);
      sessions.send_output(now);
    }
    return sink.take_messages(kClient).size();
  };
  submit_packet(0);
  EXPECT_EQ(count_keep_alives(), 4);
  answer_all(receive_batch(kCardA), kAccept);
  EXPECT_EQ(count_keep_alives(), 0);
  sessions.close_idle_sessions(now + ClientSessions::kIdleTimeout);
  EXPECT_THAT(sink.removed_peers, ElementsAre(kClient));
}

TEST_F(RouterTest, statistics_count_each_packet_once_by_verdict) {
  submit_packet(0, PacketKind::kRelatedLookup);
  submit_packet(0, PacketKind::kRelated);
  submit_packet(0);
  answer_batch(receive_batch(kCardA), {kAccept, kAccept, kDrop});
  CardStatistics statistics;
  sessions.fill_statistics(statistics, {});
  EXPECT_EQ(statistics.packet_count, 2);
  EXPECT_THAT(statistics.verdict_counts, ElementsAre(Pair(kAccept, 1), Pair(kDrop, 1)));
}

}  // namespace
}  // namespace flowring
