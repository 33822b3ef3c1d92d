#pragma once

#include <algorithm>
#include <array>
#include <string>
#include <string_view>

namespace flowring {

/// A string that is truncated or padded with zeros to `kSize` bytes.
template <std::size_t kSize>
struct FixedString {
  FixedString() = default;
  explicit FixedString(std::string_view text) { text.copy(characters.data(), kSize); }

  std::string to_string() const {
    return {characters.begin(), std::find(characters.begin(), characters.end(), '\0')};
  }

  auto operator<=>(const FixedString&) const = default;  // NOLINT(modernize-use-nullptr)

  std::array<char, kSize> characters{};
};

}  // namespace flowring
