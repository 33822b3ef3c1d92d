#include "service/datapath/connection_sampler.h"

#include <gtest/gtest.h>

namespace flowring {
namespace {

using namespace std::chrono_literals;

FlowId make_hot_id() {
  return FlowHasher(HashKey{})
      .make_request(Ipv4Descriptor{{192, 0, 2, 1}, {198, 51, 100, 1}, 4000, 443, 7, 17, {}, 0, 0})
      .id;
}

CardStatistics read_statistics(const ConnectionSampler& sampler) {
  PartitionStore store(HashKey{}, 1, false);
  store.set_partition_count(kPartitionCount);
  CardStatistics statistics;
  sampler.fill_statistics(store, statistics);
  return statistics;
}

/// Samples 1.1 s of 1 M packets a second. Every `hot_period`th packet is of one connection.
CardStatistics sample_traffic(ConnectionSampler& sampler, std::uint32_t hot_period) {
  const FlowId hot = make_hot_id();
  std::mt19937_64 random(1);
  for (std::uint32_t index = 1; index <= 1'100'000; ++index) {
    const FlowId cold{{random(), 0}};
    const std::uint8_t format = 0;
    sampler.sample_requests(
        {{index % hot_period == 0 ? &hot : &cold, 1}, &format, nullptr, nullptr});
    sampler.advance_time(TimePoint(index * 1us));
  }
  return read_statistics(sampler);
}

TEST(ConnectionSamplerTest, names_a_periodic_hot_connection_and_forgets_it_when_idle) {
  ConnectionSampler sampler;
  const CardStatistics statistics = sample_traffic(sampler, 8);
  EXPECT_NEAR(statistics.packets_per_second, 1e6, 5e4);
  ASSERT_EQ(statistics.hottest_partitions.size(), 1);
  const PartitionLoad& load = statistics.hottest_partitions.front();
  EXPECT_EQ(load.partition, make_hot_id().get_hash() >> 16U);
  EXPECT_NEAR(load.packets_per_second, 125'000, 25'000);
  EXPECT_EQ(load.connection, "192.0.2.1:4000 <-> 198.51.100.1:443 protocol=17 zone=7");

  sampler.advance_time(TimePoint(2s));
  sampler.advance_time(TimePoint(3s));
  EXPECT_TRUE(read_statistics(sampler).hottest_partitions.empty());
}

TEST(ConnectionSamplerTest, even_traffic_has_no_hot_connection) {
  ConnectionSampler sampler;
  EXPECT_TRUE(sample_traffic(sampler, UINT32_MAX).hottest_partitions.empty());
}

}  // namespace
}  // namespace flowring
