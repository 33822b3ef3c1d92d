#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "unit/controller/fake_card.h"
#include "unit/controller/fake_controller.h"

namespace flowring::test {

using std::chrono_literals::operator""ms;
using std::chrono_literals::operator""s;

/// A cluster of real controllers and fake cards in simulated time. Service cards have ids from 1.
class ClusterFixture : public testing::Test {
 protected:
  static constexpr CardId kInterfaceCardId = 2001;
  static constexpr CardId kControllerId = 3001;

  ClusterFixture();

  /// Starts the processes and waits until the cluster is balanced.
  void start_cluster(std::uint32_t service_card_count, std::uint32_t interface_card_count = 2,
                     std::uint32_t controller_count = 1);
  /// `port` defaults to `card_id`, so a new incarnation has its predecessor's address.
  FakeCard& start_card(CardId card_id, std::uint16_t port = 0);
  FakeController& start_controller(CardId card_id = kControllerId);
  void crash_all_processes();

  /// Return the newest incarnation.
  FakeCard& get_card(CardId card_id) { return *cards_.at(card_id); }
  FakeController& get_controller(CardId card_id = kControllerId) {
    return *controllers_.at(card_id);
  }
  /// Returns the running controller with the latest version, preferably one that leads.
  FakeController& get_leader();
  const ClusterState& get_state() { return get_leader().get_state(); }

  AdminResult wait_for_result(FakeController& controller, AdminCommandId id);
  /// Follows redirects to the leader.
  AdminResult run_command(const AdminCommand& command);
  RebalanceSummary wait_until_balanced(std::vector<CardId> card_ids = {});
  ClusterStatus get_status() { return run_command(GetStatusCommand{}).status; }
  std::vector<CardId> list_suspected_cards();
  /// Returns the time until an interface card's state has no live copy on any of `card_ids`.
  Duration measure_failover(const std::vector<CardId>& card_ids);
  void isolate_node(const FakeNode& node);

  FakeNetwork network_;
  FakeStore store_;
  ControllerConfig config_;
  std::uint32_t host_count_ = 1;
  std::uint64_t record_limit_ = 100'000'000;
  bool has_traffic_ = true;
  /// Of the processes that start from now on.
  ProtocolRange protocols_ = get_supported_protocols();
  /// Runs after a card has filled its own statistics.
  std::function<void(CardId, CardStatistics&)> fill_card_statistics_ = [](CardId, CardStatistics&) {
  };
  std::map<CardId, FakeCard*> cards_;

 private:
  MemberConfig make_member_config(CardId card_id) const;

  std::map<CardId, FakeController*> controllers_;
  std::vector<std::unique_ptr<FakeNode>> nodes_;
};

}  // namespace flowring::test
