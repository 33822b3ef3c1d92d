#include "cli/launcher/sizing.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>

#include "base/text_file.h"
#include "cli/launcher/cpu_layout.h"

namespace flowring {
namespace {

Machine make_machine(std::uint32_t core_count, std::uint64_t memory_bytes = 120'000'000'000) {
  Machine machine{std::vector<int>(core_count), core_count, memory_bytes};
  std::iota(machine.cpus.begin(), machine.cpus.end(), 0);
  return machine;
}

std::vector<DaemonConfig> place_cards(const CpuLayout& layout, CardCounts counts,
                                      const std::vector<DaemonConfig>& existing_cards = {}) {
  std::vector<DaemonConfig> cards(counts.get_total());
  for (std::size_t index = counts.service; index < cards.size(); ++index) {
    cards[index].role = MemberRole::kInterfaceCard;
  }
  assign_cpus(layout, existing_cards, cards);
  return cards;
}

TEST(SizingTest, MemoryCheckAcceptsTheChassisOnlyWhereItFits) {
  for (const std::uint32_t card_count : {16, 48}) {
    const std::uint64_t limit = compute_record_limit(350'000'000, card_count);
    EXPECT_GE(limit * (card_count - 1), 784'000'000U);
    EXPECT_NO_THROW(check_memory(make_machine(32), {card_count, 12}, limit));
    EXPECT_THROW(check_memory(make_machine(32, 60'000'000'000), {card_count, 12}, limit),
                 std::runtime_error);
  }
}

TEST(SizingTest, memory_check_requires_at_most_200_bytes_per_connection) {
  for (const std::uint32_t card_count : {3, 4, 16, 48, 1000}) {
    for (const std::uint64_t capacity : {10'000'000, 500'000'000, 1'000'000'000}) {
      const std::uint64_t limit = compute_record_limit(capacity, card_count);
      const auto make_host = [&](std::uint64_t bytes_per_connection, std::uint64_t fixed_bytes) {
        return make_machine(
            32, bytes_per_connection * capacity * card_count / (card_count - 1) + fixed_bytes);
      };
      EXPECT_NO_THROW(check_memory(make_host(200, card_count * 62'000'000ULL + 420'000'000),
                                   {card_count, 0}, limit));
      // Two copies in tables at their memory limit.
      EXPECT_THROW(check_memory(make_host(191, 0), {card_count, 0}, limit), std::runtime_error);
    }
  }
}

TEST(SizingTest, connection_limit_of_each_family_requires_57_more_bytes_per_connection) {
  const std::vector<Limit> limits = {{.kind = Limit::Kind::kConnectionCount},
                                     {.kind = Limit::Kind::kConnectionCount, .is_ipv6 = true}};
  const auto check_host = [&](std::uint64_t bytes_per_connection) {
    check_memory(
        make_machine(32, bytes_per_connection * 150'000'000 * 48 / 47 + 48 * 62'000'000ULL),
        {48, 0}, compute_record_limit(150'000'000, 48),
        FeatureMemory::create_for_limits(limits).compute_card_bytes(
            compute_record_limit(150'000'000, 48)));
  };
  EXPECT_NO_THROW(check_host(260));
  EXPECT_THROW(check_host(240), std::runtime_error);
}

TEST(SizingTest, memory_check_covers_the_measured_cards) {
  // The largest card after a failover, with a change from IPv4 to IPv6.
  for (const auto& [card_count, capacity, card_bytes] :
       {std::tuple<std::uint32_t, std::uint64_t, std::uint64_t>{3, 15'000, 45'000'000},
        {3, 100'000, 90'000'000},
        {3, 300'000, 148'000'000},
        {3, 1'000'000, 278'000'000},
        {3, 2'000'000, 380'000'000},
        {4, 4'000'000, 393'000'000},
        {8, 2'000'000, 143'000'000}}) {
    EXPECT_THROW(check_memory(make_machine(32, card_count * card_bytes), {card_count, 0},
                              compute_record_limit(capacity, card_count)),
                 std::runtime_error)
        << "capacity=" << capacity;
  }
}

TEST(SizingTest, memory_check_and_the_default_capacity_count_the_etcd_members) {
  Machine machine = make_machine(4, 4'000'000'000);
  const CardCounts counts{4, 2};
  const auto check_capacity = [&](std::uint64_t capacity) {
    check_memory(machine, counts, compute_record_limit(capacity, counts.service));
  };
  EXPECT_NO_THROW(check_capacity(5'000'000));
  machine.etcd_member_count = 3;
  EXPECT_THROW(check_capacity(5'000'000), std::runtime_error);
  EXPECT_NO_THROW(check_capacity(counts.service * choose_capacity_per_card(machine, counts)));
}

TEST(SizingTest, memory_check_accepts_the_default_capacity_with_little_memory) {
  for (std::uint64_t byte_count = 350'000'000; byte_count < 2'000'000'000;
       byte_count += 10'000'000) {
    const Machine machine = make_machine(4, byte_count);
    const CardCounts counts = choose_card_counts(machine);
    const std::uint64_t capacity = counts.service * choose_capacity_per_card(machine, counts);
    EXPECT_GE(capacity, 4000);
    ASSERT_NO_THROW(check_memory(machine, counts, compute_record_limit(capacity, counts.service)))
        << byte_count;
  }
}

TEST(SizingTest, memory_check_accepts_the_defaults_and_the_examples_on_small_machines) {
  for (const std::uint32_t core_count : {2, 8, 64}) {
    const Machine machine = make_machine(core_count, core_count * std::uint64_t{500'000'000});
    const CardCounts counts = choose_card_counts(machine);
    // The default capacity, and that of scripts/demo.sh.
    for (const std::uint64_t capacity : {counts.service * choose_capacity_per_card(machine, counts),
                                         core_count * std::uint64_t{150'000}}) {
      EXPECT_NO_THROW(
          check_memory(machine, counts, compute_record_limit(capacity, counts.service)));
    }
  }
  EXPECT_NO_THROW(
      check_memory(make_machine(4, 3'000'000'000), {4, 2}, compute_record_limit(5'000'000, 4)));
}

TEST(SizingTest, tables_of_the_default_capacity_fit_in_a_quarter_of_the_memory) {
  // The processes with their heap reserves and result logs, and the spare slots of small tables.
  for (const auto& [card_count, process_bytes] :
       {std::pair<std::uint32_t, std::uint64_t>{2, 370'000'000},
        {4, 570'000'000},
        {16, 1'230'000'000}}) {
    const CardCounts counts{card_count, 0};
    const std::uint64_t record_limit = compute_record_limit(
        card_count * choose_capacity_per_card(make_machine(32, 4'000'000'000), counts), card_count);
    const std::uint64_t byte_count = 1'005'000'000 + process_bytes;
    EXPECT_NO_THROW(check_memory(make_machine(32, byte_count), counts, record_limit));
    // Bounds the slack of `process_bytes`, which could hide larger tables.
    EXPECT_THROW(check_memory(make_machine(32, byte_count - 21'000'000), counts, record_limit),
                 std::runtime_error);
  }
}

TEST(SizingTest, cards_of_a_crowded_host_stay_on_the_cpus_of_their_role_and_poll_longer) {
  const CpuLayout layout = plan_cpu_layout(make_machine(32), {987, 12}, {});
  EXPECT_EQ(layout.service_cpus.size(), 20);
  EXPECT_EQ(layout.interface_cpus.size(), 6);
  EXPECT_TRUE(layout.shared_cpus.empty());
  EXPECT_EQ(choose_background_cpus(layout, MemberRole::kController), std::vector{31});
  EXPECT_EQ(place_cards(layout, {987, 12}).back().polling_interval_factor, 16);
  EXPECT_EQ(place_cards(plan_cpu_layout(make_machine(32), {48, 12}, {}), {48, 12})
                .front()
                .polling_interval_factor,
            1);
}

TEST(SizingTest, each_card_of_the_default_layout_has_a_dedicated_core) {
  for (std::uint32_t core_count = 8; core_count <= 256; ++core_count) {
    const Machine machine = make_machine(core_count);
    const CardCounts counts = choose_card_counts(machine);
    const CpuLayout layout = plan_cpu_layout(machine, counts, {});
    EXPECT_TRUE(std::ranges::all_of(place_cards(layout, counts), &DaemonConfig::dedicated_cpu))
        << core_count;
    EXPECT_GE(layout.client_cpus.size(), 2) << core_count;
  }
}

TEST(SizingTest, automatic_layout_shares_all_cpus_but_those_of_clients_and_the_controller) {
  const CpuLayout layout = plan_cpu_layout(make_machine(32), {48, 1}, {"", "", "21-31"});
  EXPECT_EQ(layout.shared_cpus, make_machine(20).cpus);
  EXPECT_EQ(choose_background_cpus(layout, MemberRole::kController), std::vector{20});
}

TEST(SizingTest, OneCardCanHoldAllOfATinyCapacity) { EXPECT_GE(compute_record_limit(10, 4), 10U); }

TEST(SizingTest, TimeoutsAreConsistentAndShortOnlyWithAmpleLocalCores) {
  for (const std::uint32_t core_count : {1, 2, 32}) {
    for (const std::uint32_t card_count : {0, 4, 48, 1000}) {
      for (const bool is_remote : {false, true}) {
        const Settings settings = apply_setting_values(
            {},
            choose_timeouts(make_machine(core_count),
                            count_cards_per_core(make_machine(core_count), {}, {card_count, 12}),
                            {std::chrono::milliseconds(is_remote ? 1 : 0)}));
        const bool has_ample_cores = core_count == 32 && card_count <= 48 && !is_remote;
        EXPECT_EQ(settings == apply_setting_values({}, {{"suspicion_timeout_ms", "10"}}),
                  has_ample_cores);
        EXPECT_EQ(settings.suspicion_timeout > Settings{}.suspicion_timeout, !has_ample_cores);
      }
    }
  }
}

TEST(SizingTest, HeartbeatTimeoutCoversTheStartOfAllCards) {
  EXPECT_EQ(choose_timeouts(make_machine(8), 125, {}).at("heartbeat_timeout_ms"), "25000");
  EXPECT_EQ(choose_timeouts(make_machine(8), 2, {}).at("heartbeat_timeout_ms"), "1000");
}

TEST(SizingTest, max_hold_lets_fragments_wait_for_a_failover) {
  for (std::uint32_t cards_per_core = 1; cards_per_core < 20; ++cards_per_core) {
    const SettingValues timeouts = choose_timeouts(make_machine(32), cards_per_core, {});
    const Settings settings = apply_setting_values({}, timeouts);
    const Duration failover_time = settings.suspicion_timeout * 5 / 4 + settings.lease_duration;
    EXPECT_GT(settings.max_hold * 7 / 8, failover_time);
    EXPECT_GT(apply_setting_values({}, add_election_allowance(timeouts)).max_hold * 7 / 8,
              failover_time + std::chrono::seconds(2));
  }
}

TEST(SizingTest, slow_delay_covers_shared_cores_and_the_network) {
  EXPECT_EQ(choose_timeouts(make_machine(4), 1, std::chrono::milliseconds(3)).at("slow_delay_ms"),
            "56");
  EXPECT_EQ(choose_timeouts(make_machine(8), 8, {}).at("slow_delay_ms"), "200");
}

TEST(SizingTest, pinned_cards_share_only_the_cores_of_their_role) {
  const auto count_cards = [](std::uint32_t core_count, const CpuOverrides& overrides,
                              CardCounts initial_counts, CardCounts counts) {
    const Machine machine = make_machine(core_count);
    return count_cards_per_core(machine, plan_cpu_layout(machine, initial_counts, overrides),
                                counts);
  };
  EXPECT_EQ(count_cards(7, {"0-2", "3", ""}, {8, 1}, {16, 1}), 6);
  EXPECT_EQ(count_cards(7, {"none", "none", ""}, {8, 1}, {16, 1}), 3);
  EXPECT_EQ(count_cards(32, {}, {48, 12}, {49, 12}), 2);
}

TEST(SizingTest, SuspicionTimeoutFollowsTheRoundTrip) {
  const auto choose_timeout = [](int round_trip_us) {
    return choose_timeouts(make_machine(32), 1, std::chrono::microseconds(round_trip_us))
        .at("suspicion_timeout_ms");
  };
  for (const int round_trip_us : {10, 100, 250}) EXPECT_EQ(choose_timeout(round_trip_us), "35");
  for (const int round_trip_us : {1100, 2200, 3900})
    EXPECT_EQ(choose_timeout(round_trip_us), "250");
  EXPECT_EQ(choose_timeout(400'000), "1000");
}

TEST(MachineTest, ReadsAncestorCgroupLimitsAndLoad) {
  const std::filesystem::path root = testing::TempDir() + "/machine-" + std::to_string(::getpid());
  const auto write_file = [&](const std::string& path, const std::string& text) {
    std::filesystem::create_directories((root / path).parent_path());
    write_text_file(root / path, text);
  };
  write_file("proc/meminfo", "MemTotal: 9000 kB\nMemAvailable: 8000 kB\n");
  write_file("proc/self/cgroup", "4:memory:/job\n0::/parent/child\n");
  write_file("sys/fs/cgroup/parent/child/memory.max", "max\n");
  write_file("sys/fs/cgroup/parent/child/cpu.max", "max 100000\n");
  EXPECT_EQ(inspect_machine(root).available_memory_bytes, 8000U * 1024);
  EXPECT_EQ(inspect_machine(root).core_count, inspect_machine(root).cpus.size());
  write_file("sys/fs/cgroup/parent/memory.max", "5000\n");
  write_file("sys/fs/cgroup/parent/cpu.max", "50000 100000\n");
  EXPECT_EQ(inspect_machine(root).available_memory_bytes, 5000U);
  EXPECT_EQ(inspect_machine(root).core_count, 1U);
  write_file("sys/fs/cgroup/memory/job/memory.limit_in_bytes", "3000\n");
  EXPECT_EQ(inspect_machine(root).available_memory_bytes, 3000U);
  write_file("proc/loadavg", "9000.00 1.00 1.00 1/9999 7\n");
  EXPECT_FALSE(inspect_machine(root).is_overloaded);
  write_file("proc/loadavg", "9000.00 1.00 1.00 9000/9999 7\n");
  EXPECT_TRUE(inspect_machine(root).is_overloaded);
  std::filesystem::remove_all(root);
}

TEST(CpuLayoutTest, CardsThatFitGetACoreEach) {
  const CpuLayout layout = plan_cpu_layout(make_machine(32), {16, 12});
  EXPECT_EQ(layout.client_cpus, (std::vector{28, 29, 30}));
  const std::vector<DaemonConfig> cards = place_cards(layout, {16, 12});
  for (int index = 0; index < 28; ++index) {
    EXPECT_EQ(cards[index].cpus, std::vector{index});
    EXPECT_TRUE(cards[index].dedicated_cpu);
  }
  EXPECT_TRUE(place_cards(layout, {1, 0}, cards)[0].cpus.empty());
}

TEST(CpuLayoutTest, OtherCardsShareCoresEvenly) {
  const std::vector<DaemonConfig> cards =
      place_cards(plan_cpu_layout(make_machine(32), {48, 12}), {48, 12});
  for (int index = 0; index < 60; ++index) {
    EXPECT_EQ(cards[index].cpus, std::vector{index < 48 ? index % 16 : 16 + index % 6});
    EXPECT_FALSE(cards[index].dedicated_cpu);
    EXPECT_EQ(cards[index].shared_cpus.size(), 26U);
  }
  const DaemonConfig added =
      place_cards(plan_cpu_layout(make_machine(32), {48, 12}), {1, 0}, cards)[0];
  EXPECT_EQ(added.shared_cpus, cards[0].shared_cpus);
  EXPECT_FALSE(added.dedicated_cpu);
}

TEST(CpuLayoutTest, AnAddedCardTakesASpareCoreOnlyIfItsRoleHasNoVacancy) {
  const CpuLayout layout{{0, 1}, {2}, {3}, {4}};
  std::vector<DaemonConfig> cards = place_cards(layout, {5, 1});
  for (const int expected_cpu : {1, 4, 0}) {
    cards.push_back(place_cards(layout, {1, 0}, cards)[0]);
    EXPECT_EQ(cards.back().cpus, std::vector{expected_cpu});
  }
}

TEST(CpuLayoutTest, BackgroundThreadsUseInterfaceCoresOnlyOnAFullMachine) {
  const CpuLayout layout = plan_cpu_layout(make_machine(32), {16, 12}, {"", "", "28-31"});
  for (const MemberRole role : {MemberRole::kServiceCard, MemberRole::kController}) {
    EXPECT_EQ(choose_background_cpus(layout, role), layout.interface_cpus);
    EXPECT_TRUE(choose_background_cpus(plan_cpu_layout(make_machine(48), {16, 12}), role).empty());
    EXPECT_TRUE(
        choose_background_cpus(plan_cpu_layout(make_machine(32), {24, 4}, {"", "", "28-31"}), role)
            .empty());
  }
}

TEST(CpuLayoutTest, ClientsOfAFullMachineLeaveOneCoreToTheController) {
  const CpuLayout layout = plan_cpu_layout(make_machine(32), {16, 12});
  EXPECT_EQ(choose_background_cpus(layout, MemberRole::kController), std::vector{31});
  std::vector<int> expected_cpus = layout.interface_cpus;
  expected_cpus.push_back(31);
  EXPECT_EQ(choose_background_cpus(layout, MemberRole::kServiceCard), expected_cpus);
  EXPECT_EQ(plan_cpu_layout(make_machine(16), {8, 6}).client_cpus, (std::vector{14, 15}));
}

TEST(CpuLayoutTest, CardsThatShareCoresLeaveOneToTheController) {
  const CpuLayout layout = plan_cpu_layout(make_machine(16), {24, 6});
  ASSERT_EQ(choose_background_cpus(layout, MemberRole::kController), std::vector{15});
  EXPECT_EQ(choose_background_cpus(layout, MemberRole::kServiceCard), layout.shared_cpus);
  EXPECT_EQ(place_cards(layout, {1, 0}, place_cards(layout, {24, 6}))[0].cpus, std::vector{0});
}

TEST(CpuLayoutTest, SmallClustersAndSmallMachinesAreNotPinned) {
  EXPECT_TRUE(plan_cpu_layout(make_machine(32), {8, 4}).service_cpus.empty());
  EXPECT_TRUE(plan_cpu_layout(make_machine(2), {4, 2}).service_cpus.empty());
}

TEST(CpuLayoutTest, OverridesAreParsedOrRejected) {
  const auto plan = [](const char* text) {
    return plan_cpu_layout(make_machine(8), {6, 2}, {text, "", ""});
  };
  EXPECT_EQ(plan("0-2,5").service_cpus, (std::vector{0, 1, 2, 5}));
  EXPECT_EQ(plan("0-2,5").client_cpus, (std::vector{3, 4, 6, 7}));
  EXPECT_TRUE(plan("none").interface_cpus.empty());
  for (const char* text : {"3-1", "x", "1-", "-1", "0,,1", "0-2000000000"}) {
    EXPECT_THROW(plan(text), std::invalid_argument) << text;
  }
}

}  // namespace
}  // namespace flowring
