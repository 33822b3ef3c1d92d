#include "daemon/only_host_record.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "admin/certificates.h"

namespace flowring {

OnlyHostRecord::OnlyHostRecord(const DaemonConfig& config, const ClusterKey& key)
    : config_(config),
      is_loopback_(is_loopback_address(config.address.ip_address)),
      marker_(get_only_host_marker(config.controller.data_directory, key)) {
  std::filesystem::create_directories(config.controller.data_directory);
  if (!is_loopback_ && get_unused_key_marker(config.key_file, key).remove_file()) {
    marker_.create_file();
  }
}

void OnlyHostRecord::update_marker(const Controller& controller) {
  const ClusterState& state = controller.get_state();
  if (checked_version_ == state.get_version()) return;
  const auto is_remote = [&](const NodeAddress& address) {
    return address.ip_address != config_.address.ip_address;
  };
  // A log that other controllers' hosts share needs no marker, and can start without this process.
  const bool has_peer = config_.controller.rejoin_running_cluster &&
                        std::ranges::any_of(config_.controllers, is_remote);
  if (!has_peer && !controller.is_started()) return;
  checked_version_ = state.get_version();
  const bool has_other_host = std::ranges::any_of(config_.controllers, is_remote) ||
                              std::ranges::any_of(state.get_members(), is_remote, &Member::address);
  if (std::exchange(has_other_host_, has_other_host) == has_other_host) return;
  if (has_other_host) {
    marker_.remove_file();
  } else if (!is_only_host()) {
    try {
      marker_.create_file();
    } catch (const std::runtime_error& error) {
      spdlog::warn("the next start will wait for another host: {}", error.what());
    }
  }
}

}  // namespace flowring
