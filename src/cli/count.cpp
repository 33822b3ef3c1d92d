#include "cli/count.h"

#include <fmt/format.h>

#include <CLI/Error.hpp>
#include <charconv>
#include <cmath>
#include <stdexcept>

namespace flowring {
namespace {

/// Counts up to this limit are exact as doubles.
constexpr double kMaxCount = 1e15;

/// Returns 0 for an unknown suffix.
double get_multiplier(std::string_view suffix) {
  if (suffix.empty()) return 1;
  if (suffix == "k" || suffix == "K") return 1e3;
  if (suffix == "M") return 1e6;
  if (suffix == "G") return 1e9;
  return 0;
}

}  // namespace

std::uint64_t parse_count(std::string_view text) {
  double mantissa = 0;
  const char* const end = text.data() + text.size();
  const auto [suffix, error] = std::from_chars(text.data(), end, mantissa);
  const double multiplier = get_multiplier({suffix, end});
  const double count = std::round(mantissa * multiplier);
  const bool is_integer = std::abs(mantissa * multiplier - count) < 1e-3;
  if (error != std::errc() || multiplier == 0 || !is_integer || count < 0 || count > kMaxCount) {
    throw std::invalid_argument(
        fmt::format("'{}' is not a count: expected an integer such as 1000, 500k or 150M", text));
  }
  return static_cast<std::uint64_t>(count);
}

std::string expand_count(const std::string& text) {
  try {
    return std::to_string(parse_count(text));
  } catch (const std::invalid_argument& error) {
    throw CLI::ValidationError(error.what());
  }
}

}  // namespace flowring
