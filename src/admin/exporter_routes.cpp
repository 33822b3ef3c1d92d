#include "admin/exporter_routes.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "admin/monitoring/exporter_status.h"

namespace flowring {
namespace {

using nlohmann::json;

std::string parse_name(const HttpRequest& request) {
  constexpr std::size_t kMaxNameSize = 64;
  const json value = parse_body(request).value("name", json());
  std::string name = value.is_string() ? value : "";
  const auto is_valid = [](unsigned char character) {
    return std::isalnum(character) != 0 || character == '.' || character == '_' || character == '-';
  };
  if (name.empty() || name.size() > kMaxNameSize || !std::ranges::all_of(name, is_valid)) {
    throw std::invalid_argument(
        fmt::format("name={} must have 1 to {} letters, digits, dots, underscores or hyphens",
                    value.dump(), kMaxNameSize));
  }
  return name;
}

}  // namespace

json list_exporters(AdminBackend& backend, const HttpRequest& request) {
  return {{"exporters",
           summarize_exporters(run_admin_command(backend, request, GetStatusCommand{}).status)}};
}

json register_exporter(AdminBackend& backend, const HttpRequest& request) {
  return {
      {"id",
       run_admin_command(backend, request, SetExporterCommand{parse_name(request)}).exporter_id}};
}

json forget_exporter(AdminBackend& backend, const HttpRequest& request) {
  run_admin_command(backend, request, SetExporterCommand{parse_name(request), false});
  return json::object();
}

}  // namespace flowring
