#pragma once

#include "controller/controller.h"
#include "daemon/daemon_config.h"
#include "daemon/local_marker.h"

namespace flowring {

/// Keeps the marker of get_only_host_marker() true to a controller's log. Not thread-safe.
class OnlyHostRecord {
 public:
  /// `config` must outlive the record. Takes the marker of an unused key, as `up` does.
  OnlyHostRecord(const DaemonConfig& config, const ClusterKey& key);

  /// See ControllerConfig::is_only_host.
  bool is_only_host() const { return is_loopback_ || marker_.is_valid(); }
  /// Call before the messages that follow a new entry are transmitted.
  void update_marker(const Controller& controller);

 private:
  const DaemonConfig& config_;
  const bool is_loopback_;
  const LocalMarker marker_;
  RingVersion checked_version_ = 0;
  std::optional<bool> has_other_host_;
};

}  // namespace flowring
