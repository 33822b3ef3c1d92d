#include "controller/log/id_reservations.h"

#include "controller/log/cluster_start.h"

namespace flowring {

void IdReservations::cancel_command(AdminCommandId id) {
  std::erase_if(requests_, [&](const Request& request) { return request.id == id; });
}

void IdReservations::reject_commands() {
  while (!requests_.empty()) {
    finish_first_request(AdminResult::Outcome::kNotLeader, "the cluster has started meanwhile");
  }
}

bool IdReservations::add_entry(EntryBuilder& builder, TimePoint now) {
  // The cards of `up` and `join` name the cluster id, so they need the first entry.
  if (state_.get_version() == 0 && (config_.rejoins_running_cluster || !requests_.empty())) {
    builder.start_cluster(0, config_.partition_count, get_first_controller_id(config_));
    builder.reserve_card_ids(config_.first_allocated_id - 1);
  } else if (!requests_.empty()) {
    Request& request = requests_.front();
    try {
      request.first_id = find_unused_card_ids(config_, state_, peers_, request.count, now);
      builder.reserve_card_ids(*request.first_id + request.count - 1);
    } catch (const std::invalid_argument& error) {
      finish_first_request(AdminResult::Outcome::kRefused, error.what());
    }
  }
  if (builder.is_empty()) {
    return false;
  }
  builder.keep_leader();
  return true;
}

void IdReservations::handle_append_result(bool is_committed) {
  if (requests_.empty() || !requests_.front().first_id) {
    return;
  }
  if (is_committed) {
    finish_first_request(AdminResult::Outcome::kSuccess);
  } else {
    requests_.front().first_id.reset();  // If the entry commits later, its ids stay unused.
  }
}

void IdReservations::finish_first_request(AdminResult::Outcome outcome, std::string error_message) {
  AdminResult result;
  result.id = requests_.front().id;
  result.outcome = outcome;
  result.error_message = std::move(error_message);
  result.first_card_id = requests_.front().first_id.value_or(0);
  requests_.pop_front();
  listener_.handle_admin_result(std::move(result));
}

}  // namespace flowring
