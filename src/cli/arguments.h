#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "cluster/settings.h"

// Arguments that several commands take. Each function throws std::exception for an invalid one.

namespace flowring {

/// Returns `path`, or the path of standard input for "-".
std::string resolve_input_path(const std::string& path);

class Policy;

struct PolicyFile {
  std::string text;
  std::uint32_t rule_count = 0;
  std::shared_ptr<const Policy> policy = {};
};

/// Reads and compiles a policy, and prints its warnings. The path "-" is standard input.
PolicyFile read_policy_file(const std::string& path);

/// Parses arguments of the form NAME=VALUE.
SettingValues parse_setting_assignments(const std::vector<std::string>& assignments);

/// Reads the output of `settings show`, with or without --json. The path "-" is standard input.
SettingValues read_settings_file(const std::string& path);

}  // namespace flowring
