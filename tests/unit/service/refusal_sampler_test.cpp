#include "service/admission/refusal_sampler.h"

#include <gmock/gmock.h>

namespace flowring {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::Gt;
using testing::IsEmpty;
using testing::Lt;
using testing::Pair;

CardStatistics collect_statistics(RefusalSampler& sampler, double clock_seconds) {
  CardStatistics statistics;
  statistics.clock_seconds = clock_seconds;
  sampler.fill_statistics(statistics);
  return statistics;
}

TEST(RefusalSampler, names_a_periodic_source_among_spoofed_ones_until_the_flood_ends) {
  RefusalSampler sampler;
  Ipv4Request request{};
  request.key.high_address = {203, 0, 113, 1};
  for (std::uint32_t index = 0; index < 2'000'000; ++index) {
    request.key.low_address =
        index % 4 == 0 ? Ipv4Address{192, 0, 2, 7} : std::bit_cast<Ipv4Address>(index);
    sampler.record_refusal(request);
  }
  const CardStatistics statistics = collect_statistics(sampler, 2);
  EXPECT_THAT(statistics.refused_sources,
              ElementsAre(Pair("192.0.2.7", AllOf(Gt(150'000), Lt(350'000)))));
  EXPECT_THAT(statistics.refused_destinations,
              ElementsAre(Pair("203.0.113.1", AllOf(Gt(750'000), Lt(1'250'000)))));
  EXPECT_THAT(collect_statistics(sampler, 4).refused_destinations, IsEmpty());
}

TEST(RefusalSampler, counts_few_refusals_exactly_by_ipv6_prefix_and_direction) {
  RefusalSampler sampler;
  Ipv6Request request{};
  request.key.low_address = {0x20, 0x01, 0x0D, 0xB8, 0, 1};
  request.key.high_address = {0x20, 0x01, 0x0D, 0xB8, 0, 2};
  request.key.flags = FlowKey<Ipv6Address>::kReversedFlag;
  for (std::uint8_t index = 0; index < 20; ++index) {
    request.key.high_address.back() = index;
    sampler.record_refusal(request);
  }
  const CardStatistics statistics = collect_statistics(sampler, 2);
  EXPECT_THAT(statistics.refused_sources, ElementsAre(Pair("2001:db8:2::/64", 10)));
  EXPECT_THAT(statistics.refused_destinations, ElementsAre(Pair("2001:db8:1::/64", 10)));
}

}  // namespace
}  // namespace flowring
