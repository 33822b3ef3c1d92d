#include "cli/launcher/cluster_directory.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <algorithm>
#include <set>
#include <thread>

#include "admin/status_json.h"
#include "base/text_file.h"
#include "cli/launcher/pid_namespace_lock.h"
#include "client/client_config.h"

namespace flowring {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(CpuLayout, service_cpus, interface_cpus,
                                                client_cpus, spare_cpus, shared_cpus, uses_all_cpus)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(EtcdMember, ip_address, client_port, peer_port)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(HostState, address, failure_domain, transport, mtu, relay_port,
                                   relay_datagram_rate, cpu_layout, record_limit, start_generation,
                                   controllers, uses_etcd, etcd_members, wire_version,
                                   is_supervised, relay_count, runs_relays, previously_used_etcd,
                                   stopped_host, is_initialized)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(CardCounts, service, interface)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PendingStart, counts, weight, min_timeouts, is_join, transport,
                                   mtu)

namespace {

namespace fs = std::filesystem;

constexpr std::string_view kHostStateFileName = "host.json";
/// Replaces the host state where a service manager runs the daemons.
constexpr std::string_view kControllerConfigFileName = "controller.toml";
constexpr std::string_view kProcessDirectoryName = "processes";
constexpr std::string_view kLogDirectoryName = "logs";
constexpr std::string_view kPendingStartPath = "processes/pending-start.json";

}  // namespace

std::string get_process_name(const DaemonConfig& config) {
  return fmt::format("{}-{}", get_daemon_command(config.role), config.id);
}

CardCounts count_cards(const std::vector<DaemonConfig>& daemons) {
  const auto count_role = [&](MemberRole role) {
    return static_cast<std::uint32_t>(std::ranges::count(daemons, role, &DaemonConfig::role));
  };
  return {count_role(MemberRole::kServiceCard), count_role(MemberRole::kInterfaceCard)};
}

ClusterDirectory::ClusterDirectory(const fs::path& path) : path_(fs::absolute(path)) {}

fs::path ClusterDirectory::get_config_path(const std::string& process_name) const {
  return path_ / kProcessDirectoryName / (process_name + ".toml");
}

fs::path ClusterDirectory::get_log_path(const std::string& process_name) const {
  return path_ / kLogDirectoryName / (process_name + ".log");
}

fs::path ClusterDirectory::get_pid_path(const std::string& process_name) const {
  return path_ / kProcessDirectoryName / (process_name + ".pid");
}

LocalMarker ClusterDirectory::get_original_marker() const {
  return {path_ / "original", load_identity_key(get_key_path())};
}

void ClusterDirectory::create_directories() const {
  fs::create_directories(path_);
  struct stat status {};
  check_system_call(::stat(path_.c_str(), &status), path_.native());
  // A directory that already holds other files keeps its mode.
  const bool is_empty = fs::is_empty(path_);
  if (status.st_uid != ::geteuid() || (!is_empty && (status.st_mode & S_IWOTH) != 0)) {
    throw std::runtime_error(fmt::format(
        "directory={} must belong to this user and not be writable by everyone", path_.string()));
  }
  if (is_empty) fs::permissions(path_, fs::perms::owner_all);
  for (const fs::path& subdirectory : {path_ / kProcessDirectoryName, path_ / kLogDirectoryName}) {
    if (fs::create_directory(subdirectory)) fs::permissions(subdirectory, fs::perms::owner_all);
  }
}

fs::path ClusterDirectory::create_abandoned_store_directory() const {
  const auto unix_time_ms =
      std::chrono::system_clock::now().time_since_epoch() / std::chrono::milliseconds(1);
  fs::path path = path_ / fmt::format("abandoned-store-{}", unix_time_ms);
  fs::create_directory(path);
  return path;
}

void ClusterDirectory::check_owner() const {
  if (!has_host_state()) return;
  struct stat status {};
  check_system_call(::stat(path_.c_str(), &status), path_.native());
  if (status.st_uid != ::geteuid()) {
    throw std::runtime_error(
        fmt::format("directory={} belongs to uid={}: run this command as that user, not as uid={}",
                    path_.string(), status.st_uid, ::geteuid()));
  }
  check_pid_namespace(path_ / kProcessDirectoryName);
}

FileDescriptor ClusterDirectory::acquire_lock() const {
  check_owner();
  ::umask(S_IRWXG | S_IRWXO);
  const std::string operation = "cannot lock directory=" + path_.string();
  FileDescriptor lock(check_system_call(::open(path_.c_str(), O_RDONLY | O_CLOEXEC), operation));
  check_system_call(::flock(lock.get(), LOCK_EX), operation);
  check_pid_namespace(path_ / kProcessDirectoryName);  // The previous holder may have run `up`.
  return lock;
}

FileDescriptor ClusterDirectory::suspend_card_restarts() const {
  const fs::path path = path_ / kProcessDirectoryName;
  const std::string operation = "cannot lock directory=" + path.string();
  FileDescriptor lock(check_system_call(::open(path.c_str(), O_RDONLY | O_CLOEXEC), operation));
  check_system_call(::flock(lock.get(), LOCK_SH), operation);
  return lock;
}

bool ClusterDirectory::are_card_restarts_suspended() const {
  const FileDescriptor lock(::open((path_ / kProcessDirectoryName).c_str(), O_RDONLY | O_CLOEXEC));
  return ::flock(lock.get(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK;
}

// The lock only orders commands, so a failure to take it is no error.
FileDescriptor ClusterDirectory::register_launch() const {
  FileDescriptor lock(::open((path_ / kLogDirectoryName).c_str(), O_RDONLY | O_CLOEXEC));
  ::flock(lock.get(), LOCK_SH);
  return lock;
}

void ClusterDirectory::wait_for_launches() const {
  const FileDescriptor lock(::open((path_ / kLogDirectoryName).c_str(), O_RDONLY | O_CLOEXEC));
  const TimePoint deadline = Clock::now() + std::chrono::seconds(10);
  while (::flock(lock.get(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK &&
         Clock::now() < deadline) {
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
}

bool ClusterDirectory::has_host_state() const { return fs::exists(path_ / kHostStateFileName); }

HostState ClusterDirectory::load_host_state() const {
  const fs::path path = path_ / kHostStateFileName;
  if (!has_host_state()) {
    throw std::runtime_error(
        fmt::format("this command needs a directory that `up` or `join` wrote, not directory={}",
                    path_.string()));
  }
  try {
    nlohmann::json state = nlohmann::json::parse(read_text_file(path));
    // Earlier releases do not record these.
    state.emplace("wire_version", 1);
    state.emplace("failure_domain", "");
    state.emplace("is_supervised", false);
    state.emplace("relay_count", 1);
    state.emplace("runs_relays", true);
    state.emplace("stopped_host", "");
    state.emplace("is_initialized", false);
    state.emplace("previously_used_etcd", state.at("uses_etcd").get<bool>());
    return state;
  } catch (const nlohmann::json::exception& error) {
    throw std::runtime_error(fmt::format("{}: {}", path.string(), error.what()));
  }
}

void ClusterDirectory::save_host_state(const HostState& state) const {
  write_text_file(path_ / kHostStateFileName, nlohmann::json(state).dump(2) + "\n");
  // The next `up` finds the store through this file, also after a power loss. The directory also
  // has the entry of the key file.
  sync_directory(path_);
}

bool ClusterDirectory::has_pending_start() const { return fs::exists(path_ / kPendingStartPath); }

PendingStart ClusterDirectory::load_pending_start() const {
  return nlohmann::json::parse(read_text_file(path_ / kPendingStartPath));
}

void ClusterDirectory::save_pending_start(const PendingStart& pending) const {
  write_text_file(path_ / kPendingStartPath, nlohmann::json(pending).dump(2) + "\n");
}

void ClusterDirectory::remove_pending_start() const { fs::remove(path_ / kPendingStartPath); }

void ClusterDirectory::sync_directories() const {
  for (const fs::path& directory :
       {path_ / kProcessDirectoryName, get_tls_files().authority.parent_path(), path_}) {
    sync_directory(directory);  // Each file was synced when it was written.
  }
}

std::optional<DaemonConfig> ClusterDirectory::find_daemon_config(
    const std::string& process_name) const {
  for (const MemberRole role :
       {MemberRole::kServiceCard, MemberRole::kInterfaceCard, MemberRole::kController}) {
    if (process_name.starts_with(get_daemon_command(role))) {
      return load_daemon_config(get_config_path(process_name), role);
    }
  }
  return std::nullopt;
}

std::vector<DaemonConfig> ClusterDirectory::load_daemon_configs() const {
  std::vector<DaemonConfig> configs;
  for (const std::string& name : list_process_names()) {
    if (!fs::exists(get_config_path(name))) continue;
    if (std::optional<DaemonConfig> config = find_daemon_config(name))
      configs.push_back(std::move(*config));
  }
  std::sort(configs.begin(), configs.end(),
            [](const DaemonConfig& left, const DaemonConfig& right) { return left.id < right.id; });
  return configs;
}

std::vector<std::string> ClusterDirectory::list_process_names() const {
  if (!fs::exists(path_ / kProcessDirectoryName)) return {};
  std::set<std::string> names;
  for (const fs::directory_entry& entry : fs::directory_iterator(path_ / kProcessDirectoryName)) {
    const fs::path extension = entry.path().extension();
    if (extension == ".pid" || extension == ".toml") names.insert(entry.path().stem());
  }
  return {names.begin(), names.end()};
}

bool ClusterDirectory::is_process_running(const std::string& process_name) const {
  return is_running(read_pid_file(get_pid_path(process_name)));
}

std::size_t ClusterDirectory::count_running_processes() const {
  return std::ranges::count_if(list_process_names(),
                               [&](const std::string& name) { return is_process_running(name); });
}

void ClusterDirectory::remove_processes(const std::vector<std::string>& process_names) const {
  std::vector<ProcessHandle> processes;
  processes.reserve(process_names.size());
  for (const std::string& name : process_names)
    processes.push_back(read_pid_file(get_pid_path(name)));
  stop_processes(processes);
  for (const std::string& name : process_names) {
    fs::remove(get_pid_path(name));
    fs::remove(get_config_path(name));
  }
}

AdminClient ClusterDirectory::connect() const {
  if (!fs::exists(path_ / kClientConfigFileName)) {
    throw std::runtime_error(
        fmt::format("no cluster is running in directory={}: run `flowring up`, or set --directory",
                    path_.string()));
  }
  if (const fs::path path = path_ / kControllerConfigFileName;
      !has_host_state() && fs::exists(path)) {
    const DaemonConfig config = load_daemon_config(path, MemberRole::kController);
    return {config.controllers, get_key_path()};
  }
  return {load_host_state().controllers, get_key_path()};
}

}  // namespace flowring
