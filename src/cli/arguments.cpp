#include "cli/arguments.h"

#include <fmt/core.h>

#include <boost/algorithm/string/trim.hpp>
#include <nlohmann/json.hpp>
#include <sstream>

#include "base/text_file.h"
#include "policy/policy_file.h"
#include "policy/policy_source.h"

namespace flowring {
namespace {

/// Throws std::invalid_argument unless `assignment` is NAME=VALUE with a valid name and value.
void add_setting_assignment(const std::string& assignment, SettingValues& values) {
  const std::size_t separator = assignment.find('=');
  if (separator == std::string::npos) {
    throw std::invalid_argument(
        fmt::format("setting '{:.100}' must have the form NAME=VALUE", assignment));
  }
  const std::string name = boost::trim_copy(assignment.substr(0, separator));
  values[name] = boost::trim_copy(assignment.substr(separator + 1));
  Settings settings;
  set_setting_value(settings, name, values[name]);
}

SettingValues parse_settings_text(std::string_view text) {
  if (text.find('\0') != std::string_view::npos) {
    throw std::invalid_argument("the file has NUL bytes: save it as UTF-8, not UTF-16");
  }
  SettingValues values;
  std::istringstream input{std::string(text)};
  if (boost::trim_copy(input.str()).starts_with('{')) {
    const nlohmann::json object = nlohmann::json::parse(text);
    for (const auto& [name, value] : object.items()) {
      add_setting_assignment(name + "=" + (value.is_number() ? value.dump() : value.type_name()),
                             values);
    }
    return values;
  }
  std::string line;
  for (int line_number = 1; std::getline(input, line); ++line_number) {
    const std::string assignment = boost::trim_copy(line.substr(0, line.find('#')));
    try {
      check_line_ending(line);
      if (!assignment.empty()) add_setting_assignment(assignment, values);
    } catch (const std::invalid_argument& error) {
      throw std::invalid_argument(fmt::format("line {}: {}", line_number, error.what()));
    }
  }
  return values;
}

}  // namespace

std::string resolve_input_path(const std::string& path) {
  return path == "-" ? "/dev/stdin" : path;
}

PolicyFile read_policy_file(const std::string& path) {
  try {
    std::string text = read_policy_text(resolve_input_path(path));
    const std::shared_ptr<const Policy> policy = check_policy(text).policy;
    for (const PolicyMessage& warning : policy->get_warnings()) {
      fmt::print(stderr, "warning: {}\n", warning.format(path));
    }
    return {std::move(text), policy->get_rule_count(), policy};
  } catch (const PolicyError& error) {
    throw std::runtime_error(error.format(path));
  }
}

SettingValues parse_setting_assignments(const std::vector<std::string>& assignments) {
  SettingValues values;
  for (const std::string& assignment : assignments) add_setting_assignment(assignment, values);
  return values;
}

SettingValues read_settings_file(const std::string& path) {
  const std::string text = read_text_file(resolve_input_path(path));
  try {
    SettingValues values = parse_settings_text(skip_byte_order_mark(text));
    if (values.empty()) throw std::invalid_argument("the file has no setting");
    // Pickup admits connections without a handshake, so restoring a backup must not start it.
    if (const auto pickup = values.find("tcp_pickup_duration_ms");
        pickup != values.end() && pickup->second != "0") {
      fmt::print(stderr, "warning: {}: skipped {}={}; only `settings set` or --set starts pickup\n",
                 path, pickup->first, pickup->second);
      values.erase(pickup);
    }
    return values;
  } catch (const std::exception& error) {
    throw std::runtime_error(fmt::format("{}: {}", path, error.what()));
  }
}

}  // namespace flowring
