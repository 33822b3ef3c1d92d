#pragma once

#include <map>
#include <span>
#include <string>
#include <string_view>

#include "conntrack/record_summary.h"

// The filter options of conntrack(8). Every function throws std::invalid_argument with a message
// that names the option and its value.

namespace flowring {

struct FilterOption {
  /// The key in FilterArguments.
  std::string_view name;
  /// Other spellings, each followed by a comma.
  std::string_view aliases;
  std::string_view description;
};

using FilterArguments = std::map<std::string, std::string, std::less<>>;

std::span<const FilterOption> get_filter_options();

/// Contradictory options, such as `--src A --reply-dst B`, give a filter that matches nothing.
RecordFilter parse_filter(const FilterArguments& arguments);

/// As parse_filter(), but `arguments` must name one tuple, which the filter's `value` then holds.
/// The zone and the ICMP code default to 0.
RecordFilter parse_tuple_filter(FilterArguments arguments);

/// Parses a list such as "NEW,DESTROY" into RecordEvent bits.
std::uint8_t parse_event_mask(const std::string& text);

}  // namespace flowring
