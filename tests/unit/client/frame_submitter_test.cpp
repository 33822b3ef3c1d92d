#include "client/frame_submitter.h"

#include <random>
#include <thread>

#include "client/submission_clock.h"
#include "support/packet_builder.h"
#include "unit/client/client_core_fixture.h"

namespace flowring {
namespace {

using namespace test_packets;

class FrameSubmitterTest : public ClientCoreTest {
 protected:
  using ClientCoreTest::ClientCoreTest;

  /// The source port of packet i is i.
  void add_packet(bool is_ipv6, std::uint8_t hop_limit = 64) {
    const Bytes header = make_udp_header(packets.size(), 443);
    const IpFields fields{.hop_limit = hop_limit};
    packets.push_back(is_ipv6 ? make_ip_packet<Ipv6Address>(fields, header)
                              : make_ip_packet<Ipv4Address>(fields, header));
  }

  std::size_t submit_packets(std::size_t first_index, std::size_t count) {
    std::vector<RawFrame> frames;
    for (const Bytes& packet : std::span(packets).subspan(first_index, count)) {
      frames.push_back({.bytes = std::as_bytes(std::span(packet)), .link_type = 101});
    }
    return submitter.submit_frames(0, frames, kFirstId + first_index, now);
  }

  static Verdict get_expected_verdict(std::size_t port) { return port % 3 == 0 ? kDrop : kAccept; }

  /// Answers the packets whose port is a multiple of `divisor`. Returns all ports, by family.
  std::array<std::vector<std::size_t>, 2> answer_ports(NodeId card, std::size_t divisor) {
    run_for(0s);
    std::array<std::vector<std::size_t>, 2> ports;
    std::vector<VerdictGroup> groups;
    for (const MessageBytes& message : sink.take_messages(card)) {
      if (ByteReader(message).read_value<MessageHeader>()->type != MessageType::kClientPackets) {
        continue;
      }
      visit_client_batches(message, [&](const ClientHeader& header, auto descriptors) {
        std::map<Verdict, std::uint64_t> masks;
        for (std::size_t offset = 0; offset < descriptors.size(); ++offset) {
          const std::size_t port = descriptors[offset].source_port;
          ports[sizeof descriptors[0] == sizeof(Ipv6Descriptor) ? 1 : 0].push_back(port);
          masks[get_expected_verdict(port)] |= std::uint64_t{port % divisor == 0} << offset;
        }
        for (const auto& [verdict, mask] : masks) {
          groups.insert(groups.end(), mask != 0 ? 1 : 0, {mask, header.batch_id, verdict, {}});
        }
        ++sessions[card].next_batch_sequence;
      });
    }
    deliver_message(card, {MessageType::kClientVerdicts}, groups.size(),
                    std::as_bytes(std::span(groups)));
    return ports;
  }

  static constexpr std::uint64_t kFirstId = 1'000'003;
  FrameSubmitter submitter{core};
  std::vector<Bytes> packets;
};

TEST_F(FrameSubmitterTest, mixed_frames_keep_their_ids_and_order_through_a_failover) {
  std::mt19937 random_engine(1);
  std::array<std::vector<std::size_t>, 2> expected_ports;
  std::map<std::uint64_t, Verdict> expected_results;
  for (std::size_t index = 0; index < 5000; ++index) {
    if (random_engine() % 50 == 0) {
      packets.push_back({0});
      expected_results[kFirstId + index] = kNotIpVerdict;
      continue;
    }
    // A hop limit of 1 takes the general parser.
    const bool is_ipv6 = random_engine() % 5 < index / 1000;
    add_packet(is_ipv6, random_engine() % 100 == 0 ? 1 : 64);
    expected_ports[is_ipv6 ? 1 : 0].push_back(index);
    expected_results[kFirstId + index] = get_expected_verdict(index);
  }
  for (std::size_t index = 0; index < packets.size();) {
    const std::size_t count = std::min<std::size_t>(random_engine() % 200, packets.size() - index);
    ASSERT_EQ(submit_packets(index, count), count);
    index += count;
  }
  EXPECT_EQ(answer_ports(kCardA, 2), expected_ports);
  exit_card(kCardA);
  answer_ports(kCardB, 1);
  EXPECT_EQ(results, expected_results);
  EXPECT_EQ(core.get_pending_count(), 0);
}

TEST_F(FrameSubmitterTest, takes_a_prefix_at_the_pending_limit) {
  while (packets.size() < kMaxPendingCount + 10) {
    add_packet(packets.size() % 2 == 0);
  }
  EXPECT_EQ(submit_packets(0, packets.size()), kMaxPendingCount);
  EXPECT_EQ(submit_packets(kMaxPendingCount, 10), 0);
  answer_ports(kCardA, 1);
  ASSERT_EQ(results.size(), kMaxPendingCount);
  EXPECT_EQ(results.rbegin()->first, kFirstId + kMaxPendingCount - 1);
  EXPECT_EQ(submit_packets(kMaxPendingCount, 10), 10);
}

class FrameSubmitterBacklogTest : public FrameSubmitterTest {
 protected:
  FrameSubmitterBacklogTest() : FrameSubmitterTest("", 1'000'000) {}
};

TEST_F(FrameSubmitterBacklogTest, fragments_that_take_several_batches_get_back_pressure) {
  constexpr std::uint16_t kDatagramCount = 1000;
  for (const bool is_first : {true, false}) {
    for (std::uint16_t id = 0; id < kDatagramCount; ++id) {
      packets.push_back(make_ip_packet<Ipv4Address>(
          {.fragment_id = id,
           .fragment_offset = static_cast<std::uint16_t>(is_first ? 0 : 8),
           .has_more_fragments = is_first},
          make_udp_header(id, 443, 16)));
    }
  }
  ASSERT_EQ(submit_packets(0, kDatagramCount), kDatagramCount);
  send_keep_alives(kCardA, 300ms);
  // Each ICMP error reserves a batch.
  const ParsedPacket error = parse_bytes(make_ip_packet<Ipv4Address>(
      {.protocol = 1, .source_host = 2, .destination_host = 1},
      join_bytes(
          {{3, 0, 0, 0, 0, 0, 0, 0}, make_ip_packet<Ipv4Address>({}, make_udp_header(1, 443))})));
  while (core.get_free_count() > kDatagramCount / 2) {
    ASSERT_TRUE(core.submit(0, error, 0, now));
  }
  const std::size_t pending_count = core.get_pending_count();
  const std::size_t taken_count = submit_packets(kDatagramCount, kDatagramCount);
  EXPECT_THAT(taken_count, testing::AllOf(testing::Gt(0), testing::Lt(kDatagramCount / 2)));
  EXPECT_EQ(core.get_pending_count(), pending_count + taken_count);
  EXPECT_EQ(core.get_free_count(), 0);
}

TEST(SubmissionClock, follows_a_pause_and_a_poll) {
  SubmissionClock clock;
  const TimePoint first_time = clock.get_time();
  std::this_thread::sleep_for(100ms);
  EXPECT_GE(clock.get_time(), first_time + 100ms);
  const TimePoint poll_time = Clock::now();
  clock.discard_time();
  EXPECT_GE(clock.get_time(), poll_time);
}

}  // namespace
}  // namespace flowring
