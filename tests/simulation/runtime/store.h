#pragma once

#include "cluster/cluster_state.h"
#include "controller/log/store_request.h"
#include "simulation/runtime/environment.h"

namespace flowring::simulation {

/// The metadata store. It also keeps the one true history, which survives the loss of its disk.
class Store {
 public:
  using Observer = std::function<void(const StateChange&)>;

  /// Until the result. The request may take effect until twice as late.
  static constexpr Duration kMaxUnknownOutcomeLatency = 30ms;

  explicit Store(Environment& environment) : environment_(environment) {}

  /// Runs `request` after a delay, and calls `handle_result` after another.
  void start_request(const StoreRequest& request,
                     const std::function<void(const StoreResult&)>& handle_result);
  /// Throws Violation if an append contradicts an entry that the disk has lost.
  StoreResult execute_request(const StoreRequest& request);
  /// Restarts with a disk that ends at `version`, and drops the requests in progress.
  void roll_back_disk(RingVersion version);
  bool has_rolled_back() const { return restart_count_ != 0; }
  bool is_disk_current() const { return disk_version_ == state_.get_version(); }

  /// Returns the state after every entry that was ever committed.
  const ClusterState& get_state() const { return state_; }
  const std::string& get_entry(RingVersion version) const { return entries_[version - 1]; }
  /// `observer` runs after each new entry.
  void add_observer(Observer observer) { observers_.push_back(std::move(observer)); }

  std::map<std::string, std::string> chunks;
  Duration max_latency = 1ms;
  /// While positive, every request fails.
  int outage_count = 0;
  /// Of the requests with an unknown outcome, half take effect, some of them after the result.
  double unknown_outcome_probability = 0;

 private:
  void append_entry(const std::string& bytes);
  void execute_chunk_request(const StoreRequest& request, StoreResult& result);
  /// Throws Violation if a disk that never lost data lacks a chunk of the active policy.
  void check_chunks() const;

  Environment& environment_;
  ClusterState state_;
  std::vector<std::string> entries_;
  std::vector<Observer> observers_;
  RingVersion disk_version_ = 0;
  /// The disk has the last of these. A rollback returns to an earlier one.
  std::map<RingVersion, std::string> snapshots_{{0, ""}};
  std::uint32_t restart_count_ = 0;
};

}  // namespace flowring::simulation
