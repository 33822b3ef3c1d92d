#pragma once

#include <cstddef>
#include <map>
#include <string>

namespace flowring {

inline constexpr std::size_t kMaxApiTokenCount = 256;

/// A named bearer token of the HTTP API. The log has only its digest.
struct ApiToken {
  /// SHA-256, as 64 lowercase hexadecimal digits.
  std::string digest;
  /// It can only read the metrics and the dashboard.
  bool is_monitoring = false;

  bool operator==(const ApiToken&) const = default;
};

/// By name.
using ApiTokens = std::map<std::string, ApiToken>;

}  // namespace flowring
