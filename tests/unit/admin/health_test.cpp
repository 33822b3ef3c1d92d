#include "admin/monitoring/health.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include <span>

#include "admin/bridge_registry.h"
#include "admin/monitoring/wait_reason.h"

namespace flowring {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::FieldsAre;
using testing::HasSubstr;
using testing::StartsWith;

class HealthTest : public testing::Test {
 protected:
  HealthTest() {
    status_.ring_version = 1;
    status_.service_cards.resize(3);
    status_.service_cards[0].member.card_id = 7;
    for (MemberStatus& card : status_.service_cards) card.member.address.host = "edge";
    status_.interface_cards.resize(2);
    for (MemberStatus& card : status_.interface_cards)
      card.member.role = MemberRole::kInterfaceCard;
    EXPECT_EQ(describe_health(), "healthy");
  }

  std::string describe_health() const {
    const Health health = assess_health(status_, bridges_.list_reports(now_));
    std::string text(to_string(health.state));
    for (const HealthProblem& problem : health.problems) {
      text += fmt::format(" [{}] {}", problem.kind, problem.message);
    }
    return text;
  }

  ClusterStatus status_;
  BridgeRegistry bridges_;
  TimePoint now_;
};

TEST_F(HealthTest, warns_before_the_survivors_of_a_domain_would_lack_capacity) {
  status_.capacity.largest_domain = "east";
  status_.connection_count = status_.capacity.capacity_without_largest_domain = 1000;
  EXPECT_EQ(describe_health(), "healthy");
  ++status_.connection_count;
  EXPECT_THAT(describe_health(),
              StartsWith("warning [survivors_lack_capacity] a failure of east would leave capacity "
                         "for 1,000 of the 1,001 connections"));
}

TEST_F(HealthTest, refusals_and_timeouts_are_critical_but_drops_are_not) {
  status_.interface_cards[0].statistics.recent_verdict_counts = {
      {make_verdict(Action::kDrop, Reason::kPolicy), 310}};
  EXPECT_EQ(describe_health(), "healthy");
  auto& counts = status_.interface_cards[1].statistics.recent_verdict_counts;
  counts = {{make_verdict(Action::kRefused, Reason::kUnconfirmedQuota), 690}};
  EXPECT_THAT(describe_health(), StartsWith("critical [packets_failing] 69% of packets (690 in the "
                                            "last 10 s) were refused with unconfirmed_quota: "));
  counts = {{make_verdict(Action::kTimeout, Reason::kUnavailable), 1}};
  EXPECT_THAT(describe_health(), HasSubstr("under 1% of packets (1 in the last 10 s) timed out"));
  status_.interface_cards[1].member.is_suspected = true;
  EXPECT_THAT(describe_health(), StartsWith("warning [card_down]"));
  status_.interface_cards[0].member.is_suspected = true;
  EXPECT_THAT(describe_health(), StartsWith("critical [no_interface_card]"));
  status_.interface_cards.clear();  // As after dead_member_retention_ms.
  EXPECT_THAT(describe_health(), StartsWith("critical [no_interface_card]"));
}

TEST_F(HealthTest, host_whose_failure_leaves_one_card_is_a_warning) {
  const auto describe_hosts = [&](const std::vector<std::string>& hosts) {
    status_.service_cards.resize(hosts.size());
    for (std::size_t index = 0; index < hosts.size(); ++index) {
      status_.service_cards[index].member.address.host = hosts[index];
    }
    return describe_health();
  };
  EXPECT_EQ(describe_hosts({"a", "b", "b"}),
            "warning [single_card_outside_host] a failure of host b would leave one service card, "
            "which can open and close no connection: add a card on another host");
  EXPECT_THAT(describe_hosts({"a", "a", "a", "a", "b"}), HasSubstr("a failure of host a "));
  EXPECT_EQ(describe_hosts({"a", "a", "a"}), "healthy");
  EXPECT_EQ(describe_hosts({"a", "b", "c"}), "healthy");
  EXPECT_EQ(describe_hosts({"a", "a", "b", "b"}), "healthy");
  EXPECT_THAT(describe_hosts({"a", "b"}), testing::Not(HasSubstr("single_card_outside_host")));
}

class DomainHealthTest : public HealthTest {
 protected:
  DomainHealthTest() {
    status_.service_cards.clear();
    status_.interface_cards.resize(1);
    add_host(1, "east", 2);
    add_host(2, "east", 2);
    add_host(3, "west", 2);
    add_host(4, "west", 2);
    status_.interface_cards[0].member.address = status_.service_cards[0].member.address;
    status_.interface_cards[0].member.failure_domain = "east";
  }

  static MemberStatus make_member(int host_number, const std::string& domain, MemberRole role) {
    MemberStatus status;
    status.member.role = role;
    status.member.address = {fmt::format("host{}", host_number),
                             fmt::format("192.0.2.{}", host_number)};
    status.member.failure_domain = domain;
    return status;
  }

  void add_host(int host_number, const std::string& domain, int card_count) {
    status_.service_cards.insert(status_.service_cards.end(), card_count,
                                 make_member(host_number, domain, MemberRole::kServiceCard));
  }

  void add_controller(int host_number, const std::string& domain) {
    status_.controllers.push_back(make_member(host_number, domain, MemberRole::kController));
    status_.store_endpoints.push_back(fmt::format("https://192.0.2.{}:7401", host_number));
  }

  void add_spread_controllers() {
    add_controller(1, "east");
    add_controller(3, "west");
    add_controller(11, "");
  }
};

TEST_F(DomainHealthTest, control_plane_must_survive_each_domain) {
  add_controller(1, "east");
  status_.store_endpoints.clear();
  EXPECT_THAT(describe_health(), StartsWith("warning [controllers_in_one_domain] a failure of "
                                            "failure domain east would leave no controller"));
  status_.controllers.clear();
  add_controller(1, "east");
  add_controller(3, "west");
  add_controller(4, "west");
  EXPECT_THAT(describe_health(), StartsWith("warning [store_in_one_domain] a failure of failure "
                                            "domain west would take 2 of 3 etcd members"));
}

TEST_F(DomainHealthTest, domain_with_most_of_the_weight_is_a_warning) {
  add_spread_controllers();
  add_host(3, "west", 1);
  EXPECT_EQ(describe_health(), "healthy");
  status_.service_cards.back().member.weight = 1.1;
  EXPECT_THAT(describe_health(),
              StartsWith("warning [domain_too_large] a failure of failure domain "
                         "west would lose connections: it has 56.0%"));
  status_.service_cards.erase(status_.service_cards.begin() + 1, status_.service_cards.begin() + 4);
  EXPECT_THAT(describe_health(), StartsWith("warning [single_card_outside_domain]"));
}

TEST_F(DomainHealthTest, drained_cards_are_no_survivors) {
  add_spread_controllers();
  for (MemberStatus& card : std::span(status_.service_cards).last(4)) {
    card.member.state = MemberState::kDraining;
    card.member.is_drained_by_operator = true;
  }
  EXPECT_EQ(describe_health(),
            "warning [domain_too_large] a failure of failure domain east would lose every "
            "connection: the service cards outside it are drained. Run `flowring card resume`");
  status_.service_cards.back().member.state = MemberState::kActive;
  status_.service_cards.back().member.is_drained_by_operator = false;
  EXPECT_THAT(describe_health(), StartsWith("warning [single_card_outside_domain]"));
}

TEST_F(DomainHealthTest, planned_restart_or_removal_of_a_domain_is_no_warning) {
  add_spread_controllers();
  for (MemberStatus& card : std::span(status_.service_cards).last(4)) {
    card.member.state = MemberState::kDraining;
    EXPECT_EQ(describe_health(), "healthy");
  }
  for (MemberStatus& card : std::span(status_.service_cards).last(4)) {
    card.member.is_leaving = true;
  }
  EXPECT_EQ(describe_health(), "healthy");
}

TEST_F(HealthTest, drained_card_of_the_only_host_is_no_warning) {
  status_.service_cards.push_back(status_.service_cards.back());
  status_.service_cards.back().member.state = MemberState::kDraining;
  status_.service_cards.back().member.is_drained_by_operator = true;
  EXPECT_EQ(describe_health(), "healthy");
}

TEST_F(DomainHealthTest, wait_names_the_hosts_that_could_end_it) {
  EXPECT_EQ(describe_wait(status_), "");
  status_.moving_partition_count = 3;
  status_.rebalance_partition_count = 8;
  EXPECT_EQ(describe_wait(status_), "3 of 8 partitions have yet to move");
  status_.degraded_partition_count = status_.unreachable_partition_count = 9;
  status_.service_cards.back().member.is_suspected = true;
  EXPECT_THAT(describe_wait(status_), HasSubstr("`flowring card remove --force --host host4`"));
}

TEST(FailureDomainNameTest, only_plain_names_are_valid) {
  for (const std::string& name :
       std::vector<std::string>{"1", "eu-west.Rack_7", std::string(64, 'a')}) {
    EXPECT_NO_THROW(check_failure_domain(name)) << name;
  }
  for (const std::string& name :
       std::vector<std::string>{"", "-a", "a b", "a\n", "<b>", "\xff", std::string(65, 'a')}) {
    EXPECT_THROW(check_failure_domain(name), std::invalid_argument) << name;
  }
}

TEST_F(HealthTest, nearly_full_resources_and_slow_cards_are_warnings) {
  MemberStatus& card = status_.service_cards[0];
  card.slowness_reason = "late";
  EXPECT_EQ(describe_health(), "warning [card_slow] service card 7 on host edge is slow: late");
  card.statistics.gauges = {{"unconfirmed_record_count", 9}, {"unconfirmed_record_quota", 10}};
  EXPECT_THAT(describe_health(), StartsWith("warning [quota_nearly_full]"));
  card.member.record_limit = 100;
  card.statistics.owned_record_count = card.statistics.replica_record_count = 48;
  EXPECT_THAT(describe_health(), StartsWith("warning [table_nearly_full] the table is over 85% "
                                            "full on 1 of 3 service cards: 96% on card 7"));
  status_.store_problem = "the disk is full";
  EXPECT_THAT(describe_health(), StartsWith("warning [store_disk_full]"));
}

TEST_F(HealthTest, lost_policy_sets_precede_the_repair_that_they_block) {
  status_.degraded_partition_count = status_.unreachable_partition_count = 9;
  status_.has_lost_policy_sets = true;
  EXPECT_THAT(describe_health(), StartsWith("critical [policy_sets_lost]"));
}

TEST_F(HealthTest, blocked_repair_names_its_cause) {
  status_.degraded_partition_count = 9;
  EXPECT_THAT(describe_health(), StartsWith("warning [repairing]"));
  status_.repair_idle_duration = 12s;
  EXPECT_THAT(describe_health(), StartsWith("critical [repair_blocked]"));
  EXPECT_THAT(describe_health(), HasSubstr("proceed: no card has completed a copy for 12 s"));
  status_.service_cards.resize(1);
  EXPECT_THAT(describe_health(), HasSubstr("proceed: fewer than two service cards"));
  status_.unreachable_partition_count = 4;
  EXPECT_THAT(describe_health(), HasSubstr("proceed: 4 of them have no complete copy"));
  status_.has_leader = false;
  EXPECT_THAT(describe_health(), HasSubstr("proceed: no controller leads"));
  status_.is_store_available = false;
  EXPECT_THAT(describe_health(), HasSubstr("proceed: the metadata store is unavailable"));
}

TEST_F(HealthTest, loss_is_critical_for_15_minutes) {
  ClusterEvent& event = status_.events.emplace_back();
  event.kind = ClusterEvent::Kind::kLoss;
  status_.lost_partition_count = event.lost_partition_count = 5;
  status_.is_rebalancing = true;
  status_.unix_time_ms = 15min / 1ms - 1;
  EXPECT_THAT(describe_health(), StartsWith("critical [partitions_lost] 5 partitions"));
  ++status_.unix_time_ms;
  EXPECT_EQ(describe_health(), "rebalancing");
}

TEST_F(HealthTest, loss_before_the_start_of_the_cluster_is_no_problem) {
  status_.events = {{.kind = ClusterEvent::Kind::kLoss,
                     .message = "",
                     .outcome = "",
                     .end_unix_time_ms = 0,
                     .lost_partition_count = 100}};
  EXPECT_EQ(describe_health(), "healthy");
  status_.events.push_back(status_.events.front());
  status_.lost_partition_count = status_.events.back().lost_partition_count = 5;
  EXPECT_THAT(describe_health(), StartsWith("critical [partitions_lost] 5 partitions"));
}

TEST_F(HealthTest, bridge_is_a_problem_while_it_loses_frames_or_is_missing) {
  bridge::BridgeReport report;
  report.name = report.devices[0].name = "edge";
  report.state = "forwarding";
  const auto report_frames = [&](const std::string& outcome) {
    report.devices[0].frame_counts[outcome] += 3;
    bridges_.store_report(report, now_ += 1s);
  };
  report_frames("forwarded");
  report_frames("buffer_full");
  EXPECT_EQ(describe_health(),
            "warning [bridge_losing_frames] bridge edge lost 3 frames in the last 10 s: "
            "buffer_full");
  for (int index = 0; index < 10; ++index) report_frames("dropped");
  EXPECT_EQ(describe_health(), "healthy");
  now_ += 6s;
  EXPECT_THAT(describe_health(), StartsWith("critical [bridge_down]"));
}

TEST_F(HealthTest, refused_addresses_are_summed_over_the_cards) {
  status_.service_cards[0].statistics.refused_sources = {{"a", 5}, {"b", 4}};
  status_.service_cards[1].statistics.refused_sources = {{"b", 3}};
  EXPECT_THAT(assess_health(status_, {}).refused_sources,
              ElementsAre(FieldsAre("b", 7), FieldsAre("a", 5)));
}

}  // namespace
}  // namespace flowring
