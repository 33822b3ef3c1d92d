#include <fmt/core.h>

#include "cli/arguments.h"
#include "cli/commands.h"
#include "cli/launcher/cluster_directory.h"

namespace flowring {
namespace {

void print_settings(const nlohmann::json& values, bool prints_json) {
  if (prints_json) {
    fmt::print("{}\n", values.dump(2));
    return;
  }
  Settings settings;
  for (const auto& [name, value] : values.items()) set_setting_value(settings, name, value.dump());
  for (const SettingDescription& setting : describe_settings(settings)) {
    if (!values.contains(setting.name)) continue;  // Its protocol version is not active.
    fmt::print("{:<38} # {}\n", fmt::format("{}={}", setting.name, setting.value),
               setting.description);
  }
}

void show_settings(const ClusterDirectory& directory, bool prints_json) {
  directory.connect().read_with_stale_fallback(
      "/v1/settings", [&](const nlohmann::json& values) { print_settings(values, prints_json); });
}

void set_settings(const ClusterDirectory& directory, const std::vector<std::string>& assignments) {
  const SettingValues values = parse_setting_assignments(assignments);
  directory.connect().post("/v1/settings", values);
  for (const auto& [name, value] : values) fmt::print("{}={}\n", name, value);
}

void load_settings(const ClusterDirectory& directory, const std::string& path) {
  SettingValues values = read_settings_file(path);
  const std::size_t setting_count = values.size();
  AdminClient client = directory.connect();
  const nlohmann::json current_values = client.get("/v1/settings?linearizable=true");
  const SettingValues default_values = get_setting_values({});
  for (const auto& [name, value] : current_values.items()) {
    if (!default_values.contains(name))
      values.try_emplace(name, "0");  // Removes a per-port timeout.
  }
  client.post("/v1/settings", values);
  fmt::print("loaded {} settings\n", setting_count);
}

}  // namespace

void register_settings_command(CLI::App& app, GlobalOptions& options) {
  CLI::App* settings =
      app.add_subcommand("settings", "Show or set timeouts and limits")->require_subcommand(1);

  CLI::App* show = settings->add_subcommand("show", "Print every setting");
  const CLI::Option* json_flag = show->add_flag("--json")->description("Print JSON");
  show->callback([json_flag, &options] {
    show_settings(ClusterDirectory(options.directory), !json_flag->empty());
  });

  const auto assignments = std::make_shared<std::vector<std::string>>();
  CLI::App* set = settings->add_subcommand("set", "Change settings on every card, all or none");
  set->add_option("setting", *assignments, "Settings to change")
      ->type_name("NAME=VALUE")
      ->required();
  set->callback(
      [assignments, &options] { set_settings(ClusterDirectory(options.directory), *assignments); });

  const auto path = std::make_shared<std::string>();
  CLI::App* load = settings->add_subcommand("load", "Restore the output of `settings show`");
  load->add_option("file", *path, "A file, or - for standard input")->type_name("FILE")->required();
  load->footer(
      "Settings that the file omits keep their values, except that per-port timeouts\n"
      "are removed.");
  load->callback([path, &options] { load_settings(ClusterDirectory(options.directory), *path); });
}

}  // namespace flowring
