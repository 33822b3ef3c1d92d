#include "cli/arguments.h"

#include <fmt/core.h>

#include "policy/policy_file.h"
#include "policy/policy_source.h"

namespace flowring {

PolicyFile read_policy_file(const std::string& path) {
  try {
    std::string text = read_policy_text(path == "-" ? "/dev/stdin" : path);
    const std::shared_ptr<const Policy> policy = check_policy(text).policy;
    for (const PolicyMessage& warning : policy->get_warnings()) {
      fmt::print(stderr, "warning: {}\n", warning.format(path));
    }
    return {std::move(text), policy->get_rule_count()};
  } catch (const PolicyError& error) {
    throw std::runtime_error(error.format(path));
  }
}

SettingValues parse_setting_assignments(const std::vector<std::string>& assignments) {
  SettingValues values;
  for (const std::string& assignment : assignments) {
    const std::size_t separator = assignment.find('=');
    if (separator == std::string::npos) {
      throw std::invalid_argument(
          fmt::format("setting '{}' must have the form NAME=VALUE", assignment));
    }
    values[assignment.substr(0, separator)] = assignment.substr(separator + 1);
  }
  return values;
}

}  // namespace flowring
