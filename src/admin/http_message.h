#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>

#include "admin/http_error.h"

namespace flowring {

struct HttpRequest {
  std::string method;
  std::string path;
  /// Of the query, decoded.
  std::map<std::string, std::string> parameters;
  std::string authorization;
  std::string body;
  /// Of the named token in `authorization`. The admin server sets it.
  std::string api_token_name = {};

  std::string get_parameter(const std::string& name, const std::string& default_value = {}) const {
    return parameters.contains(name) ? parameters.at(name) : default_value;
  }
};

struct HttpResponse {
  int status = kHttpOk;
  std::map<std::string, std::string> headers;
  std::string body;
  /// If set, it replaces the other members, and is polled until it returns the response. It must
  /// not block or throw. A request that waits this way occupies no thread.
  std::function<std::optional<HttpResponse>()> poll_response{};
};

/// Handlers by method and path, such as "GET /v1/status". A handler reports an error by throwing.
using HttpRoutes = std::map<std::string, std::function<HttpResponse(const HttpRequest&)>>;

}  // namespace flowring
