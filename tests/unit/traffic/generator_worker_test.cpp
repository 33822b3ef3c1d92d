#include <gmock/gmock.h>

#include "conntrack/tcp_sequence.h"
#include "model_cluster.h"
#include "traffic/generator/history.h"
#include "traffic/generator/report.h"
#include "traffic/generator/worker.h"

namespace flowring::generator {
namespace {

using namespace std::chrono_literals;
using Record = ModelCluster::Record;
using testing::HasSubstr;

constexpr Verdict kRefusedVerdict = make_verdict(Action::kRefused, Reason::kTableFull);
constexpr Verdict kTimeoutVerdict = make_verdict(Action::kTimeout, Reason::kUnavailable);

class GeneratorTest : public testing::Test {
 protected:
  GeneratorTest() {
    options.connection_count = 2000;
    options.packet_rate = 30'000;
    options.duration_s = 1;
    options.worker_count = 1;
  }

  /// Runs the workers one after another, and returns the exit code.
  int run_workers() {
    report.statistics = std::make_unique<Statistics>();
    for (std::uint32_t index = 0; index < options.worker_count; ++index) {
      cluster.load_start.reset();
      const auto statistics = std::make_unique<Statistics>();
      run_worker(options, index, cluster, *statistics);
      report.statistics->merge_from(*statistics);
    }
    totals = report.statistics->compute_totals();
    measured = report.statistics->get_counters(Phase::kMeasuring);
    return get_exit_code(*report.statistics);
  }

  /// Passes the 1,000th result of the load to `deliver` in place of delivering it.
  void replace_one_result(const std::function<void(PacketResult)>& deliver) {
    cluster.deliver_result = [=, this, count = 0](PacketResult result) mutable {
      cluster.load_start && ++count == 1000 ? deliver(result) : cluster.results.push_back(result);
    };
  }

  double count_records(const std::function<bool(const Record&)>& predicate) const {
    return static_cast<double>(
        std::count_if(cluster.records.begin(), cluster.records.end(),
                      [&](const auto& entry) { return predicate(entry.second); }));
  }

  double count_records(RecordState state) const {
    return count_records([=](const Record& record) { return record.value.state == state; });
  }

  ModelCluster cluster;
  Report report;
  GeneratorOptions& options = report.options;
  Counters totals;
  Counters measured;
};

TEST_F(GeneratorTest, DeliversRequestedRatesWithExactTotals) {
  options.packet_rate = 150'000;
  ASSERT_EQ(run_workers(), 0) << cluster.messages;
  EXPECT_NEAR(measured[Counters::kCorrect], 150'000, 100);
  EXPECT_NEAR(measured[Counters::kSavedConnection], 990, 12);
  EXPECT_EQ(totals[Counters::kProbedSession], 2000U);
  EXPECT_EQ(totals[Counters::kSent], cluster.packet_count);
  EXPECT_EQ(totals.get_action_count(Action::kAccept) + totals.get_action_count(Action::kDrop),
            cluster.packet_count);
  EXPECT_THAT(format_json_report(report),
              testing::AllOf(HasSubstr("drop/policy"), HasSubstr("drop/unknown")));
}

TEST_F(GeneratorTest, EmbeddedWorkerOpensWithASmallWindow) {
  options.is_embedded = true;
  options.connection_count = 200'000;
  std::uint64_t initial_packet_count = 0;
  cluster.draw_delay = [&, end_time = cluster.now + 100ms]() -> Duration {
    initial_packet_count += cluster.now < end_time ? 1 : 0;
    return cluster.now < end_time ? 100ms : 1ms;
  };
  ASSERT_EQ(run_workers(), 0) << cluster.messages;
  EXPECT_GT(initial_packet_count, 3000);
  EXPECT_LE(initial_packet_count, 4096);
}

TEST_F(GeneratorTest, RefusedSegmentOfNoConnectionFailsTheRun) {
  options.profile = Profile::kMisses;
  options.connection_count = 0;
  cluster.intercept_packet = [](bool /*has_record*/) {
    return make_verdict(Action::kRefused, Reason::kUnavailable);
  };
  EXPECT_EQ(run_workers(), kUnansweredExitCode);
}

TEST_F(GeneratorTest, OwnPauseLosesNoConnection) {
  options.profile = Profile::kShortTcp;
  replace_one_result([&](PacketResult result) {
    cluster.results.push_back(result);
    cluster.now += 12s;
  });
  EXPECT_EQ(run_workers(), 0) << cluster.messages;
  EXPECT_EQ(totals[Counters::kLostConnection], 0U);
}

TEST_F(GeneratorTest, OwnPauseIsNoStallOfTheCluster) {
  cluster.draw_delay = [&, count = 0]() mutable -> Duration {
    cluster.now += ++count == 500 ? 17s : 0s;
    return 2ms;
  };
  EXPECT_EQ(run_workers(), 0) << cluster.messages;
}

TEST_F(GeneratorTest, OwnPauseExcusesNoLossOfAnOpenConnection) {
  replace_one_result([&](PacketResult result) {
    cluster.results.push_back(result);
    cluster.now += 12s;
    cluster.records.clear();
  });
  EXPECT_EQ(run_workers(), kWrongVerdictExitCode);
}

TEST_F(GeneratorTest, NewConnectionsHaveTheMobileMixAndEndAsFastAsTheyOpen) {
  options.connection_count = 140;
  options.packet_rate = 150'000;
  options.connection_rate = 20'000;
  ASSERT_EQ(run_workers(), 0) << cluster.messages;
  const auto total = static_cast<double>(cluster.records.size());
  EXPECT_NEAR(total, 140 + 20'000 * 0.99, 60);
  EXPECT_NEAR(count_records(&Record::is_ipv6) / total, 0.7, 0.01);
  EXPECT_NEAR(count_records(&Record::is_dns) / total, 0.3, 0.015);
  EXPECT_NEAR(count_records(RecordState::kTimeWait) / total, 0.45 * 0.8, 0.015);
  EXPECT_NEAR(count_records(RecordState::kClosed) / total, 0.45 * 0.2, 0.015);
  EXPECT_NEAR(count_records(RecordState::kEstablished), 90, 4);
  EXPECT_EQ(count_records([](const Record& record) {
              return (record.ingress_masks[0] & record.ingress_masks[1]) != 0;
            }),
            0);
}

TEST_F(GeneratorTest, AdvancingAcksReachTheRecords) {
  for (const bool advances_acks : {false, true}) {
    cluster.records.clear();
    options.advances_acks = advances_acks;
    options.connection_rate = 0;
    options.duration_s = 2;
    std::unordered_map<std::string, Record> opened_records;
    cluster.handle_load_start = [&] { opened_records = cluster.records; };
    ASSERT_EQ(run_workers(), 0) << cluster.messages;
    ASSERT_EQ(opened_records.size(), 2000U);
    for (const auto& [key, record] : opened_records) {
      // The probe is the server's last segment.
      const RecordValue& value = cluster.records.at(key).value;
      const std::size_t direction = value.is_origin_reversed() ? 0 : 1;
      if (value.state == RecordState::kEstablished) {
        ASSERT_NEAR(value.max_ack[direction] - record.value.max_ack[direction],
                    advances_acks ? 2 * 122'000 : 0, advances_acks ? 5000 : 0);
      }
    }
  }
}

TEST_F(GeneratorTest, ResetsCloseConnectionsWhoseAcksAdvance) {
  options.advances_acks = true;
  options.history_path = "history.tsv";
  // Most connections are idle for seconds before they close.
  options.packet_rate = 5000;
  options.connection_rate = 1000;
  options.duration_s = 5;
  cluster.resend_probability = 0.01;
  ASSERT_EQ(run_workers(), 0) << cluster.messages;
  EXPECT_NEAR(count_records(RecordState::kEstablished), 2000 * 9 / 14.0, 5);
  EXPECT_NEAR(count_records([](const Record& record) {
                return record.value.state == RecordState::kClosed && is_fully_closed(record.value);
              }),
              5000 * 0.99 * 0.45 * 0.2, 60);
  EXPECT_THAT(cluster.history,
              testing::AllOf(HasSubstr("\tack_before_reset\taccept"), HasSubstr("\trst\t")));
}

TEST_F(GeneratorTest, ClosedLoopKeepsTheFamilyRatioAndTheWindow) {
  options.packet_rate = kMaxRate;
  options.window_size = 1000;
  cluster.draw_delay = [] { return 10ms; };
  ASSERT_EQ(run_workers(), 0) << cluster.messages;
  EXPECT_NEAR(measured[Counters::kCorrect], 92'000, 8000);
  EXPECT_NEAR(cluster.ipv6_packet_count, 0.7 * cluster.packet_count, 1000);
}

TEST_F(GeneratorTest, OpeningKeepsTheFamilyRatioWithLargeBursts) {
  options.connection_count = 600'000;
  options.burst_size = 2048;
  options.duration_s = 0.01;
  std::optional<double> ipv6_fraction;
  cluster.deliver_result = [&](PacketResult result) {
    if (!ipv6_fraction && cluster.records.size() >= options.connection_count / 2) {
      ipv6_fraction = count_records(&Record::is_ipv6) / static_cast<double>(cluster.records.size());
    }
    cluster.results.push_back(result);
  };
  ASSERT_EQ(run_workers(), 0) << cluster.messages;
  EXPECT_NEAR(ipv6_fraction.value_or(0), 0.7, 0.02);
}

TEST_F(GeneratorTest, TimelineHasTheRoundTripWithAHistory) {
  options.history_path = "history.tsv";
  cluster.draw_delay = [] { return 10ms; };
  ASSERT_EQ(run_workers(), 0) << cluster.messages;
  EXPECT_NEAR(report.statistics->timeline[0].max_round_trip_ns, 10e6, 1e6);
}

TEST_F(GeneratorTest, ExpectationsHoldUnderLongDelaysAndDuplicates) {
  options.connection_count = 200;
  options.connection_rate = 2000;
  options.duration_s = 4;
  cluster.resend_probability = 0.1;
  cluster.draw_delay = [&] {
    return Duration(cluster.random() % (cluster.random() % 500 == 0 ? 1'000'000'000 : 5'000'000));
  };
  EXPECT_EQ(run_workers(), 0) << cluster.messages;
  EXPECT_EQ(totals[Counters::kProbedSession], 200U);
}

TEST_F(GeneratorTest, AnySmallSizeWorksWithAnyIngressCount) {
  options.packet_rate = 3000;
  options.worker_count = 3;
  cluster.max_submit_count = 3;
  for (const std::uint64_t connection_count : {0, 1, 2, 10, 1000}) {
    for (cluster.ingress_count = 1; cluster.ingress_count <= 3; ++cluster.ingress_count) {
      options.connection_count = connection_count;
      ++options.run_id;
      ASSERT_EQ(run_workers(), 0) << cluster.messages;
      EXPECT_NEAR(measured[Counters::kCorrect], 3000, 15);
      EXPECT_EQ(totals[Counters::kProbedSession], std::max<std::uint64_t>(connection_count, 1));
    }
  }
}

TEST_F(GeneratorTest, NoConnectionIdlesForHalfItsTimeout) {
  options.duration_s = 300;
  options.tcp_timeout_s = 120;
  for (const double packet_rate : {0, 500}) {
    options.packet_rate = packet_rate;
    ++options.seed;
    ASSERT_EQ(run_workers(), 0) << cluster.messages;
    EXPECT_LE(cluster.max_idle_ms, 60'000U);
    EXPECT_FALSE(report.statistics->has_exceeded_idle_limit);
  }
}

TEST_F(GeneratorTest, DetectsOneWrongReason) {
  replace_one_result([&](PacketResult result) {
    cluster.results.push_back({result.packet_id, make_verdict(Action::kAccept, Reason::kRelated)});
  });
  EXPECT_EQ(run_workers(), kWrongVerdictExitCode);
  EXPECT_EQ(totals[Counters::kWrongVerdict], 1U);
  EXPECT_EQ(totals[Counters::kLostConnection], 0U);
  EXPECT_THAT(cluster.messages, HasSubstr("actual=accept/related"));
  EXPECT_THAT(format_text_report(report), HasSubstr("FAILED"));
}

TEST_F(GeneratorTest, DetectsAFirewallThatDropsNothing) {
  cluster.deliver_result = [&](PacketResult result) {
    const bool is_drop = get_action(result.verdict) == Action::kDrop;
    cluster.results.push_back({result.packet_id, is_drop ? kEstablishedVerdict : result.verdict});
  };
  EXPECT_EQ(run_workers(), kWrongVerdictExitCode);
}

TEST_F(GeneratorTest, CountsEachLostConnectionOnce) {
  options.connection_rate = 0;
  cluster.handle_load_start = [&] {
    cluster.records.erase(cluster.records.begin(), std::next(cluster.records.begin(), 300));
  };
  // Without load, only the final probe can find the losses.
  for (const double duration_s : {0, 1}) {
    options.duration_s = duration_s;
    cluster.records.clear();
    EXPECT_EQ(run_workers(), kWrongVerdictExitCode);
    EXPECT_EQ(totals[Counters::kLostConnection], 300U);
    EXPECT_EQ(totals[Counters::kProbedSession], 1700U);
  }
}

TEST_F(GeneratorTest, DetectsImmediateAndLateDuplicateVerdicts) {
  replace_one_result([&](PacketResult result) {
    cluster.results.insert(cluster.results.end(), 2, result);
    cluster.schedule_event(100ms, [this, result] { cluster.results.push_back(result); });
  });
  EXPECT_EQ(run_workers(), kWrongVerdictExitCode);
  EXPECT_EQ(totals[Counters::kDuplicateVerdict], 2U);
}

TEST_F(GeneratorTest, DetectsOneMissingVerdict) {
  replace_one_result([](PacketResult) {});
  EXPECT_EQ(run_workers(), kUnansweredExitCode);
  EXPECT_EQ(totals.get_unanswered_count(), 1U);
}

TEST_F(GeneratorTest, TimeoutsAreUnansweredWhetherOrNotThePacketWasApplied) {
  options.connection_rate = 3000;
  cluster.intercept_packet = [&](bool) {
    return cluster.random() % 20 == 0 ? std::optional(kTimeoutVerdict) : std::nullopt;
  };
  cluster.deliver_result = [&](PacketResult result) {
    result.verdict = cluster.random() % 20 == 0 ? kTimeoutVerdict : result.verdict;
    cluster.results.push_back(result);
  };
  EXPECT_EQ(run_workers(), kUnansweredExitCode) << cluster.messages;
  EXPECT_FALSE(report.statistics->is_aborted);
}

TEST_F(GeneratorTest, RefusedConnectionsCarryNoFurtherPackets) {
  options.connection_rate = 3000;
  options.flood_rate = 1000;
  cluster.intercept_packet = [&](bool has_record) {
    return !has_record && cluster.random() % 2 == 0 ? std::optional(kRefusedVerdict) : std::nullopt;
  };
  ASSERT_EQ(run_workers(), 0) << cluster.messages;
  EXPECT_NEAR(totals[Counters::kRefusedConnection], 2500, 150);
  EXPECT_NEAR(totals[Counters::kRefusedFlood], 500, 70);
  EXPECT_EQ(totals[Counters::kRefusedSavedPacket], 0U);
  EXPECT_NEAR(totals[Counters::kProbedSession], 1000, 100);
}

TEST_F(GeneratorTest, FailsIfTheProbesAreRefused) {
  cluster.intercept_packet = [&](bool) {
    return cluster.load_start ? std::optional(kRefusedVerdict) : std::nullopt;
  };
  EXPECT_EQ(run_workers(), kUnansweredExitCode);
  EXPECT_EQ(totals[Counters::kProbedSession], 0U);
}

TEST_F(GeneratorTest, fails_if_one_packet_of_a_saved_connection_is_refused) {
  int saved_packet_count = 0;
  cluster.intercept_packet = [&](bool has_record) {
    const bool is_refused = has_record && cluster.load_start && ++saved_packet_count == 100;
    return is_refused ? std::optional(kRefusedVerdict) : std::nullopt;
  };
  EXPECT_EQ(run_workers(), kUnansweredExitCode);
  EXPECT_EQ(totals[Counters::kRefusedSavedPacket], 1U);
}

TEST_F(GeneratorTest, AbortsIfEveryPacketTimesOut) {
  options.connection_count = 100'000'000;
  options.window_size = 100;
  cluster.draw_delay = [] { return 1s; };
  cluster.intercept_packet = [](bool) { return kTimeoutVerdict; };
  EXPECT_EQ(run_workers(), kUnansweredExitCode);
  EXPECT_TRUE(report.statistics->is_aborted);
}

TEST_F(GeneratorTest, AddsNoBatchingDelay) {
  cluster.draw_delay = [] { return 3us; };
  ASSERT_EQ(run_workers(), 0);
  EXPECT_GE(report.statistics->saved_latency_ns.get_quantile(0), 3000U);
  EXPECT_LE(report.statistics->saved_latency_ns.get_max(), 3500U);
}

TEST_F(GeneratorTest, LatencyCountsFromTheDueTimeWhileTheWindowIsFull) {
  options.window_size = 64;
  options.timeline_interval_s = 0.1;
  cluster.draw_delay = [&]() -> Duration {
    const Duration elapsed = cluster.now - cluster.load_start.value_or(cluster.now);
    return elapsed > 250ms && elapsed < 450ms ? 450ms - elapsed : 10us;
  };
  ASSERT_EQ(run_workers(), 0);
  EXPECT_NEAR(report.statistics->saved_latency_ns.get_quantile(0.9), 100e6, 5e6);
  EXPECT_LT(report.statistics->timeline[1].max_saved_latency_ns, 20'000U);
  EXPECT_EQ(report.statistics->timeline[3].verdict_count, 0U);
  EXPECT_NEAR(report.statistics->timeline[4].max_saved_latency_ns, 200e6, 1e6);
}

TEST_F(GeneratorTest, StopsOnTimeIfTheClusterIsTooSlow) {
  options.packet_rate = 1e9;
  options.window_size = 100;
  cluster.draw_delay = [] { return 10ms; };
  ASSERT_EQ(run_workers(), 0);
  EXPECT_NEAR(to_seconds(report.statistics->measured_duration), 1, 0.002);
  EXPECT_NEAR(report.statistics->unsent_packet_count, 1e9, 2e6);
}

TEST_F(GeneratorTest, StopRequestEndsTheLoadAndStillProbes) {
  options.duration_s = 1000;
  cluster.stop_time = cluster.now + 500ms;
  ASSERT_EQ(run_workers(), 0);
  EXPECT_LT(report.statistics->measured_duration, 600ms);
  EXPECT_EQ(totals[Counters::kProbedSession], 2000U);
}

TEST_F(GeneratorTest, FloodCreatesRecordsButIsNotThroughput) {
  options.connection_count = 0;
  options.packet_rate = 0;
  options.flood_rate = 5000;
  options.flood_ipv6_fraction = 0.5;
  for (const FloodKind kind : {FloodKind::kSpoofed, FloodKind::kFewSources, FloodKind::kUdp}) {
    options.flood_kind = kind;
    cluster.records.clear();
    ASSERT_EQ(run_workers(), 0) << cluster.messages;
    EXPECT_EQ(totals[Counters::kCorrect], 0U);
    EXPECT_NEAR(cluster.records.size(), 5000, 5);
    EXPECT_NEAR(count_records(&Record::is_ipv6), 2500, 5);
  }
}

TEST_F(GeneratorTest, EachFloodStageHasItsOwnFloodAndStatistics) {
  options.flood_stages = {{1, 0}, {1, 4000, FloodKind::kUdp, 1}, {1, 2000}};
  options.duration_s = 3;
  ASSERT_EQ(run_workers(), 0) << cluster.messages;
  for (std::size_t index = 0; index < options.flood_stages.size(); ++index) {
    const StageStatistics& stage = report.statistics->stages[index];
    EXPECT_NEAR(stage.counters[Counters::kAcceptedFlood], options.flood_stages[index].flood_rate,
                5);
    EXPECT_NEAR(stage.saved_latency_ns.get_count(), 29'800, 100);
  }
  EXPECT_NEAR(report.statistics->saved_latency_ns.get_count(), 3 * 29'800, 300);
  EXPECT_NEAR(count_records(RecordState::kUnreplied), 4000, 5);
  EXPECT_NEAR(count_records(RecordState::kSynSent), 2000, 5);
}

TEST_F(GeneratorTest, SinglePurposeProfilesSendOnlyTheirPackets) {
  options.connection_count = 0;
  options.profile = Profile::kMisses;
  ASSERT_EQ(run_workers(), 0) << cluster.messages;
  EXPECT_NEAR(totals.get_action_count(Action::kDrop), 30'000, 10);
  EXPECT_TRUE(cluster.records.empty());

  options.profile = Profile::kShortTcp;
  ASSERT_EQ(run_workers(), 0) << cluster.messages;
  EXPECT_NEAR(count_records(RecordState::kTimeWait), 5000, 20);
  EXPECT_EQ(totals[Counters::kSent], 6 * cluster.records.size());

  options.profile = Profile::kFirstPackets;
  options.max_new_connection_count = 10'000;
  ASSERT_EQ(run_workers(), 0) << cluster.messages;
  EXPECT_NEAR(totals[Counters::kSent], 10'000, 10);
  EXPECT_EQ(totals[Counters::kSavedConnection], totals[Counters::kSent]);
}

TEST_F(GeneratorTest, HistoryHoldsEveryPacketOfTheSampledConnections) {
  options.history_path = "history.tsv";
  const auto count_characters = [](std::string_view text, char character) {
    return static_cast<std::uint64_t>(std::count(text.begin(), text.end(), character));
  };
  ASSERT_EQ(run_workers(), 0);
  EXPECT_EQ(count_characters(cluster.history, '\n'), cluster.packet_count);
  EXPECT_EQ(count_characters(cluster.history, '\t'),
            cluster.packet_count * count_characters(kHistoryHeader, '\t'));

  cluster.history.clear();
  options.connection_count = 0;
  options.profile = Profile::kShortTcp;
  options.history_sample_period = 10;
  ASSERT_EQ(run_workers(), 0);
  EXPECT_NEAR(count_characters(cluster.history, '\n'), 3000, 500);
  EXPECT_EQ(count_characters(cluster.history, '\n') % 6, 0U);
}

}  // namespace
}  // namespace flowring::generator
