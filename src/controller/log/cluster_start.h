#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "cluster/entry_builder.h"
#include "controller/controller.h"
#include "controller/membership/peer_record_table.h"
#include "controller/placement/ring_manager.h"

namespace flowring {

/// Decides whether a controller continues the cluster of the log or may start a new one. A start
/// empties the table, so it must not happen beside running cards.
class StartGuard {
 public:
  /// The references must outlive the guard.
  StartGuard(const ControllerConfig& config, const ClusterState& state,
             const PeerRecordTable& peers, Controller::Listener& listener)
      : config_(config),
        state_(state),
        peers_(peers),
        listener_(listener),
        has_cluster_started_(config.has_cluster_started) {}

  /// False while the state is empty, or is that of an earlier generation that is not continued.
  bool is_started() const;
  StartPhase get_phase(TimePoint now) const;

  /// Call when the state includes the start, before sending any message that reveals it.
  void handle_cluster_start();
  /// Call before each decision until is_started().
  void detect_running_cluster(TimePoint now);
  /// Records an operator's assertion that `nodes` have exited and will not return.
  void confirm_exits(std::set<NodeId> nodes) { removed_nodes_.merge(nodes); }
  /// Returns how many service cards must ask to join before the start.
  std::size_t count_required_cards() const;
  /// Call when neither the store nor a peer has the start. Reports a lasting refusal once.
  bool allows_start(TimePoint now);
  /// Returns EarlierStart::presumed_exits for a start at `now`.
  std::vector<NodeId> list_presumed_exits(TimePoint now) const;
  /// False on any host but the first, since it may still have the options of an earlier `up`.
  bool decides_start() const;

  /// Records that a service card of another cluster, on `host`, seeks its controller at this
  /// address. Ignores an empty `host`.
  void record_foreign_card(const std::string& host, TimePoint now);
  /// Returns true if `message` must be ignored, because its sender belongs to an earlier start
  /// whose table may still exist. The service cards of that start then count as another cluster's.
  bool intercept_earlier_start(NodeId sender, const proto::ControlMessage& message, TimePoint now);
  /// Returns the hosts of those cards that were heard recently.
  std::set<std::string> list_foreign_hosts(TimePoint now) const;
  /// Returns whether this host must abandon its store and rejoin the cluster of those cards. That
  /// loses no connection and affects no other host.
  bool is_superseded(TimePoint now) const;

 private:
  /// Whether foreign cards are heard, and this host has every controller and so the whole store.
  bool is_needed_by_foreign_cards(TimePoint now) const;
  /// Returns the log's cards that hold a copy, and whose exit only ControllerConfig::poll_exit
  /// can show.
  std::vector<const Member*> list_unreplaced_holders(TimePoint now) const;
  /// Returns the hosts of those that may still be running.
  std::set<std::string> list_unconfirmed_hosts(TimePoint now) const;
  void report_refusal(const std::string& message);

  const ControllerConfig& config_;
  const ClusterState& state_;
  const PeerRecordTable& peers_;
  Controller::Listener& listener_;
  bool has_cluster_started_;
  std::set<NodeId> removed_nodes_;
  /// By host, the time of the last heartbeat.
  std::map<std::string, TimePoint> foreign_card_times_;
  /// The first and the last message of an earlier start, since the last pause between them.
  TimePoint first_earlier_message_time_;
  TimePoint last_earlier_message_time_ = TimePoint::min();
  /// The earlier generations whose tables have outlived a later start.
  std::set<std::uint64_t> surviving_generations_;
  bool has_reported_refusal_ = false;
  TimePoint listening_end_time_ = TimePoint::max();
};

/// Returns the stored sets of the policy with which the cluster will start.
const StoredSets& get_start_sets(const ControllerConfig& config, const ClusterState& state);

/// Builds the entry that starts the cluster: its members, tokens, assignments, settings and policy.
/// Leaves `builder` empty until enough service cards ask to join and their ring is planned.
/// Throws std::invalid_argument if `config.setting_overrides` is invalid.
void add_cluster_start(const ControllerConfig& config, const StartGuard& guard,
                       const ClusterState& state, const PeerRecordTable& peers,
                       RingManager& ring_manager, EntryBuilder& builder, TimePoint now);

}  // namespace flowring
