#include "unit/controller/fake_controller.h"

#include <utility>

namespace flowring::test {
namespace {

ControllerConfig set_node_id(ControllerConfig config, NodeId node_id) {
  config.member.node_id = node_id;
  return config;
}

StoreResult::Outcome append_entry(FakeStore& store, const StoreRequest& request) {
  if (request.version != store.get_last_version() + 1) {
    return StoreResult::Outcome::kConflict;
  }
  if (store.append_faults.empty()) {
    store.entries.push_back(request.bytes);
    return StoreResult::Outcome::kSuccess;
  }
  if (store.append_faults.front() == FakeStore::AppendFault::kLostReply) {
    store.entries.push_back(request.bytes);
  }
  store.append_faults.pop_front();
  return StoreResult::Outcome::kUnknown;
}

}  // namespace

StoreResult FakeStore::execute_request(const StoreRequest& request) {
  StoreResult result;
  result.kind = request.kind;
  if (request.kind == StoreRequest::Kind::kAppend) {
    result.outcome = append_entry(*this, request);
  } else if (request.kind == StoreRequest::Kind::kRead) {
    result.last_version = get_last_version();
    result.snapshot = request.version <= snapshot_version ? snapshot : "";
    for (RingVersion version = std::max(request.version, snapshot_version + 1);
         version <= get_last_version(); ++version) {
      result.entries.push_back(entries[version - snapshot_version - 1]);
    }
  } else if (request.version > snapshot_version) {
    entries.erase(
        entries.begin(),
        entries.begin() + (std::min(request.version, get_last_version()) - snapshot_version));
    snapshot_version = request.version;
    snapshot = request.bytes;
  }
  return result;
}

FakeController::FakeController(FakeNetwork& network, FakeStore& store, ControllerConfig config)
    : FakeNode(network, config.member.address),
      store_(store),
      controller_(set_node_id(std::move(config), get_node_id()), *this, *this) {}

AdminCommandId FakeController::submit_command(AdminCommand command) {
  post_action({}, [this, id = ++last_command_id_, command = std::move(command)] {
    controller_.submit_admin_command(id, command, network_.get_time());
  });
  return last_command_id_;
}

const AdminResult* FakeController::find_result(AdminCommandId id) const {
  const auto found = results_.find(id);
  return found == results_.end() ? nullptr : &found->second;
}

void FakeController::start_store_request(StoreRequest request) {
  StoreResult result;
  result.kind = request.kind;
  result.outcome = StoreResult::Outcome::kUnknown;
  if (is_store_reachable_) {
    result = store_.execute_request(request);
  }
  post_action(request.kind == StoreRequest::Kind::kRead ? store_.read_duration
                                                        : kCommitDuration + store_.write_delay,
              [this, result] { controller_.handle_store_result(result, network_.get_time()); });
}

void FakeController::start_plan_task(PlanTask task) {
  post_action(plan_duration_,
              [this, task] { controller_.handle_plan_result(task(), network_.get_time()); });
}

}  // namespace flowring::test
