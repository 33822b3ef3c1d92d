#include "admin/monitoring/metrics.h"

#include <gmock/gmock.h>

namespace flowring {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using testing::Not;

ClusterSample make_sample(bool is_fresh, const std::string& host = "a") {
  ClusterSample sample;
  MemberStatus& card = sample.status.service_cards.emplace_back();
  card.member.card_id = 7;
  card.member.address.host = host;
  card.is_fresh = is_fresh;
  card.statistics.latency.record_duration(1us, 2);
  card.statistics.latency.record_duration(1ms, 3);
  card.statistics.latency.record_duration(1h);
  return sample;
}

TEST(Metrics, BucketsAreCumulative) {
  const std::string text = format_metrics(make_sample(true));
  EXPECT_THAT(text, HasSubstr("le=\"0.000512\"} 2\n"));
  EXPECT_THAT(text, HasSubstr("le=\"0.001024\"} 5\n"));
  EXPECT_THAT(text, HasSubstr("le=\"+Inf\"} 6\n"));
}

TEST(Metrics, CardThatMissesThePollHasNoCounters) {
  const std::string text = format_metrics(make_sample(false));
  EXPECT_THAT(text, HasSubstr("flowring_card_up{card=\"7\""));
  EXPECT_THAT(text, Not(HasSubstr("_total{card=")));
}

TEST(Metrics, HostIsEscapedAndValidUtf8) {
  EXPECT_THAT(format_metrics(make_sample(true, "a\"\\\n\xFF")),
              HasSubstr("host=\"a\\\"\\\\\\n\uFFFD\""));
}

TEST(Metrics, FailureDomainIsTheHostUnlessItIsNamed) {
  ClusterSample sample = make_sample(true);
  sample.status.same_host_partition_count = 5;
  sample.status.same_domain_partition_count = 12;
  const auto has_domain = [](const std::string& name) {
    return testing::ContainsRegex("\nflowring_card_failure_domain\\{card=\"7\"[^\n]*" +
                                  ("failure_domain=\"" + name + "\"\\} 1\n"));
  };
  EXPECT_THAT(format_metrics(sample), HasSubstr("\nflowring_same_domain_partitions 12\n"));
  EXPECT_THAT(format_metrics(sample), has_domain("a"));
  sample.status.service_cards[0].member.failure_domain = "west";
  EXPECT_THAT(format_metrics(sample), has_domain("west"));
}

TEST(Metrics, FollowerExportsNoClusterMetrics) {
  const std::string text = format_metrics(std::nullopt);
  EXPECT_THAT(text, HasSubstr("\nflowring_controller_leader 0\n"));
  EXPECT_THAT(text, Not(HasSubstr("flowring_connections")));
}

}  // namespace
}  // namespace flowring
