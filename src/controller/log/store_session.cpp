#include "controller/log/store_session.h"

#include <algorithm>
#include <utility>

#include <fmt/core.h>

#include "base/check.h"
#include "controller/admin/event_reporter.h"

namespace flowring {

using Severity = ControllerEvent::Severity;

/// Without it, 1,024 entries of policy loads could exceed etcd's quota of 2 GiB.
constexpr std::size_t kSnapshotIntervalBytes = std::size_t{16} << 20U;

bool StoreSession::is_available(TimePoint now) const {
  return !unanswered_time_ ||
         now - *unanswered_time_ < 3 * state_.get_settings().heartbeat_interval;
}

bool StoreSession::permits_leadership(TimePoint now) const {
  return is_available(now - 4 * peak_latency_);
}

std::string StoreSession::describe_problem(TimePoint now) const {
  if (is_available(now)) {
    return space_shortage_;
  }
  return error_message_.value_or(
      fmt::format("a request has had no response for {:.1f} s", to_seconds(now - request_time_)));
}

void StoreSession::append_entry(std::string entry_bytes, bool is_failover, TimePoint now) {
  FLOWRING_CHECK(is_ready());
  appended_entry_ = entry_bytes;
  record_stored_bytes(entry_bytes.size());
  start_request({StoreRequest::Kind::kAppend, 0, std::move(entry_bytes), is_failover}, now);
}

void StoreSession::start_request(StoreRequest request, TimePoint now) {
  // Only a periodic read takes the time for it.
  is_reading_whole_log_ =
      request.kind == StoreRequest::Kind::kRead && !needs_read_ && event_history_.has_gap();
  request_version_ = state_.get_version() + 1;
  request.version = is_reading_whole_log_ ? 1 : *request_version_;
  ++last_request_number_;
  request_time_ = now;
  unanswered_time_ = unanswered_time_.value_or(now);
  listener_.start_store_request(std::move(request));
}

void StoreSession::save_snapshot(TimePoint now) {
  if (is_saving_snapshot_ || now < earliest_snapshot_time_) {
    return;
  }
  if (is_store_behind_) {
    listener_.handle_event(
        {Severity::kWarning,
         fmt::format("the metadata store is behind ring_version={}; restoring it",
                     state_.get_version())});
  }
  is_saving_snapshot_ = true;
  snapshot_version_ = state_.get_version();
  uncompacted_byte_count_ = 0;
  earliest_snapshot_time_ = now + state_.get_settings().heartbeat_interval;
  listener_.start_store_request({StoreRequest::Kind::kSaveSnapshot, snapshot_version_,
                                 state_.serialize_snapshot() + event_history_.serialize_events()});
}

void StoreSession::record_space_shortage(const StoreResult& result) {
  if (result.space_shortage && std::exchange(space_shortage_, *result.space_shortage).empty() &&
      !space_shortage_.empty()) {
    listener_.handle_event({Severity::kError, space_shortage_});
  }
}

void StoreSession::record_corruption(const StoreResult& result) {
  if (result.is_corrupt && !std::exchange(is_store_corrupt_, true)) {
    listener_.handle_event({Severity::kError,
                            "the metadata store is corrupt, and counts as empty until a process "
                            "that has the log restores it: " +
                                result.error_message});
  }
}

void StoreSession::handle_result(const StoreResult& result, TimePoint now) {
  record_corruption(result);
  record_space_shortage(result);
  if (result.kind == StoreRequest::Kind::kSaveSnapshot) {
    is_saving_snapshot_ = false;
    if (result.outcome == StoreResult::Outcome::kSuccess) {
      is_store_behind_ = false;
      is_store_corrupt_ = false;
    } else {
      listener_.handle_event(
          {Severity::kWarning, "cannot save a snapshot: " + result.error_message});
    }
    return;
  }
  const RingVersion request_version = std::exchange(request_version_, std::nullopt).value();
  peak_latency_ = std::max(now - request_time_, peak_latency_ / 2);
  if (result.outcome == StoreResult::Outcome::kUnknown) {
    is_resolving_append_ |= result.kind == StoreRequest::Kind::kAppend;
    handle_failure(result.error_message, now);
    return;
  }

  const RingVersion old_version = state_.get_version();
  needs_read_ = result.outcome == StoreResult::Outcome::kConflict;
  if (result.kind == StoreRequest::Kind::kRead) {
    try {
      apply_read_result(result, request_version, now);
    } catch (const UnsupportedProtocolError&) {
      throw;  // No later read can succeed, so the process exits with the reason.
    } catch (const LogError& error) {
      handle_failure(error.what(), now);
      return;
    }
  } else if (!needs_read_ && request_version == old_version + 1) {
    is_store_behind_ = false;
    replicator_.apply_entry(std::exchange(appended_entry_, {}), now);
  }
  if (!needs_read_) {
    confirmed_request_number_ = last_request_number_;
  }
  if (state_.get_version() != old_version && is_leader()) {
    replicator_.publish_last_entry(now);
  }
  read_time_ = needs_read_ ? now : now + state_.get_settings().heartbeat_timeout;
  if (std::exchange(is_resolving_append_, false) && state_.get_version() < request_version) {
    return;
  }
  unanswered_time_.reset();
  if (std::exchange(error_message_, std::nullopt)) {
    listener_.handle_event({Severity::kInfo, "the metadata store is available again"});
  }
}

void StoreSession::apply_read_result(const StoreResult& result, RingVersion request_version,
                                     TimePoint now) {
  // Other processes may have supplied some of these entries since the request.
  auto version = static_cast<RingVersion>(result.last_version - result.entries.size());
  if (!result.snapshot.empty() && version > state_.get_version()) {
    replicator_.apply_snapshot(result.snapshot, now);
    event_history_.restore_events(result.snapshot);
    snapshot_version_ = version;
  }
  for (const std::string& entry : result.entries) {
    if (++version > state_.get_version()) {
      replicator_.apply_entry(entry, now);
      record_stored_bytes(entry.size());
    }
  }
  has_read_store_ = true;
  is_store_behind_ = result.last_version + 1 < request_version;
  if (is_reading_whole_log_ && result.last_version == state_.get_version()) {
    rebuild_events(result);
  }
}

void StoreSession::rebuild_events(const StoreResult& result) {
  ClusterState state(config_.member.protocols);
  EventHistory history(state);
  EventReporter reporter(state, history, listener_);
  if (!result.snapshot.empty()) {
    reporter.handle_state_change(state.apply_snapshot(result.snapshot), /*is_replay=*/true);
    history.restore_events(result.snapshot);
  }
  for (const std::string& entry : result.entries) {
    reporter.handle_state_change(state.apply_entry(entry), /*is_replay=*/true);
  }
  event_history_.restore_events(history.serialize_events());
}

void StoreSession::handle_failure(const std::string& error_message, TimePoint now) {
  needs_read_ = true;
  read_time_ = now;
  if (std::exchange(error_message_, error_message)) {
    read_time_ += state_.get_settings().suspicion_timeout;
  } else {
    listener_.handle_event({Severity::kError, "metadata store request failed: " + error_message});
  }
}

TimePoint StoreSession::process_timeouts(TimePoint now) {
  // A member's state is later than all that it read at its start, so a snapshot replaces that.
  const bool needs_snapshot =
      is_store_corrupt_
          ? state_.find_member(config_.member.node_id) != nullptr
          : is_leader() && (state_.get_version() - snapshot_version_ >= config_.snapshot_interval ||
                            (uncompacted_byte_count_ >= kSnapshotIntervalBytes && is_ready() &&
                             state_.get_version() > snapshot_version_));
  if (needs_snapshot && !is_store_behind_) {
    save_snapshot(now);
  }
  // The periodic read finds entries whose author died before it published them.
  if ((!request_version_ && now >= read_time_) ||
      (is_ready() && !is_confirmed(required_request_number_))) {
    start_request({StoreRequest::Kind::kRead, 0, {}}, now);
  }
  return request_version_ ? TimePoint::max() : read_time_;
}

}  // namespace flowring
