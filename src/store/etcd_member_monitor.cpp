#include "store/etcd_member_monitor.h"

#include <condition_variable>
#include <functional>

#include "store/etcd_messages.h"

namespace flowring {
namespace {

using namespace std::chrono_literals;

constexpr Duration kProbeInterval = 1s;
constexpr Duration kRetryInterval = 100ms;
/// An election or a restart of the member is shorter.
constexpr Duration kMinFailureDuration = 3s;

/// Each probe is a single attempt.
EtcdConfig make_probe_config(EtcdConfig config, const std::string& endpoint) {
  config.endpoints = {endpoint};
  config.request_timeout = 1s;
  config.retry_timeout = 1ms;
  return config;
}

}  // namespace

// The read is linearizable, so it also fails on a member that runs but is cut off from the quorum.
EtcdMemberMonitor::EtcdMemberMonitor(const EtcdConfig& config, const std::string& endpoint)
    : client_(make_probe_config(config, endpoint)),
      request_body_(store_internal::make_transaction(
                        {}, {store_internal::make_get(config.key_prefix + "format")})
                        .dump()),
      thread_(std::bind_front(&EtcdMemberMonitor::run_probes, this)) {}

std::string EtcdMemberMonitor::get_problem() const {
  const std::lock_guard lock(mutex_);
  return problem_;
}

void EtcdMemberMonitor::run_probes(const std::stop_token& stop_token) {
  std::condition_variable_any stop_condition;
  TimePoint success_time = Clock::now();
  while (!stop_token.stop_requested()) {
    std::string error_message;
    try {
      client_.post_request("/v3/kv/txn", request_body_);
      success_time = Clock::now();
    } catch (const StoreError& error) {
      error_message = error.what();
    }
    std::unique_lock lock(mutex_);
    problem_ = Clock::now() - success_time >= kMinFailureDuration ? error_message : "";
    stop_condition.wait_for(lock, stop_token,
                            error_message.empty() ? kProbeInterval : kRetryInterval,
                            [] { return false; });
  }
}

}  // namespace flowring
