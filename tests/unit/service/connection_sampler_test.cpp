#include "service/datapath/connection_sampler.h"

#include <gtest/gtest.h>

namespace flowring {
namespace {

using namespace std::chrono_literals;

/// Samples 1.1 s of 1 M packets a second. Every `hot_period`th packet is of one connection.
CardStatistics sample_traffic(ConnectionSampler& sampler, std::uint32_t hot_period) {
  const Ipv4Request hot{{{192, 0, 2, 1}, {198, 51, 100, 1}, 4000, 443, 7, 17, 0}, 0, 0x12345678};
  std::mt19937 random(1);
  for (std::uint32_t index = 1; index <= 1'100'000; ++index) {
    const Ipv4Request cold{{}, 0, static_cast<FlowHash>(random())};
    const Lookup<Ipv4Address> lookup{index % hot_period == 0 ? &hot : &cold, nullptr, 0, {}};
    sampler.sample_lookups<Ipv4Address>({&lookup, 1});
    sampler.advance_time(TimePoint(index * 1us));
  }
  CardStatistics statistics;
  sampler.fill_statistics(kPartitionCount, statistics);
  return statistics;
}

TEST(ConnectionSamplerTest, names_a_periodic_hot_connection_and_forgets_it_when_idle) {
  ConnectionSampler sampler;
  const CardStatistics statistics = sample_traffic(sampler, 8);
  EXPECT_NEAR(statistics.packets_per_second, 1e6, 5e4);
  ASSERT_EQ(statistics.hottest_partitions.size(), 1);
  const PartitionLoad& load = statistics.hottest_partitions.front();
  EXPECT_EQ(load.partition, 0x1234);
  EXPECT_NEAR(load.packets_per_second, 125'000, 25'000);
  EXPECT_EQ(load.connection, "192.0.2.1:4000 <-> 198.51.100.1:443 protocol=17 zone=7");

  sampler.advance_time(TimePoint(2s));
  sampler.advance_time(TimePoint(3s));
  CardStatistics idle_statistics;
  sampler.fill_statistics(kPartitionCount, idle_statistics);
  EXPECT_TRUE(idle_statistics.hottest_partitions.empty());
}

TEST(ConnectionSamplerTest, even_traffic_has_no_hot_connection) {
  ConnectionSampler sampler;
  EXPECT_TRUE(sample_traffic(sampler, UINT32_MAX).hottest_partitions.empty());
}

}  // namespace
}  // namespace flowring
