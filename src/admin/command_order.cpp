#include "admin/command_order.h"

#include <fmt/core.h>

#include <sstream>

namespace flowring {

std::string format_fencing_token(const FencingToken& token) {
  return fmt::format("{}.{}.{}", token.issuer, token.sequence, token.ring_version);
}

std::optional<FencingToken> parse_fencing_token(const HttpRequest& request) {
  if (!request.parameters.contains("fencing_token")) return std::nullopt;
  const std::string text = request.get_parameter("fencing_token");
  FencingToken token;
  char separator = 0;
  std::istringstream(text) >> token.issuer >> separator >> token.sequence >> separator >>
      token.ring_version;
  if (format_fencing_token(token) != text) {
    throw std::invalid_argument(
        fmt::format("fencing_token={} is not a result of GET /v1/fencing-token", text));
  }
  return token;
}

void throw_stale_token_error() {
  throw HttpError(
      kHttpPreconditionFailed,
      "the command had no effect, because a later one has run: repeat it with a new fencing_token");
}

bool FifoMutex::try_lock_for(Duration timeout) {
  std::unique_lock lock(mutex_);
  const auto condition = conditions_.emplace(conditions_.end());
  if (condition->wait_for(lock, timeout, [&] { return condition == conditions_.begin(); }))
    return true;
  conditions_.erase(condition);
  return false;
}

void FifoMutex::unlock() {
  const std::lock_guard lock(mutex_);
  conditions_.pop_front();
  if (!conditions_.empty()) conditions_.front().notify_one();
}

}  // namespace flowring
