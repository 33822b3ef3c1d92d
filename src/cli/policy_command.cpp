#include <fmt/format.h>
#include <httplib.h>

#include "base/text_file.h"
#include "cli/arguments.h"
#include "cli/commands.h"
#include "cli/launcher/cluster_directory.h"
#include "policy/policy_source.h"

namespace flowring {
namespace {

void register_element_command(CLI::App& policy, const std::string& verb,
                              const std::string& description, GlobalOptions& options) {
  struct Arguments {
    std::string set_name;
    std::vector<std::string> elements;
    std::string path;
    std::optional<std::uint32_t> timeout_s;
  };
  const auto arguments = std::make_shared<Arguments>();
  CLI::App* command = policy.add_subcommand(verb, description);
  command->add_option("set", arguments->set_name, "A named set: SET, or 'FAMILY TABLE SET'")
      ->required();
  CLI::Option* elements =
      command->add_option("elements", arguments->elements, "Addresses, prefixes, ranges or ports");
  command
      ->add_option("--file", arguments->path,
                   "Read the elements from a file, or - for standard input")
      ->excludes(elements);
  if (verb == "add") {
    command
        ->add_option("--timeout", arguments->timeout_s,
                     "Seconds until the elements expire (default: the set's timeout)")
        ->type_name("SECONDS")
        ->check(CLI::Range(1U, kMaxElementTimeoutSeconds));
  }
  command->callback([arguments, verb, &options] {
    const std::string& path = arguments->path;
    if (path.empty() && arguments->elements.empty()) throw CLI::RequiredError("elements or --file");
    const std::string text = path.empty()
                                 ? fmt::to_string(fmt::join(arguments->elements, "\n"))
                                 : read_text_file(resolve_input_path(path), kMaxPolicyFileBytes);
    httplib::Params parameters{{"set", arguments->set_name}};
    if (arguments->timeout_s)
      parameters.emplace("element_timeout_s", std::to_string(*arguments->timeout_s));
    const nlohmann::json reply =
        ClusterDirectory(options.directory)
            .connect()
            .post_text(httplib::append_query_params("/v1/policy/elements/" + verb, parameters),
                       text);
    fmt::print("policy_version={} is active\n", reply.at("policy_version").get<std::uint32_t>());
  });
}

void print_policy(const nlohmann::json& reply) {
  const auto& text = reply.at("text").get_ref<const std::string&>();
  fmt::print("{}", text);
  if (text.find("packets ") != std::string::npos && text.find(" bytes ") != std::string::npos) {
    fmt::print(stderr,
               "warning: the values of counters are those of the loaded file; the metrics have "
               "the current packet counts, and bytes are not counted\n");
  }
}

}  // namespace

void register_policy_command(CLI::App& app, GlobalOptions& options) {
  const auto path = std::make_shared<std::string>("-");
  CLI::App* policy =
      app.add_subcommand("policy", "Load, check, change or show the policy")->require_subcommand(1);

  CLI::App* load = policy->add_subcommand(
      "load", "Replace the policy, and return when no card can answer under the old one");
  load->callback([path, &options] {
    const PolicyFile file = read_policy_file(*path);
    ClusterDirectory(options.directory).connect().post_text("/v1/policy", file.text);
    fmt::print("loaded {} rules\n", file.rule_count);
  });

  CLI::App* check = policy->add_subcommand("check", "Validate a file; needs no cluster");
  check->callback([path] { fmt::print("valid: {} rules\n", read_policy_file(*path).rule_count); });

  for (CLI::App* command : {load, check}) {
    command->add_option("file", *path, "An nftables file, or - for standard input")->required();
  }

  register_element_command(*policy, "add", "Add elements to a named set", options);
  register_element_command(*policy, "delete", "Delete elements from a named set", options);

  policy->add_subcommand("show", "Print the active policy")->callback([&options] {
    ClusterDirectory(options.directory)
        .connect()
        .read_with_stale_fallback("/v1/policy", print_policy);
  });
}

}  // namespace flowring
