#pragma once

#include <filesystem>
#include <string_view>
#include <vector>

#include "conntrack/address_set.h"
#include "inspect/argument.h"

namespace flowring {

/// Parses ADDRESS or ADDRESS/LENGTH. Throws std::invalid_argument.
AddressPrefix parse_address_prefix(const Argument& argument);

/// Parses one address or prefix on each line. Skips a byte order mark, blanks and `#` comments.
/// Throws std::invalid_argument that names `source_name` and the first invalid lines.
std::vector<AddressPrefix> parse_address_list(std::string_view text, std::string_view source_name);

/// As parse_address_list(). The `path` "-" is standard input. Throws std::runtime_error if it is
/// unreadable.
std::vector<AddressPrefix> read_address_file(const std::filesystem::path& path);

}  // namespace flowring
