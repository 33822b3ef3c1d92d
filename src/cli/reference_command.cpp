// Generates the man page, the shell completion and the input of scripts/generate_reference.py from
// the definitions of the commands and settings.

#include <fmt/format.h>

#include <boost/algorithm/string/replace.hpp>
#include <nlohmann/json.hpp>

#include "cli/commands.h"
#include "cluster/settings.h"

namespace flowring {
namespace {

struct Command {
  std::string path;  ///< Such as "flowring card add".
  const CLI::App* app;
};

/// CLI11 hides a command or option whose group is empty.
constexpr auto kIsVisible = [](const auto* item) { return !item->get_group().empty(); };

/// CLI11 represents an option group as a subcommand without a name.
bool is_option_group(const CLI::App* app) { return app->get_name().empty(); }

std::vector<const CLI::App*> list_subcommands(const CLI::App& app) {
  return app.get_subcommands(
      [](const CLI::App* child) { return kIsVisible(child) && !is_option_group(child); });
}

/// Includes the options of `app`'s option groups.
std::vector<const CLI::Option*> list_options(const CLI::App& app) {
  std::vector<const CLI::Option*> options = app.get_options(kIsVisible);
  for (const CLI::App* group : app.get_subcommands(is_option_group)) {
    std::ranges::remove_copy(group->get_options(kIsVisible), std::back_inserter(options),
                             group->get_help_ptr());
  }
  return options;
}

/// Returns `app` and all commands below it, in pre-order.
std::vector<Command> list_commands(const CLI::App& app) {
  std::vector<Command> commands;
  std::vector<Command> stack = {{app.get_name(), &app}};
  while (!stack.empty()) {
    const Command& command = commands.emplace_back(std::move(stack.back()));
    stack.pop_back();
    const std::vector<const CLI::App*> children = list_subcommands(*command.app);
    std::transform(children.rbegin(), children.rend(), std::back_inserter(stack),
                   [&](const CLI::App* child) {
                     return Command{command.path + " " + child->get_name(), child};
                   });
  }
  return commands;
}

std::vector<std::string> list_option_names(const CLI::Option& option) {
  std::vector<std::string> names;
  for (const std::string& name : option.get_snames()) names.push_back("-" + name);
  for (const std::string& name : option.get_lnames()) names.push_back("--" + name);
  return names;
}

/// Returns the values of a CLI::IsMember check, which CLI11 exposes only as "TEXT:{auto,udp}".
std::string join_choices(const CLI::Option& option, const std::string& separator) {
  const std::string type = option.get_type_name();
  const std::size_t start = type.find('{');
  if (start == std::string::npos) return {};
  return boost::replace_all_copy(type.substr(start + 1, type.find('}') - start - 1), ",",
                                 separator);
}

std::string escape_roff(std::string text) {
  boost::replace_all(text, "\\", "\\e");
  boost::replace_all(text, "-", "\\-");
  boost::replace_all(text, "\n", "\n.br\n\\&");
  return "\\&" + text;  // A line that starts with a dot or an apostrophe would be a request.
}

/// Returns an empty string for a flag.
std::string format_option_value(const CLI::Option& option) {
  std::string value = join_choices(option, "|");
  if (value.empty() && option.get_items_expected_max() != 0) {
    value = option.get_type_name();
    // Shortens a range check, such as "UINT:UINT in [1 - 9]".
    if (value.find(" in [") != std::string::npos) value.erase(0, value.rfind(':') + 1);
  }
  return value;
}

std::string format_option_description(const CLI::Option& option) {
  std::string description = option.get_description();
  if (option.get_required()) description += " (required)";
  if (!option.get_default_str().empty()) {
    description += " (default: " + option.get_default_str() + ")";
  }
  if (!option.get_envname().empty()) description += " (environment: " + option.get_envname() + ")";
  return description;
}

std::string format_option_names(const CLI::Option& option) {
  return option.nonpositional() ? fmt::format("{}", fmt::join(list_option_names(option), ", "))
                                : option.get_name();
}

/// Omits `--help`, except for the top-level command.
std::vector<const CLI::Option*> list_documented_options(const CLI::App& app) {
  std::vector<const CLI::Option*> options = list_options(app);
  if (app.get_parent() != nullptr) std::erase(options, app.get_help_ptr());
  return options;
}

std::string format_usage(const Command& command) {
  std::string usage = command.path;
  for (const CLI::Option* option : list_options(*command.app)) {
    if (option->nonpositional()) continue;
    usage += option->get_required() ? " " + option->get_name() : " [" + option->get_name() + "]";
  }
  return usage;
}

std::string format_man_section(const Command& command) {
  const CLI::App& app = *command.app;
  std::string options;
  for (const CLI::Option* option : list_documented_options(app)) {
    options += fmt::format(
        ".TP\n\\fB{}\\fR \\fI{}\\fR\n{}\n", escape_roff(format_option_names(*option)),
        escape_roff(format_option_value(*option)), escape_roff(format_option_description(*option)));
  }
  const std::string footer = app.get_footer();
  return fmt::format(".SS {}\n{}\n{}{}", escape_roff(format_usage(command)),
                     escape_roff(app.get_description()), options,
                     footer.empty() ? "" : ".PP\n" + escape_roff(footer) + "\n");
}

/// Returns the `case` items for a command's words, and for the value of each of its options.
std::string format_completion_items(const Command& command) {
  std::string items;
  std::vector<std::string> words;
  for (const CLI::App* child : list_subcommands(*command.app)) {
    words.push_back(child->get_name());
  }
  for (const CLI::App* app = command.app; app != nullptr; app = app->get_parent()) {
    for (const CLI::Option* option : list_options(*app)) {
      if (app != command.app && option->get_items_expected_max() == 0) continue;
      for (const std::string& name : list_option_names(*option)) {
        words.push_back(name);
        if (option->get_items_expected_max() == 0) continue;
        items += fmt::format("    '{} {}') echo '{}' ;;\n", command.path, name,
                             join_choices(*option, " "));
      }
    }
  }
  return fmt::format("    '{}') echo '{}' ;;\n{}", command.path, fmt::join(words, " "), items);
}

std::string format_man_page(const CLI::App& app) {
  std::string page = fmt::format(R"(.TH FLOWRING 1 "" "{}" "User Commands"
.nh
.ad l
.SH NAME
flowring \- scale\-out firewall connection table
.SH SYNOPSIS
\fBflowring\fR \fICOMMAND\fR [\fIOPTION\fR]... [\fIARGUMENT\fR]...
.SH DESCRIPTION
Starts, changes, inspects and sends packets to a cluster.
Every command finds its cluster through the cluster directory.
Results go to standard output, and progress and errors to standard error.
.SH COMMANDS
)",
                                 app.version());
  for (const Command& command : list_commands(app)) page += format_man_section(command);
  return page + R"(.SH EXIT STATUS
0 on success, 1 on an error and 2 on invalid usage, unless the command states otherwise.
.SH SEE ALSO
\fBnft\fR(8), \fBconntrack\fR(8), and the manual in \fI/usr/share/flowring/docs\fR.
)";
}

std::string format_bash_completion(const CLI::App& app) {
  std::string script = R"(# Generated by `flowring reference bash-completion`.

# Prints the words that may follow a command or an option with a value. Fails for anything else.
_flowring_list_words() {
  case $1 in
)";
  for (const Command& command : list_commands(app)) script += format_completion_items(command);
  return script + R"bash(    *) return 1 ;;
  esac
}

_flowring_complete_word() {
  local cur prev words cword split command=flowring option='' word
  _init_completion -s || return
  for word in "${words[@]:1:cword-1}"; do
    if [[ -n $option ]]; then
      option=''
    elif _flowring_list_words "$command $word" >/dev/null; then
      if [[ $word == -* ]]; then option=" $word"; else command+=" $word"; fi
    fi
  done
  [[ $split != true ]] || option=" $prev"
  local filter='-*'
  [[ $cur != -* ]] || filter=''
  mapfile -t COMPREPLY < <(compgen -W "$(_flowring_list_words "$command$option")" -X "$filter" -- "$cur")
}

complete -o default -F _flowring_complete_word flowring
)bash";
}

nlohmann::json describe_command(const Command& command) {
  nlohmann::json options = nlohmann::json::array();
  for (const CLI::Option* option : list_documented_options(*command.app)) {
    options.push_back({{"names", format_option_names(*option)},
                       {"value", format_option_value(*option)},
                       {"description", format_option_description(*option)}});
  }
  return {{"path", command.path},
          {"usage", format_usage(command)},
          {"description", command.app->get_description()},
          {"notes", command.app->get_footer()},
          {"options", options}};
}

std::string format_json_reference(const CLI::App& app) {
  nlohmann::json reference;
  for (const Command& command : list_commands(app)) {
    reference["commands"].push_back(describe_command(command));
  }
  for (const SettingDescription& setting : describe_settings({})) {
    reference["settings"].push_back(
        {{"name", setting.name}, {"default", setting.value}, {"description", setting.description}});
  }
  return reference.dump(2);
}

}  // namespace

void register_reference_command(CLI::App& app, GlobalOptions& /*options*/) {
  CLI::App* reference =
      app.add_subcommand("reference", "Print reference documentation")->require_subcommand(1);
  reference->add_subcommand("man-page", "Print the man page in roff")->callback([&app] {
    fmt::print("{}", format_man_page(app));
  });
  reference->add_subcommand("bash-completion", "Print the completion script")->callback([&app] {
    fmt::print("{}", format_bash_completion(app));
  });
  reference->add_subcommand("json", "Print every command, option and setting as JSON")
      ->callback([&app] { fmt::print("{}\n", format_json_reference(app)); });
}

}  // namespace flowring
