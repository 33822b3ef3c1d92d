#pragma once

#include <set>
#include <string>

#include "controller/controller.h"
#include "controller/log/second_cluster_detector.h"
#include "controller/log/store_session.h"
#include "controller/membership/peer_record_table.h"

namespace flowring {

/// Decides whether a controller continues the log's table or may start an empty one. A start must
/// not happen beside running cards, so it needs proof that they have exited. Silence is no proof.
class StartGuard {
 public:
  /// The references must outlive the guard.
  StartGuard(const ControllerConfig& config, const ClusterState& state,
             const PeerRecordTable& peers, const StoreSession& store,
             const SecondClusterDetector& detector, Controller::Listener& listener)
      : config_(config),
        state_(state),
        peers_(peers),
        store_(store),
        detector_(detector),
        listener_(listener),
        has_cluster_started_(config.has_cluster_started) {}

  /// False while the log has no table, or that of an earlier generation that is not continued.
  bool is_started() const;
  StartStatus get_status(TimePoint now) const;
  /// Returns whether no earlier table can exist, so that this controller may append to the log.
  bool allows_start(TimePoint now) const;
  /// False for any controller but the first, since it may still have the options of an earlier
  /// `up`.
  bool decides_start() const;
  /// Returns how many service cards must ask to join before the start.
  std::size_t count_required_cards() const;
  /// Returns whether `heartbeat` is a join request that was meant for another cluster or start.
  bool is_misdirected(const proto::Heartbeat& heartbeat) const;
  bool was_removed(NodeId node) const { return removed_nodes_.contains(node); }

  /// Call when the state includes the start, before sending any message that reveals it.
  void handle_cluster_start();
  /// Call before each decision until is_started().
  void detect_running_cluster(TimePoint now);
  void record_exit_statement(const ExitStatement& statement);
  /// Records an operator's assertion that `nodes` have exited and will not return.
  void record_removal(std::set<NodeId> nodes) { removed_nodes_.merge(nodes); }

 private:
  /// The generation that runs, or else the one that this controller would start.
  std::uint64_t get_generation() const;
  bool is_listening(TimePoint now) const;
  /// Returns what is missing for allows_start(), and how to supply it. Returns "" if nothing is.
  std::string describe_missing_proof(TimePoint now) const;
  std::string describe_missing_cards(TimePoint now) const;
  /// Returns the hosts of the log's cards that hold a copy, and may still be running.
  std::set<std::string> list_unconfirmed_hosts(TimePoint now) const;
  /// Returns the addresses of the log's controller peers, if this controller has none. Its store is
  /// then not theirs, so an entry in it would fork the log.
  std::set<std::string> list_unknown_peers() const;
  bool has_peers() const;
  /// Returns whether another host of the log, or the operator, has stated a stop.
  bool has_remote_proof(TimePoint now) const;
  /// Unlike list_unconfirmed_hosts(), includes members that are dead or hold no copy.
  std::set<std::string> list_silent_remote_hosts() const;
  bool is_remote(const NodeAddress& address) const;

  const ControllerConfig& config_;
  const ClusterState& state_;
  const PeerRecordTable& peers_;
  const StoreSession& store_;
  const SecondClusterDetector& detector_;
  Controller::Listener& listener_;
  bool has_cluster_started_;
  std::set<NodeId> exited_nodes_;
  std::set<NodeId> removed_nodes_;
  bool has_remote_statement_ = false;
  std::string logged_reason_;
  TimePoint listening_end_time_ = TimePoint::max();
};

}  // namespace flowring
