#pragma once

#include <condition_variable>
#include <list>
#include <mutex>
#include <optional>
#include <string>

#include "admin/http_message.h"
#include "base/clock.h"
#include "cluster/command_history.h"

// The admin API's part in ordering commands. See docs/http-api.md.

namespace flowring {

std::string format_fencing_token(const FencingToken& token);
/// Returns the request's `fencing_token`, if any. Throws std::invalid_argument if it is malformed.
std::optional<FencingToken> parse_fencing_token(const HttpRequest& request);
[[noreturn]] void throw_stale_token_error();

/// A mutex that threads acquire in the order of their calls. Use it with std::unique_lock.
class FifoMutex {
 public:
  bool try_lock_for(Duration timeout);
  void unlock();

 private:
  std::mutex mutex_;
  /// One for each waiting thread, after that of the owner.
  std::list<std::condition_variable> conditions_;
};

}  // namespace flowring
