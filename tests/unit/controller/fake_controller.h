#pragma once

#include <deque>
#include <map>

#include "controller/controller.h"
#include "unit/controller/fake_network.h"

namespace flowring::test {

/// An in-memory metadata store. Copy it to model a backup.
struct FakeStore {
  enum class AppendFault : std::uint8_t { kLostRequest, kLostReply };

  RingVersion snapshot_version = 0;
  std::string snapshot;
  std::deque<std::string> entries;
  /// Consumed by the next appends.
  std::deque<AppendFault> append_faults;
  /// Added to the duration of each write.
  Duration write_delay{};
  Duration read_duration = 2 * FakeNetwork::kLatency;

  RingVersion get_last_version() const { return snapshot_version + entries.size(); }
  StoreResult execute_request(const StoreRequest& request);
};

/// Runs a Controller as the daemon does, with delays in place of threads.
class FakeController : public FakeNode, private Controller::Listener {
 public:
  static constexpr Duration kCommitDuration = std::chrono::milliseconds(5);

  FakeController(FakeNetwork& network, FakeStore& store, ControllerConfig config);

  const Controller& get_controller() const { return controller_; }
  const ClusterState& get_state() const { return controller_.get_state(); }
  const std::string& get_event_text() const { return event_text_; }
  void set_store_reachable(bool is_reachable) { is_store_reachable_ = is_reachable; }
  void set_plan_duration(Duration duration) { plan_duration_ = duration; }

  void record_exit_statement(const ExitStatement& statement) {
    controller_.record_exit_statement(statement);
  }
  AdminCommandId submit_command(AdminCommand command);
  /// Returns nullptr while the command is unfinished.
  const AdminResult* find_result(AdminCommandId id) const;

 private:
  StateMachine& get_state_machine() override { return controller_; }
  void start_store_request(StoreRequest request) override;
  void start_plan_task(PlanTask task) override;
  void record_cluster_start() override {}
  void handle_admin_result(AdminResult result) override { results_.emplace(result.id, result); }
  void handle_event(const ControllerEvent& event) override { event_text_ += event.message + "\n"; }

  FakeStore& store_;
  Controller controller_;
  bool is_store_reachable_ = true;
  Duration plan_duration_ = std::chrono::milliseconds(10);
  AdminCommandId last_command_id_ = 0;
  std::map<AdminCommandId, AdminResult> results_;
  std::string event_text_;
};

}  // namespace flowring::test
