#pragma once

#include <optional>
#include <span>
#include <string_view>

#include "base/device_path.h"
#include "inspect/filter_parser.h"

// Records as conntrack(8) writes them. The functions throw std::invalid_argument. A result's
// `event` is kNew for `-I`, whose record must not exist yet.

namespace flowring {

struct ListedRecord {
  RecordSummary summary;
  DevicePath devices;
};

/// Returns the options that describe a record but are no filters.
std::span<const FilterOption> get_record_options();

/// Parses the options of `-I`, if `is_exclusive`, or of `-A`. `comment` is the end of a line of
/// `-o save`.
ListedRecord parse_record_arguments(const FilterArguments& arguments, std::string_view comment,
                                    bool is_exclusive);

/// Parses a line of `-o save`, of a text or JSON listing, or of /proc/net/nf_conntrack. Returns
/// nullopt for an empty line, a comment or a listing's summary.
std::optional<ListedRecord> parse_record_line(std::string_view line);

}  // namespace flowring
