// The loss of a rack or site under load. See journal/decisions/failure-domains.md.

#include "controller/placement/assignment_summary.h"
#include "simulation/runtime/uneven_cut.h"
#include "simulation/scenarios/loaded_scenario.h"

namespace flowring::simulation {
namespace {

using testing::IsEmpty;

struct Layout {
  const char* name;
  std::uint32_t domain_count;
  std::uint32_t host_count;
  std::uint32_t service_card_count;
  std::uint32_t controller_count;
};

constexpr Layout kThreeRacks{"three_racks", 3, 6, 12, 3};
constexpr Layout kTwoSites{"two_sites", 2, 4, 8, 3};
/// The larger site has 5 of 9 service cards, so its survivors are a minority.
constexpr Layout kUnequalSites{"unequal_sites", 2, 6, 9, 3};
constexpr Layout kSitesWithOneController{"sites_with_one_controller", 2, 6, 9, 1};

void PrintTo(const Layout& layout, std::ostream* stream) { *stream << layout.name; }

class DomainScenario : public LoadedScenario {
 protected:
  /// Each call starts another cluster, with the next seed.
  Cluster& start_cluster(const Layout& layout) {
    loaded_.reset();
    environment_ = Environment(++seed_, environment_.trace_level);
    ClusterConfig config = LoadedCluster::make_config(layout.host_count);
    config.partition_count = 256;
    config.service_card_count = layout.service_card_count;
    config.interface_card_count = layout.host_count;
    config.controller_count = layout.controller_count;
    config.failure_domain_count = layout.domain_count;
    config.has_witness_host = layout.domain_count == 2 && layout.controller_count == 3;
    config.settings.max_hold = 3s;  // As with etcd.
    config.network.min_latency = 900us;
    config.network.max_latency = 1100us;
    loaded_.emplace(environment_, config, 200).set_packet_rate(4000);
    environment_.run_for(environment_.random.draw_duration(200ms, 300ms));
    return loaded_->cluster;
  }

  std::string get_domain(const Process& process) const {
    return loaded_->cluster.get_configured_domain(process.address.port);
  }

  std::string get_leader_domain() const {
    return get_domain(loaded_->cluster.get_process(loaded_->cluster.get_state().get_leader()));
  }

  void make_witness_lead() { select_leader(kFirstControllerId + 2); }

  /// Restarts the other two controllers.
  void select_leader(CardId leader_id) {
    Cluster& cluster = loaded_->cluster;
    std::vector<CardId> other_ids{kFirstControllerId, kFirstControllerId + 1,
                                  kFirstControllerId + 2};
    std::erase(other_ids, leader_id);
    for (const CardId id : other_ids) {
      cluster.get_member(id).crash_process(true);
    }
    ASSERT_TRUE(environment_.run_until(
        [&] { return cluster.get_state().get_leader() == cluster.get_member(leader_id).node_id; },
        5s));
    for (const CardId id : other_ids) {
      cluster.start_member(id);
    }
    environment_.run_for(1s);
    loaded_->suspected_card_ids.clear();
  }

  /// Returns the ids of the crashed members.
  std::vector<CardId> crash_domain(const std::string& domain) {
    std::vector<CardId> card_ids;
    for (MemberProcess* member : loaded_->cluster.list_live_members()) {
      if (get_domain(*member) == domain) {
        member->crash_process(false);
        card_ids.push_back(member->get_config().card_id);
      }
    }
    return card_ids;
  }

  Network::CutId isolate_domain(const std::string& domain) {
    return loaded_->cluster.network.add_cut(
        [this, domain](const Process& sender, const Process& receiver, Channel) {
          return (get_domain(sender) == domain) != (get_domain(receiver) == domain);
        });
  }

  std::uint32_t count_unseparated(Separation separation) const {
    return count_unseparated_partitions(loaded_->cluster.get_state(), separation);
  }

  /// Expects that only `domain` was failed over, and that the others' clients lost no packet.
  void check_survivors(const std::string& domain) {
    for (const CardId card_id : get_suspected_ids()) {
      EXPECT_EQ(get_domain(loaded_->cluster.get_member(card_id)), domain) << card_id;
    }
    const LoadReport report =
        loaded_->take_report([&](const Process& client) { return get_domain(client) == domain; });
    fmt::print("seed={} {}: max_saved_delay={} ms\n", seed_, domain, report.max_saved_delay / 1ms);
    EXPECT_GT(report.accepted_packet_count, 0);
    EXPECT_EQ(report.failed_saved_packet_count, 0);
  }

  void check_recovery() {
    loaded_->wait_until_recovered(60s);
    EXPECT_EQ(count_unseparated(Separation::kOtherDomain), 0);
    EXPECT_EQ(loaded_->cluster.get_state().get_lost_partition_count(), 0);
  }

  std::uint64_t seed_ = GTEST_FLAG_GET(random_seed) * 10'000;
};

using LargeDomainTest = DomainScenario;

// See journal/bugs/detector/cut-off-leader-suspects-two-healthy-cards.md.
TEST_F(LargeDomainTest, leader_that_cannot_send_suspects_no_card_of_a_domain_with_both_copies) {
  for (const Duration length : {250ms, 400ms, 600ms}) {
    Cluster& cluster = start_cluster({"large_domain", 2, 3, 6, 1});
    ASSERT_GT(count_unseparated(Separation::kOtherDomain), 0);
    const std::string host = cluster.get_member(kFirstControllerId).address.host;
    start_uneven_cut(cluster, host, {UnevenCut::Direction::kOutbound, length, 70ms, 150ms});
    environment_.run_for(2s);
    check_suspected_host(host);
    EXPECT_EQ(take_report().failed_saved_packet_count, 0);
  }
}

TEST_F(LargeDomainTest, minority_elects_a_leader_after_the_power_loss_of_the_larger_site) {
  Cluster& cluster = start_cluster(kUnequalSites);
  select_leader(kFirstControllerId);
  const std::string domain = get_leader_domain();
  ASSERT_EQ(std::ranges::count_if(cluster.list_live_members(MemberRole::kServiceCard),
                                  [&](const Process* card) { return get_domain(*card) == domain; }),
            5);
  crash_domain(domain);
  environment_.run_for(4s);
  check_survivors(domain);
}

class DomainFailureTest : public DomainScenario, public testing::WithParamInterface<Layout> {
 protected:
  /// Calls `fail_domain` for each domain, in a new cluster. A sole controller's domain is spared.
  void run_for_each_domain(const std::function<void(const std::string&)>& fail_domain) {
    for (std::uint32_t index = 0; index < GetParam().domain_count; ++index) {
      start_cluster(GetParam());
      const std::string domain = fmt::format("domain{}", index);
      SCOPED_TRACE(fmt::format("seed={} domain={}", seed_, domain));
      if (GetParam().controller_count > 1 || domain != get_leader_domain()) {
        fail_domain(domain);
        check_recovery();
      }
    }
  }
};

TEST_P(DomainFailureTest, power_loss_fails_no_saved_packet) {
  run_for_each_domain([&](const std::string& domain) {
    const std::vector<CardId> card_ids = crash_domain(domain);
    environment_.run_for(4s);
    EXPECT_EQ(count_unseparated(Separation::kOtherHost), 0);
    for (const CardId card_id : card_ids) {
      loaded_->cluster.start_member(card_id);
    }
    environment_.run_for(1s);
    check_survivors(domain);
  });
}

TEST_P(DomainFailureTest, isolation_of_any_length_fails_over_no_other_domain) {
  for (const Duration length : {100ms, 170ms, 250ms, 400ms, 700ms, 1100ms, 1500ms, 4000ms}) {
    SCOPED_TRACE(fmt::format("length_ms={}", length / 1ms));
    run_for_each_domain([&](const std::string& domain) {
      const Network::CutId cut_id = isolate_domain(domain);
      environment_.run_for(length);
      loaded_->cluster.network.remove_cut(cut_id);
      environment_.run_for(1500ms);
      check_survivors(domain);
    });
  }
}

INSTANTIATE_TEST_SUITE_P(, DomainFailureTest,
                         testing::Values(kThreeRacks, kTwoSites, kUnequalSites,
                                         kSitesWithOneController),
                         testing::PrintToStringParamName());

class SiteCutTest : public DomainScenario, public testing::WithParamInterface<bool> {};

// The third controller hears both sites. The parameter is whether it leads before the cut.
TEST_P(SiteCutTest, cut_between_two_sites_leaves_one_of_them_serving) {
  for (const auto& [layout, max_skew] : {std::pair(kTwoSites, 0ms),
                                         {kUnequalSites, 0ms},
                                         {kTwoSites, 300ms},
                                         {kUnequalSites, 300ms},
                                         {kTwoSites, 1000ms}}) {
    Cluster& cluster = start_cluster(layout);
    SCOPED_TRACE(fmt::format("seed={}", seed_));
    if (GetParam()) {
      make_witness_lead();
    }
    // The links between hosts fail one after another.
    for (std::uint32_t first = 0; first < layout.host_count; first += 2) {
      for (std::uint32_t second = 1; second < layout.host_count; second += 2) {
        const std::set hosts{cluster.make_address(first).host, cluster.make_address(second).host};
        environment_.schedule_event(environment_.random.draw_duration({}, max_skew), [=, &cluster] {
          cluster.network.add_cut([=](const Process& sender, const Process& receiver, Channel) {
            return hosts == std::set{sender.address.host, receiver.address.host};
          });
        });
      }
    }
    environment_.run_for(6s);
    ASSERT_THAT(get_suspected_ids(), testing::Not(IsEmpty()));
    check_survivors(get_domain(cluster.get_member(get_suspected_ids().front())));
    cluster.network.remove_all_cuts();
    check_recovery();
  }
}

INSTANTIATE_TEST_SUITE_P(, SiteCutTest, testing::Bool());

TEST_F(DomainScenario, site_that_was_cut_off_keeps_backups_for_the_serving_site) {
  Cluster& cluster = start_cluster(kTwoSites);
  isolate_domain(get_leader_domain() == "domain0" ? "domain1" : "domain0");
  environment_.run_for(4s);
  EXPECT_EQ(count_unseparated(Separation::kOtherHost), 0);
  for (const AssignmentRun& run : cluster.get_state().get_assignments().get_runs()) {
    ASSERT_NE(run.assignment.backup.holder, kNoNode);
    EXPECT_NE(get_domain(cluster.get_process(run.assignment.backup.holder)), get_leader_domain());
  }
}

TEST_F(DomainScenario, controller_of_an_isolated_site_does_not_take_over) {
  for (const std::string domain : {"domain0", "domain1"}) {
    start_cluster(kUnequalSites);
    make_witness_lead();
    // The failover is late, so the site's controller hears a majority of the unsuspected cards.
    loaded_->set_packet_rate(0.01);
    isolate_domain(domain);
    EXPECT_FALSE(environment_.run_until([&] { return get_leader_domain() == domain; }, 3s));
  }
}

TEST_F(DomainScenario, leader_whose_rack_is_cut_from_two_others_suspects_nobody) {
  Cluster& cluster = start_cluster({"unnamed", 0, 4, 8, 1});
  const std::set hosts{cluster.make_address(kFirstControllerId).host,
                       cluster.make_address(kFirstControllerId + 1).host};
  for (const std::string& host : hosts) {
    cluster.run_command(SetFailureDomainCommand{host, "half"});
  }
  cluster.network.add_cut([hosts](const Process& sender, const Process& receiver, Channel) {
    return hosts.contains(sender.address.host) != hosts.contains(receiver.address.host);
  });
  environment_.run_for(4s);
  EXPECT_THAT(get_suspected_ids(), IsEmpty());
}

TEST_F(DomainScenario, running_cluster_gets_domains_that_outlast_restarts) {
  Cluster& cluster = start_cluster({"unnamed", 0, 4, 8, 1});
  for (std::uint32_t port = 0; port < 4; ++port) {
    cluster.run_command(
        SetFailureDomainCommand{cluster.make_address(port).host, port < 2 ? "east" : "west"});
  }
  for (MemberProcess* member : cluster.list_live_members()) {
    if (member->address.port <= 4) {
      cluster.restart_member(*member, 10ms);
      environment_.run_for(1s);
    }
  }
  check_recovery();
  for (const Member& member : cluster.get_state().get_members()) {
    EXPECT_EQ(member.failure_domain, member.address.port % 4 < 2 ? "east" : "west");
  }
  EXPECT_EQ(take_report().failed_saved_packet_count, 0);
}

}  // namespace
}  // namespace flowring::simulation
