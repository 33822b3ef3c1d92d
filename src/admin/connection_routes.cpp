#include "admin/connection_routes.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "admin/admin_routes.h"
#include "inspect/address_list.h"
#include "inspect/address_request_queue.h"
#include "inspect/record_formatter.h"

namespace flowring {
namespace {

using nlohmann::json;
using Operation = AddressRequestQueue::Operation;

/// An ignored filter would delete more than its caller expects.
void check_parameter_names(const HttpRequest& request, std::string_view own_name) {
  for (const auto& [name, value] : request.parameters) {
    if (name != "timeout_s" && name != own_name) {
      throw std::invalid_argument(fmt::format("unknown query parameter '{}'", name));
    }
  }
}

std::vector<AddressPrefix> parse_query_addresses(const HttpRequest& request) {
  check_parameter_names(request, "addresses");
  const std::string text = request.get_parameter("addresses");
  std::vector<AddressPrefix> prefixes;
  Argument{"addresses", text}.visit_parts(
      ',', [&](const Argument& part) { prefixes.push_back(parse_address_prefix(part)); });
  return prefixes;
}

std::vector<AddressPrefix> parse_body_addresses(const HttpRequest& request) {
  check_parameter_names(request, {});
  const json body = parse_body(request);
  const json addresses = body.value("addresses", json());
  if (body.size() != 1 || !addresses.is_array() ||
      !std::ranges::all_of(addresses, &json::is_string)) {
    throw std::invalid_argument("the request body must have only addresses, an array of strings");
  }
  std::vector<AddressPrefix> prefixes;
  for (const json& address : addresses) {
    prefixes.push_back(parse_address_prefix(
        {fmt::format("addresses[{}]", prefixes.size()), address.get_ref<const std::string&>()}));
  }
  return prefixes;
}

json format_deletion(const AddressResult& result) {
  return {{"deleted_count", result.record_count}};
}

json format_listing(const AddressResult& result) {
  RecordFormatter formatter({.is_json = true});
  formatter.add_device_paths(result.device_paths);
  json connections = json::array();
  for (const RecordSummary& record : result.records) {
    connections.push_back(json::parse(formatter.format_records({&record, 1})));
  }
  return {{"connections", std::move(connections)}, {"is_truncated", result.is_truncated}};
}

HttpResponse submit_request(AddressRequestQueue& queue, const HttpRequest& request,
                            std::vector<AddressPrefix> prefixes,
                            json (*format_result)(const AddressResult&)) {
  const Duration timeout = get_timeout(request);
  const TimePoint deadline = Clock::now() + timeout;
  std::shared_future<AddressResult> result;
  try {
    result = queue.submit_request(std::move(prefixes), deadline);
  } catch (const std::runtime_error& error) {
    throw HttpError(kHttpUnavailable, error.what());
  }
  HttpResponse response;
  response.poll_response = [=]() -> std::optional<HttpResponse> {
    try {
      if (result.wait_for(Duration{}) == std::future_status::ready) {
        return make_json_response(format_result(result.get()));
      }
    } catch (const std::exception& error) {
      if (Clock::now() < deadline) return make_error_response(kHttpUnavailable, error.what());
    }
    if (Clock::now() < deadline) return std::nullopt;
    return make_error_response(
        kHttpTimeout,
        fmt::format("the request did not complete within timeout_s={}", to_seconds(timeout)));
  };
  return response;
}

}  // namespace

void add_connection_routes(HttpRoutes& routes, AdminBackend& backend) {
  const auto make_queue = [&](Operation operation) {
    return std::make_shared<AddressRequestQueue>(operation, backend.make_client_source());
  };
  routes["GET /v1/connections"] = [queue = make_queue(Operation::kList)](const auto& request) {
    return submit_request(*queue, request, parse_query_addresses(request), format_listing);
  };
  routes["POST /v1/connections/delete"] =
      [queue = make_queue(Operation::kDelete)](const auto& request) {
        return submit_request(*queue, request, parse_body_addresses(request), format_deletion);
      };
}

}  // namespace flowring
