#include "cli/supervisor/controller_watchdog.h"

#include <spdlog/spdlog.h>

#include <csignal>
#include <thread>

#include "base/process_status.h"
#include "cli/launcher/round_trip.h"
#include "cli/supervisor/hang_detector.h"

namespace flowring {
namespace {

using namespace std::chrono_literals;

constexpr Duration kProbeInterval = 200ms;

/// Returns 0 if the process has exited.
Duration read_cpu_time(pid_t pid) {
  clockid_t clock_id{};
  timespec time{};
  if (::clock_getcpuclockid(pid, &clock_id) == 0) ::clock_gettime(clock_id, &time);
  return time.tv_sec * 1s + time.tv_nsec * 1ns;
}

bool probe_for_hang(pid_t pid, RoundTripProbe& probe, HangDetector& detector) {
  const Duration cpu_time = read_cpu_time(pid);
  if (probe.measure_round_trip()) {
    detector.record_response();
    std::this_thread::sleep_for(kProbeInterval);
    return false;
  }
  // Only the probe's timeout counts, so a pause of the whole host is no hang.
  const std::vector<std::string> fields = read_process_fields(pid);
  return !fields.empty() && detector.record_silence(RoundTripProbe::kQueryTimeout,
                                                    read_cpu_time(pid) - cpu_time, fields[0][0]);
}

}  // namespace

void watch_controller(const std::stop_token& stop_token, const ClusterDirectory& directory,
                      const std::string& process_name) {
  for (HangDetector detector; !stop_token.stop_requested();
       std::this_thread::sleep_for(kProbeInterval)) {
    const ProcessHandle process = read_pid_file(directory.get_pid_path(process_name));
    if (!is_running(process)) continue;
    try {
      const NodeAddress address =
          load_daemon_config(directory.get_config_path(process_name), MemberRole::kController)
              .address;
      RoundTripProbe probe(load_cluster_key(directory.get_key_path()), address.ip_address, address);
      detector.record_response();
      while (!stop_token.stop_requested() && is_running(process)) {
        if (!probe_for_hang(process.pid, probe, detector)) continue;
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
