#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <string>

#include "cluster/chunk_cache.h"
#include "cluster/cluster_state.h"
#include "cluster/member_config.h"
#include "controller/admin/admin.h"
#include "controller/failure/process_state.h"
#include "controller/log/store_request.h"
#include "policy/policy_source.h"
#include "wire/state_machine.h"

namespace flowring {

struct ControllerConfig {
  /// `role` is ignored.
  MemberConfig member;

  /// Names one start of the whole cluster, and is the same for all its controllers. A value above
  /// the log's asserts that every earlier process has stopped: the cluster starts again with no
  /// members and no records, and keeps its policy and settings.
  std::uint64_t start_generation = 1;
  /// Withdraws that assertion. The controller continues the log's generation if it hears one of its
  /// members, and starts the cluster again only once every card with a copy is known to have
  /// exited.
  bool rejoins_running_cluster = false;
  /// Returns whether no other host can run the cluster, except those that the store lists. Only
  /// then may an empty store get its first entry, or a table start without any other host.
  std::function<bool()> is_only_host = [] { return true; };
  /// An earlier incarnation called Listener::record_cluster_start() for `start_generation`. A store
  /// without that start has lost it, so the controller waits for a process that has the log.
  bool has_cluster_started = false;
  /// How long to listen for a process that has a log before starting the cluster. It protects a
  /// controller that has lost `has_cluster_started` together with its store.
  Duration start_delay{};
  /// The cluster starts when this many service cards ask to join. At least 2.
  std::uint32_t initial_service_card_count = 3;
  /// The lowest id that AllocateCardIdsCommand returns.
  CardId first_allocated_id = 1;

  // Used only if the store is empty.
  std::uint32_t partition_count = kPartitionCount;
  std::string initial_policy_text;
  Settings initial_settings;

  // Applied once per `start_generation`, over the stored or initial values.
  std::optional<PolicySource> policy_override;
  SettingValues setting_overrides;
  /// See add_start_capacity().
  std::uint64_t capacity = 0;
  bool replaces_capacity = false;

  /// The number of entries between snapshots.
  std::uint32_t snapshot_interval = 1024;
  /// How long GetStatusCommand waits for a silent member.
  Duration status_timeout = std::chrono::milliseconds(300);
  /// A runnable member gets longer to answer a probe: it is late, not paused or cut off.
  ProcessStateReader read_process_state = [](const Member&) { return ProcessState::kUnknown; };
  /// The wall clock, which only dates events.
  std::function<std::int64_t()> read_unix_time_ms = [] { return 0; };
};

/// Something that an operator wants in the log, such as a suspicion with its reason.
struct ControllerEvent {
  enum class Severity : std::uint8_t { kInfo, kWarning, kError };

  Severity severity{};
  std::string message;
};

enum class StartPhase : std::uint8_t {
  kListening,  ///< The controller does not know yet whether the cluster is running.
  kWaiting,    ///< It has heard no running member, and waits for the conditions of a start.
  kStarted,
};

struct StartStatus {
  StartPhase phase{};
  /// The generation that runs, or else the one that the controller would start.
  std::uint64_t generation = 0;
  /// In kWaiting: no earlier table exists, so the controller allocates card ids.
  bool is_stop_proven = false;
  /// What the start waits for, and what would end the wait. Empty if it needs nobody's action.
  std::string wait_reason = {};
};

/// A host's authenticated statement that it runs none of `cards`.
struct ExitStatement {
  /// Empty if unknown.
  std::string sender_ip_address;
  /// The id and pid of each.
  std::set<std::pair<CardId, std::uint32_t>> cards;
};

struct RingPlan;
using PlanResult = std::shared_ptr<const RingPlan>;
/// A run of the ring planner. It owns its input and may run on any thread.
using PlanTask = std::function<PlanResult()>;

/// Decides membership, failover and rebalancing, commits each decision to the metadata store, and
/// then publishes it. Any number of controllers may share a store: the conditional append keeps
/// them safe, and the author of the last entry leads. Not thread-safe.
///
/// Call process_timeouts() after any other method, since it makes the decisions.
class Controller : public StateMachine {
 public:
  /// The controller's output besides messages. No method may call back into the controller.
  class Listener {
   public:
    virtual ~Listener() = default;
    /// Run execute_store_request() and pass its result to handle_store_result(). At most one
    /// kSaveSnapshot, one request for chunks and one other request are outstanding; they may run in
    /// any order.
    virtual void start_store_request(StoreRequest request) = 0;
    /// Run `task`, on another thread than the store's, and pass its result to
    /// handle_plan_result(). At most one is outstanding.
    virtual void start_plan_task(PlanTask task) = 0;
    /// Durably record, outside the store, that `start_generation` has started. Called at most once.
    virtual void record_cluster_start() = 0;
    virtual void handle_admin_result(AdminResult result) = 0;
    virtual void handle_event(const ControllerEvent& event) = 0;
    virtual void handle_api_token_change(const ApiTokens& /*tokens*/) {}
  };

  /// `sink` and `listener` must outlive the controller. The constructor calls neither.
  Controller(const ControllerConfig& config, MessageSink& sink, Listener& listener);
  ~Controller() override;

  void handle_messages(std::span<const InboundMessage> messages, TimePoint now) override;
  void handle_peer_event(const PeerEvent& event, TimePoint now) override;
  TimePoint process_timeouts(TimePoint now) override;

  void handle_store_result(const StoreResult& result, TimePoint now);
  void handle_plan_result(PlanResult result, TimePoint now);

  /// Starts `command`, which ends in one Listener::handle_admin_result() unless it is cancelled.
  /// Only GetStatusCommand has a timeout.
  void submit_admin_command(AdminCommandId id, AdminCommand command, TimePoint now,
                            std::string api_token_name = {});
  /// Forgets a command. What it has committed stays in effect.
  void cancel_admin_command(AdminCommandId id);
  void record_exit_statement(const ExitStatement& statement);

  const ClusterState& get_state() const;
  const ChunkCache& get_chunk_cache() const;
  bool is_leader() const;
  bool is_started() const;
  StartStatus get_start_status(TimePoint now) const;
  /// Returns "" for a healthy metadata store.
  std::string describe_store_problem(TimePoint now) const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace flowring
