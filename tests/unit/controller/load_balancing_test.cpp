#include <gtest/gtest.h>

#include <numeric>
#include <random>

#include "controller/admin/hot_connections.h"
#include "controller/placement/load_monitor.h"
#include "ring/balance.h"
#include "support/placement_movement.h"
#include "unit/controller/cluster_fixture.h"

namespace flowring {
namespace {

using namespace std::chrono_literals;

constexpr double kMaxRecordExcess = 0.09;

/// Runs the monitor and the planner against a model of polling cards, in simulated time. A cycle
/// of n packets takes (`cycle_cost_` + n) * kPacketCostSeconds * slowdown.
class LoadBalancingTest : public testing::TestWithParam<int> {
 protected:
  static constexpr double kPacketCostSeconds = 30e-9;
  static constexpr Duration kHeartbeatInterval = 100ms;

  /// Replaces the even layout of start_cluster(). Call before it.
  void add_hosts(const std::vector<int>& card_counts) {
    for (std::size_t host_index = 0; host_index < card_counts.size(); ++host_index) {
      for (int index = 0; index < card_counts[host_index]; ++index) {
        cards_.push_back({static_cast<CardId>(cards_.size()), "host" + std::to_string(host_index)});
      }
    }
  }

  void start_cluster(std::size_t card_count, std::size_t hot_count = 0) {
    for (CardId id = cards_.size(); id < card_count; ++id) {
      cards_.push_back({id, "host" + std::to_string(id % host_count_)});
    }
    monitor_.set_min_slowdown_percent(Settings().min_slowdown_percent);
    slowdowns_.assign(card_count, 1);
    statistics_.resize(card_count);
    set_tokens(plan_tokens(cards_, {}));
    draw_hot_partitions(hot_count);
  }

  void draw_hot_partitions(std::size_t count) {
    hot_partitions_.resize(count);
    std::generate(hot_partitions_.begin(), hot_partitions_.end(),
                  [&] { return random_() % kPartitionCount; });
  }

  void set_tokens(std::vector<Token> tokens) {
    tokens_ = std::move(tokens);
    placement_ = compute_placement(cards_, tokens_, kPartitionCount);
    owned_counts_.assign(cards_.size(), 0);
    for (const PartitionPlacement& partition : placement_.partitions) {
      ++owned_counts_[partition.owner];
    }
    const Imbalance imbalance = measure_imbalance(cards_, placement_);
    EXPECT_LE(imbalance.owned, kMaxRecordExcess);
    EXPECT_LE(imbalance.held, max_held_excess_);
    EXPECT_LE(measure_failover_imbalance(cards_, placement_), 0.15);
  }

  double get_total_rate() const {
    return mean_utilization_ / kPacketCostSeconds * static_cast<double>(cards_.size());
  }

  std::vector<PartitionLoad> list_hot_partitions(CardId id) const {
    std::vector<PartitionLoad> loads;
    for (const PartitionId partition : hot_partitions_) {
      if (placement_.partitions[partition].owner == id) {
        const auto rate = static_cast<std::uint64_t>(get_total_rate() / 4);
        loads.push_back({partition, rate / hot_partitions_.size()});
      }
    }
    return loads;
  }

  double compute_packet_rate(CardId id) const {
    double rate = get_total_rate() * (hot_partitions_.empty() ? 1 : 0.75) * owned_counts_[id] /
                  kPartitionCount;
    for (const PartitionLoad& load : list_hot_partitions(id)) {
      rate += static_cast<double>(load.packets_per_second);
    }
    return rate;
  }

  /// Returns the highest utilization over the mean.
  double compute_load_ratio() const {
    std::vector<double> loads;
    loads.reserve(cards_.size());
    for (const RingCard& card : cards_) {
      loads.push_back(compute_packet_rate(card.id) * slowdowns_[card.id]);
    }
    return *std::max_element(loads.begin(), loads.end()) * static_cast<double>(loads.size()) /
           std::accumulate(loads.begin(), loads.end(), 0.0);
  }

  /// Speed varies by 15%, hot rates by 10%, and one heartbeat interval in 100 has a stall.
  void update_statistics(CardId id) {
    const auto draw_noise = [&](double range) {
      return std::uniform_real_distribution(1 - range, 1 + range)(random_);
    };
    const double rate = compute_packet_rate(id) * draw_noise(0.02);
    const double utilization = rate * kPacketCostSeconds * slowdowns_[id] * draw_noise(0.15) *
                               (random_() % 100 == 0 ? 3 : 1);
    const double batch_size =
        std::max(cycle_cost_ * utilization / std::max(1 - utilization, 0.01), 16.0);
    const double duration_s = to_seconds(kHeartbeatInterval);
    CardStatistics& statistics = statistics_[id];
    statistics.clock_seconds += duration_s;
    statistics.busy_seconds +=
        duration_s * std::min(utilization * (1 + cycle_cost_ / batch_size), 1.0);
    statistics.packet_count += static_cast<std::uint64_t>(rate * duration_s);
    statistics.request_cycle_count += static_cast<std::uint64_t>(rate * duration_s / batch_size);
    statistics.hottest_partitions = list_hot_partitions(id);
    for (PartitionLoad& load : statistics.hottest_partitions) {
      load.packets_per_second =
          std::llround(static_cast<double>(load.packets_per_second) * draw_noise(0.1));
    }
  }

  /// Returns the number of shifts. Each takes 0.5 s.
  int run_for(Duration duration) {
    int shift_count = 0;
    for (const TimePoint end = now_ + duration; now_ < end; now_ += kHeartbeatInterval) {
      std::vector<LoadMonitor::CardReport> reports;
      for (const RingCard& card : cards_) {
        update_statistics(card.id);
        reports.push_back({card.weight, owned_counts_[card.id], &statistics_[card.id]});
      }
      if (monitor_.is_sample_due(now_) && shift_load(monitor_.add_sample(reports, now_))) {
        ++shift_count;
        monitor_.discard_samples(now_ + 500ms);
      }
    }
    return shift_count;
  }

  bool shift_load(const std::vector<CardTraffic>& traffic) {
    if (traffic.empty()) {
      return false;
    }
    const auto shift = plan_load_shift(cards_, traffic, tokens_, kMaxRecordExcess, {});
    monitor_.handle_plan_result(shift.has_value(), now_);
    if (shift) {
      set_tokens(shift->tokens);
      record_factors_ = shift->record_factors;
    }
    return shift.has_value();
  }

  void expect_convergence() {
    RecordProperty("initial_load_ratio", std::to_string(compute_load_ratio()));
    RecordProperty("shift_count", run_for(10s));
    RecordProperty("final_load_ratio", std::to_string(compute_load_ratio()));
    EXPECT_LE(compute_load_ratio(), 1.1);
    EXPECT_EQ(run_for(60s), 0);
  }

  /// For layouts in which the bound on the load after a failover limits the shift.
  void expect_limited_shift(CardId slow_id) {
    const std::uint32_t initial_count = owned_counts_[slow_id];
    run_for(30s);
    EXPECT_LE(owned_counts_[slow_id], 0.95 * initial_count);
    EXPECT_EQ(run_for(300s), 0);
  }

  double max_held_excess_ = kMaxRecordExcess;
  std::mt19937_64 random_{static_cast<std::uint64_t>(GetParam())};
  std::uint32_t host_count_ = GetParam() % 2 == 0 ? 1 : 4;
  /// The monitor assumes 64.
  double cycle_cost_ = std::array{32, 64, 128}[GetParam() % 3];
  double mean_utilization_ = std::array{0.1, 0.3, 0.45, 0.45}[GetParam() % 4];
  std::vector<RingCard> cards_;
  std::vector<double> slowdowns_;
  std::vector<PartitionId> hot_partitions_;
  std::vector<Token> tokens_;
  Placement placement_;
  RecordFactors record_factors_;
  std::vector<std::uint32_t> owned_counts_;
  std::vector<CardStatistics> statistics_;
  LoadMonitor monitor_;
  TimePoint now_{1h};
};

INSTANTIATE_TEST_SUITE_P(Seeds, LoadBalancingTest, testing::Range(0, 12));

TEST_P(LoadBalancingTest, even_load_and_noise_move_nothing) {
  start_cluster(16);
  EXPECT_EQ(run_for(300s), 0);
  mean_utilization_ = 0.95;
  EXPECT_EQ(run_for(300s), 0);
  mean_utilization_ = 0.3;
  slowdowns_.assign(16, 2.5);  // Every card shares its core.
  EXPECT_EQ(run_for(300s), 0);
}

TEST_P(LoadBalancingTest, drifting_speeds_within_a_factor_of_one_and_a_half_move_nothing) {
  start_cluster(16);
  int shift_count = 0;
  for (int round = 0; round < 60; ++round) {
    std::generate(slowdowns_.begin(), slowdowns_.end(),
                  [&] { return std::uniform_real_distribution(1.0, 1.5)(random_); });
    shift_count += run_for(5s);
  }
  EXPECT_EQ(shift_count, 0);
}

TEST_P(LoadBalancingTest, slow_card_keeps_its_load_while_it_is_neither_busier_nor_short_of_time) {
  start_cluster(16);
  cycle_cost_ = 256;
  mean_utilization_ = 0.06;
  slowdowns_[3] = 2;
  EXPECT_EQ(run_for(60s), 0);
  mean_utilization_ = 0.12;
  EXPECT_GT(run_for(60s), 0);
}

TEST_P(LoadBalancingTest, slow_card_of_two_small_hosts_sheds_load) {
  host_count_ = 2;
  mean_utilization_ = 0.45;
  start_cluster(8);
  slowdowns_[3] = 2;
  expect_limited_shift(3);
}

TEST_P(LoadBalancingTest, slow_card_of_three_small_hosts_sheds_load) {
  add_hosts({4, 2, 2});
  mean_utilization_ = 0.45;
  start_cluster(8);
  const CardId slow_id = GetParam() % 8;
  slowdowns_[slow_id] = 2;
  expect_limited_shift(slow_id);
}

// See journal/bugs/placement/slow-card-of-two-hosts-sheds-no-load.md.
TEST_P(LoadBalancingTest, slow_card_of_two_unequal_hosts_sheds_load) {
  add_hosts({5, 4});
  max_held_excess_ = 0.131;  // Host separation needs it.
  mean_utilization_ = 0.45;
  start_cluster(9);
  slowdowns_[GetParam() % 9] = 2;
  EXPECT_GT(run_for(30s), 0);
}

TEST_P(LoadBalancingTest, slow_card_of_a_ring_that_grew_to_two_unequal_hosts_sheds_load) {
  add_hosts({5, 4});
  max_held_excess_ = 0.131;
  mean_utilization_ = 0.45;
  start_cluster(9);
  std::vector<Token> tokens;
  for (std::size_t card_count = 5; card_count <= cards_.size(); ++card_count) {
    tokens = plan_tokens(std::span(cards_).first(card_count), tokens);
  }
  set_tokens(tokens);
  const CardId slow_id = GetParam() % 9;
  const std::uint32_t initial_count = owned_counts_[slow_id];
  slowdowns_[slow_id] = 2;
  run_for(30s);
  EXPECT_LT(owned_counts_[slow_id], initial_count);
  EXPECT_EQ(run_for(300s), 0);
  EXPECT_EQ(placement_.same_host_partition_count, 0);
}

TEST_P(LoadBalancingTest, without_min_slowdown_only_packets_are_balanced) {
  start_cluster(16);
  monitor_.set_min_slowdown_percent(0);
  slowdowns_[3] = 2;
  EXPECT_EQ(run_for(30s), 0);
  slowdowns_[3] = 1;
  draw_hot_partitions(20);
  expect_convergence();
}

TEST_P(LoadBalancingTest, no_card_is_slow_while_any_card_resizes_its_tables) {
  start_cluster(16);
  slowdowns_[3] = 2;
  for (int heartbeat = 0; heartbeat < 200; ++heartbeat) {
    statistics_[5].table_bytes += 7'000'000;
    ASSERT_EQ(run_for(kHeartbeatInterval), 0);
  }
  expect_convergence();
}

TEST_P(LoadBalancingTest, weights_are_kept_on_equal_hardware) {
  start_cluster(8);
  cards_[0].weight = 1.5;
  cards_[1].weight = 0.5;
  set_tokens(plan_tokens(cards_, tokens_));
  mean_utilization_ = 0.4;
  EXPECT_EQ(run_for(60s), 0);
}

TEST_P(LoadBalancingTest, twenty_hot_connections_are_evened_out) {
  start_cluster(16, 20);
  expect_convergence();
}

TEST_P(LoadBalancingTest, slow_card_sheds_load_and_regains_it_when_it_recovers) {
  start_cluster(16);
  slowdowns_[3] = 2;
  expect_convergence();
  slowdowns_[3] = 1;
  run_for(120s);
  const std::uint32_t regained_count = owned_counts_[3];
  EXPECT_GT(regained_count, 0.8 * kPartitionCount / 16);
  EXPECT_LE(run_for(600s), 1);
  EXPECT_GE(owned_counts_[3], regained_count);
}

TEST_P(LoadBalancingTest, idle_cluster_returns_to_even_records) {
  start_cluster(16);
  slowdowns_[3] = 2;
  run_for(10s);
  mean_utilization_ = 0;
  run_for(120s);
  EXPECT_GE(owned_counts_[3], 0.9 * kPartitionCount / 16);
}

TEST_P(LoadBalancingTest, ring_stops_at_the_record_bound_if_the_load_cannot_be_even) {
  start_cluster(8, 1);
  slowdowns_[3] = 4;
  EXPECT_GT(run_for(20s), 0);
  EXPECT_EQ(run_for(30s), 0);
}

TEST_P(LoadBalancingTest, added_card_takes_only_its_share_of_a_shifted_ring) {
  start_cluster(16);
  slowdowns_[3] = 2;
  run_for(10s);
  const Placement before = placement_;
  cards_.push_back({16, "host0"});
  set_tokens(plan_shifted_tokens(cards_, record_factors_, tokens_, kMaxRecordExcess, {}).tokens);
  EXPECT_NEAR(measure_movement(before, placement_).owner_fraction * 17, 1, 0.15);
}

// The shift leaves cards just below the record bound, so the first plan for the new card can miss
// it.
TEST_P(LoadBalancingTest, added_card_does_not_undo_a_shift_that_has_reached_the_record_bound) {
  mean_utilization_ = 0.45;
  start_cluster(21, 20);
  slowdowns_[3] = slowdowns_[10] = slowdowns_[17] = 2;
  ASSERT_GT(run_for(10s), 0);
  const Placement before = placement_;
  cards_.push_back({21, "host0"});
  set_tokens(plan_shifted_tokens(cards_, record_factors_, tokens_, kMaxRecordExcess, {}).tokens);
  EXPECT_NEAR(measure_movement(before, placement_).owner_fraction * 22, 1, 0.1);
}

/// Real controllers, and cards that report 1,000 packets a second for each owned partition.
class SlowCardTest : public test::ClusterFixture {
 protected:
  static constexpr CardId kSlowCardId = 2;

  SlowCardTest() {
    config_.partition_count = 4096;
    has_traffic_ = false;
    fill_card_statistics_ = [this](CardId id, CardStatistics& statistics) {
      CardStatistics& totals = totals_[id];
      const double clock_seconds = to_seconds(network_.get_time().time_since_epoch());
      const double packet_count =
          (clock_seconds - std::exchange(totals.clock_seconds, clock_seconds)) * 1000 *
          static_cast<double>(statistics.owned_record_count) / test::FakeCard::kRecordsPerPartition;
      statistics.clock_seconds = clock_seconds;
      statistics.packet_count = totals.packet_count += std::llround(packet_count);
      statistics.busy_seconds = totals.busy_seconds +=
          packet_count * (id == kSlowCardId ? 1.2e-6 : 0.6e-6);
    };
    start_cluster(12);
  }

  double get_slow_card_factor() {
    const ClusterStatus status = get_status();
    return 12 *
           static_cast<double>(
               status.service_cards[kSlowCardId - 1].statistics.owned_record_count) /
           static_cast<double>(status.connection_count);
  }

  std::map<CardId, CardStatistics> totals_;
};

TEST_F(SlowCardTest, controller_moves_partitions_away_and_then_stops) {
  network_.run_for(6s);
  EXPECT_NEAR(get_slow_card_factor(), 0.52, 0.06);
  const RingVersion version = get_state().get_version();
  network_.run_for(12s);
  EXPECT_EQ(get_state().get_version(), version);
}

TEST_F(SlowCardTest, event_names_the_reason_for_a_rebalance) {
  const auto get_last_rebalance = [this] {
    const std::vector<ClusterEvent> events = get_status().events;
    const auto found = std::ranges::find(events.rbegin(), events.rend(),
                                         ClusterEvent::Kind::kRebalance, &ClusterEvent::kind);
    return found == events.rend() ? "" : found->message;
  };
  network_.run_for(6s);
  EXPECT_EQ(get_last_rebalance(), "a rebalance started to even out the cards' load");
  run_command(SetSettingsCommand{{{"max_load_shift_percent", "0"}, {"virtual_node_count", "40"}}});
  network_.run_for(2s);
  EXPECT_EQ(get_last_rebalance(), "a rebalance started after a change of cards or settings");
}

TEST_F(SlowCardTest, setting_disables_load_shifts) {
  run_command(SetSettingsCommand{{{"max_load_shift_percent", "0"}}});
  const RingVersion version = get_state().get_version();
  network_.run_for(6s);
  EXPECT_EQ(get_state().get_version(), version);
}

TEST(LoadShiftTest, changing_hot_connections_keep_the_token_count_bounded) {
  const std::vector<RingCard> cards{{0, "host"}, {1, "host"}, {2, "host"}, {3, "host"}};
  const PlannerOptions options{.partition_count = 4096};
  std::vector<Token> tokens = plan_tokens(cards, {}, options);
  std::mt19937 random(1);
  for (int round = 0; round < 100; ++round) {
    const Placement placement = compute_placement(cards, tokens, options.partition_count);
    std::vector<CardTraffic> traffic(cards.size(), {.packet_rate = 100});
    while (traffic[0].hot_partitions.size() < 4) {
      const PartitionId partition = random() % options.partition_count;
      if (placement.partitions[partition].owner == 0) {
        traffic[0].hot_partitions.push_back({partition, 20});
        traffic[0].packet_rate += 20;
      }
    }
    tokens = plan_load_shift(cards, traffic, tokens, kMaxRecordExcess, options).value().tokens;
    ASSERT_LE(tokens.size(), 4 * cards.size() * kDefaultVirtualNodeCount);
  }
}

TEST(HotConnectionsTest, only_a_connection_above_one_cards_share_is_unplaceable) {
  std::vector<MemberStatus> cards(4);
  for (MemberStatus& card : cards) {
    card.is_fresh = true;
    card.statistics.packets_per_second = 200;
  }
  cards[0].statistics.hottest_partitions = {{1, 190, "placeable"}};
  cards[1].statistics.packets_per_second = 400;
  cards[1].statistics.hottest_partitions = {{2, 300, "unplaceable"}};
  const std::vector<HotConnection> connections = find_unplaceable_connections(cards);
  ASSERT_EQ(connections.size(), 1);
  EXPECT_EQ(connections[0].load.connection, "unplaceable");
  EXPECT_DOUBLE_EQ(connections[0].packet_fraction, 0.3);
}

}  // namespace
}  // namespace flowring
