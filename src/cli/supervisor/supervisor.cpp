#include "cli/supervisor/supervisor.h"

#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/wait.h>

#include <csignal>
#include <thread>

#include "admin/http_error.h"
#include "cli/launcher/key_sync.h"
#include "cli/launcher/launch.h"
#include "cli/supervisor/hang_watchdog.h"
#include "cli/supervisor/restart_backoff.h"
#include "daemon/daemon_runtime.h"
#include "daemon/process_resources.h"

namespace flowring {
namespace {

using namespace std::chrono_literals;

/// How soon a process that a command has added is supervised.
constexpr Duration kScanInterval = 1s;
/// No packet waits for a card's restart, so it leaves the CPUs to the failover at first.
constexpr Duration kMinCardRestartDelay = 1s;
constexpr auto kMemberQueryTimeout = 1s;

bool has_role(const std::string& process_name, MemberRole role) {
  return process_name.starts_with(get_daemon_command(role));
}

bool is_card(const std::string& process_name) {
  return has_role(process_name, MemberRole::kServiceCard) ||
         has_role(process_name, MemberRole::kInterfaceCard);
}

class Supervisor {
 public:
  Supervisor(const ClusterDirectory& directory, std::string own_name)
      : directory_(directory),
        own_name_(std::move(own_name)),
        state_(directory.load_host_state()),
        client_(directory.connect()) {}

  void run_until_replaced() {
    while (read_pid_file(directory_.get_pid_path(own_name_)).pid == ::getpid()) {
      if (Clock::now() >= scan_time_) scan_directory();
      restart_due_processes();
      wait_for_exits();
    }
  }

 private:
  struct Process {
    explicit Process(const std::string& name) : backoff(is_card(name)) {}

    /// Open while it runs.
    FileDescriptor exit_descriptor;
    TimePoint start_time;
    TimePoint restart_time = TimePoint::max();
    RestartBackoff backoff;
    std::jthread watchdog;
  };

  void scan_directory() {
    scan_time_ = Clock::now() + kScanInterval;
    const std::vector<std::string> names = own_name_ == kGuardProcessName
                                               ? std::vector<std::string>{kSupervisorProcessName}
                                               : directory_.list_process_names();
    std::erase_if(processes_,
                  [&](const auto& item) { return !std::ranges::binary_search(names, item.first); });
    for (const std::string& name : names) {
      if (name == own_name_ || processes_.contains(name)) continue;
      Process& process = processes_.try_emplace(name, name).first->second;
      if (!attach_process(name, process)) schedule_restart(name, process);
      if (has_role(name, MemberRole::kController) || find_relay_index(name)) {
        process.watchdog = std::jthread(watch_for_hangs, std::cref(directory_), name);
      }
    }
  }

  /// Returns false unless the pid file names a running process.
  bool attach_process(const std::string& name, Process& process) const {
    process.start_time = Clock::now();
    process.restart_time = TimePoint::max();
    process.exit_descriptor = open_exit_descriptor(read_pid_file(directory_.get_pid_path(name)));
    return process.exit_descriptor.is_open();
  }

  static void schedule_restart(const std::string& name, Process& process) {
    const Duration delay = process.backoff.take_delay(Clock::now() - process.start_time);
    process.restart_time = Clock::now() + delay + (is_card(name) ? kMinCardRestartDelay : 0s);
    process.exit_descriptor = {};
  }

  void restart_due_processes() {
    const TimePoint now = Clock::now();
    std::vector<std::string> card_names;
    for (const auto& [name, process] : processes_) {
      if (process.restart_time > now) continue;
      if (is_card(name)) {
        card_names.push_back(name);
      } else {
        restart_process(name, {});
      }
    }
    if (card_names.empty()) return;
    const nlohmann::json membership = query_membership();
    const bool allows_restart = !membership.is_null() && !directory_.are_card_restarts_suspended();
    for (const std::string& name : card_names) {
      if (!allows_restart) {
        processes_.at(name).restart_time = Clock::now() + kMinCardRestartDelay;
      } else {
        restart_process(name, membership);
      }
    }
  }

  /// Returns null while no controller knows the members. No card could join then.
  nlohmann::json query_membership() {
    try {
      nlohmann::json membership =
          client_.call_any_controller("/v1/membership", {}, kMemberQueryTimeout);
      return membership.at("ring_version") == 0 ? nlohmann::json() : membership;
    } catch (const HttpError&) {
      return {};
    }
  }

  void restart_process(const std::string& name, const nlohmann::json& membership) {
    Process& process = processes_.at(name);
    try {
      const FileDescriptor lock = directory_.acquire_lock();
      if (attach_process(name, process)) {
        process.backoff.reset_delay();  // A command has replaced it.
        return;
      }
      if (!is_removed(name, membership)) {
        Launch launch(directory_, state_);
        launch.commit();
        launch.restart_process(name);
        spdlog::warn("restarted {}, which had exited", name);
        if (attach_process(name, process)) return;
      }
    } catch (const std::exception& error) {
      spdlog::error("cannot restart {}: {}", name, error.what());
    }
    schedule_restart(name, process);
  }

  bool is_removed(const std::string& name, const nlohmann::json& membership) const {
    return !std::filesystem::exists(directory_.get_pid_path(name)) ||
           (is_card(name) &&
            is_card_removed(membership, directory_.find_daemon_config(name).value()));
  }

  void wait_for_exits() {
    TimePoint deadline = scan_time_;
    std::vector<pollfd> requests;
    for (const auto& [name, process] : processes_) {
      deadline = std::min(deadline, process.restart_time);
      requests.push_back({process.exit_descriptor.get(), POLLIN, 0});
    }
    const auto timeout = std::chrono::ceil<std::chrono::milliseconds>(deadline - Clock::now());
    ::poll(requests.data(), requests.size(), static_cast<int>(std::max(timeout, 0ms).count()));
    auto request = requests.begin();
    for (auto& [name, process] : processes_) {
      if ((request++)->revents != 0) schedule_restart(name, process);
    }
    while (::waitpid(-1, nullptr, WNOHANG) > 0) {
    }
  }

  const ClusterDirectory& directory_;
  const std::string own_name_;
  const HostState state_;
  AdminClient client_;
  std::map<std::string, Process> processes_;
  TimePoint scan_time_;
};

}  // namespace

void run_supervisor(const ClusterDirectory& directory, const std::string& own_name) {
  std::signal(SIGHUP, SIG_IGN);
  raise_open_file_limit();
  start_logging({});
  // The process that starts this one holds the lock until it has written the pid file.
  std::ignore = directory.acquire_lock();
  // On its own thread, because it may wait for a controller that needs a restart.
  const std::jthread refresher([&](const std::stop_token& stop_token) {
    while (own_name == kSupervisorProcessName && !stop_token.stop_requested()) {
      refresh_client_config(directory);
      std::this_thread::sleep_for(kScanInterval);
    }
  });
  std::jthread key_follower;
  if (own_name == kSupervisorProcessName) {
    key_follower = std::jthread(follow_key_rotations, std::cref(directory), directory.connect());
  }
  Supervisor(directory, own_name).run_until_replaced();
}

}  // namespace flowring
