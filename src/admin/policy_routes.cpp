#include "admin/policy_routes.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>
#include <utility>

#include "admin/http_error.h"

namespace flowring {

using nlohmann::json;

namespace {

using PolicyGetter = const VersionedPolicy& (ClusterState::*)() const;

VersionedPolicy read_policy(AdminBackend& backend, PolicyGetter getter) {
  VersionedPolicy policy;
  backend.read_controller(
      [&](const Controller& controller) { policy = (controller.get_state().*getter)(); });
  if (!policy.text) throw HttpError(kHttpUnavailable, "the cluster has not started");
  return policy;
}

PolicySource get_policy_source(AdminBackend& backend, const VersionedPolicy& policy) {
  std::optional<PolicySource> source = find_policy_source(backend, policy);
  if (!source) throw HttpError(kHttpUnavailable, "this controller is fetching the policy's sets");
  return std::move(*source);
}

/// Waits for the earlier policy commands.
std::unique_lock<FifoMutex> acquire_policy_lock(AdminBackend& backend, const HttpRequest& request) {
  const Duration timeout = get_timeout(request);
  std::unique_lock lock(backend.get_policy_mutex(), timeout);
  if (!lock) {
    throw HttpError(kHttpTimeout,
                    fmt::format("an earlier policy command did not complete within timeout_s={}",
                                to_seconds(timeout)));
  }
  return lock;
}

/// The controller checks this too, but only after the parsing.
bool has_stale_token(AdminBackend& backend, const HttpRequest& request) {
  const std::optional<FencingToken> token = parse_fencing_token(request);
  bool is_stale = false;
  backend.read_controller([&](const Controller& controller) {
    is_stale = token && controller.is_leader() &&
               controller.get_state().get_command_history().classify_token(
                   *token, CommandScope::kPolicy) == CommandHistory::TokenState::kStale;
  });
  return is_stale;
}

/// Returns the request's body, or the earlier one that `body_token` names.
std::string take_policy_text(AdminBackend& backend, const HttpRequest& request) {
  if (!request.parameters.contains("body_token")) return request.body;
  const std::string token = request.get_parameter("body_token");
  std::optional<StaleUpload>& upload = backend.get_stale_upload();
  if (!upload || upload->fencing_token != token) {
    throw HttpError(kHttpGone, fmt::format("body_token={} is unknown: send the body again", token));
  }
  std::string text = std::move(upload->body);
  upload.reset();
  return text;
}

std::optional<std::chrono::seconds> parse_element_timeout(const HttpRequest& request) {
  if (!request.parameters.contains("element_timeout_s")) return std::nullopt;
  return parse_seconds(request, "element_timeout_s", 0, kMaxElementTimeoutSeconds);
}

// The change is computed again if its base is discarded, or another controller replaces it.
json change_elements(AdminBackend& backend, const HttpRequest& request,
                     ElementOperation operation) {
  const auto timeout =
      operation == ElementOperation::kAdd ? parse_element_timeout(request) : std::nullopt;
  const std::unique_lock lock = acquire_policy_lock(backend, request);
  if (has_stale_token(backend, request)) throw_stale_token_error();
  while (true) {
    const VersionedPolicy base = read_policy(backend, &ClusterState::get_latest_policy);
    auto [text, sets] =
        change_set_elements(get_policy_source(backend, base), request.get_parameter("set", ""),
                            operation, request.body, timeout);
    try {
      run_admin_command(backend, request,
                        LoadPolicyCommand{std::move(text), std::move(sets), base.version});
      return {{"policy_version", read_policy(backend, &ClusterState::get_active_policy).version}};
    } catch (const HttpError& error) {
      if (error.get_status() != kHttpConflict ||
          read_policy(backend, &ClusterState::get_latest_policy).version == base.version) {
        throw;
      }
    }
  }
}

}  // namespace

std::optional<PolicySource> find_policy_source(AdminBackend& backend,
                                               const VersionedPolicy& policy) {
  std::optional<StoredSets> sets;
  backend.read_controller([&](const Controller& controller) {
    sets = controller.get_chunk_cache().resolve_sets(policy.sets);
  });
  if (!sets) return std::nullopt;
  return PolicySource{*policy.text, std::move(*sets)};
}

json get_policy(AdminBackend& backend, const HttpRequest& request) {
  run_read_barrier(backend, request);
  const VersionedPolicy policy = read_policy(backend, &ClusterState::get_active_policy);
  return {{"policy_version", policy.version},
          {"text", format_policy(get_policy_source(backend, policy))}};
}

json load_policy(AdminBackend& backend, const HttpRequest& request) {
  const std::unique_lock lock = acquire_policy_lock(backend, request);
  std::string text = take_policy_text(backend, request);
  if (has_stale_token(backend, request)) {
    // Another upload could take as long, and become stale again.
    backend.get_stale_upload() =
        StaleUpload{request.get_parameter("fencing_token"), std::exchange(text, {})};
    throw_stale_token_error();
  }
  const auto [source, policy] = check_policy(text);
  run_admin_command(backend, request, LoadPolicyCommand{source.text, source.sets});
  json warnings = json::array();
  for (const PolicyMessage& warning : policy->get_warnings()) warnings.push_back(warning.format());
  return {{"rule_count", policy->get_rule_count()}, {"warnings", warnings}};
}

json add_set_elements(AdminBackend& backend, const HttpRequest& request) {
  return change_elements(backend, request, ElementOperation::kAdd);
}

json delete_set_elements(AdminBackend& backend, const HttpRequest& request) {
  return change_elements(backend, request, ElementOperation::kDelete);
}

}  // namespace flowring
