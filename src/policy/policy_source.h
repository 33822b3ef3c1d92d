#pragma once

#include <chrono>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "policy/policy.h"

// Conversions between the text that an operator writes and the form that a cluster keeps.

namespace flowring {

/// The limit of a policy with its included files, and of a list of elements.
inline constexpr std::size_t kMaxPolicyFileBytes = std::size_t{128} << 20U;
/// The limit of PolicySource::text.
inline constexpr std::size_t kMaxPolicyBytes = std::size_t{1} << 20U;
/// The limit of the chunks of PolicySource::sets together.
inline constexpr std::size_t kMaxStoredSetBytes = std::size_t{64} << 20U;

inline constexpr std::uint32_t kMaxElementTimeoutSeconds = 1'000'000'000;

using WallTime = std::chrono::system_clock::time_point;

/// The arguments of compile_policy().
struct PolicySource {
  std::string text;
  StoredSets sets = {};
};

/// A valid policy.
struct CheckedPolicy {
  PolicySource source;
  std::shared_ptr<const Policy> policy;
};

/// Moves the large sets of `text`, and those with timeouts, into stored sets, and compiles it. A
/// text without such sets stays unchanged. Timeouts start at `now`. Throws a PolicyError with all
/// its errors.
CheckedPolicy check_policy(std::string_view text, WallTime now = WallTime::clock::now());

/// Returns nftables text that has the elements of the stored sets again, with their remaining
/// timeouts.
std::string format_policy(const PolicySource& source, WallTime now = WallTime::clock::now());

enum class ElementOperation : std::uint8_t { kAdd, kDelete };

/// Returns `source` with `elements`, which commas or white space separate, added to or deleted from
/// the named set. `set_name` is `SET`, `TABLE SET` or `FAMILY TABLE SET`. Throws PolicyError for an
/// invalid element or beyond a limit, and std::invalid_argument for an unsuitable `set_name`.
/// Added elements expire `timeout`, or else the set's timeout, after `now`.
PolicySource change_set_elements(const PolicySource& source, std::string_view set_name,
                                 ElementOperation operation, std::string_view elements,
                                 std::optional<std::chrono::seconds> timeout = {},
                                 WallTime now = WallTime::clock::now());

/// Throws PolicyError beyond a limit, which the pieces of a prefix can reach.
PolicySource delete_expired_elements(PolicySource source, WallTime now);

}  // namespace flowring
