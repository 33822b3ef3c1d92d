#include <malloc.h>

#include "unit/client/client_core_fixture.h"

namespace flowring {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;
using testing::SizeIs;

TEST_F(ClientCoreTest, every_ingress_index_selects_a_card) {
  submit_packet(ClientCore::kMaxIngressCount, 0);
  submit_packet(SIZE_MAX, 1);
  answer_packets(kCardA, receive_packets(kCardA), kAccept);
  answer_packets(kCardB, receive_packets(kCardB), kDrop);
  EXPECT_THAT(results, ElementsAre(Pair(0, kAccept), Pair(1, kDrop)));
}

TEST_F(ClientCoreTest, one_card_names_the_others_and_results_come_in_any_order) {
  EXPECT_TRUE(core.is_fully_connected());
  EXPECT_EQ(core.get_ingress_count(), 2);
  submit_packet(0, 10);
  submit_packet(0, 11);
  submit_packet(3, 12);
  const auto packets = receive_packets(kCardA);
  answer_packets(kCardA, {packets.at(1)}, kDrop);
  answer_packets(kCardB, receive_packets(kCardB), kAccept);
  EXPECT_THAT(results, ElementsAre(Pair(11, kDrop), Pair(12, kAccept)));
  answer_packets(kCardA, {packets.at(0)}, kAccept);
  EXPECT_EQ(core.get_pending_count(), 0);
  EXPECT_EQ(core.process_timeouts(now), TimePoint::max());
}

TEST_F(ClientCoreTest, card_that_is_silent_for_two_timeouts_has_no_ingress_until_it_answers) {
  submit_packet(0, 10);
  run_for(30ms);
  answer_packets(kCardB, receive_packets(kCardB), kAccept);
  EXPECT_EQ(core.get_ingress_count(), 2);
  run_for(30ms);
  EXPECT_EQ(core.get_ingress_count(), 1);
  receive_packets(kCardA);
  EXPECT_EQ(core.get_ingress_count(), 2);
}

TEST_F(ClientCoreTest, submit_takes_a_prefix_at_the_pending_limit) {
  const std::vector<Ipv4Descriptor> descriptors(kMaxPendingCount + 1);
  EXPECT_EQ(core.submit(0, std::span(descriptors), 0, now), kMaxPendingCount);
  EXPECT_FALSE(core.submit(0, ParsedPacket(kNotIpVerdict), 0, now));
  answer_packets(kCardA, {receive_packets(kCardA).at(5000)}, kAccept);
  EXPECT_THAT(results, ElementsAre(Pair(5000, kAccept)));
  EXPECT_EQ(core.submit(0, std::span(descriptors), 0, now), 1);
}

TEST_F(ClientCoreTest, batches_of_both_families_share_messages_of_limited_size) {
  core.submit<Ipv6Address>(0, std::vector<Ipv6Descriptor>(400), 0, now);
  core.submit<Ipv4Address>(0, std::vector<Ipv4Descriptor>(3), 400, now);
  run_for(0s);
  std::vector<std::vector<std::size_t>> batch_sizes;
  for (const MessageBytes& message : sink.take_messages(kCardA)) {
    EXPECT_LE(message.size(), kMaxMessageSize);
    batch_sizes.emplace_back();
    EXPECT_TRUE(visit_client_batches(message, [&](const ClientHeader&, auto descriptors) {
      batch_sizes.back().push_back(descriptors.size_bytes());
    }));
  }
  EXPECT_THAT(batch_sizes, ElementsAre(SizeIs(5), ElementsAre(64 * 48, 16 * 48, 3 * 24)));
}

TEST_F(ClientCoreTest, duplicate_foreign_and_truncated_input_is_counted_and_dropped) {
  submit_packet(0, 0);
  auto packets = receive_packets(kCardA);
  answer_packets(kCardB, packets, kDrop);
  deliver_message(kCardA, {MessageType::kClientVerdicts}, 5, {});
  deliver_message(kCardA, {MessageType::kClusterView}, 0,
                  ByteSpan(encode_cluster_view(view)).first(60));
  answer_packets(kCardA, {packets.at(0), packets.at(0)}, kAccept);
  packets[0].reserved = 0xFFFFFF;
  answer_packets(kCardA, packets, kDrop);
  EXPECT_THAT(results, ElementsAre(Pair(0, kAccept)));
  EXPECT_EQ(core.get_malformed_count(), 5);
}

TEST_F(ClientCoreTest, groups_cover_consecutive_ids_and_mix_with_single_results) {
  for (const std::uint32_t packet_id : {10, 11, 12, 13}) submit_packet(0, packet_id);
  const std::uint32_t consecutive_id = receive_packets(kCardA).at(0).reserved / 64;
  for (const std::uint32_t packet_id : {20, 21, 30}) submit_packet(0, packet_id);
  const std::uint32_t scattered_id = receive_packets(kCardA).at(0).reserved / 64;
  // The second group repeats packet 13, and the third is empty.
  const std::vector<VerdictGroup> verdicts{{0b1101, consecutive_id, kAccept, {}},
                                           {0b1010, consecutive_id, kDrop, {}},
                                           {0, consecutive_id, kDrop, {}},
                                           {0b110, scattered_id, kDrop, {}}};
  SessionHeader header = sessions[kCardA];
  header.header = {MessageType::kClientVerdicts};
  header.count = verdicts.size();
  const MessageBytes bytes = join_parts({to_bytes(header), std::as_bytes(std::span(verdicts))});
  core.handle_messages({{{kCardA, Channel::kData, bytes}}}, now);

  PacketResult result{};
  ASSERT_EQ(core.take_results({&result, 1}), 1);
  EXPECT_EQ(result, (PacketResult{10, kAccept}));
  std::vector<ResultGroup> groups(8);
  groups.resize(core.take_result_groups(groups));
  EXPECT_THAT(groups, ElementsAre(ResultGroup{10, 0b1100, kAccept}, ResultGroup{20, 0b10, kDrop},
                                  ResultGroup{30, 1, kDrop}));
  EXPECT_EQ(core.get_pending_count(), 2);
  EXPECT_EQ(core.get_malformed_count(), 2);
}

TEST_F(ClientCoreTest, group_never_starts_with_the_id_of_a_fragment_request) {
  Ipv4Descriptor descriptor{};
  descriptor.kind = PacketKind::kUntracked;
  Ipv4PacketSteps first_fragment(descriptor);
  first_fragment.fragment.extent = {0, 8, true};
  ASSERT_TRUE(core.submit(0, ParsedPacket(first_fragment), 1000, now));
  first_fragment.fragment.extent = {8, 16, false};
  ASSERT_TRUE(core.submit(0, ParsedPacket(first_fragment), 1001, now));
  constexpr std::uint32_t kPacketId = 65537;  // The request of the first datagram has id 65536.
  submit_packet(0, kPacketId);
  const VerdictGroup verdicts{0b10, receive_packets(kCardA).at(1).reserved / 64, kAccept, {}};
  SessionHeader header = sessions[kCardA];
  header.header = {MessageType::kClientVerdicts};
  header.count = 1;
  const MessageBytes bytes = join_parts({to_bytes(header), to_bytes(verdicts)});
  core.handle_messages({{{kCardA, Channel::kData, bytes}}}, now);
  ResultGroup group{};
  ASSERT_EQ(core.take_result_groups({&group, 1}), 1);
  EXPECT_EQ(group, (ResultGroup{kPacketId, 1, kAccept}));
}

TEST_F(ClientCoreTest, group_spans_each_run_of_consecutive_ids_also_in_a_second_attempt) {
  for (const std::uint32_t packet_id : {10, 11, 12, 13, 15, 16, 500, 501}) {
    submit_packet(0, packet_id);
  }
  answer_packets(kCardA, {receive_packets(kCardA).at(0)}, kDrop);
  exit_card(kCardA);
  const VerdictGroup verdicts{0b110'1101, receive_packets(kCardB).at(0).reserved / 64, kAccept, {}};
  SessionHeader header = sessions[kCardB];
  header.header = {MessageType::kClientVerdicts};
  header.count = 1;
  const MessageBytes bytes = join_parts({to_bytes(header), to_bytes(verdicts)});
  core.handle_messages({{{kCardB, Channel::kData, bytes}}}, now);
  std::vector<ResultGroup> groups(8);
  groups.resize(core.take_result_groups(groups));
  EXPECT_THAT(groups,
              testing::ElementsAre(ResultGroup{11, 0b101, kAccept}, ResultGroup{15, 0b1, kAccept},
                                   ResultGroup{500, 0b11, kAccept}));
}

TEST_F(ClientCoreTest, exit_moves_pending_packets_at_once_and_in_order) {
  submit_packet(0, 0);
  submit_packet(0, 1);
  submit_packet(0, 2);
  answer_packets(kCardA, {receive_packets(kCardA).at(1)}, kDrop);
  submit_packet(0, 3);
  exit_card(kCardA);
  const auto packets = receive_packets(kCardB);
  EXPECT_THAT(packets, ElementsAre(IsAttempt(0, true), IsAttempt(2, true), IsAttempt(3, false)));
  EXPECT_EQ(fenced_cards[kCardB], kCardA);
  answer_packets(kCardB, packets, make_verdict(Action::kRefused, Reason::kTableFull));
  EXPECT_EQ(get_action(results.at(2)), Action::kTimeout);
  EXPECT_EQ(get_action(results.at(3)), Action::kRefused);
}

TEST_F(ClientCoreTest, silent_card_is_replaced_and_used_again_after_it_recovers) {
  submit_packet(0, 0);
  const auto old_packets = receive_packets(kCardA);
  run_for(23ms);
  EXPECT_THAT(receive_packets(kCardB), IsEmpty());
  run_for(5ms);
  const auto packets = receive_packets(kCardB);
  EXPECT_THAT(packets, ElementsAre(IsAttempt(0, true)));

  answer_packets(kCardA, old_packets, kDrop);
  receive_packets(kCardA);
  submit_packet(0, 1);
  EXPECT_THAT(receive_packets(kCardA), IsEmpty()) << "packet 1 must not overtake packet 0";
  answer_packets(kCardB, packets, kAccept);
  EXPECT_THAT(receive_packets(kCardA), ElementsAre(IsAttempt(1, false)));
  EXPECT_THAT(results, ElementsAre(Pair(0, kAccept)));
}

class StallingCardTest : public ClientCoreTest {
 protected:
  /// `card` is silent for 130 ms, while the other card answers everything.
  void stall_card(NodeId card) {
    const NodeId other_card = card == kCardA ? kCardB : kCardA;
    submit_packet(card - kCardA, next_packet_id_++);
    for (const TimePoint end_time = now + 130ms; now < end_time; run_for(5ms)) {
      answer_packets(other_card, receive_packets(other_card), kAccept);
    }
    for (const TimePoint end_time = now + 20ms; now < end_time; run_for(5ms)) {
      answer_packets(card, receive_packets(card), kAccept);
    }
  }

  /// Returns the time until a packet moves from the silent kCardA to kCardB.
  Duration measure_failover_time() {
    const TimePoint start_time = now;
    submit_packet(0, next_packet_id_++);
    EXPECT_THAT(receive_packets(kCardA), SizeIs(1));
    while (receive_packets(kCardB).empty() && now < start_time + 1s) {
      run_for(1ms);
    }
    return now - start_time;
  }

  std::uint32_t next_packet_id_ = 0;
};

TEST_F(StallingCardTest, stalls_of_one_card_delay_no_failover) {
  stall_card(kCardA);
  stall_card(kCardA);
  EXPECT_LE(measure_failover_time(), 30ms);
}

TEST_F(StallingCardTest, stall_of_another_card_delays_no_failover) {
  stall_card(kCardB);
  EXPECT_LE(measure_failover_time(), 30ms);
}

TEST_F(StallingCardTest, stalls_of_two_cards_lengthen_the_timeout) {
  stall_card(kCardA);
  stall_card(kCardB);
  EXPECT_GT(measure_failover_time(), 130ms);
}

TEST_F(ClientCoreTest, keep_alives_and_own_stalls_cause_no_failover) {
  submit_packet(0, 0);
  receive_packets(kCardA);
  now += 5s;
  run_for(10ms);
  send_keep_alives(kCardA, 500ms);
  EXPECT_EQ(core.get_resent_count(), 0);
}

TEST_F(ClientCoreTest, card_that_acknowledges_nothing_is_replaced_despite_keep_alives) {
  submit_packet(0, 0);
  run_for(0s);
  send_keep_alives(kCardA, 30ms);
  EXPECT_THAT(receive_packets(kCardB), ElementsAre(IsAttempt(0, true)));
}

TEST_F(ClientCoreTest, suspected_card_is_replaced_despite_keep_alives) {
  submit_packet(0, 0);
  receive_packets(kCardA);
  view.cards[0].status = Status::kSuspected;
  send_view(kCardB);
  send_keep_alives(kCardA, 5ms);
  EXPECT_THAT(receive_packets(kCardB), ElementsAre(IsAttempt(0, true)));
}

TEST_F(ClientCoreTest, draining_card_finishes_its_packets_and_a_fragment_delays_none) {
  submit_packet(0, 0, PacketKind::kFragmentRequest);
  submit_packet(0, 1);
  const auto packets = receive_packets(kCardA);
  view.cards[0].status = Status::kDraining;
  send_view(kCardA);
  submit_packet(0, 2);
  send_keep_alives(kCardA, 10ms);
  EXPECT_THAT(receive_packets(kCardB), IsEmpty());
  answer_packets(kCardA, {packets.at(1)}, kAccept);
  run_for(4ms);
  EXPECT_THAT(receive_packets(kCardB), ElementsAre(IsAttempt(2, false)));
  answer_packets(kCardA, {packets.at(0)}, kDrop);
  EXPECT_THAT(results, ElementsAre(Pair(0, kDrop), Pair(1, kAccept)));
}

TEST_F(ClientCoreTest, removal_of_a_drained_card_does_not_overtake_its_verdicts) {
  submit_packet(0, 0);
  const auto packets = receive_packets(kCardA);
  view.cards[0].status = Status::kDraining;
  send_view(kCardB);
  view.cards.erase(view.cards.begin());
  send_view(kCardB);
  answer_packets(kCardA, packets, kAccept);
  run_for(5ms);
  EXPECT_THAT(results, ElementsAre(Pair(0, kAccept)));
  EXPECT_EQ(core.get_resent_count(), 0);
  EXPECT_THAT(sink.removed_peers, ElementsAre(kCardA));
}

TEST_F(ClientCoreTest, packets_of_a_removed_card_that_stays_silent_move_to_another) {
  submit_packet(0, 0);
  receive_packets(kCardA);
  view.cards[0].status = Status::kDraining;
  send_view(kCardB);
  view.cards.erase(view.cards.begin());
  send_view(kCardB);
  run_for(35ms);
  EXPECT_THAT(receive_packets(kCardB), ElementsAre(IsAttempt(0, true)));
  EXPECT_THAT(sink.removed_peers, ElementsAre(kCardA));
}

// Seeds 401032234, 401036367 and 401111995.
TEST_F(ClientCoreTest, removed_card_gets_no_new_packet_while_the_last_card_drains) {
  submit_packet(0, 0, PacketKind::kFragmentRequest);
  receive_packets(kCardA);
  view.cards[0].status = Status::kDraining;
  send_view(kCardB);
  view.cards.erase(view.cards.begin());
  view.cards[0].status = Status::kDraining;
  send_view(kCardB);
  submit_packet(1, 1);
  EXPECT_THAT(receive_packets(kCardB), ElementsAre(IsAttempt(1, false)));
}

class LocalCardTest : public ClientCoreTest {
 protected:
  LocalCardTest() : ClientCoreTest("gateway") {}
};

TEST_F(LocalCardTest, join_of_a_local_card_sends_nothing_twice) {
  constexpr NodeId kLocalCard = 3;
  submit_packet(0, 0);
  const auto packets = receive_packets(kCardA);
  // The substitutes are the four cards after the local one.
  for (NodeId card = kLocalCard; card <= kLocalCard + 4; ++card) {
    view.cards.push_back({card, {card == kLocalCard ? "gateway" : "rack", "::1", 3}});
  }
  send_view(kCardA);
  receive_packets(kLocalCard);
  submit_packet(0, 1);
  send_keep_alives(kCardA, 100ms);
  EXPECT_THAT(receive_packets(kLocalCard), IsEmpty());
  answer_packets(kCardA, packets, kAccept);
  run_for(5ms);
  EXPECT_THAT(receive_packets(kLocalCard), ElementsAre(IsAttempt(1, false)));
  EXPECT_THAT(sink.removed_peers, ElementsAre(kCardA, kCardB));
}

TEST_F(ClientCoreTest, follows_cards_that_join_and_leave) {
  view.cards[0].node_id = 3;
  send_view(kCardB);
  receive_packets(3);
  submit_packet(0, 0);
  EXPECT_THAT(receive_packets(3), SizeIs(1));
  EXPECT_THAT(sink.removed_peers, ElementsAre(kCardA));
}

TEST_F(ClientCoreTest, stale_view_of_a_removed_card_does_not_replace_the_current_one) {
  constexpr NodeId kRemovedCard = 3;
  exit_card(kCardA);
  exit_card(kCardB);
  const std::size_t ingress_count = core.get_ingress_count();
  view.cards.push_back({kRemovedCard, {"c", "::1", 3}});
  ring_version = 0;
  core.handle_peer_event({PeerEvent::Kind::kDiscovered, kRemovedCard, {}}, now);
  receive_packets(kRemovedCard);
  EXPECT_EQ(core.get_ingress_count(), ingress_count);
}

TEST_F(ClientCoreTest, rejected_batches_are_sent_again_unmarked) {
  for (std::uint32_t packet_id = 0; packet_id < 3; ++packet_id) {
    submit_packet(0, packet_id);
    receive_packets(kCardA);
  }
  submit_packet(0, 3);
  sessions[kCardA].next_batch_sequence = 1;
  deliver_message(kCardA, {MessageType::kClientVerdicts, SessionHeader::kRejectedFlag}, 0, {});
  EXPECT_THAT(receive_packets(kCardA),
              ElementsAre(IsAttempt(1, false), IsAttempt(2, false), IsAttempt(3, false)));
}

TEST_F(ClientCoreTest, rarely_polling_client_meets_its_deadline_after_an_idle_period) {
  now += 12s;
  submit_packet(0, 0);
  run_for(0s);
  // The card has the client's clock and replies at once. The client reads that at its next poll,
  // or during one that ClientCore prolongs.
  bool is_admitted = false;
  for (int reply_count = 0; reply_count < 3 && !is_admitted; ++reply_count) {
    for (const MessageBytes& message : sink.take_messages(kCardA)) {
      is_admitted |=
          ByteReader(message).read_value<ClientHeader>()->deadline_ns >= to_clock_ns(now);
    }
    sessions[kCardA].clock_ns = to_clock_ns(now);
    now += core.get_min_poll_end_time() > now ? 1ms : view.max_hold;
    deliver_message(kCardA, {MessageType::kClientVerdicts, SessionHeader::kRejectedFlag}, 0, {});
  }
  EXPECT_TRUE(is_admitted);
}

TEST_F(ClientCoreTest, poll_after_a_long_gap_awaits_one_answer_for_at_most_a_suspicion_timeout) {
  core.submit<Ipv4Address>(0, std::vector<Ipv4Descriptor>(1000), 0, now);
  receive_packets(kCardA);
  const auto reject_batches = [&] {
    now += view.max_hold;
    sessions[kCardA].next_batch_sequence = 0;
    deliver_message(kCardA, {MessageType::kClientVerdicts, SessionHeader::kRejectedFlag}, 0, {});
  };
  reject_batches();
  EXPECT_EQ(core.get_min_poll_end_time(), now + view.suspicion_timeout);
  const std::vector<Ipv4Descriptor> first_packets = receive_packets(kCardA);
  EXPECT_THAT(first_packets, SizeIs(5 * 64));
  answer_packets(kCardA, {}, kAccept);
  EXPECT_LT(core.get_min_poll_end_time(), now);
  EXPECT_THAT(receive_packets(kCardA), SizeIs(1000 - first_packets.size()));
}

TEST_F(ClientCoreTest, fence_outlasts_the_deadline_of_a_rarely_polling_client) {
  submit_packet(0, 0);
  receive_packets(kCardA);
  now += 20s;
  // The reading may be 20 s old, but this one is not.
  sessions[kCardA].clock_ns = to_clock_ns(now);
  sessions[kCardA].next_batch_sequence = 0;
  deliver_message(kCardA, {MessageType::kClientVerdicts, SessionHeader::kRejectedFlag}, 0, {});
  const std::int64_t deadline_ns =
      ByteReader(sink.take_messages(kCardA).at(0)).read_value<ClientHeader>()->deadline_ns;
  exit_card(kCardA);
  run_for(0s);
  const MessageBytes message = sink.take_messages(kCardB).at(0);
  const std::chrono::milliseconds lifetime(read_fences(message).back().lifetime_ms);
  EXPECT_GE(to_clock_ns(now + lifetime - 3 * view.max_hold), deadline_ns);
  // The card admits the batch until then, and holds it for another `max_hold`.
  EXPECT_LE(deadline_ns, to_clock_ns(now + view.max_hold));
}

TEST_F(ClientCoreTest, last_card_is_discovered_soon_after_its_restart) {
  exit_card(kCardB);
  exit_card(kCardA);
  for (int index = 0; index < 3; ++index) {
    sink.discovered_addresses.clear();
    run_for(8ms);
    EXPECT_FALSE(sink.discovered_addresses.empty());
  }
}

TEST_F(ClientCoreTest, successor_of_a_closing_last_card_is_discovered_soon) {
  exit_card(kCardB);
  deliver_message(kCardA, {MessageType::kClientVerdicts, SessionHeader::kClosingFlag}, 0, {});
  submit_packet(0, 0);
  for (int index = 0; index < 3; ++index) {
    sink.discovered_addresses.clear();
    run_for(8ms);
    EXPECT_FALSE(sink.discovered_addresses.empty());
  }
}

TEST_F(ClientCoreTest, unread_message_dates_no_packet_after_its_submission) {
  now += 11s;
  sessions[kCardA].clock_ns = to_clock_ns(now);
  now += 700ms;
  answer_packets(kCardA, {}, kAccept);
  submit_packet(0, 0);
  const TimePoint submission_time = now;
  run_for(0s);
  const std::int64_t submission_ns =
      ByteReader(sink.take_messages(kCardA).at(0)).read_value<ClientHeader>()->submission_ns;
  EXPECT_LE(submission_ns, to_clock_ns(submission_time));
  EXPECT_GE(submission_ns, to_clock_ns(submission_time - 701ms));
}

TEST_F(ClientCoreTest, unsent_batch_of_one_packet_takes_under_1_kb) {
  constexpr std::uint32_t kPacketCount = 8000;
  const auto submit_packets = [&](std::uint32_t begin, std::uint32_t end) {
    for (std::uint32_t packet_id = begin; packet_id < end; ++packet_id, now += 1ms) {
      submit_packet(0, packet_id);
    }
  };
  submit_packets(0, kPacketCount / 4);
  const std::size_t initial_byte_count = mallinfo2().uordblks;
  submit_packets(kPacketCount / 4, kPacketCount);
  EXPECT_LT(mallinfo2().uordblks - initial_byte_count, 1000 * kPacketCount * 3 / 4);
  const std::vector<Ipv4Descriptor> packets = receive_packets(kCardA);
  ASSERT_THAT(packets, SizeIs(kPacketCount));
  for (std::uint32_t packet_id = 0; packet_id < kPacketCount; ++packet_id) {
    ASSERT_THAT(packets[packet_id], IsAttempt(packet_id, false));
  }
}

TEST_F(ClientCoreTest, last_card_is_awaited_through_a_pause) {
  exit_card(kCardB);
  submit_packet(1, 0);
  run_for(900ms);
  answer_packets(kCardA, receive_packets(kCardA), kAccept);
  EXPECT_THAT(results, ElementsAre(Pair(0, kAccept)));
  EXPECT_EQ(core.get_resent_count(), 0);
}

TEST_F(ClientCoreTest, without_cards_sent_packets_time_out_and_unsent_ones_are_refused) {
  exit_card(kCardB);
  submit_packet(0, 0);
  run_for(1100ms);
  submit_packet(0, 1);
  sink.discovered_addresses.clear();
  run_for(990ms);
  EXPECT_THAT(results, ElementsAre(Pair(0, make_verdict(Action::kTimeout, Reason::kUnavailable))));
  run_for(20ms);
  EXPECT_EQ(results.at(1), make_verdict(Action::kRefused, Reason::kUnavailable));
  EXPECT_THAT(sink.discovered_addresses, testing::Contains(view.cards[1].address));
}

TEST_F(ClientCoreTest, icmp_error_takes_two_steps_even_across_a_failover) {
  submit_packet(0, 0);
  Ipv4PacketSteps steps(make_descriptor(1, PacketKind::kRelatedLookup));
  steps.append_step(make_descriptor(1, PacketKind::kRelated));
  ASSERT_TRUE(core.submit(0, ParsedPacket(steps), 1, now));
  ASSERT_TRUE(core.submit(0, ParsedPacket(kNotIpVerdict), 2, now));
  answer_packets(kCardA, {receive_packets(kCardA).at(0)}, kAccept);
  exit_card(kCardA);
  answer_packets(kCardB, receive_packets(kCardB), kAccept);
  const auto packets = receive_packets(kCardB);
  EXPECT_EQ(packets.at(0).kind, PacketKind::kRelated);
  answer_packets(kCardB, packets, kDrop);
  EXPECT_THAT(results, ElementsAre(Pair(0, kAccept), Pair(1, kDrop), Pair(2, kNotIpVerdict)));
}

TEST_F(ClientCoreTest, slow_packets_survive_compaction_and_failover) {
  constexpr std::uint32_t kPacketCount = 100'000;
  std::vector<Ipv4Descriptor> slow_packets;
  for (std::uint32_t packet_id = 0; packet_id < kPacketCount;) {
    for (int index = 0; index < 1000; ++index) {
      submit_packet(0, packet_id++);
    }
    std::vector<Ipv4Descriptor> fast_packets;
    for (const Ipv4Descriptor& packet : receive_packets(kCardA)) {
      (packet.sequence % 13 == 0 ? slow_packets : fast_packets).push_back(packet);
    }
    answer_packets(kCardA, fast_packets, kAccept);
  }
  std::erase_if(slow_packets, [](const auto& packet) { return packet.sequence % 26 == 0; });
  answer_packets(kCardA, slow_packets, kAccept);
  exit_card(kCardA);
  const auto packets = receive_packets(kCardB);
  for (std::size_t index = 0; index < packets.size(); ++index) {
    ASSERT_THAT(packets[index], IsAttempt(26 * index, true));
  }
  answer_packets(kCardB, packets, kDrop);
  ASSERT_EQ(results.size(), kPacketCount);
  for (const auto& [packet_id, verdict] : results) {
    ASSERT_EQ(verdict, packet_id % 26 == 0 ? kDrop : kAccept) << packet_id;
  }
}

TEST_F(ClientCoreTest, packets_wait_in_order_for_the_id_of_their_device_path) {
  const std::size_t path_index = core.add_device_path({make_device("lan", 1), {}});
  for (std::uint32_t packet_id = 0; packet_id < 3; ++packet_id) {
    core.select_device_path(packet_id == 1 ? path_index : 0);
    submit_packet(0, packet_id);
  }
  EXPECT_THAT(receive_packets(kCardA), ElementsAre(IsAttempt(0, false)));
  answer_path_request(kCardA, 7);
  EXPECT_THAT(receive_packets(kCardA), ElementsAre(IsAttempt(1, false), IsAttempt(2, false)));
  EXPECT_THAT(received_path_ids, ElementsAre(0, 7, 0));
  EXPECT_THROW(core.select_device_path(path_index + 1), std::invalid_argument);
}

TEST_F(ClientCoreTest, packet_whose_device_path_gets_no_id_is_refused_unsent) {
  core.select_device_path(core.add_device_path({make_device("lan", 1), {}}));
  submit_packet(0, 0);
  receive_packets(kCardA);
  answer_path_request(kCardA, 0);
  EXPECT_EQ(core.get_device_path_status(1), DevicePathStatus::kRefused);
  run_for(2s);
  EXPECT_THAT(receive_packets(kCardA), IsEmpty());
  EXPECT_THAT(receive_packets(kCardB), IsEmpty());
  EXPECT_THAT(results, ElementsAre(Pair(0, make_verdict(Action::kRefused, Reason::kUnavailable))));
}

}  // namespace
}  // namespace flowring
