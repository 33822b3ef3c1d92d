#include "controller/failure/slow_part.h"

#include "support/recording_sink.h"
#include "unit/controller/cluster_fixture.h"

namespace flowring::test {
namespace {

/// Gives scripted heartbeats and reports to a BacklogTable, for 6 + 2 cards.
class SlowPartTest : public ClusterFixture {
 protected:
  static constexpr double kHealthyRate = 10'000;

  void SetUp() override {
    start_cluster(6);
    backlogs_.emplace(get_state());
    run_until_slow(1s);
  }

  /// From now on, the card is busy, has a severe backlog and decides `rate_fraction` of its
  /// packets.
  void start_backlog(CardId card_id, double rate_fraction) {
    backlog_start_times_.try_emplace(card_id, now_);
    rate_fractions_[card_id] = rate_fraction;
  }

  void end_backlog(CardId card_id) {
    backlog_start_times_.erase(card_id);
    rate_fractions_.erase(card_id);
  }

  /// Returns the first selected card, or 0 after `timeout`.
  CardId run_until_slow(Duration timeout) {
    const ClusterState& state = get_state();
    RecordingSink sink;
    ControlChannel channel(sink, state);
    const PeerRecordTable peers(state);
    const DetectionTimeouts timeouts(state);
    const HostMonitor hosts(state.get_leader(), state, peers, channel, timeouts);
    const RejoinPolicy rejoins(state, peers, hosts);
    for (const TimePoint end_time = now_ + timeout; now_ < end_time;) {
      advance_time(20ms);
      const Suspicions part =
          SlowPartSelector{state, *backlogs_, hosts, rejoins, timeouts, now_}.select_slow_part();
      if (!part.empty()) {
        return state.find_member(part.begin()->first)->card_id;
      }
    }
    return 0;
  }

  std::optional<BacklogTable> backlogs_;
  TimePoint now_{100s};

 private:
  void advance_time(Duration duration) {
    now_ += duration;
    for (const auto& [card_id, card] : cards_) {
      const bool is_slow = rate_fractions_.contains(card_id);
      const double seconds = to_seconds(duration);
      proto::CardStatistics& totals = totals_[card_id];
      totals.set_clock_seconds(to_seconds(now_.time_since_epoch()));
      totals.set_busy_seconds(totals.busy_seconds() + (is_slow ? seconds : seconds / 10));
      totals.set_packet_count(
          totals.packet_count() +
          std::lround(seconds * kHealthyRate * (is_slow ? rate_fractions_[card_id] : 1)));
      backlogs_->record_heartbeat(*get_state().find_card(card_id), totals, now_);
    }
    for (const auto& [card_id, start_time] : backlog_start_times_) {
      proto::Backlog backlog;
      backlog.set_node(get_card(card_id).get_node_id());
      backlog.set_duration_ms((now_ - start_time) / 1ms);
      backlog.set_is_severe(true);
      backlogs_->record_report(get_card(std::max(card_id, kInterfaceCardId)).get_node_id(), backlog,
                               now_);
    }
    backlogs_->update_records(now_);
  }

  std::map<CardId, TimePoint> backlog_start_times_;
  std::map<CardId, double> rate_fractions_;
  std::map<CardId, proto::CardStatistics> totals_;
};

/// The parameters are whether card 3's rate is low enough for the urgent limit, and whether the
/// lease of 300 ms is an extended one.
class SlowPartFailoverTest : public ClusterFixture,
                             public testing::WithParamInterface<std::tuple<bool, bool>> {};

INSTANTIATE_TEST_SUITE_P(RatesAndLeases, SlowPartFailoverTest,
                         testing::Combine(testing::Bool(), testing::Bool()));

TEST_P(SlowPartFailoverTest, wait_for_the_lease_of_a_silent_card_is_no_slowness) {
  const auto [is_urgent, is_extended] = GetParam();
  const double rate_fraction = is_urgent ? 0.1 : 0.2;
  TimePoint start_time = TimePoint::max();
  // From then on, card 3 has a severe backlog, and decides `rate_fraction` of the others' packets.
  fill_card_statistics_ = [&](CardId card_id, CardStatistics& statistics) {
    const TimePoint now = network_.get_time();
    const double lost_seconds =
        card_id == 3 ? (1 - rate_fraction) * to_seconds(now - std::min(now, start_time)) : 0;
    statistics.busy_seconds = to_seconds(now.time_since_epoch()) / 10;
    statistics.packet_count =
        std::lround(10'000 * (to_seconds(now.time_since_epoch()) - lost_seconds));
  };
  start_cluster(6);
  ASSERT_EQ(run_command(SetSettingsCommand{{{"suspicion_timeout_ms", "400"},
                                            {"lease_duration_ms", is_extended ? "20" : "300"},
                                            {"max_stall_ms", is_extended ? "600" : "250"},
                                            {"max_hold_ms", "1500"}}})
                .error_message,
            "");
  network_.run_for(1s);
  const auto run_until_suspected = [&](CardId card_id, Duration timeout) {
    for (Duration elapsed{}; elapsed < timeout && get_state().find_card(card_id)->is_reachable();
         elapsed += 10ms) {
      get_card(kInterfaceCardId)
          .report_backlog({get_card(3).get_node_id(), network_.get_time() - start_time, true});
      network_.run_for(10ms);
    }
    return get_state().find_card(card_id)->is_suspected;
  };
  get_card(2).set_paused(true);
  network_.run_for(300ms);
  start_time = network_.get_time();
  ASSERT_TRUE(run_until_suspected(2, 1s));
  // The lease takes 300 ms. The card then loses 300 ms in 375, or the urgent 150 ms in 167.
  EXPECT_FALSE(run_until_suspected(3, is_urgent ? 440ms : 650ms));
  EXPECT_TRUE(run_until_suspected(3, 200ms));
}

TEST_F(SlowPartTest, milder_slowdown_must_last_longer) {
  start_backlog(3, 0.8);
  EXPECT_EQ(run_until_slow(1400ms), 0);
  EXPECT_EQ(run_until_slow(300ms), 3);
}

TEST_F(SlowPartTest, card_that_decides_as_many_packets_as_the_others_stays) {
  start_backlog(3, 1);
  EXPECT_EQ(run_until_slow(10s), 0);
}

TEST_F(SlowPartTest, interface_card_whose_queue_outlasts_an_overload_stays) {
  start_backlog(kInterfaceCardId, 1);
  start_backlog(kInterfaceCardId + 1, 1);
  EXPECT_EQ(run_until_slow(1s), 0);
  end_backlog(kInterfaceCardId + 1);
  start_backlog(kInterfaceCardId, 0.1);
  EXPECT_EQ(run_until_slow(10s), 0);

  end_backlog(kInterfaceCardId);
  EXPECT_EQ(run_until_slow(1100ms), 0);
  start_backlog(kInterfaceCardId, 0.1);
  EXPECT_EQ(run_until_slow(500ms), kInterfaceCardId);
}

}  // namespace
}  // namespace flowring::test
