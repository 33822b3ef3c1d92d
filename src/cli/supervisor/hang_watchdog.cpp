#include "cli/supervisor/hang_watchdog.h"

#include <spdlog/spdlog.h>

#include <csignal>
#include <thread>

#include "base/process_status.h"
#include "cli/launcher/launch.h"
#include "cli/supervisor/hang_detector.h"
#include "transport/shared_memory/handshake.h"

namespace flowring {
namespace {

using namespace std::chrono_literals;

constexpr Duration kProbeInterval = 200ms;
constexpr auto kProbeTimeout = 500ms;

/// Returns 0 if the process has exited.
Duration read_cpu_time(pid_t pid) {
  clockid_t clock_id{};
  timespec time{};
  if (::clock_getcpuclockid(pid, &clock_id) == 0) ::clock_gettime(clock_id, &time);
  return time.tv_sec * 1s + time.tv_nsec * 1ns;
}

NodeAddress load_address(const ClusterDirectory& directory, const std::string& process_name) {
  if (const std::optional<std::uint32_t> index = find_relay_index(process_name)) {
    return get_relay_address(directory.load_host_state(), *index);
  }
  return directory.find_daemon_config(process_name).value().address;
}

bool probe_for_hang(pid_t pid, const ClusterKey& key, NodeId node_id, HangDetector& detector) {
  const Duration cpu_time = read_cpu_time(pid);
  if (probe_local_peer(key, node_id, kProbeTimeout)) {
    detector.record_response();
    std::this_thread::sleep_for(kProbeInterval);
    return false;
  }
  // Only the probe's timeout counts, so a pause of the whole host is no hang.
  const std::vector<std::string> fields = read_process_fields(pid);
  return !fields.empty() &&
         detector.record_silence(kProbeTimeout, read_cpu_time(pid) - cpu_time, fields[0][0]);
}

}  // namespace

void watch_for_hangs(const std::stop_token& stop_token, const ClusterDirectory& directory,
                     const std::string& process_name) {
  for (HangDetector detector; !stop_token.stop_requested();
       std::this_thread::sleep_for(kProbeInterval)) {
    const ProcessHandle process = read_pid_file(directory.get_pid_path(process_name));
    if (!is_running(process)) continue;
    try {
      const ClusterKey key = load_identity_key(directory.get_key_path());
      const NodeId node_id = compute_address_node_id(key, load_address(directory, process_name));
      detector.record_response();
      while (!stop_token.stop_requested() && is_running(process)) {
        if (!probe_for_hang(process.pid, key, node_id, detector)) continue;
        send_signal({process}, SIGKILL);
        spdlog::error("killed {} with pid={}: it was hung", process_name, process.pid);
      }
    } catch (const std::exception& error) {
      spdlog::error("cannot probe {}: {}", process_name, error.what());
      std::this_thread::sleep_for(HangDetector::kTimeout);
    }
  }
}

}  // namespace flowring
