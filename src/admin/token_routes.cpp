#include "admin/token_routes.h"

#include <fmt/format.h>
#include <openssl/sha.h>

#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>

#include "admin/admin_routes.h"

namespace flowring {
namespace {

using nlohmann::json;

constexpr std::size_t kMaxNameLength = 64;

std::string parse_name(const json& body) {
  std::string name = body.at("name");
  const bool has_valid_characters = std::ranges::all_of(name, [](unsigned char character) {
    return std::isalnum(character) != 0 || character == '.' || character == '_' || character == '-';
  });
  if (name.empty() || name.size() > kMaxNameLength || !has_valid_characters) {
    throw std::invalid_argument(fmt::format(
        "a token's name must have 1 to {} letters, digits, '.', '_' or '-'", kMaxNameLength));
  }
  return name;
}

}  // namespace

std::string compute_token_digest(std::string_view token) {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  SHA256(reinterpret_cast<const unsigned char*>(token.data()), token.size(), digest.data());
  return fmt::format("{:02x}", fmt::join(digest, ""));
}

json list_api_tokens(AdminBackend& backend, const HttpRequest& request) {
  run_read_barrier(backend, request);
  json tokens = json::array();
  const std::shared_ptr<const ApiTokens> tokens_by_name = backend.get_api_tokens();
  for (const auto& [name, token] : *tokens_by_name) {
    tokens.push_back({{"name", name}, {"monitoring", token.is_monitoring}});
  }
  return {{"tokens", tokens}};
}

json create_api_token(AdminBackend& backend, const HttpRequest& request) {
  const json body = parse_body(request);
  const ApiToken token{body.at("sha256"), body.value("monitoring", false)};
  if (token.digest.size() != std::size_t{2} * SHA256_DIGEST_LENGTH ||
      token.digest.find_first_not_of("0123456789abcdef") != std::string::npos) {
    throw std::invalid_argument("sha256 must have 64 lowercase hexadecimal digits");
  }
  run_admin_command(backend, request, SetApiTokenCommand{parse_name(body), token});
  return json::object();
}

json revoke_api_token(AdminBackend& backend, const HttpRequest& request) {
  run_admin_command(backend, request, SetApiTokenCommand{parse_name(parse_body(request)), {}});
  return json::object();
}

}  // namespace flowring
