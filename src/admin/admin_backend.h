#pragma once

#include <functional>
#include <optional>
#include <string>

#include "admin/bridge_registry.h"
#include "controller/controller.h"

namespace flowring {

/// What a joining host copies from a controller.
struct BootstrapFiles {
  std::string config_text;
  std::optional<std::string> policy_text;
};

/// The controller daemon as the HTTP threads see it. Every method is thread-safe and may block.
/// While the daemon stops, they throw std::future_error.
class AdminBackend {
 public:
  virtual ~AdminBackend() = default;

  /// Returns nothing, and cancels `command`, if it does not complete within `timeout`.
  virtual std::optional<AdminResult> run_command(AdminCommand command, Duration timeout) = 0;

  /// Runs `reader` on the polling thread, so it must be brief.
  virtual void read_controller(const std::function<void(const Controller&)>& reader) = 0;

  /// Reserves `count` consecutive card ids and returns the first, or nothing if another controller
  /// is responsible.
  virtual std::optional<CardId> allocate_card_ids(std::uint32_t count) = 0;

  virtual const BootstrapFiles& get_bootstrap_files() const = 0;

  BridgeRegistry& get_bridges() { return bridges_; }

 private:
  BridgeRegistry bridges_;
};

}  // namespace flowring
