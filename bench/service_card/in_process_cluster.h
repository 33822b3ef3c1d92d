#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "client/client_core.h"
#include "controller/controller.h"
#include "policy/policy.h"
#include "service/service_card.h"
#include "simulation/runtime/store.h"

namespace flowring {

struct InProcessConfig {
  std::uint32_t service_card_count = 6;
  std::uint32_t interface_card_count = 6;
  std::uint32_t partition_count = 8192;
  std::uint64_t record_limit = 4'000'000;
  /// Otherwise tables come from the heap, and no other thread runs.
  bool uses_arena = true;
  std::string policy_text{get_example_policy_text()};
  Duration cycle_period = std::chrono::microseconds(90);
};

/// The state machines of a cluster and of one client, which take turns on the calling thread.
/// Time is simulated, so the size of a batch does not depend on the machine's speed.
class InProcessCluster final : private Controller::Listener {
 public:
  /// Returns once the client is connected.
  explicit InProcessCluster(const InProcessConfig& config);
  ~InProcessCluster() override;

  /// Advances the time, and runs one duty cycle of each node. Returns the real time that the
  /// service cards took.
  Duration run_cycles();

  TimePoint get_time() const { return now_; }
  ClientCore& get_client() { return *client_; }
  /// Returns the sum of a counter or a gauge over the service cards.
  std::uint64_t sum_statistic(const std::string& name) const;

 private:
  class Node;

  Node& add_node();
  template <typename Machine, typename... Arguments>
  Machine& start_node(Arguments&&... arguments);
  MemberConfig add_member(MemberRole role);
  void run_service_cards();

  void start_store_request(StoreRequest request) override;
  void start_plan_task(PlanTask task) override;
  void record_cluster_start() override {}
  void handle_admin_result(AdminResult /*result*/) override {}
  void handle_event(const ControllerEvent& /*event*/) override {}

  InProcessConfig config_;
  TimePoint now_{std::chrono::seconds(1)};
  simulation::Environment environment_{1};
  simulation::Store store_{environment_};
  /// By NodeId, less 1: the controller, the service cards, the interface cards and the client.
  std::vector<std::unique_ptr<Node>> nodes_;
  std::deque<std::function<void()>> controller_actions_;
  Controller* controller_ = nullptr;
  std::vector<const ServiceCard*> service_cards_;
  ClientCore* client_ = nullptr;
};

}  // namespace flowring
