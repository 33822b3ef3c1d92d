#include "cli/launcher/launch.h"

#include <fmt/core.h>

#include <algorithm>
#include <csignal>
#include <fstream>
#include <future>
#include <set>
#include <thread>

#include "admin/http_error.h"
#include "admin/status_json.h"
#include "base/session_priority.h"
#include "base/text_file.h"
#include "cli/launcher/card_memory_check.h"
#include "cli/launcher/etcd.h"
#include "cli/launcher/host_drain.h"
#include "cli/launcher/sizing.h"
#include "client/client_config.h"
#include "daemon/process_resources.h"

namespace flowring {
namespace {

using nlohmann::json;
using namespace std::chrono_literals;

constexpr std::size_t kMaxSeedCount = 16;

volatile std::sig_atomic_t is_interrupted = 0;

void set_interrupt_handler(void (*handler)(int)) {
  for (const int signal_number : {SIGINT, SIGTERM}) std::signal(signal_number, handler);
  // SIGHUP stays ignored under nohup(1) and in the supervisor.
  struct sigaction action {};
  ::sigaction(SIGHUP, nullptr, &action);
  if (action.sa_handler != SIG_IGN) std::signal(SIGHUP, handler);
}

std::string read_last_line(const std::filesystem::path& path) {
  std::ifstream input(path);
  std::string last_line;
  for (std::string line; std::getline(input, line);) last_line = line;
  return last_line;
}

ClientConfig make_client_config(const ClusterDirectory& directory, const HostState& state,
                                const json& members) {
  ClientConfig config;
  config.host = state.address.host;
  config.ip_address = state.address.ip_address;
  config.uses_shared_memory = state.transport == "auto";
  config.mtu = state.mtu;
  config.relay_port = state.relay_port;
  config.relay_count = state.relay_count;
  config.client_cpus = state.cpu_layout.client_cpus;
  std::vector<NodeAddress>& seeds = config.interface_cards;
  for (const DaemonConfig& daemon : directory.load_daemon_configs()) {
    if (daemon.role == MemberRole::kInterfaceCard) seeds.push_back(daemon.address);
  }
  for (const json& member : members) {
    const auto address = member.get<NodeAddress>();
    if (member.at("role").get<std::string>() == to_string(MemberRole::kInterfaceCard) &&
        std::find(seeds.begin(), seeds.end(), address) == seeds.end()) {
      seeds.push_back(address);
    }
  }
  seeds.resize(std::min(seeds.size(), kMaxSeedCount));
  return config;
}

bool is_host_up(const ClusterDirectory& directory) {
  return std::filesystem::exists(directory.get_path() / kClientConfigFileName) ||
         !directory.list_process_names().empty();
}

bool is_saved(const ClusterDirectory& directory, const ClientConfig& config) {
  try {
    return load_client_config(directory.get_path()) == config;
  } catch (const std::runtime_error&) {
    return false;  // It names no interface card yet.
  }
}

}  // namespace

std::vector<std::string> list_auxiliary_process_names(const HostState& state) {
  std::vector<std::string> names;
  if (state.is_supervised) names = {kSupervisorProcessName, kGuardProcessName};
  for (const std::size_t index : list_local_etcd_members(state)) {
    names.push_back(get_etcd_process_name(index));
  }
  for (std::uint32_t index = 0; index < count_local_relays(state); ++index) {
    names.push_back(get_relay_process_name(state, index));
  }
  return names;
}

Launch::Launch(const ClusterDirectory& directory, const HostState& state, std::uint32_t timeout_s)
    : directory_(directory),
      state_(state),
      timeout_s_(timeout_s),
      registration_(directory.register_launch()),
      ports_(state.address.ip_address, state.address.port),
      was_host_up_(is_host_up(directory)) {
  raise_open_file_limit();
  std::signal(SIGPIPE, SIG_IGN);
  set_interrupt_handler([](int /*signal_number*/) { is_interrupted = 1; });
}

Launch::~Launch() {
  try {
    if (!is_committed_) roll_back();
  } catch (const std::exception& error) {
    std::fprintf(stderr, "flowring: cannot stop the started processes: %s\n", error.what());
  }
  set_interrupt_handler(SIG_DFL);
}

std::vector<std::string> Launch::list_own_names() const {
  std::vector<std::string> names;
  for (const auto& [name, process] : processes_) {
    if (read_pid_file(directory_.get_pid_path(name)).pid == process.pid) names.push_back(name);
  }
  return names;
}

void Launch::roll_back() {
  for (const auto& [name, process] : processes_) send_signal({process}, SIGCONT);
  const std::vector<std::string> names = list_own_names();
  std::erase_if(started_daemons_, [&](const DaemonConfig& daemon) {
    return std::ranges::count(names, get_process_name(daemon)) == 0;
  });
  try {
    drain_local_cards(directory_, state_, started_daemons_);
  } catch (const std::exception&) {
    // The host stays in the cluster, so its commands and its supervisor must work.
    if (!std::filesystem::exists(directory_.get_path() / kClientConfigFileName)) {
      update_client_config(directory_, state_, json::array());
    }
    for (const char* name : {kSupervisorProcessName, kGuardProcessName}) {
      if (state_.is_supervised && !directory_.is_process_running(name)) restart_process(name);
    }
    throw;
  }
  directory_.remove_processes(list_own_names());
}

DaemonConfig Launch::make_config(MemberRole role, CardId id) const {
  DaemonConfig config;
  config.role = role;
  config.id = id;
  config.address = state_.address;
  config.failure_domain = state_.failure_domain;
  config.key_file = "../cluster.key";
  config.transport = state_.transport;
  config.mtu = state_.mtu;
  config.relay_port = state_.relay_port;
  config.relay_count = state_.relay_count;
  config.controllers = state_.controllers;
  config.record_limit = state_.record_limit;
  config.min_start_settings = join_conditions_.min_start_settings;
  config.cluster_id = join_conditions_.cluster_id;
  config.expected_generation = join_conditions_.expected_generation;
  config.background_cpus = choose_background_cpus(state_.cpu_layout, role);
  if (state_.is_supervised) {
    for (const char* name : {kSupervisorProcessName, kGuardProcessName}) {
      config.supervisor_pid_files.push_back(directory_.get_pid_path(name).filename());
    }
  }
  return config;
}

void Launch::start_daemon(const DaemonConfig& config) {
  check_host_is_up();
  if (directory_.is_process_running(get_process_name(config))) {
    throw std::runtime_error(fmt::format("cannot start {}: a process of that name is running",
                                         get_process_name(config)));
  }
  write_text_file(directory_.get_config_path(get_process_name(config)),
                  format_daemon_config(config));
  restart_daemon(config);
}

void Launch::remove_process(const std::string& name) {
  if (const auto config = directory_.find_daemon_config(name)) daemon_pids_.erase(config->id);
  directory_.remove_processes({name});
  processes_.erase(name);
}

void Launch::start_cards(CardCounts counts, CardId first_id, double weight) {
  std::vector<DaemonConfig> cards;
  for (std::uint32_t index = 0; index < counts.get_total(); ++index) {
    const MemberRole role =
        index < counts.service ? MemberRole::kServiceCard : MemberRole::kInterfaceCard;
    DaemonConfig& card = cards.emplace_back(make_config(role, first_id + index));
    card.address.port = 0;
    card.weight = weight;
    card.record_limit = scale_record_limit(state_.record_limit, weight);
  }
  start_cards(std::move(cards));
}

void Launch::start_cards(std::vector<DaemonConfig> cards) {
  const std::vector<DaemonConfig> existing_daemons = directory_.load_daemon_configs();
  check_host_memory(directory_, state_, cards, existing_daemons);
  // A crashed daemon keeps its port for its restart.
  for (const DaemonConfig& daemon : existing_daemons) ports_.lock_port(daemon.address.port);
  for (std::uint32_t index = 0; index < count_local_relays(state_); ++index) {
    ports_.lock_port(get_relay_address(state_, index).port);
  }
  for (const std::size_t index : list_local_etcd_members(state_)) {
    ports_.lock_port(state_.etcd_members[index].client_port);
    ports_.lock_port(state_.etcd_members[index].peer_port);
  }
  if (state_.address.port == 0 && !existing_daemons.empty()) {
    ports_.continue_after(existing_daemons.front().address.port);
  }
  for (const DaemonConfig& card : cards) ports_.lock_port(card.address.port);
  for (DaemonConfig& card : cards) {
    if (card.address.port == 0) card.address.port = ports_.allocate_port();
    for (const DaemonConfig& daemon : existing_daemons) {  // For `card add`.
      if (card.cluster_id.empty()) card.cluster_id = daemon.cluster_id;
    }
  }
  assign_cpus(state_.cpu_layout, existing_daemons, cards);
  fork_server_ = std::make_unique<ForkServer>();
  for (const DaemonConfig& card : cards) start_daemon(card);
  fork_server_.reset();
}

void Launch::restart_process(const std::string& name) {
  check_host_is_up();
  if (std::optional<DaemonConfig> config = directory_.find_daemon_config(name)) {
    config->is_restart = true;
    restart_daemon(*config);
  } else if (const std::optional<std::uint32_t> index = find_relay_index(name)) {
    restart_relay(*index);
  } else if (name == kSupervisorProcessName || name == kGuardProcessName ||
             name == kStarterProcessName) {
    // They stay in the cards' session, because the cards that they start inherit it.
    start_subcommand(name, {name, "--directory", directory_.get_path()}, false);
  } else {
    for (const std::size_t member_index : list_local_etcd_members(state_)) {
      if (name == get_etcd_process_name(member_index)) restart_etcd_member(member_index);
    }
  }
}

void Launch::adopt_daemon(const DaemonConfig& config) {
  const std::string name = get_process_name(config);
  processes_[name] = read_pid_file(directory_.get_pid_path(name));
  daemon_pids_[config.id] = processes_.at(name).pid;
}

void Launch::restart_daemon(const DaemonConfig& config) {
  const std::string name = get_process_name(config);
  ports_.lock_port(config.address.port);
  std::vector<std::string> arguments = {get_daemon_command(config.role), "--config",
                                        directory_.get_config_path(name)};
  if (config.is_restart) arguments.emplace_back("--restart");
  // A session is a scheduling group. sched_yield() passes a core only within one, but a group that
  // runs on many cores has little weight on each, against any other process.
  start_subcommand(name, std::move(arguments),
                   config.dedicated_cpu || config.role == MemberRole::kController);
  daemon_pids_[config.id] = processes_.at(name).pid;
  std::erase_if(started_daemons_,
                [&](const DaemonConfig& daemon) { return get_process_name(daemon) == name; });
  started_daemons_.push_back(config);
  if (config.role == MemberRole::kController) raise_session_priority(processes_.at(name).pid);
}

void Launch::restart_etcd_member(std::size_t member_index) {
  ports_.lock_port(state_.etcd_members.at(member_index).client_port);
  ports_.lock_port(state_.etcd_members.at(member_index).peer_port);
  const std::string name = get_etcd_process_name(member_index);
  // Members that share a directory are restored together, and so agree.
  if (list_local_etcd_members(state_).size() == 1) {
    if (is_etcd_data_copy(directory_, member_index)) {
      throw std::runtime_error(fmt::format(
          "the data of {} is a copy: run `flowring down`, and this host's `up` or `join`", name));
    }
    mark_etcd_data_as_original(directory_, member_index);
  }
  // The operator may have copied a new key file to this host.
  write_tls_files(directory_.get_key_path(), state_.address.ip_address, directory_.get_tls_files());
  // Read before the start, so that a concurrent change causes another restart.
  const std::string authority_text = read_text_file(directory_.get_tls_files().authority);
  // A process inherits the CPUs of the thread that starts it.
  std::async(std::launch::async, [&] {
    const std::vector<int> cpus =
        choose_background_cpus(state_.cpu_layout, MemberRole::kController);
    if (!cpus.empty()) set_thread_cpus(cpus);
    replace_process(name, "etcd", make_etcd_arguments(directory_, state_, member_index), true);
  }).get();
  directory_.get_tls_files().record_reader(name, authority_text);
  raise_session_priority(processes_.at(name).pid);
}

void Launch::start_relays() {
  for (std::uint32_t index = 0; index < count_local_relays(state_); ++index) restart_relay(index);
  wait_until_relays_listen();
}

void Launch::wait_until_relays_listen() const {
  const ClusterKey key = load_identity_key(directory_.get_key_path());
  for (std::uint32_t index = 0; index < count_local_relays(state_); ++index) {
    const std::string name = get_relay_process_name(state_, index);
    if (!processes_.contains(name)) continue;
    wait_until(name + " listens", [&] { return is_relay_listening(key, state_, index); });
  }
}

void Launch::restart_relay(std::uint32_t relay_index) {
  ports_.lock_port(get_relay_address(state_, relay_index).port);
  // In a session of its own, a polling relay's sched_yield() would not pass the core to a card. See
  // journal/decisions/host-path.md.
  start_subcommand(
      get_relay_process_name(state_, relay_index),
      {"relay", "--address", state_.address.ip_address, "--port", std::to_string(state_.relay_port),
       "--count", std::to_string(state_.relay_count), "--index", std::to_string(relay_index),
       "--mtu", std::to_string(state_.mtu), "--datagram-rate",
       std::to_string(state_.relay_datagram_rate), "--key-file", directory_.get_key_path()},
      /*has_own_session=*/false);
}

// The link still names this executable after an upgrade has replaced its file, so the supervisor
// never starts a release that the running processes would refuse.
void Launch::start_subcommand(const std::string& name, std::vector<std::string> arguments,
                              bool has_own_session) {
  constexpr const char* kExecutableLink = "/proc/self/exe";
  arguments.insert(arguments.begin(), std::filesystem::read_symlink(kExecutableLink));
  replace_process(name, kExecutableLink, std::move(arguments), has_own_session);
}

void Launch::replace_process(const std::string& name, const std::string& program,
                             std::vector<std::string> arguments, bool has_own_session) {
  stop_processes({read_pid_file(directory_.get_pid_path(name))});
  processes_[name] =
      start_process({program, std::move(arguments), directory_.get_log_path(name),
                     directory_.get_pid_path(name), has_own_session, fork_server_.get()});
}

void Launch::check_host_is_up() const {
  if ((was_host_up_ || is_committed_) && !is_host_up(directory_)) {
    throw std::runtime_error("`down` has stopped the processes of this host");
  }
}

bool Launch::has_exited(const std::string& name) const { return !is_running(processes_.at(name)); }

void Launch::check_processes() const {
  if (is_interrupted != 0) throw std::runtime_error("interrupted by a signal");
  check_host_is_up();
  for (const auto& [name, process] : processes_) {
    if (!is_running(process)) {
      const std::filesystem::path log_path = directory_.get_log_path(name);
      const std::string message = fmt::format("{} exited; {} ends with: {}", name,
                                              log_path.string(), read_last_line(log_path));
      if (name.starts_with("etcd")) throw EtcdExitError(message);
      throw ProcessExitError(message);
    }
  }
}

void Launch::wait_until(const std::string& description, const std::function<bool()>& condition,
                        std::uint32_t max_timeout_s) const {
  wait_until([&] { return description; }, condition, max_timeout_s);
}

void Launch::wait_until(const std::function<std::string()>& describe,
                        const std::function<bool()>& condition, std::uint32_t max_timeout_s) const {
  const std::uint32_t timeout_s = std::min(timeout_s_, max_timeout_s);
  const TimePoint start_time = Clock::now();
  std::string last_error;
  while (Clock::now() - start_time < std::chrono::seconds(timeout_s)) {
    check_processes();
    try {
      if (condition()) return;
      last_error.clear();
    } catch (const HttpError& error) {
      if (error.get_status() != kHttpUnavailable) throw;
      last_error = fmt::format(": {}", error.what());
    }
    std::this_thread::sleep_for(std::clamp<Duration>((Clock::now() - start_time) / 10, 5ms, 250ms));
  }
  throw WaitTimeoutError(
      fmt::format("timed out after {} s waiting until {}{}", timeout_s, describe(), last_error));
}

json Launch::fetch_members(AdminClient& client) const {
  json members;
  wait_until("a controller lists the members", [&] {
    members = client.call_any_controller("/v1/members");
    return true;
  });
  return members;
}

void Launch::wait_until_joined(AdminClient& client) {
  wait_until("every started process has joined the cluster", [&] {
    std::map<CardId, pid_t> missing_pids = daemon_pids_;
    for (const json& member : client.list_host_members(state_.address.host)) {
      const auto daemon = missing_pids.find(member.at("id").get<CardId>());
      if (daemon != missing_pids.end() && member.at("pid") == daemon->second)
        missing_pids.erase(daemon);
    }
    return missing_pids.empty();
  });
  commit();
}

json Launch::wait_until_serving(AdminClient& client) {
  wait_until_joined(client);
  set_interrupt_handler(SIG_DFL);  // Nothing is left to start or to undo.
  json ids = json::array();
  for (const auto& [id, pid] : daemon_pids_) ids.push_back(id);
  json summary;
  const TimePoint start_time = Clock::now();
  wait_until("rebalancing has ended", [&] {
    try {
      summary = client.call_any_controller("/v1/cards/wait", json{{"ids", ids}}.dump());
    } catch (const HttpError& error) {
      if (error.get_status() != kHttpTimeout) throw;
      client.report_wait(start_time);
    }
    return !summary.is_null();
  });
  return summary;
}

json find_member(const json& members, CardId id) {
  const auto member = std::find_if(members.rbegin(), members.rend(),
                                   [&](const json& other) { return other.at("id") == id; });
  return member != members.rend() ? *member : json::object();
}

bool has_removal_record(const json& membership, const DaemonConfig& card) {
  // A controller of an earlier release has no such list.
  return membership.contains("removed_cards") &&
         std::ranges::any_of(membership.at("removed_cards"), [&](const json& removed) {
           return removed.at("id") == card.id && removed.at("host") == card.address.host;
         });
}

bool is_card_removed(const json& membership, const DaemonConfig& card) {
  if (has_removal_record(membership, card)) return true;
  const json member = find_member(membership.at("members"), card.id);
  if (member.empty()) return membership.at("removed_ids").get<std::set<CardId>>().contains(card.id);
  // A later start of the cluster may have given the id to another card. The operator may have
  // edited the rest of the address.
  return member.at("leaving").get<bool>() || member.at("host") != card.address.host ||
         member.at("role").get<std::string>() != to_string(card.role);
}

void update_client_config(const ClusterDirectory& directory, const HostState& state,
                          const json& members) {
  save_client_config(directory.get_path(), make_client_config(directory, state, members));
  directory.sync_directories();
}

void refresh_client_config(const ClusterDirectory& directory) {
  try {
    for (const std::string& name : directory.list_process_names()) {
      if (name.starts_with(get_daemon_command(MemberRole::kInterfaceCard)) &&
          directory.is_process_running(name)) {
        return;
      }
    }
    const HostState state = directory.load_host_state();
    const json members = directory.connect().call_any_controller("/v1/members", {}, 1s);
    const ClientConfig config = make_client_config(directory, state, members);
    if (members.empty() || config.interface_cards.empty() || is_saved(directory, config)) return;
    const FileDescriptor lock = directory.acquire_lock();
    if (std::filesystem::exists(directory.get_path() /
                                kClientConfigFileName)) {  // Not after `down`.
      update_client_config(directory, state, members);
    }
  } catch (const std::exception&) {
    // A client needs no controller, and reports it if the saved addresses do not work.
  }
}

}  // namespace flowring
