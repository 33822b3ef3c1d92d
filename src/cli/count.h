#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace flowring {

/// Parses a non-negative integer with an optional decimal suffix: 42, 500k, 1.5M, 2G.
/// Throws std::invalid_argument.
std::uint64_t parse_count(std::string_view text);

/// Expands a count to plain digits, for CLI::Option::transform(). Throws CLI::ValidationError.
std::string expand_count(const std::string& text);

}  // namespace flowring
