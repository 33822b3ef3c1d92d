#include "interface/request_pool.h"

#include <gmock/gmock.h>

#include "support/recording_sink.h"

namespace flowring {
namespace {

using testing::_;
using testing::FieldsAre;

constexpr NodeId kClient = 9;
constexpr Verdict kAccept = make_verdict(Action::kAccept, Reason::kNew);
constexpr Verdict kDrop = make_verdict(Action::kDrop, Reason::kPolicy);

class RequestPoolTest : public testing::Test {
 protected:
  RequestPoolTest() { sessions.open_session(kClient, 0, {}); }

  /// Each request's hash is 64 times its batch id, plus its offset.
  template <typename Address>
  PendingPacket add_batch(std::uint32_t packet_count) {
    const PendingPacket first_packet = pool.allocate_batch(packet_count, sizeof(Address) == 16);
    pool.admit_packets(packet_count);
    RequestBatch& batch = pool.get_batch(first_packet);
    batch.batch_id = batch_count++;
    batch.session_index =
        sessions.admit_batch(kClient, {{}, 0, batch.batch_id, 0, packet_count}, {}).value();
    for (std::uint32_t offset = 0; offset < packet_count; ++offset) {
      new (batch.get_packet_bytes(offset)) Request<Address>{{}, 0, batch.batch_id * 64 + offset};
    }
    return first_packet;
  }

  std::vector<VerdictGroup> receive_groups() {
    pool.flush_verdicts();
    sessions.send_output({});
    const MessageBytes message = sink.take_messages(kClient).at(0);
    ByteReader reader(message);
    const auto groups = reader.read_array<VerdictGroup>(reader.read_value<SessionHeader>()->count);
    return {groups.begin(), groups.end()};
  }

  std::uint32_t batch_count = 0;
  RecordingSink sink;
  ClientSessions sessions{sink};
  RequestPool pool{100'000, sessions};
};

TEST_F(RequestPoolTest, groups_equal_verdicts_of_interleaved_batches) {
  const PendingPacket first = add_batch<Ipv4Address>(4);
  const PendingPacket second = add_batch<Ipv6Address>(64);
  for (const PendingPacket packet : {first + 2, second + 63, first, second + 1}) {
    pool.finish_packet(packet, kAccept);
  }
  pool.finish_packet(first + 3, kDrop);
  EXPECT_THAT(receive_groups(), testing::UnorderedElementsAre(
                                    FieldsAre(0b101, 0, kAccept, _), FieldsAre(0b1000, 0, kDrop, _),
                                    FieldsAre(0x8000'0000'0000'0002, 1, kAccept, _)));
  pool.finish_packet(first + 1, kDrop);
  EXPECT_THAT(receive_groups(), testing::ElementsAre(FieldsAre(0b10, 0, kDrop, _)));
  EXPECT_EQ(pool.get_used_count(), 62);
  EXPECT_EQ(add_batch<Ipv4Address>(1).get_batch_index(), first.get_batch_index());
}

TEST_F(RequestPoolTest, slow_packets_keep_their_requests_but_not_the_storage_of_their_batches) {
  std::vector<PendingPacket> slow_packets;
  while (batch_count < 5000) {
    const PendingPacket first_packet =
        batch_count % 2 == 0 ? add_batch<Ipv4Address>(64) : add_batch<Ipv6Address>(64);
    for (std::uint32_t offset = 0; offset < 64; ++offset) {
      if (pool.get_hash(first_packet + offset) % 13 == 0) {
        slow_packets.push_back(first_packet + offset);
      } else {
        pool.finish_packet(first_packet + offset, kAccept);
      }
    }
    receive_groups();
  }
  std::size_t compacted_count = 0;
  for (std::size_t index = 0; index < slow_packets.size(); ++index) {
    ASSERT_EQ(pool.get_hash(slow_packets[index]), 13 * index);
    compacted_count += pool.get_batch(slow_packets[index]).is_compacted ? 1 : 0;
  }
  EXPECT_GT(compacted_count, slow_packets.size() * 3 / 4);
}

}  // namespace
}  // namespace flowring
