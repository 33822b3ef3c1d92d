#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <variant>
#include <vector>

#include "cluster/api_token.h"
#include "cluster/capacity.h"
#include "cluster/command_history.h"
#include "cluster/member.h"
#include "cluster/reports.h"
#include "cluster/settings.h"
#include "controller/admin/cluster_event.h"
#include "policy/stored_set.h"

// The commands that an operator gives a controller, and their results. `policy show` and
// `settings show` read Controller::get_state() after a ReadBarrierCommand.
//
// A command with a `token` takes effect at most once, however often and wherever it is submitted,
// and never after a command that began later. One without begins when it is submitted.

namespace flowring {

/// Two copies of each record, and a card to replace one of them.
inline constexpr std::uint32_t kMinServiceCardCount = 3;

/// Polls every reachable member. Completes within `status_timeout`, with AdminResult::status.
struct GetStatusCommand {};

/// Completes when the store has confirmed that the state has every earlier change. A leader that is
/// cut off does not learn otherwise that it was replaced.
struct ReadBarrierCommand {};

/// Completes when no card can answer under an older policy. The caller has compiled it.
struct LoadPolicyCommand {
  std::string text;
  StoredSets sets = {};
  /// If not 0, the command changes only this policy's elements. It is refused unless it replaces
  /// that policy, staged or active.
  RingVersion base_version = 0;
  std::optional<FencingToken> token = {};
};

/// Completes when every reachable card has applied `values`.
struct SetSettingsCommand {
  SettingValues values;
  /// Leaves each setting unchanged that is already higher, and completes at the commit.
  bool only_raises = false;
  std::optional<FencingToken> token = {};
};

/// Makes the service cards keep a flow log for `name`, or discard it. Completes when every
/// reachable card has applied that, with AdminResult::exporter_id.
struct SetExporterCommand {
  std::string name;
  bool is_registered = true;
  std::optional<FencingToken> token = {};
};

/// Gives the service cards the record limits for `capacity` connections. Completes when every
/// reachable card has applied them.
struct SetCapacityCommand {
  std::uint64_t capacity = 0;
  /// Recent readings. A host that is missing has its Member::host_memory_bytes.
  std::map<std::string, std::uint64_t> memory_bytes_by_host = {};
  FeatureMemory features = {};
  std::optional<FencingToken> token = {};
};

/// Takes `card_ids`, and the cards of `host` and of `failure_domain`, out of service. Completes
/// with AdminResult::rebalance.
struct RemoveCardsCommand {
  enum class Mode : std::uint8_t {
    kRemove,   ///< Drain, then remove the members, whose processes then exit.
    kDrain,    ///< Drain. The cards stay idle members until they are resumed.
    kRestart,  ///< A drain that ends with the process, and needs less spare capacity.
    kForce,    ///< Confirm that the processes are dead, and remove them. Stop them first.
  };

  std::vector<CardId> card_ids;
  std::string host;  ///< Empty for none.
  Mode mode = Mode::kRemove;
  std::optional<FencingToken> token = {};
  std::string failure_domain = {};  ///< Empty for none.
};

/// Ends the drain of the cards, which it names as RemoveCardsCommand does. Completes with
/// AdminResult::rebalance.
struct ResumeCardsCommand {
  std::vector<CardId> card_ids;
  std::string host;
  std::optional<FencingToken> token = {};
  std::string failure_domain = {};
};

/// Moves every member of `host` to `failure_domain`. Completes with AdminResult::rebalance.
struct SetFailureDomainCommand {
  std::string host;
  std::string failure_domain;
  std::optional<FencingToken> token = {};
};

/// Completes with AdminResult::rebalance.
struct SetWeightCommand {
  CardId card_id = 0;
  double weight = 1;
  std::optional<FencingToken> token = {};
};

/// Completes when every card of `card_ids` is active or drained by the operator, no move is left,
/// and every reachable card has the latest ring version and policy. AdminResult::rebalance covers
/// the latest rebalance, so the command may be given before or after starting the cards.
///
/// No command that names cards waits for the moves that a suspicion of another card causes.
struct WaitUntilBalancedCommand {
  std::vector<CardId> card_ids;
};

/// Reserves `count` consecutive ids that no card has had. Completes with
/// AdminResult::first_card_id.
struct AllocateCardIdsCommand {
  std::uint32_t count = 0;
};

/// Activates the newest protocol version of any member, or `min_protocol_version` if that is
/// higher. Refused while a member or a client lacks it. Completes when every reachable card has
/// applied it.
struct FinalizeUpgradeCommand {
  ProtocolVersion min_protocol_version = 0;
  std::optional<FencingToken> token = {};
};

/// Creates a named API token, or without `api_token` revokes it. Completes when every reachable
/// controller has applied that.
struct SetApiTokenCommand {
  std::string name;
  std::optional<ApiToken> api_token;
  std::optional<FencingToken> token = {};
};

using AdminCommand =
    std::variant<GetStatusCommand, FinalizeUpgradeCommand, LoadPolicyCommand, SetSettingsCommand,
                 RemoveCardsCommand, ResumeCardsCommand, SetWeightCommand, WaitUntilBalancedCommand,
                 AllocateCardIdsCommand, ReadBarrierCommand, SetCapacityCommand,
                 SetFailureDomainCommand, SetApiTokenCommand, SetExporterCommand>;

/// Chosen by the caller, and unique among its unfinished commands.
using AdminCommandId = std::uint64_t;

struct MemberStatus {
  Member member;
  /// "active", "joining", "draining", "drained", "suspected" or "dead". An embedded card whose
  /// application is not polling is "silent".
  std::string state;
  /// Why it is suspected or dead.
  std::string failure_reason;
  /// Not empty if it answers, but packets keep waiting for it.
  std::string slowness_reason;
  RingVersion ring_version = 0;
  bool is_leader = false;
  /// False if it did not answer the poll. `statistics` is then that of its last heartbeat, with
  /// record counts of 0 if it is suspected or dead.
  bool is_fresh = false;
  CardStatistics statistics;

  /// Returns 0 if there is no such gauge.
  std::uint64_t get_gauge(const std::string& name) const {
    return statistics.gauges.contains(name) ? statistics.gauges.at(name) : 0;
  }
};

struct HotConnection {
  CardId card_id = 0;
  PartitionLoad load;
  /// Of all packets of the cluster.
  double packet_fraction = 0;
};

struct ClusterStatus {
  RingVersion ring_version = 0;
  RingVersion policy_version = 0;
  ProtocolVersion protocol_version = 0;
  bool is_rebalancing = false;
  /// False if a candidate answers.
  bool has_leader = true;
  bool is_store_available = true;
  /// Why the store is unavailable, or soon will be. Empty for a healthy one.
  std::string store_problem;
  /// One sentence for each etcd member that fails. The daemon adds them.
  std::vector<std::string> store_member_problems;
  /// The URL of each etcd member. Empty for SQLite. The daemon adds them.
  std::vector<std::string> store_endpoints;
  /// The configured controllers that are not members.
  std::vector<NodeAddress> missing_controllers;
  /// The hosts whose service cards belong to another cluster, and seek this controller.
  std::set<std::string> foreign_hosts;
  /// See StartStatus::wait_reason.
  std::string start_wait_reason;
  /// Some service cards are long silent, but the leader has not failed them over.
  bool has_withheld_failover = false;
  /// See ChunkKeeper::has_lost_chunks().
  bool has_lost_policy_sets = false;
  std::uint64_t connection_count = 0;
  CapacityStatus capacity;
  FlowExporters flow_exporters;
  /// Partitions without a reachable, complete owner. `connection_count` may lack their records.
  std::uint32_t uncounted_partition_count = 0;
  std::uint32_t degraded_partition_count = 0;
  /// The degraded partitions without a complete copy on a reachable card.
  std::uint32_t unreachable_partition_count = 0;
  /// For how long `degraded_partition_count` has not changed.
  Duration repair_idle_duration{};
  std::uint64_t lost_partition_count = 0;
  /// Partitions that are not yet where the planner puts them.
  std::uint32_t moving_partition_count = 0;
  /// Those, and the ones that the current rebalance has moved.
  std::uint32_t rebalance_partition_count = 0;
  /// Partitions with all copies on one host.
  std::uint32_t same_host_partition_count = 0;
  /// Partitions with all copies in one failure domain.
  std::uint32_t same_domain_partition_count = 0;
  /// Connections that are too hot for any placement.
  std::vector<HotConnection> unplaceable_connections;
  /// When the members were asked for their statistics.
  TimePoint poll_time;
  std::int64_t unix_time_ms = 0;
  /// The oldest first.
  std::vector<ClusterEvent> events;
  /// See RuleHitTotals::get_hit_counts(). Up to 10 ms per member older than the other statistics.
  std::vector<std::uint64_t> rule_hit_counts;
  /// The newest incarnation of each card, by card id.
  std::vector<MemberStatus> service_cards;
  std::vector<MemberStatus> interface_cards;
  std::vector<MemberStatus> embedded_cards;
  std::vector<MemberStatus> controllers;

  std::vector<const MemberStatus*> list_members() const {
    std::vector<const MemberStatus*> members;
    for (const auto* list : {&service_cards, &interface_cards, &embedded_cards, &controllers}) {
      for (const MemberStatus& member : *list) {
        members.push_back(&member);
      }
    }
    return members;
  }
};

struct RebalanceSummary {
  /// Records whose owner changed, over all records; the fraction of partitions if there are none.
  double moved_record_fraction = 0;
  std::uint64_t copied_record_count = 0;
  Duration duration{};
};

struct AdminResult {
  enum class Outcome : std::uint8_t {
    kSuccess,
    kRefused,     ///< `error_message` gives the reason.
    kNotLeader,   ///< Repeat the command at `leader_card_id`, or at each other controller.
    kStaleToken,  ///< The command had no effect. Repeat it with a new token.
  };

  AdminCommandId id = 0;
  Outcome outcome = Outcome::kSuccess;
  std::string error_message;
  std::optional<CardId> leader_card_id;
  ClusterStatus status;
  RebalanceSummary rebalance;
  CardId first_card_id = 0;
  /// 0 if the name is not registered.
  ExporterId exporter_id = 0;
};

}  // namespace flowring
