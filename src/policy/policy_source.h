#pragma once

#include <memory>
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

/// Moves the large sets of `text` into stored sets, and compiles it. A text without large sets
/// stays unchanged. Throws a PolicyError with all its errors.
CheckedPolicy check_policy(std::string_view text);

/// Returns nftables text that has the elements of the stored sets again.
std::string format_policy(const PolicySource& source);

enum class ElementOperation : std::uint8_t { kAdd, kDelete };

/// Returns `source` with `elements`, which commas or white space separate, added to or deleted from
/// the named set. `set_name` is `SET`, `TABLE SET` or `FAMILY TABLE SET`. Throws PolicyError for an
/// invalid element or beyond a limit, and std::invalid_argument for an unsuitable `set_name`.
PolicySource change_set_elements(const PolicySource& source, std::string_view set_name,
                                 ElementOperation operation, std::string_view elements);

}  // namespace flowring
