#pragma once

#include <cstddef>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/clock.h"
#include "store/metadata_store.h"

namespace flowring::store_internal {

struct EtcdResponse {
  std::string body;
  /// An earlier attempt may have reached etcd, so the request may take effect more than once.
  bool may_be_duplicate = false;
};

/// An HTTP client for the members of one etcd cluster. It asks the last member that answered, and
/// after each `request_timeout` also the next one. The earlier attempts stay open, so a slow disk
/// delays a request but does not fail it. Not thread-safe.
class EtcdClient {
 public:
  /// Connects lazily. Throws std::invalid_argument for an invalid `config`.
  explicit EtcdClient(const EtcdConfig& config);

  /// Posts `body`, which must be safe to repeat, until a member answers with status 200.
  /// `max_response_bytes` extends the timeout. Throws StoreError with each member's last error.
  EtcdResponse post_request(std::string_view path, const std::string& body,
                            std::size_t max_response_bytes = 0);

 private:
  class Attempt;

  EtcdConfig config_;
  /// libcurl's multi handle, which keeps the idle connections.
  std::shared_ptr<void> transfers_;
  std::size_t current_index_ = 0;
  /// No request is repeated sooner, because each repetition costs a slow disk another sync.
  Duration last_latency_{};
};

}  // namespace flowring::store_internal
