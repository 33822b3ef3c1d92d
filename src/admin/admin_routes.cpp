#include "admin/admin_routes.h"

#include <fmt/core.h>

#include <charconv>
#include <limits>
#include <nlohmann/json.hpp>

#include "admin/capacity_routes.h"
#include "admin/exporter_routes.h"
#include "admin/http_error.h"
#include "admin/monitoring/wait_reason.h"
#include "admin/policy_routes.h"
#include "admin/status_json.h"
#include "admin/token_routes.h"

namespace flowring {
namespace {

using nlohmann::json;

constexpr std::uint32_t kDefaultTimeoutSeconds = 60;
constexpr std::uint32_t kMaxTimeoutSeconds = 3600;
constexpr std::uint32_t kMaxAllocationCount = 4096;
constexpr std::size_t kMaxJsonBytes = std::size_t{1} << 20U;

std::uint32_t parse_integer(std::string_view name, const json& value,
                            std::uint32_t max_value = std::numeric_limits<std::uint32_t>::max()) {
  if (!value.is_number_unsigned() || value > max_value) {
    throw std::invalid_argument(
        fmt::format("{}={} must be an integer from 0 to {}", name, value.dump(), max_value));
  }
  return value;
}

std::vector<CardId> parse_card_ids(const json& body) {
  std::vector<CardId> card_ids;
  const json ids = body.value("ids", json::array());
  if (!ids.is_array()) throw std::invalid_argument("ids must be an array");
  for (const json& id : ids) card_ids.push_back(parse_integer("id", id));
  return card_ids;
}

template <typename Reader>
auto read_state(AdminBackend& backend, Reader read) {
  std::invoke_result_t<Reader, const ClusterState&> value{};
  backend.read_controller(
      [&](const Controller& controller) { value = read(controller.get_state()); });
  return value;
}

json get_leadership(AdminBackend& backend, const HttpRequest& /*request*/) {
  json reply;
  backend.read_controller([&](const Controller& controller) {
    constexpr std::array kPhaseNames = {"listening", "waiting", "started"};
    const StartStatus start = controller.get_start_status(Clock::now());
    const ClusterState& state = controller.get_state();
    reply = {{"leader", controller.is_leader()},
             {"start_phase", kPhaseNames.at(static_cast<std::size_t>(start.phase))},
             {"stop_proven", start.is_stop_proven},
             {"wait_reason", start.wait_reason},
             {"cluster_id",
              state.get_version() == 0 ? "" : fmt::format("{:016x}", state.get_cluster_id())},
             {"start_generation", state.get_start_generation()},
             {"protocol_version", state.get_protocol_version()},
             {"expected_generation", start.generation},
             {"first_controller_id", state.get_first_controller_id()},
             {"store_problem", controller.describe_store_problem(Clock::now())}};
  });
  return reply;
}

json get_fencing_token(AdminBackend& backend, const HttpRequest& /*request*/) {
  return {{"fencing_token", format_fencing_token(backend.issue_fencing_token())}};
}

json get_status(AdminBackend& backend, const HttpRequest& request) {
  const ClusterStatus status = run_admin_command(backend, request, GetStatusCommand{}).status;
  const auto bridges = backend.get_bridges().list_reports(Clock::now());
  json reply = status;
  reply.update({{"bridges", bridges},
                {"health", assess_health(status, bridges)},
                {"wait_reason", describe_wait(status)}});
  return reply;
}

json store_bridge_report(AdminBackend& backend, const HttpRequest& request) {
  backend.get_bridges().store_report(parse_body(request), Clock::now());
  return json::object();
}

json remove_bridge_report(AdminBackend& backend, const HttpRequest& request) {
  return {{"removed", backend.get_bridges().remove_report(parse_body(request).at("name"))}};
}

json get_members(AdminBackend& backend, const HttpRequest& request) {
  const std::string host = request.get_parameter("host");
  return read_state(backend, [&](const ClusterState& state) {
    std::vector<Member> members;
    std::copy_if(state.get_members().begin(), state.get_members().end(),
                 std::back_inserter(members),
                 [&](const Member& member) { return host.empty() || member.address.host == host; });
    return members;
  });
}

json get_membership(AdminBackend& backend, const HttpRequest& /*request*/) {
  const auto [members, removed_ids, removed_cards, version] =
      read_state(backend, [](const ClusterState& state) {
        return std::tuple(state.get_members(), state.get_removed_card_ids(),
                          state.get_removed_cards(), state.get_version());
      });
  json cards = json::array();
  for (const RemovedCard& card : removed_cards) {
    cards.push_back({{"id", card.card_id}, {"host", card.host}});
  }
  return {{"members", members},
          {"removed_ids", removed_ids},
          {"removed_cards", cards},
          {"ring_version", version}};
}

json read_settings(AdminBackend& backend) {
  const std::vector<SettingDescription> settings =
      read_state(backend, [](const ClusterState& state) {
        return describe_settings(state.get_settings(), state.get_protocol_version());
      });
  json values = json::object();
  for (const SettingDescription& setting : settings) {
    values[setting.name] = setting.value;
  }
  return values;
}

json get_settings(AdminBackend& backend, const HttpRequest& request) {
  run_read_barrier(backend, request);
  return read_settings(backend);
}

template <bool kOnlyRaises>
json set_settings(AdminBackend& backend, const HttpRequest& request) {
  const json body = parse_body(request);
  SetSettingsCommand command;
  command.only_raises = kOnlyRaises;
  for (const auto& [name, value] : body.items()) {
    command.values[name] = value.is_string() ? value.template get<std::string>() : value.dump();
  }
  run_admin_command(backend, request, std::move(command));
  return read_settings(backend);
}

/// Returns a command that has the `ids`, `host` and `failure_domain` of the request.
template <typename Command>
Command parse_card_selection(const HttpRequest& request) {
  const json body = parse_body(request);
  Command command;
  command.card_ids = parse_card_ids(body);
  command.host = body.value("host", "");
  command.failure_domain = body.value("failure_domain", "");
  if (command.card_ids.empty() && command.host.empty() && command.failure_domain.empty()) {
    throw std::invalid_argument("the request body must have ids or host or failure_domain");
  }
  return command;
}

template <RemoveCardsCommand::Mode kMode>
json remove_cards(AdminBackend& backend, const HttpRequest& request) {
  auto command = parse_card_selection<RemoveCardsCommand>(request);
  command.mode = kMode;
  return run_admin_command(backend, request, command).rebalance;
}

json resume_cards(AdminBackend& backend, const HttpRequest& request) {
  const auto command = parse_card_selection<ResumeCardsCommand>(request);
  return run_admin_command(backend, request, command).rebalance;
}

json set_weight(AdminBackend& backend, const HttpRequest& request) {
  const json body = parse_body(request);
  const SetWeightCommand command{parse_integer("id", body.at("id")), body.at("weight")};
  return run_admin_command(backend, request, command).rebalance;
}

json set_failure_domain(AdminBackend& backend, const HttpRequest& request) {
  const json body = parse_body(request);
  const SetFailureDomainCommand command{body.at("host"), body.at("failure_domain")};
  return run_admin_command(backend, request, command).rebalance;
}

json wait_until_balanced(AdminBackend& backend, const HttpRequest& request) {
  const WaitUntilBalancedCommand command{parse_card_ids(parse_body(request))};
  return run_admin_command(backend, request, command).rebalance;
}

json allocate_card_ids(AdminBackend& backend, const HttpRequest& request) {
  const std::uint32_t count =
      parse_integer("count", parse_body(request).at("count"), kMaxAllocationCount);
  return {{"first_id",
           run_admin_command(backend, request, AllocateCardIdsCommand{count}).first_card_id}};
}

json get_upgrade_status(AdminBackend& backend, const HttpRequest& request) {
  const ClusterStatus status = run_admin_command(backend, request, GetStatusCommand{}).status;
  std::vector<Member> members;
  std::set<ClientIdentity> clients;
  for (const MemberStatus* member : status.list_members()) {
    members.push_back(member->member);
    if (member->member.is_reachable()) {
      clients.insert(member->statistics.clients.begin(), member->statistics.clients.end());
    }
  }
  return {
      {"protocol_version", status.protocol_version}, {"members", members}, {"clients", clients}};
}

json finalize_upgrade(AdminBackend& backend, const HttpRequest& request) {
  FinalizeUpgradeCommand command;
  command.min_protocol_version =
      parse_integer("min_protocol_version",
                    parse_body(request).value("min_protocol_version", json(0U)), UINT16_MAX);
  run_admin_command(backend, request, command);
  return {{"protocol_version", read_state(backend, [](const ClusterState& state) {
             return state.get_protocol_version();
           })}};
}

json confirm_exits(AdminBackend& backend, const HttpRequest& request) {
  const json body = parse_body(request);
  ExitStatement statement{.sender_ip_address = body.value("ip_address", ""), .cards = {}};
  for (const json& member : body.at("members")) {
    statement.cards.emplace(parse_integer("id", member.at("id")),
                            parse_integer("pid", member.at("pid")));
  }
  backend.record_exit_statement(std::move(statement));
  return json::object();
}

json get_bootstrap_files(AdminBackend& backend, const HttpRequest& /*request*/) {
  const BootstrapFiles& files = backend.get_bootstrap_files();
  json content = {{"config", files.config_text}};
  if (files.policy_text) content["policy"] = *files.policy_text;
  return content;
}

json get_etcd_wait(AdminBackend& backend, const HttpRequest& /*request*/) {
  json reply = {{"is_overridden", backend.is_etcd_start_overridden()}};
  if (const std::string record = backend.read_etcd_wait_record(); !record.empty()) {
    reply["record"] = json::parse(record);
  }
  return reply;
}

}  // namespace

/// Limits the depth, because copying or printing a JSON value is recursive.
json parse_body(const HttpRequest& request) {
  if (request.body.size() > kMaxJsonBytes) {
    throw HttpError(kHttpContentTooLarge,
                    fmt::format("the request body exceeds {} bytes", kMaxJsonBytes));
  }
  json body =
      json::parse(request.body, [](int depth, json::parse_event_t /*event*/, json& /*value*/) {
        if (depth > 4) throw std::invalid_argument("the request body is nested too deeply");
        return true;
      });
  if (!body.is_object()) throw std::invalid_argument("the request body must be a JSON object");
  return body;
}

Duration get_timeout(const HttpRequest& request) {
  return parse_seconds(request, "timeout_s", kDefaultTimeoutSeconds, kMaxTimeoutSeconds);
}

std::chrono::seconds parse_seconds(const HttpRequest& request, const std::string& name,
                                   std::uint32_t default_seconds, std::uint32_t max_seconds) {
  const std::string text = request.get_parameter(name, std::to_string(default_seconds));
  std::uint32_t seconds = 0;
  const char* const end = text.data() + text.size();
  if (std::from_chars(text.data(), end, seconds).ptr != end || seconds == 0 ||
      seconds > max_seconds) {
    throw std::invalid_argument(
        fmt::format("{}={} must be an integer from 1 to {}", name, text, max_seconds));
  }
  return std::chrono::seconds(seconds);
}

HttpResponse make_json_response(const json& content) {
  return {.headers = {{"Content-Type", "application/json"}},
          .body = content.dump(-1, ' ', false, json::error_handler_t::replace) + "\n"};
}

HttpResponse make_error_response(int status, const std::string& message, json content) {
  content["error"] = message;
  HttpResponse response = make_json_response(content);
  response.status = status;
  if (status == kHttpUnauthorized) response.headers["WWW-Authenticate"] = "Bearer";
  return response;
}

HttpResponse make_error_response(int status, const std::string& message) {
  return make_error_response(status, message, json::object());
}

AdminResult run_admin_command(AdminBackend& backend, const HttpRequest& request,
                              AdminCommand command) {
  const Duration timeout = get_timeout(request);
  std::visit(
      [&](auto& alternative) {
        if constexpr (requires { alternative.token; })
          alternative.token = parse_fencing_token(request);
      },
      command);
  std::optional<AdminResult> result =
      backend.run_command(std::move(command), timeout, request.api_token_name);
  if (!result) {
    throw HttpError(kHttpTimeout, fmt::format("the command did not complete within timeout_s={}",
                                              to_seconds(timeout)));
  }
  if (result->outcome == AdminResult::Outcome::kStaleToken) throw_stale_token_error();
  if (result->outcome != AdminResult::Outcome::kSuccess) {
    const bool is_refused = result->outcome == AdminResult::Outcome::kRefused;
    throw HttpError(is_refused ? kHttpConflict : kHttpUnavailable, result->error_message);
  }
  return std::move(*result);
}

void run_read_barrier(AdminBackend& backend, const HttpRequest& request) {
  const std::string value = request.get_parameter("linearizable", "false");
  if (value == "false") return;
  if (value != "true")
    throw std::invalid_argument(fmt::format("linearizable={} must be true or false", value));
  try {
    run_admin_command(backend, request, ReadBarrierCommand{});
  } catch (const HttpError& error) {
    if (error.get_status() != kHttpTimeout) throw;
    throw HttpError(kHttpTimeout,
                    "the metadata store did not confirm that this controller still leads, so its "
                    "values may be outdated; see `flowring status`");
  }
}

void add_admin_routes(HttpRoutes& routes, AdminBackend& backend) {
  using Mode = RemoveCardsCommand::Mode;
  const auto make_handler = [&backend](json (*handle)(AdminBackend&, const HttpRequest&)) {
    return [&backend, handle](const HttpRequest& request) {
      return make_json_response(handle(backend, request));
    };
  };
  routes["GET /v1/leader"] = make_handler(get_leadership);
  routes["GET /v1/fencing-token"] = make_handler(get_fencing_token);
  routes["GET /v1/status"] = make_handler(get_status);
  routes["GET /v1/members"] = make_handler(get_members);
  routes["GET /v1/membership"] = make_handler(get_membership);
  routes["GET /v1/bootstrap"] = make_handler(get_bootstrap_files);
  routes["GET /v1/etcd-wait"] = make_handler(get_etcd_wait);
  routes["GET /v1/policy"] = make_handler(get_policy);
  routes["POST /v1/policy"] = make_handler(load_policy);
  routes["POST /v1/policy/elements/add"] = make_handler(add_set_elements);
  routes["POST /v1/policy/elements/delete"] = make_handler(delete_set_elements);
  routes["GET /v1/settings"] = make_handler(get_settings);
  routes["POST /v1/settings"] = make_handler(set_settings<false>);
  routes["POST /v1/settings/raise"] = make_handler(set_settings<true>);
  routes["GET /v1/key/tokens"] = make_handler(list_api_tokens);
  routes["POST /v1/key/tokens/create"] = make_handler(create_api_token);
  routes["POST /v1/key/tokens/revoke"] = make_handler(revoke_api_token);
  routes["GET /v1/upgrade"] = make_handler(get_upgrade_status);
  routes["POST /v1/upgrade/finalize"] = make_handler(finalize_upgrade);
  routes["GET /v1/capacity"] = make_handler(get_capacity);
  routes["POST /v1/capacity"] = make_handler(set_capacity);
  routes["POST /v1/capacity/check-addition"] = make_handler(check_card_addition);
  routes["GET /v1/exporters"] = make_handler(list_exporters);
  routes["POST /v1/exporters"] = make_handler(register_exporter);
  routes["POST /v1/exporters/forget"] = make_handler(forget_exporter);
  routes["POST /v1/bridges/report"] = make_handler(store_bridge_report);
  routes["POST /v1/bridges/remove"] = make_handler(remove_bridge_report);
  routes["POST /v1/cards/allocate"] = make_handler(allocate_card_ids);
  routes["POST /v1/cards/confirm-exits"] = make_handler(confirm_exits);
  routes["POST /v1/cards/wait"] = make_handler(wait_until_balanced);
  routes["POST /v1/cards/remove"] = make_handler(remove_cards<Mode::kRemove>);
  routes["POST /v1/cards/force-remove"] = make_handler(remove_cards<Mode::kForce>);
  routes["POST /v1/cards/drain"] = make_handler(remove_cards<Mode::kDrain>);
  routes["POST /v1/cards/prepare-restart"] = make_handler(remove_cards<Mode::kRestart>);
  routes["POST /v1/cards/resume"] = make_handler(resume_cards);
  routes["POST /v1/cards/weight"] = make_handler(set_weight);
  routes["POST /v1/cards/failure-domain"] = make_handler(set_failure_domain);
}

}  // namespace flowring
