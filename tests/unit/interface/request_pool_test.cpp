#include "steering/request_pool.h"
#include "interface/client_sessions.h"

#include <gmock/gmock.h>

#include "steering/coalescing_limit.h"
#include "support/recording_sink.h"

namespace flowring {
namespace {

using namespace std::chrono_literals;
using testing::_;
using testing::FieldsAre;

constexpr NodeId kClient = 9;
constexpr NodeId kOtherClient = 10;
constexpr Verdict kAccept = RequestBatch::kCommonVerdict;
constexpr Verdict kNew = make_verdict(Action::kAccept, Reason::kNew);
constexpr Verdict kDrop = make_verdict(Action::kDrop, Reason::kPolicy);

class RequestPoolTest : public testing::Test {
 protected:
  RequestPoolTest() {
    sessions.open_session(kClient, 0, {});
    sessions.open_session(kOtherClient, 0, {});
  }

  /// Each request's hash is 64 times its batch id, plus its offset.
  template <typename Address>
  PendingPacket add_batch(std::uint16_t packet_count, NodeId client = kClient) {
    const PendingPacket first_packet =
        pool.allocate_batch(packet_count, sizeof(Address) == 16, {}, {});
    pool.admit_packets(packet_count);
    RequestBatch& batch = pool.get_batch(first_packet);
    batch.batch_id = batch_count++;
    batch.session_index =
        sessions.admit_batch(client, {{}, 0, batch_sequences[client]++, 0, packet_count}, {})
            .value();
    batch.arrival_time = TimePoint(Duration(batch.batch_id));
    for (std::uint32_t offset = 0; offset < packet_count; ++offset) {
      new (batch.get_packet_bytes(offset))
          ShortRequest{{}, batch.batch_id * 64 + offset, 0, 0, {}, 0};
    }
    return first_packet;
  }

  void finish_packets(PendingPacket first_packet, std::uint64_t packet_mask, Verdict verdict) {
    for (; packet_mask != 0; packet_mask &= packet_mask - 1) {
      pool.finish_packet(first_packet.select_packet(std::countr_zero(packet_mask), 0), verdict);
    }
  }

  /// The first batch has `age`, each further one is 1 ns younger, and all may keep their verdicts
  /// until it is 100 us.
  std::vector<VerdictGroup> receive_groups(Duration age = 1s) {
    flush_time = pool.flush_verdicts(100us, TimePoint(age));
    sessions.send_output({});
    const auto messages = sink.take_messages(kClient);
    if (messages.empty()) return {};
    ByteReader reader(messages.front());
    const auto groups = reader.read_array<VerdictGroup>(reader.read_value<SessionHeader>()->count);
    return {groups.begin(), groups.end()};
  }

  std::uint32_t batch_count = 0;
  std::map<NodeId, std::uint32_t> batch_sequences;
  TimePoint flush_time;
  RecordingSink sink;
  ClientSessions sessions{sink};
  RequestPool pool{100'000, sessions};
};

TEST_F(RequestPoolTest, groups_equal_verdicts_of_interleaved_batches) {
  const PendingPacket first = add_batch<Ipv4Address>(6);
  const PendingPacket second = add_batch<Ipv6Address>(64);
  finish_packets(first, 0b100, kAccept);
  finish_packets(second, 0x8000'0000'0000'0002, kAccept);
  finish_packets(first, 0b1000, kDrop);
  finish_packets(first, 0b1, kAccept);
  finish_packets(first, 0b11'0000, kNew);
  EXPECT_THAT(receive_groups(), testing::UnorderedElementsAre(
                                    FieldsAre(0b101, 0, kAccept, _), FieldsAre(0b1000, 0, kDrop, _),
                                    FieldsAre(0b11'0000, 0, kNew, _),
                                    FieldsAre(0x8000'0000'0000'0002, 1, kAccept, _)));
  finish_packets(first, 0b10, kDrop);
  EXPECT_THAT(receive_groups(), testing::ElementsAre(FieldsAre(0b10, 0, kDrop, _)));
  EXPECT_EQ(pool.get_used_count(), 62);
  EXPECT_EQ(add_batch<Ipv4Address>(1).get_batch_index(), first.get_batch_index());
}

TEST_F(RequestPoolTest, large_batch_waits_for_all_replies_but_deferred_ones) {
  const PendingPacket batch = add_batch<Ipv4Address>(32);
  finish_packets(batch, 0xFFFF'0000, kAccept);
  pool.record_deferral(batch);
  EXPECT_THAT(receive_groups(10us), testing::IsEmpty());
  finish_packets(batch, 0xFFFE, kAccept);
  EXPECT_THAT(receive_groups(20us), testing::ElementsAre(FieldsAre(0xFFFF'FFFE, 0, kAccept, _)));
  EXPECT_EQ(flush_time, TimePoint::max());
}

TEST_F(RequestPoolTest, slow_reply_delays_a_large_batch_until_max_age_and_no_small_batch) {
  finish_packets(add_batch<Ipv4Address>(32), 0xFFFF'FFFE, kAccept);
  finish_packets(add_batch<Ipv4Address>(8, kOtherClient), 0b1, kAccept);
  EXPECT_THAT(receive_groups(99us), testing::IsEmpty());
  EXPECT_THAT(sink.take_messages(kOtherClient), testing::SizeIs(1));
  EXPECT_EQ(flush_time, TimePoint(100us));
  EXPECT_THAT(receive_groups(100us), testing::ElementsAre(FieldsAre(0xFFFF'FFFE, 0, kAccept, _)));
}

TEST_F(RequestPoolTest, verdict_of_a_later_batch_follows_those_that_earlier_ones_have_kept) {
  const PendingPacket first = add_batch<Ipv4Address>(32);
  const PendingPacket second = add_batch<Ipv4Address>(2);
  const PendingPacket third = add_batch<Ipv4Address>(32);
  finish_packets(third, 0b1, kAccept);
  finish_packets(second, 0b10, kNew);
  finish_packets(first, 0b1, kAccept);
  finish_packets(second, 0b1, kDrop);
  EXPECT_THAT(receive_groups(10us),
              testing::ElementsAre(FieldsAre(0b1, 0, kAccept, _), FieldsAre(0b1, 1, kDrop, _),
                                   FieldsAre(0b10, 1, kNew, _)));
}

TEST_F(RequestPoolTest, batch_keeps_any_number_of_different_verdicts) {
  const PendingPacket batch = add_batch<Ipv4Address>(32);
  finish_packets(batch, 0b0001, kAccept);
  finish_packets(batch, 0b1010, kNew);
  finish_packets(batch, 0b0100, kDrop);
  EXPECT_THAT(receive_groups(10us), testing::IsEmpty());
  EXPECT_THAT(receive_groups(), testing::UnorderedElementsAre(FieldsAre(0b0001, 0, kAccept, _),
                                                              FieldsAre(0b1010, 0, kNew, _),
                                                              FieldsAre(0b0100, 0, kDrop, _)));
}

TEST_F(RequestPoolTest, groups_of_one_batch_share_a_message) {
  constexpr unsigned kGroupCount = 5;
  static_assert((kMaxMessageSize - sizeof(SessionHeader)) / sizeof(VerdictGroup) % kGroupCount !=
                0);
  while (batch_count < 3000) {
    const PendingPacket batch = add_batch<Ipv4Address>(kGroupCount);
    for (unsigned offset = 0; offset < kGroupCount; ++offset) {
      finish_packets(batch, 1U << offset, make_verdict(Action::kDrop, static_cast<Reason>(offset)));
    }
  }
  pool.flush_verdicts(0us, TimePoint(1s));
  sessions.send_output({});
  const auto messages = sink.take_messages(kClient);
  ASSERT_GT(messages.size(), 2);
  for (const MessageBytes& message : messages) {
    EXPECT_EQ(ByteReader(message).read_value<SessionHeader>()->count % kGroupCount, 0);
  }
}

TEST(CoalescingLimitTest, follows_the_usual_reply_time_and_ignores_one_slow_card) {
  CoalescingLimit limit;
  const auto measure_max_age = [&](Duration reply_time) {
    for (int index = 0; index < 20'000; ++index) {
      limit.record_reply_time(index % 16 == 0 ? 20ms : reply_time);
    }
    return limit.get_max_age();
  };
  EXPECT_EQ(measure_max_age(1s), CoalescingLimit::kMaxAge);
  EXPECT_NEAR(measure_max_age(60us).count(), 120'000, 2000);
  EXPECT_EQ(measure_max_age(8us), 0us);
}

TEST_F(RequestPoolTest, slow_packets_keep_their_requests_but_not_the_storage_of_their_batches) {
  std::vector<PendingPacket> slow_packets;
  while (batch_count < 5000) {
    const PendingPacket first_packet =
        batch_count % 2 == 0 ? add_batch<Ipv4Address>(64) : add_batch<Ipv6Address>(64);
    for (std::uint32_t offset = 0; offset < 64; ++offset) {
      if (((batch_count - 1) * 64 + offset) % 13 == 0) {
        slow_packets.push_back(first_packet.select_packet(offset, 0));
      } else {
        pool.finish_packet(first_packet.select_packet(offset, 0), kAccept);
      }
    }
    receive_groups();
  }
  std::size_t compacted_count = 0;
  for (std::size_t index = 0; index < slow_packets.size(); ++index) {
    const PendingPacket packet = slow_packets[index];
    ASSERT_EQ(pool.get_request(packet).sequence, 13 * index);
    compacted_count += pool.get_batch(slow_packets[index]).is_compacted() ? 1 : 0;
  }
  EXPECT_GT(compacted_count, slow_packets.size() * 3 / 4);
}

}  // namespace
}  // namespace flowring
