#include <fmt/format.h>

#include "cli/commands.h"
#include "cli/launcher/card_operations.h"

namespace flowring {
namespace {

using nlohmann::json;

struct CardArguments {
  CardSelection selection;
  CardId id = 0;
  std::string role = "service";
  std::uint32_t count = 1;
  double weight = 1;
  bool is_forced = false;
  bool prints_json = false;
};

using CardOperation = json (*)(const ClusterDirectory&, const CardArguments&);

const CardSelection& get_selection(const CardArguments& arguments) {
  const CardSelection& selection = arguments.selection;
  if (selection.ids.empty() && selection.host.empty() && selection.failure_domain.empty()) {
    throw CLI::RequiredError("A card id, --failure-domain or --host");
  }
  return selection;
}

json run_add(const ClusterDirectory& directory, const CardArguments& arguments) {
  CardCounts counts;
  (arguments.role == "service" ? counts.service : counts.interface) = arguments.count;
  return add_cards(directory, counts, arguments.weight);
}

json run_remove(const ClusterDirectory& directory, const CardArguments& arguments) {
  return remove_cards(directory, get_selection(arguments), arguments.is_forced);
}

json run_restart(const ClusterDirectory& directory, const CardArguments& arguments) {
  return restart_card(directory, arguments.id);
}

json run_drain(const ClusterDirectory& directory, const CardArguments& arguments) {
  return change_cards(directory, "drain", get_selection(arguments));
}

json run_resume(const ClusterDirectory& directory, const CardArguments& arguments) {
  return change_cards(directory, "resume", get_selection(arguments));
}

json run_set_weight(const ClusterDirectory& directory, const CardArguments& arguments) {
  json result = directory.connect().post("/v1/cards/weight",
                                         {{"id", arguments.id}, {"weight", arguments.weight}});
  result["ids"] = {arguments.id};
  return result;
}

json run_set_failure_domain(const ClusterDirectory& directory, const CardArguments& arguments) {
  return set_failure_domain(directory, arguments.selection.failure_domain);
}

void print_result(json result, bool prints_json) {
  const auto ids = result.at("ids").get<std::vector<CardId>>();
  if (prints_json) {
    result["id"] = ids.empty() ? json() : json(ids.front());
    fmt::print("{}\n", result.dump(2));
    return;
  }
  fmt::print("id: {}\nmoved_record_fraction: {:.4f}\ncopied_record_count: {}\nduration_s: {:.3f}\n",
             fmt::join(ids, " "), result.at("moved_record_fraction").get<double>(),
             result.at("copied_record_count").get<std::uint64_t>(),
             result.at("duration_s").get<double>());
}

void add_selection_options(CLI::App* command, CardSelection& selection) {
  command->add_option("id", selection.ids, "Card ids");
  command->add_option("--host", selection.host, "Every card of this host");
  command->add_option("--failure-domain", selection.failure_domain, "Every card of this domain");
}

}  // namespace

void register_card_command(CLI::App& app, GlobalOptions& options) {
  const auto arguments = std::make_shared<CardArguments>();
  CLI::App* card =
      app.add_subcommand("card", "Add, remove or restart cards")->require_subcommand(1);
  const auto add_operation = [&](const char* name, const char* description, CardOperation run) {
    CLI::App* command = card->add_subcommand(name, description);
    command->add_flag("--json", arguments->prints_json, "Print JSON");
    return command->callback([arguments, run, &options] {
      print_result(run(ClusterDirectory(options.directory), *arguments), arguments->prints_json);
    });
  };
  const CLI::Range weight_range(kMinCardWeight, kMaxCardWeight);

  CLI::App* add = add_operation("add", "Start cards on this host", run_add);
  add->add_option("--role", arguments->role, "The kind of card")
      ->check(CLI::IsMember({"service", "interface"}))
      ->capture_default_str();
  add->add_option("--count", arguments->count, "The number of cards")
      ->check(CLI::Range(1U, kMaxCardCount));
  add->add_option("--weight", arguments->weight, "Scales a service card's share and record limit")
      ->check(weight_range);

  CLI::App* remove = add_operation(
      "remove",
      "Drain cards and stop them, unless too few cards or too little capacity would remain",
      run_remove);
  add_selection_options(remove, arguments->selection);
  remove->add_flag("--force", arguments->is_forced,
                   "Remove cards that cannot be drained. This asserts that remote cards have "
                   "stopped: one that is only cut off could give wrong verdicts");

  add_operation("restart", "Replace the process of a card or controller on this host", run_restart)
      ->add_option("id", arguments->id, "A card or controller id")
      ->required();
  add_selection_options(
      add_operation("drain", "Move all load off cards until `card resume`, even if they restart",
                    run_drain),
      arguments->selection);
  add_selection_options(add_operation("resume", "End a drain", run_resume), arguments->selection);

  CLI::App* set_weight = add_operation(
      "set-weight", "Change a service card's share, but not its record limit", run_set_weight);
  set_weight->add_option("id", arguments->id, "A card id")->required();
  set_weight->add_option("weight", arguments->weight, "Its relative share")
      ->required()
      ->check(weight_range);

  add_operation("set-failure-domain", "Move this host to a failure domain", run_set_failure_domain)
      ->add_option("name", arguments->selection.failure_domain, "Such as a rack or a site")
      ->required()
      ->each(check_failure_domain);

  // Subcommands that are added later would inherit the footer.
  card->footer(
      "Each command returns when rebalancing has ended, and prints\n"
      "moved_record_fraction (records whose owner changed, over all records),\n"
      "copied_record_count and duration_s. After 5 s it says what it waits for.\n"
      "Interrupting it does not undo the change. `restart` and `remove --force` do\n"
      "not stop a hung card that holds the last copy of a partition. To give up those\n"
      "records, kill the process.");
}

}  // namespace flowring
