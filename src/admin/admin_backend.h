#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "admin/bridge_registry.h"
#include "admin/command_order.h"
#include "client/client_config.h"
#include "controller/controller.h"
#include "transport/cluster_key.h"

namespace flowring {

/// What a joining host copies from a controller.
struct BootstrapFiles {
  std::string config_text;
  std::optional<std::string> policy_text;
};

/// The body of a policy load whose `fencing_token` was stale.
struct StaleUpload {
  std::string fencing_token;
  std::string body;
};

/// The controller daemon as the HTTP threads see it. Every method is thread-safe and may block.
/// While the daemon stops, they throw std::future_error.
class AdminBackend {
 public:
  virtual ~AdminBackend() = default;

  /// Returns nothing, and cancels `command`, if it does not complete within `timeout`.
  virtual std::optional<AdminResult> run_command(AdminCommand command, Duration timeout,
                                                 const std::string& api_token_name) = 0;

  /// Runs `reader` on the polling thread, so it must be brief.
  virtual void read_controller(const std::function<void(const Controller&)>& reader) = 0;

  /// The result is valid as long as this object.
  virtual ClientSource make_client_source() = 0;

  virtual void record_exit_statement(ExitStatement statement) = 0;
  virtual const BootstrapFiles& get_bootstrap_files() const = 0;
  /// Returns the content of kEtcdWaitFileName, or "".
  virtual std::string read_etcd_wait_record() const = 0;
  /// Returns whether a process has locked kEtcdOverrideFileName.
  virtual bool is_etcd_start_overridden() const = 0;

  /// Does not wait for the polling thread.
  std::shared_ptr<const ApiTokens> get_api_tokens() const { return api_tokens_.load(); }
  void set_api_tokens(const ApiTokens& tokens) {
    api_tokens_ = std::make_shared<ApiTokens>(tokens);
  }

  BridgeRegistry& get_bridges() { return bridges_; }
  /// Held from before a policy command is parsed until it ends, so they run in order of arrival.
  FifoMutex& get_policy_mutex() { return policy_mutex_; }
  /// The latest one, until its repetition takes it. Requires the policy mutex.
  std::optional<StaleUpload>& get_stale_upload() { return stale_upload_; }

  FencingToken issue_fencing_token() {
    FencingToken token;
    read_controller([&](const Controller& controller) {
      token = {token_issuer_, ++last_token_sequence_, controller.get_state().get_version()};
    });
    return token;
  }

 private:
  std::atomic<std::shared_ptr<const ApiTokens>> api_tokens_{std::make_shared<ApiTokens>()};
  BridgeRegistry bridges_;
  FifoMutex policy_mutex_;
  std::optional<StaleUpload> stale_upload_;
  const std::uint64_t token_issuer_ = generate_node_id();
  /// Polling thread only.
  std::uint64_t last_token_sequence_ = 0;
};

}  // namespace flowring
