#include "cli/launcher/cluster_init.h"

#include <fmt/core.h>

#include "base/text_file.h"
#include "cli/launcher/etcd.h"
#include "cli/launcher/stored_values.h"
#include "daemon/start_record.h"
#include "policy/policy_source.h"

namespace flowring {
namespace {

namespace fs = std::filesystem;

constexpr const char* kInitialPolicyFileName = "initial-policy.nft";
constexpr const char* kInitialSettingsFileName = "initial-settings.json";

bool has_key(const ClusterDirectory& directory) { return fs::exists(directory.get_key_path()); }

bool has_started_before(const ClusterDirectory& directory) {
  return read_start_record(directory.get_path()) != 0;
}

std::string_view get_store_name(const HostState& state) {
  return state.uses_etcd ? "etcd" : "sqlite";
}

std::optional<std::size_t> find_restored_etcd_member(const ClusterDirectory& directory) {
  if (!directory.has_host_state()) return std::nullopt;
  for (const std::size_t index : list_local_etcd_members(directory.load_host_state())) {
    if (is_etcd_data_copy(directory, index)) return index;
  }
  return std::nullopt;
}

void save_initial_values(const ClusterDirectory& directory, const InitialValues& values) {
  const fs::path policy_path = directory.get_path() / kInitialPolicyFileName;
  if (values.policy_text) {
    write_text_file(policy_path, *values.policy_text);
  } else {
    fs::remove(policy_path);
  }
  write_text_file(directory.get_path() / kInitialSettingsFileName,
                  nlohmann::json(values.settings).dump(2) + "\n");
}

/// Returns what the next `up` would have started with, had the store stayed.
InitialValues export_previous_values(const ClusterDirectory& directory,
                                     const HostState& previous_state, const InitOptions& options) {
  InitialValues values = load_initial_values(directory);
  if (options.values.policy_text && !options.values.settings.empty()) return values;
  if (!previous_state.uses_etcd) {
    InitialValues stored = read_stored_values(directory.get_path() / "metadata.db");
    if (!values.policy_text) values.policy_text = std::move(stored.policy_text);
    values.settings.merge(stored.settings);
  } else if (has_started_before(directory)) {
    throw std::runtime_error(
        "the policy and settings cannot be read from a stopped etcd: pass the output of `policy "
        "show` and `settings show` as --policy and --settings");
  }
  return values;
}

}  // namespace

bool is_copy(const ClusterDirectory& directory) {
  return has_key(directory) && directory.get_original_marker().is_copy();
}

bool is_only_host(const ClusterDirectory& directory) {
  return has_key(directory) &&
         get_only_host_marker(directory.get_path(), load_identity_key(directory.get_key_path()))
             .is_valid();
}

void check_directory_is_original(const ClusterDirectory& directory, const HostState& state) {
  if (!is_loopback_address(state.address.ip_address) && is_copy(directory) &&
      !directory.has_pending_start()) {
    throw std::runtime_error(
        fmt::format("directory={} is a copy, so it may be older than the cluster: run this host's "
                    "`up` or `join`",
                    directory.get_path().string()));
  }
}

InitialValues load_initial_values(const ClusterDirectory& directory) {
  InitialValues values;
  if (has_started_before(directory)) return values;
  if (const fs::path path = directory.get_path() / kInitialPolicyFileName; fs::exists(path)) {
    values.policy_text = read_text_file(path, kMaxPolicyFileBytes);
  }
  if (const fs::path path = directory.get_path() / kInitialSettingsFileName; fs::exists(path)) {
    values.settings = nlohmann::json::parse(read_text_file(path));
  }
  return values;
}

void initialize_cluster(const ClusterDirectory& directory, InitOptions options) {
  const HostState previous_state = load_previous_state(directory);
  const std::optional<std::size_t> restored_index = find_restored_etcd_member(directory);
  const bool is_restored_peer = options.store.metadata_store.empty() &&
                                options.store.controller_peers.empty() &&
                                !options.values.policy_text && options.values.settings.empty() &&
                                restored_index.value_or(0) != 0;
  if (options.host.address.empty() && has_started_before(directory)) {
    options.host.address = previous_state.address.ip_address;
  }
  inherit_options(previous_state, options.host, options.store);
  HostState state;
  state.address = choose_host_address(options.host, "127.0.0.1");
  state.uses_etcd = state.previously_used_etcd = should_use_etcd(options.store, previous_state);
  state.is_initialized = true;
  state.start_generation = previous_state.start_generation;
  const KeyRing keys = choose_key(directory, options.host);
  const FileDescriptor lock = claim_directory(directory);
  if (has_started_before(directory) && !options.is_forced) {
    throw std::runtime_error(fmt::format(
        "directory={} has a cluster, which `flowring up` starts. To change its store, or to use a "
        "restored directory, run `flowring down` on every host and add --force",
        directory.get_path().string()));
  }
  if (is_restored_peer) {
    mark_etcd_data_as_original(directory, *restored_index);
    fmt::print("this host's etcd member votes with its restored data: run `flowring join`\n");
    return;
  }
  PortAllocator ports(state.address.ip_address, state.address.port);
  const bool changes_store =
      !place_control_plane(directory, options.store, previous_state, ports, state).empty() ||
      state.uses_etcd != previous_state.uses_etcd;
  if (!changes_store && has_started_before(directory) &&
      (options.values.policy_text || !options.values.settings.empty())) {
    throw std::invalid_argument(
        "the store stays, so pass --policy and --settings to `flowring up`");
  }
  InitialValues values = changes_store ? export_previous_values(directory, previous_state, options)
                                       : load_initial_values(directory);
  if (options.values.policy_text) values.policy_text = options.values.policy_text;
  options.values.settings.merge(values.settings);
  values.settings = options.values.settings;
  try {
    if (values.policy_text) check_policy(*values.policy_text);
  } catch (const PolicyError& error) {
    // An earlier release may have stored a policy that a new start rejects.
    throw std::runtime_error(error.format("the stored policy") +
                             "; pass a corrected one as --policy");
  }

  // In this order, an interrupted `init` keeps the values, and can be repeated.
  save_initial_values(directory, values);
  if (changes_store) {
    fs::remove(directory.get_path() / kStartRecordFileName);
    abandon_stores(directory, /*keeps_sqlite=*/false);
  }
  if (restored_index && !changes_store) mark_etcd_data_as_original(directory, *restored_index);
  install_key(directory, keys, state.address.ip_address);
  directory.save_host_state(state);
  if (!options.host.key_file.empty())
    get_unused_key_marker(options.host.key_file, keys.identity).remove_file();
  directory.get_original_marker().create_file();
  get_only_host_marker(directory.get_path(), keys.identity).create_file();
  fmt::print(
      "initialized a cluster with {} at address={}: start it with `flowring up`\ndirectory: {}\n",
      get_store_name(state), state.address.ip_address, directory.get_path().string());
}

void initialize_controller(const fs::path& config_path) {
  const DaemonConfig config = load_daemon_config(config_path, MemberRole::kController);
  // Relative paths in the file start at its directory.
  const fs::path base_path = fs::absolute(config_path).parent_path();
  const fs::path data_directory = base_path / config.controller.data_directory;
  const ClusterKey key = load_identity_key(base_path / config.key_file);
  fs::create_directories(data_directory);
  get_only_host_marker(data_directory, key).create_file();
  fmt::print("controller {} creates a cluster if its store is empty\n", config.id);
}

void check_store_change(const ClusterDirectory& directory, const HostState& previous_state,
                        const std::string& etcd_conflict, HostState& state) {
  if (!previous_state.is_initialized && !has_started_before(directory)) {
    // No table has run, so a repeated `up` may correct the options of a failed one.
    if (!etcd_conflict.empty()) abandon_stores(directory, /*keeps_sqlite=*/true);
    state.previously_used_etcd |= has_controller_peers(state);
    return;
  }
  const char* const remedy = "run `flowring down` on every host, and then `flowring init --force`";
  if (!etcd_conflict.empty()) {
    throw std::runtime_error(fmt::format("{}. To change them, {}", etcd_conflict, remedy));
  }
  // A copy may be older than a change of the store. Without the marker, it can only rejoin.
  if (state.uses_etcd == previous_state.uses_etcd || is_copy(directory)) return;
  const bool is_alone = is_only_host(directory) || (is_loopback_address(state.address.ip_address) &&
                                                    !has_controller_peers(previous_state));
  if (previous_state.is_initialized || !is_alone) {
    throw std::runtime_error(
        fmt::format("the cluster has --metadata-store {}, which `up` does not change. To change "
                    "it, {} with the new one",
                    get_store_name(previous_state), remedy));
  }
  fmt::print(stderr,
             "warning: the last policy and settings stay in the other metadata store; `flowring "
             "init --force` moves them from SQLite\n");
}

bool install_first_host_key(const ClusterDirectory& directory, const HostOptions& options,
                            const HostState& previous_state, const HostState& state) {
  const bool is_generated = options.key_file.empty() && !has_key(directory);
  // An earlier release left no markers. Its store lists the hosts that the start must wait for.
  const bool has_unmarked_store =
      has_started_before(directory) && !fs::exists(directory.get_path() / "original") &&
      state.uses_etcd == previous_state.uses_etcd && !has_controller_peers(state) &&
      fs::exists(directory.get_path() / (state.uses_etcd ? "etcd-1" : "metadata.db"));
  const KeyRing keys = choose_key(directory, options);
  install_key(directory, keys, state.address.ip_address);
  // On loopback, `up` needs no marker, and the key can still create a cluster elsewhere.
  const bool is_unused =
      is_generated ||
      (!options.key_file.empty() && !is_loopback_address(state.address.ip_address) &&
       get_unused_key_marker(options.key_file, keys.identity).remove_file());
  if (is_unused || has_unmarked_store)
    get_only_host_marker(directory.get_path(), keys.identity).create_file();
  if (!is_copy(directory)) directory.get_original_marker().create_file();
  return is_unused;
}

}  // namespace flowring
