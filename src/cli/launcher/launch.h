#pragma once

#include <functional>
#include <map>
#include <stdexcept>
#include <string>
#include <vector>

#include "cli/launcher/cluster_directory.h"
#include "cli/launcher/fork_server.h"
#include "cli/launcher/network.h"
#include "cli/launcher/relays.h"

namespace flowring {

inline constexpr std::uint32_t kDefaultLaunchTimeoutSeconds = 300;
inline constexpr const char* kSupervisorProcessName = "supervisor";
/// Restarts only the supervisor.
inline constexpr const char* kGuardProcessName = "supervisor-guard";
/// Runs while the directory has a PendingStart that no command waits for.
inline constexpr const char* kStarterProcessName = "starter";

/// Returns the processes of a host that are neither cards nor controllers.
std::vector<std::string> list_auxiliary_process_names(const HostState& state);

/// A process of a Launch has exited.
class ProcessExitError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// An etcd member of a Launch has exited.
class EtcdExitError : public ProcessExitError {
 public:
  using ProcessExitError::ProcessExitError;
};

/// A wait of a Launch has reached its timeout.
class WaitTimeoutError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// The keys of a card's configuration that concern only its join request.
struct JoinConditions {
  SettingValues min_start_settings = {};
  std::string cluster_id = {};
  std::uint64_t expected_generation = 0;
};

/// Starts processes on this host and waits for them to serve. Unless commit() is called, the
/// destructor drains and removes them again, or keeps them all if that would lose records. While it
/// exists, SIGINT, SIGTERM and SIGHUP make the waits throw. Methods throw std::runtime_error.
class Launch {
 public:
  /// `directory` and `state` must outlive the launch.
  Launch(const ClusterDirectory& directory, const HostState& state,
         std::uint32_t timeout_s = kDefaultLaunchTimeoutSeconds);
  ~Launch();

  PortAllocator& get_ports() { return ports_; }

  /// Applies to the cards that are configured afterwards.
  void set_join_conditions(JoinConditions conditions) { join_conditions_ = std::move(conditions); }

  /// Returns a configuration with this host's values, but no port or CPU.
  DaemonConfig make_config(MemberRole role, CardId id) const;

  void start_daemon(const DaemonConfig& config);
  /// Starts the service cards and then the interface cards, with ids from `first_id`.
  void start_cards(CardCounts counts, CardId first_id, double weight);
  /// Starts `cards`, which are results of make_config(). A card with port 0 gets a free one.
  void start_cards(std::vector<DaemonConfig> cards);
  /// Stops a process that this launch has started, and deletes its files.
  void remove_process(const std::string& name);
  /// Starts the relays, if the host has any, and waits until they listen.
  void start_relays();
  /// Replaces the process `name`, if it is running, with a new one. The caller holds the lock.
  void restart_process(const std::string& name);
  /// Makes the waits cover a running daemon that the supervisor has started.
  void adopt_daemon(const DaemonConfig& config);

  /// `name` is a process that this launch has started.
  bool has_exited(const std::string& name) const;
  /// Throws if `down` has stopped the host that this launch was to change.
  void check_host_is_up() const;

  /// Polls `condition`, which may throw while no controller answers. Throws if a process exits.
  void wait_until(const std::string& description, const std::function<bool()>& condition,
                  std::uint32_t max_timeout_s = UINT32_MAX) const;
  /// As above, with a description that is known only at the timeout.
  void wait_until(const std::function<std::string()>& describe,
                  const std::function<bool()>& condition,
                  std::uint32_t max_timeout_s = UINT32_MAX) const;
  void wait_until_relays_listen() const;
  /// Returns /v1/members of the first controller that answers.
  nlohmann::json fetch_members(AdminClient& client) const;
  /// Waits until the daemons are members, and commits.
  void wait_until_joined(AdminClient& client);
  /// Waits until the daemons are members and rebalancing has ended. Returns its summary.
  nlohmann::json wait_until_serving(AdminClient& client);

  void commit() { is_committed_ = true; }
  bool is_committed() const { return is_committed_; }

 private:
  /// Omits the names that `down` and another `up` have given to different processes meanwhile.
  std::vector<std::string> list_own_names() const;
  void roll_back();
  void restart_daemon(const DaemonConfig& config);
  void restart_etcd_member(std::size_t member_index);
  void restart_relay(std::uint32_t relay_index);
  void start_subcommand(const std::string& name, std::vector<std::string> arguments,
                        bool has_own_session);
  void replace_process(const std::string& name, const std::string& program,
                       std::vector<std::string> arguments, bool has_own_session);
  void check_processes() const;

  const ClusterDirectory& directory_;
  const HostState& state_;
  std::uint32_t timeout_s_;
  /// Outlives `ports_`.
  FileDescriptor registration_;
  PortAllocator ports_;
  JoinConditions join_conditions_;
  std::map<std::string, ProcessHandle> processes_;
  std::map<CardId, pid_t> daemon_pids_;
  std::vector<DaemonConfig> started_daemons_;
  /// Only during start_cards().
  std::unique_ptr<ForkServer> fork_server_;
  bool was_host_up_;
  bool is_committed_ = false;
};

/// Returns the newest incarnation of card `id` in `members` (/v1/members), or an empty object.
nlohmann::json find_member(const nlohmann::json& members, CardId id);

/// Returns whether an operator has removed `card`, even if a later start has given its id to
/// another host. `membership` is /v1/membership.
bool has_removal_record(const nlohmann::json& membership, const DaemonConfig& card);

/// A card that another host's command removed has exited, but still has its files. `membership` is
/// /v1/membership.
bool is_card_removed(const nlohmann::json& membership, const DaemonConfig& card);

/// Writes client.toml with this host's interface cards, then those of `members` (/v1/members).
/// Then syncs the directory, since this follows every change of its processes.
void update_client_config(const ClusterDirectory& directory, const HostState& state,
                          const nlohmann::json& members);

/// Updates client.toml, if possible, on a host without a running interface card. Such a host
/// depends on cards that other hosts' commands add and remove. Takes the lock, and never throws.
void refresh_client_config(const ClusterDirectory& directory);

}  // namespace flowring
