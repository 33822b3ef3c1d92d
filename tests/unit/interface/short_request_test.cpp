#include <deque>

#include "unit/interface/router_fixture.h"

namespace flowring {
namespace {

TEST_F(RouterTest, only_ipv6_packets_other_than_data_carry_their_remainder) {
  submit_packet<Ipv6Address>(0);
  submit_packet<Ipv4Address>(0, PacketKind::kTcpSyn);
  submit_packet<Ipv6Address>(0, PacketKind::kTcpSyn);
  submit_packet<Ipv4Address>(0);
  const Batch batch = receive_batch(kCardA);
  EXPECT_EQ(batch.packet_numbers, (std::vector<std::uint32_t>{0, 1, 2, 3}));
  EXPECT_EQ(batch.remainder_count, 1);
}

TEST_F(RouterTest, remainder_is_sent_on_request_and_the_verdict_is_deferred) {
  const std::uint32_t packet = submit_packet<Ipv6Address>(0);
  const Batch batch = receive_batch(kCardA);
  EXPECT_TRUE(answer_batch(batch, {kRemainderNeededReply}));
  EXPECT_TRUE(receive_batches(kCardA).empty());
  ASSERT_EQ(received_keys.size(), 1);
  const auto key =
      hasher.restore_key<Ipv6Address>(received_keys[0].id, &received_keys[0].remainder);
  EXPECT_EQ(key.high_address, Ipv6Address{});
  EXPECT_TRUE(verdicts.empty());
  EXPECT_TRUE(deliver_replies(batch, MessageType::kDeferredReplies, {},
                              {{batch.header.batch_id, 0, kDrop}}));
  EXPECT_EQ(verdicts.at(packet), kDrop);
}

TEST_F(RouterTest, request_with_a_late_key_is_refused_if_a_later_batch_overtook_it) {
  const std::uint32_t packet = submit_packet<Ipv6Address>(0);
  const Batch batch = receive_batch(kCardA);
  answer_batch(batch, {kRemainderNeededReply});
  submit_packet<Ipv6Address>(0);
  const Batch later_batch = receive_batch(kCardA);
  deliver_replies(batch, MessageType::kDeferredReplies, {},
                  {{batch.header.batch_id, 0, kLateReply}});
  answer_batch(later_batch, {kDrop});
  EXPECT_EQ(get_action(verdicts.at(packet)), Action::kRefused);
}

TEST_F(RouterTest, link_sends_all_remainders_only_while_many_requests_miss) {
  constexpr std::size_t kBatchSize = 100;
  const auto exchange_batch = [&](Verdict short_reply) {
    for (std::size_t index = 0; index < kBatchSize; ++index) {
      submit_packet<Ipv6Address>(0);
    }
    const Batch batch = receive_batch(kCardA);
    answer_batch(batch, std::vector(kBatchSize, batch.remainder_count == 0 ? short_reply : kDrop));
    return batch.remainder_count;
  };
  std::size_t remainder_count = 0;
  for (int index = 0; index < 200; ++index) {
    remainder_count += exchange_batch(kRemainderNeededReply);
  }
  EXPECT_GE(remainder_count, 195 * kBatchSize);
  for (int index = 0; index < 100; ++index) {
    exchange_batch(kDrop);
  }
  EXPECT_EQ(exchange_batch(kDrop), 0);
}

TEST(RemainderSenderTest, few_requests_are_short_however_late_the_misses_return) {
  constexpr std::uint32_t kBatchSize = 100;
  constexpr int kBatchCount = 20'000;
  RemainderSender sender;
  std::deque<bool> unanswered_batches(50, false);
  int short_count = 0;
  for (int index = 0; index < kBatchCount; ++index) {
    unanswered_batches.push_back(!sender.get_expansion().without_sequence);
    if (unanswered_batches.front()) {
      ++short_count;
      for (std::uint32_t count = 0; count < kBatchSize; ++count) {
        sender.add_request({});
      }
    }
    unanswered_batches.pop_front();
    sender.record_replies(kBatchSize);
  }
  EXPECT_LT(short_count, kBatchCount / 50);
}

TEST(RemainderSenderTest, only_the_kind_of_requests_that_often_miss_is_expanded) {
  const auto count_expanded_batches = [](std::uint32_t requests_per_miss) {
    RemainderSender sender;
    int expanded_count = 0;
    for (int index = 0; index < 10'000; ++index) {
      if (sender.get_expansion().without_sequence) {
        ++expanded_count;
      } else {
        sender.add_request({});
      }
      sender.record_replies(requests_per_miss);
      EXPECT_FALSE(sender.get_expansion().with_sequence);
    }
    return expanded_count;
  };
  EXPECT_GT(count_expanded_batches(60), 9700);
  EXPECT_EQ(count_expanded_batches(300), 0);
}

TEST(RequestColumnsTest, short_requests_take_17_or_21_bytes_and_truncation_is_detected) {
  constexpr std::size_t kCount = 64;
  alignas(8) std::array<std::byte, kCount * kMaxRequestSize + 16> bytes{};
  const auto get_request_size = [&](const Ipv6Descriptor& packet) {
    StoredRequest<Ipv6Address> request;
    FlowHasher(HashKey{}).make_requests<Ipv6Address>({&packet, 1}, &request);
    const ByteSpan message(
        bytes.data(), write_request_columns(std::vector<const ShortRequest*>(kCount, &request), {},
                                            bytes.data()));
    for (std::size_t size = 0; size <= message.size(); ++size) {
      ByteReader reader(message.first(size));
      EXPECT_EQ(read_request_columns(reader, kCount).has_value(), size == message.size());
    }
    return message.size() / kCount;
  };
  Ipv6Descriptor packet{};
  EXPECT_EQ(get_request_size(packet), 17);
  packet.sequence = 1;
  EXPECT_EQ(get_request_size(packet), 21);
  packet.destination_port = 53;
  EXPECT_EQ(get_request_size(packet), kMaxRequestSize);
}

}  // namespace
}  // namespace flowring
