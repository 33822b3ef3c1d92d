#include "cli/arguments.h"

#include <fmt/core.h>

#include "base/text_file.h"
#include "policy/policy.h"

namespace flowring {

PolicyFile read_policy_file(const std::string& path) {
  std::string text = read_text_file(path == "-" ? "/dev/stdin" : path, kMaxPolicyBytes);
  try {
    const std::shared_ptr<const Policy> policy = compile_policy(text);
    for (const std::string& warning : policy->get_warnings()) {
      fmt::print(stderr, "warning: {}: {}\n", path, warning);
    }
    return {std::move(text), policy->get_rule_count()};
  } catch (const PolicyError& error) {
    throw std::runtime_error(fmt::format("{}: {}", path, error.what()));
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
