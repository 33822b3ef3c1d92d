#pragma once

#include <optional>
#include <string>

#include "cluster/log_replicator.h"
#include "controller/admin/event_history.h"
#include "controller/controller.h"

namespace flowring {

/// Keeps a controller's state and the metadata store in step, through asynchronous requests.
///
/// An append that conflicts or has an unknown outcome is not repeated. The session reads the store,
/// and the controller decides again from what it finds. If the append takes effect later, it is
/// still a valid successor of the state that it was built on.
class StoreSession {
 public:
  /// The references must outlive the session.
  StoreSession(const ControllerConfig& config, const ClusterState& state, LogReplicator& replicator,
               EventHistory& event_history, Controller::Listener& listener)
      : config_(config),
        state_(state),
        replicator_(replicator),
        event_history_(event_history),
        listener_(listener) {}

  /// No read or append is outstanding or needed.
  bool is_ready() const { return !request_version_ && !needs_read_; }
  bool has_read_store() const { return has_read_store_; }
  bool is_first_read_pending() const { return !has_read_store_ && !error_message_; }
  /// False once requests have failed, or gone unanswered, for several heartbeat intervals.
  bool is_available(TimePoint now) const;
  /// As is_available(), but it allows for a store that is known to be slow, since that one would be
  /// as slow for another leader.
  bool permits_leadership(TimePoint now) const;
  /// Returns why the store is unavailable, or soon will be. Returns "" for a healthy store.
  std::string describe_problem(TimePoint now) const;
  /// The last read ended before this controller's state: the store may have lost committed entries.
  bool is_store_behind() const { return is_store_behind_; }

  /// Requires is_ready(). The entry is applied and published once it is committed.
  void append_entry(std::string entry_bytes, bool is_failover, TimePoint now);
  /// Saves the state, unless a save is outstanding or recent. This restores a store that is behind.
  void save_snapshot(TimePoint now);
  /// Counts a value that the store keeps until the next snapshot, even if it is deleted before.
  void record_stored_bytes(std::size_t byte_count) { uncompacted_byte_count_ += byte_count; }

  /// Makes sure that a read or append follows, and returns its number.
  std::uint64_t request_confirmation() {
    return required_request_number_ = last_request_number_ + 1;
  }
  /// Returns whether the state has every entry that was committed before that request started.
  bool is_confirmed(std::uint64_t request_number) const {
    return confirmed_request_number_ >= request_number;
  }

  void handle_result(const StoreResult& result, TimePoint now);
  TimePoint process_timeouts(TimePoint now);

 private:
  void start_request(StoreRequest request, TimePoint now);
  void apply_read_result(const StoreResult& result, RingVersion request_version, TimePoint now);
  /// Derives the events again from `result`, a read of the whole log that ends at the state.
  void rebuild_events(const StoreResult& result);
  void handle_failure(const std::string& error_message, TimePoint now);
  void record_corruption(const StoreResult& result);
  void record_space_shortage(const StoreResult& result);
  bool is_leader() const { return state_.get_leader() == config_.member.node_id; }

  const ControllerConfig& config_;
  const ClusterState& state_;
  LogReplicator& replicator_;
  EventHistory& event_history_;
  Controller::Listener& listener_;

  /// The version of the outstanding read or append.
  std::optional<RingVersion> request_version_;
  std::uint64_t last_request_number_ = 0;
  std::uint64_t required_request_number_ = 0;
  std::uint64_t confirmed_request_number_ = 0;
  std::string appended_entry_;
  bool needs_read_ = true;
  bool has_read_store_ = false;
  bool is_reading_whole_log_ = false;
  bool is_store_behind_ = false;
  /// Until a snapshot has replaced the corrupt data.
  bool is_store_corrupt_ = false;
  TimePoint read_time_ = TimePoint::min();
  TimePoint request_time_;
  /// The start of the first request since the last definite result.
  std::optional<TimePoint> unanswered_time_;
  /// Present from a failed request until the store works again.
  std::optional<std::string> error_message_;
  /// The read that follows a failed append does not show that the store accepts writes.
  bool is_resolving_append_ = false;
  /// Of recent requests. It halves with each faster one.
  Duration peak_latency_{};
  std::string space_shortage_;

  bool is_saving_snapshot_ = false;
  RingVersion snapshot_version_ = 0;
  /// Of the entries and chunks since the last snapshot, as far as this controller has seen them.
  std::size_t uncompacted_byte_count_ = 0;
  TimePoint earliest_snapshot_time_ = TimePoint::min();
};

}  // namespace flowring
