#include "cli/launcher/key_sync.h"

#include <spdlog/spdlog.h>

#include <optional>
#include <thread>

#include "admin/http_error.h"
#include "admin/key_routes.h"
#include "cli/launcher/etcd.h"
#include "cli/launcher/launch.h"

namespace flowring {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRotationSyncInterval = 250ms;

/// The members restart in the order of their indexes, each while the others are healthy. A host
/// that is down does not count, so the quorum then ends for the time of each restart.
bool can_restart_member(const ClusterDirectory& directory, const HostState& state,
                        std::size_t member_index, const KeySyncResult& result) {
  if (!directory.is_process_running(get_etcd_process_name(member_index))) return true;
  for (std::size_t index = 0; index < state.etcd_members.size(); ++index) {
    if (index == member_index) continue;
    const EtcdMember& member = state.etcd_members[index];
    const bool is_local = member.ip_address == state.address.ip_address;
    const auto report =
        std::ranges::find(result.reports, member.ip_address, &ControllerKeyReport::ip_address);
    const bool has_report = report != result.reports.end();
    if (!is_etcd_healthy(directory, member)) {
      if (is_local || has_report) return false;
    } else if (index < member_index && !is_local &&
               !(has_report && report->ring == result.ring && report->is_etcd_current)) {
      return false;
    }
  }
  return true;
}

/// etcd reads its certificate for every connection, but the authorities only when it starts.
void restart_outdated_member(const ClusterDirectory& directory, const KeySyncResult& result) {
  const std::vector<std::string> names = directory.get_tls_files().list_outdated_readers();
  if (names.empty()) return;
  const HostState state = directory.load_host_state();
  const std::string& name = names.front();
  for (const std::size_t index : list_local_etcd_members(state)) {
    if (get_etcd_process_name(index) != name ||
        !can_restart_member(directory, state, index, result)) {
      continue;
    }
    const FileDescriptor lock = directory.acquire_lock();
    // Another process may have restarted it. Without a pid file, it is stopped or must not vote.
    if (directory.get_tls_files().list_outdated_readers() != names ||
        !std::filesystem::exists(directory.get_pid_path(name))) {
      return;
    }
    Launch launch(directory, state);
    launch.commit();
    launch.restart_process(name);
  }
}

bool is_rotating(const ClusterDirectory& directory) {
  return load_key_ring(directory.get_key_path()).accepted ||
         !directory.get_tls_files().list_outdated_readers().empty();
}

bool has_controller(const ClusterDirectory& directory) {
  return std::ranges::any_of(directory.list_process_names(), [](const std::string& name) {
    return name.starts_with(get_daemon_command(MemberRole::kController));
  });
}

}  // namespace

KeySyncResult synchronize_host_keys(const ClusterDirectory& directory, const AdminClient& client) {
  const std::filesystem::path key_path = directory.get_key_path();
  KeySyncResult result{load_key_ring(key_path), {}};
  for (const nlohmann::json& reply :
       client.post_to_all_controllers(kKeyRingPath, {{"ring", format_key_ring(result.ring)}})) {
    const KeyRing ring = parse_key_ring(reply.at("ring").get<std::string>()).value();
    result.reports.push_back(
        {reply.at("ip_address"), ring, reply.at("is_etcd_current"), reply.at("problem")});
    result.ring = update_key_file(key_path, ring);
  }
  if (directory.has_host_state()) {
    write_tls_files(key_path, directory.load_host_state().address.ip_address,
                    directory.get_tls_files());
    restart_outdated_member(directory, result);
  }
  return result;
}

void follow_key_rotations(const std::stop_token& stop_token, const ClusterDirectory& directory,
                          const AdminClient& client) {
  std::string last_error;
  std::optional<KeyRing> synchronized_ring;
  for (TimePoint sync_time; !stop_token.stop_requested();
       std::this_thread::sleep_for(kRotationSyncInterval)) {
    if (Clock::now() < sync_time) continue;
    sync_time = Clock::now() + kIdleSyncInterval;
    try {
      const KeyRing ring = load_key_ring(directory.get_key_path());
      synchronized_ring = synchronized_ring.value_or(ring);
      // A controller stores a new key in its own directory, so its host need not ask for one. The
      // operator copies the final key to a host that has missed a rotation.
      if (ring != synchronized_ring || is_rotating(directory) || !has_controller(directory)) {
        synchronized_ring = synchronize_host_keys(directory, client).ring;
      }
      if (is_rotating(directory)) sync_time = {};
      last_error.clear();
    } catch (const std::exception& error) {
      if (std::exchange(last_error, error.what()) != error.what()) {
        spdlog::warn("cannot check for a new cluster key: {}", error.what());
      }
    }
  }
}

}  // namespace flowring
