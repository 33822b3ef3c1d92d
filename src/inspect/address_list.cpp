#include "inspect/address_list.h"

#include <fmt/format.h>

#include <boost/algorithm/string/trim.hpp>
#include <stdexcept>

#include "base/text_file.h"

namespace flowring {
namespace {

constexpr std::size_t kMaxFileBytes = std::size_t{128} << 20U;
constexpr std::size_t kMaxReportedErrorCount = 10;
/// ::ffff:0:0/96
constexpr AddressPrefix kIpv4MappedPrefix{6, {0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xFF, 0xFF}, 96};

}  // namespace

AddressPrefix parse_address_prefix(const Argument& argument) {
  const std::size_t slash = argument.text.find('/');
  const Argument address{argument.name, argument.text.substr(0, slash)};
  AddressPrefix prefix{address.get_ip_version(), address.parse_address(),
                       get_address_bit_count(address.get_ip_version())};
  if (slash != std::string_view::npos) {
    prefix.length =
        Argument{"prefix length", argument.text.substr(slash + 1)}.parse_number(prefix.length);
  }
  // An interface's address with its subnet's length would select all its neighbours.
  argument.check_condition(prefix.address == mask_address(prefix.address, prefix.length),
                           "has bits set after its prefix: clear them, or omit the length");
  argument.check_condition(!kIpv4MappedPrefix.contains_prefix(prefix),
                           "is IPv4-mapped: write it as an IPv4 address");
  return prefix;
}

std::vector<AddressPrefix> parse_address_list(std::string_view text, std::string_view source_name) {
  std::vector<AddressPrefix> prefixes;
  std::vector<std::string> errors;
  std::size_t line_number = 0;
  Argument{"address", skip_byte_order_mark(text)}.visit_parts('\n', [&](const Argument& line) {
    ++line_number;
    if (errors.size() == kMaxReportedErrorCount || prefixes.size() > kMaxAddressCount) {
      return;
    }
    try {
      check_line_ending(line.text);
      const std::string_view entry = boost::trim_copy(line.text.substr(0, line.text.find('#')));
      if (!entry.empty()) {
        prefixes.push_back(parse_address_prefix({line.name, entry}));
      }
      if (prefixes.size() > kMaxAddressCount) {
        throw std::invalid_argument(
            fmt::format("more than {} addresses: split the file", kMaxAddressCount));
      }
    } catch (const std::invalid_argument& error) {
      errors.push_back(fmt::format("{}:{}: {}", source_name, line_number, error.what()));
    }
  });
  if (!errors.empty()) {
    throw std::invalid_argument(fmt::to_string(fmt::join(errors, "\n")));
  }
  return prefixes;
}

std::vector<AddressPrefix> read_address_file(const std::filesystem::path& path) {
  return path == "-" ? parse_address_list(read_standard_input(kMaxFileBytes), "standard input")
                     : parse_address_list(read_text_file(path, kMaxFileBytes), path.string());
}

}  // namespace flowring
