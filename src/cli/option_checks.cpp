#include "cli/option_checks.h"

#include <fmt/core.h>

#include <cctype>

namespace flowring {
namespace {

std::string check_not_empty(const std::string& value) {
  return value.empty() ? "the value must not be empty" : "";
}

std::string check_no_leading_zero(const std::string& value) {
  const bool is_octal =
      value.starts_with('0') && std::isdigit(static_cast<unsigned char>(value[1])) != 0;
  return is_octal ? fmt::format("'{}' must not have a leading zero", value) : "";
}

}  // namespace

void add_option_checks(CLI::App& app) {
  for (CLI::Option* option : app.get_options()) {
    option->check(check_not_empty);
    // CLI11 exposes the type only as a name, such as "UINT" or "[UINT,UINT]".
    const std::string type = option->get_type_name();
    if (type.starts_with("INT") || type.starts_with("UINT") || type.starts_with("[UINT")) {
      option->check(check_no_leading_zero);
    }
  }
  for (CLI::App* subcommand : app.get_subcommands({})) add_option_checks(*subcommand);
}

}  // namespace flowring
