#include "unit/controller/cluster_fixture.h"

#include <algorithm>

#include "cluster/partition_step.h"

namespace flowring::test {

ClusterFixture::ClusterFixture() {
  config_.partition_count = 256;
  config_.initial_policy_text = "initial policy";
}

MemberConfig ClusterFixture::make_member_config(CardId card_id) const {
  const auto get_address = [&](CardId id) {
    return NodeAddress{"host" + std::to_string(id % host_count_), "192.0.2.1",
                       static_cast<std::uint16_t>(id)};
  };
  MemberConfig config;
  config.card_id = config.pid = card_id;
  config.role = card_id < kInterfaceCardId ? MemberRole::kServiceCard : MemberRole::kInterfaceCard;
  config.address = get_address(card_id);
  config.record_limit = record_limit_;
  config.protocols = protocols_;
  config.fill_process_statistics = std::bind_front(fill_card_statistics_, card_id);
  config.controller_addresses = {get_address(kControllerId), get_address(kControllerId + 1),
                                 get_address(kControllerId + 2)};
  return config;
}

void ClusterFixture::start_cluster(std::uint32_t service_card_count,
                                   std::uint32_t interface_card_count,
                                   std::uint32_t controller_count) {
  config_.initial_service_card_count = service_card_count;
  for (std::uint32_t index = 0; index < controller_count; ++index) {
    start_controller(kControllerId + index);
  }
  std::vector<CardId> card_ids;
  for (std::uint32_t index = 0; index < service_card_count + interface_card_count; ++index) {
    card_ids.push_back(index < service_card_count ? index + 1
                                                  : kInterfaceCardId + index - service_card_count);
    start_card(card_ids.back());
  }
  wait_until_balanced(card_ids);
}

FakeCard& ClusterFixture::start_card(CardId card_id, std::uint16_t port) {
  MemberConfig config = make_member_config(card_id);
  config.address.port = port != 0 ? port : config.address.port;
  auto card = std::make_unique<FakeCard>(network_, config, has_traffic_);
  cards_[card_id] = card.get();
  nodes_.push_back(std::move(card));
  return get_card(card_id);
}

FakeController& ClusterFixture::start_controller(CardId card_id) {
  config_.member = make_member_config(card_id);
  auto controller = std::make_unique<FakeController>(network_, store_, config_);
  controllers_[card_id] = controller.get();
  nodes_.push_back(std::move(controller));
  return get_controller(card_id);
}

void ClusterFixture::crash_all_processes() {
  for (const auto& node : nodes_) {
    node->crash_process(false);
  }
}

FakeController& ClusterFixture::get_leader() {
  const auto get_rank = [](const auto& item) {
    return std::tuple(item.second->is_running(), item.second->get_state().get_version(),
                      item.second->get_controller().is_leader());
  };
  return *std::max_element(
              controllers_.begin(), controllers_.end(),
              [&](const auto& left, const auto& right) { return get_rank(left) < get_rank(right); })
              ->second;
}

AdminResult ClusterFixture::wait_for_result(FakeController& controller, AdminCommandId id) {
  if (!network_.run_until([&] { return controller.find_result(id) != nullptr; }, 60s)) {
    throw std::runtime_error("the admin command timed out after these events:\n" +
                             controller.get_event_text());
  }
  return *controller.find_result(id);
}

AdminResult ClusterFixture::run_command(const AdminCommand& command) {
  for (int attempt = 0; attempt < 100; ++attempt) {
    FakeController& controller = get_leader();
    AdminResult result = wait_for_result(controller, controller.submit_command(command));
    if (result.outcome != AdminResult::Outcome::kNotLeader) {
      return result;
    }
    network_.run_for(50ms);
  }
  throw std::runtime_error("no controller became the leader");
}

RebalanceSummary ClusterFixture::wait_until_balanced(std::vector<CardId> card_ids) {
  return run_command(WaitUntilBalancedCommand{std::move(card_ids)}).rebalance;
}

std::vector<CardId> ClusterFixture::list_suspected_cards() {
  std::vector<CardId> card_ids;
  for (const Member& member : get_state().get_members()) {
    if (member.is_suspected && member.role != MemberRole::kController) {
      card_ids.push_back(member.card_id);
    }
  }
  return card_ids;
}

Duration ClusterFixture::measure_failover(const std::vector<CardId>& card_ids) {
  const TimePoint start_time = network_.get_time();
  const auto is_affected = [&](const AssignmentRun& run) {
    return std::any_of(card_ids.begin(), card_ids.end(), [&](CardId card_id) {
      return holds_live_copy(run.assignment, get_card(card_id).get_node_id());
    });
  };
  network_.run_until(
      [&] {
        const auto& runs = get_card(kInterfaceCardId).get_state().get_assignments().get_runs();
        return std::none_of(runs.begin(), runs.end(), is_affected);
      },
      10s);
  const Duration duration = network_.get_time() - start_time;
  RecordProperty("failover_ms", std::to_string(to_seconds(duration) * 1000));
  return duration;
}

void ClusterFixture::isolate_node(const FakeNode& node) {
  network_.set_cut([id = node.get_node_id()](NodeId sender, NodeId receiver) {
    return (sender == id) != (receiver == id);
  });
}

}  // namespace flowring::test
