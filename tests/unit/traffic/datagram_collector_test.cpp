#include "traffic/replay/datagram_collector.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "support/packet_builder.h"

namespace flowring::test_packets {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class DatagramCollectorTest : public testing::Test {
 protected:
  /// A datagram has 16 bytes.
  DatagramCollector::Result add_fragment(std::uint32_t key, std::uint16_t offset,
                                         std::size_t length = 8) {
    Bytes payload = make_udp_header(7, 443, 16);
    payload.resize(length);
    const IpFields fields{17,     static_cast<std::uint8_t>(key >> 16U),
                          2,      static_cast<std::uint16_t>(key),
                          offset, offset == 0};
    ++position_.packet_index;
    return collector_.add_fragment(
        parse_bytes(make_ip_packet<Ipv4Address>(fields, payload)).get_steps(), position_);
  }

  DatagramCollector collector_;
  DatagramCollector::Position position_;
};

TEST_F(DatagramCollectorTest, completing_fragment_returns_its_datagram_as_one_packet) {
  EXPECT_THAT(add_fragment(1, 8).packet_indexes, IsEmpty());
  EXPECT_THAT(add_fragment(2, 0).packet_indexes, IsEmpty());
  const DatagramCollector::Result result = add_fragment(1, 0);
  EXPECT_THAT(result.packet_indexes, ElementsAre(1, 3));
  EXPECT_FALSE(make_parsed_packet(result.steps.value()).is_fragment());
  const DatagramCollector::Result overlap = add_fragment(2, 0, 16);
  EXPECT_THAT(overlap.packet_indexes, ElementsAre(2, 4));
  EXPECT_FALSE(overlap.steps.has_value());
  EXPECT_TRUE(collector_.is_empty());
}

TEST_F(DatagramCollectorTest, each_limit_makes_an_orphan) {
  const std::array<std::function<void()>, 3> limits = {
      [&] { position_.idle_time += DatagramCollector::kMaxIdleTime; },
      [&] { position_.timestamp_s += DatagramCollector::kMaxAgeSeconds; },
      [&] { position_.packet_index += DatagramCollector::kMaxDistance; }};
  for (const auto& reach_limit : limits) {
    add_fragment(1, 0);
    collector_.expire_datagrams(position_);
    EXPECT_THAT(collector_.get_orphans(), IsEmpty());
    reach_limit();
    collector_.expire_datagrams(position_);
    EXPECT_EQ(std::exchange(collector_.get_orphans(), {}).size(), 1);
  }
  for (std::uint32_t key = 0; key < DatagramCollector::kMaxFragmentCount + 5; ++key) {
    add_fragment(key, 0);
  }
  EXPECT_EQ(collector_.get_orphans().size(), 5);
}

}  // namespace
}  // namespace flowring::test_packets
