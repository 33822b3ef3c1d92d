#pragma once

#include <mutex>
#include <string>
#include <thread>

#include "store/etcd_client.h"

namespace flowring {

/// Probes one etcd member on its own thread. The store works while any quorum does, so its requests
/// do not reveal a failed member.
class EtcdMemberMonitor {
 public:
  /// Ignores the endpoints and timeouts of `config`. Throws std::invalid_argument if it is invalid.
  EtcdMemberMonitor(const EtcdConfig& config, const std::string& endpoint);

  /// Returns why the member has failed its probes for some seconds, or "". Thread-safe.
  std::string get_problem() const;

 private:
  void run_probes(const std::stop_token& stop_token);

  store_internal::EtcdClient client_;
  std::string request_body_;
  mutable std::mutex mutex_;
  std::string problem_;
  std::jthread thread_;
};

}  // namespace flowring
