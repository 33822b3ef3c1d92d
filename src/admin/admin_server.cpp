#include "admin/admin_server.h"

#include <fmt/core.h>
#include <openssl/crypto.h>

#include <nlohmann/json.hpp>

#include "admin/admin_routes.h"
#include "admin/certificates.h"
#include "admin/http_error.h"
#include "admin/monitoring/monitoring_routes.h"
#include "policy/policy_source.h"

namespace flowring {
namespace {

using httplib::Request;
using httplib::Response;
using HandlerResponse = httplib::Server::HandlerResponse;

/// A request that waits for a rebalance occupies a thread, and many hosts may join at once.
constexpr std::size_t kThreadCount = 128;
/// Covers the TLS handshake, the request line and the headers.
constexpr std::uint64_t kMaxUnauthenticatedBytes = std::uint64_t{64} << 10U;

/// An OpenSSL message callback. The library buffers header lines of any length and number.
void limit_unauthenticated_input(int /*is_write*/, int /*version*/, int /*content_type*/,
                                 const void* /*bytes*/, std::size_t /*size*/, SSL* connection,
                                 void* /*argument*/) {
  if (BIO_number_read(SSL_get_rbio(connection)) > kMaxUnauthenticatedBytes) {
    ::shutdown(SSL_get_fd(connection), SHUT_RDWR);
  }
}

/// Runs after the headers are read. The library reads a body only if the token is then accepted.
void prepare_request(Request& request) {
  if (request.ssl != nullptr) SSL_set_msg_callback(const_cast<SSL*>(request.ssl), nullptr);
  // The library would pass a range to a content provider without comparing it with the length.
  request.ranges.clear();
}

std::unique_ptr<httplib::Server> create_server(const std::string& ip_address, const ClusterKey& key,
                                               const TlsFiles& files) {
  if (is_loopback_address(ip_address)) return std::make_unique<httplib::Server>();
  write_tls_files(key, ip_address, files);
  auto server =
      std::make_unique<httplib::SSLServer>(files.certificate.c_str(), files.private_key.c_str());
  if (!server->is_valid()) {
    throw std::runtime_error(
        fmt::format("cannot load the TLS certificate {}", files.certificate.string()));
  }
  SSL_CTX_set_msg_callback(server->ssl_context(), limit_unauthenticated_input);
  return server;
}

void set_error(Response& response, int status, const std::string& message) {
  response.status = status;
  set_json_content(response, {{"error", message}});
}

void handle_exception(const Request& /*request*/, Response& response,
                      const std::exception_ptr& exception) {
  try {
    std::rethrow_exception(exception);
  } catch (const HttpError& error) {
    set_error(response, error.get_status(), error.what());
  } catch (const PolicyError& error) {
    set_error(response, kHttpBadRequest, error.what());
  } catch (const nlohmann::json::exception& error) {
    set_error(response, kHttpBadRequest, error.what());
  } catch (const std::invalid_argument& error) {
    set_error(response, kHttpBadRequest, error.what());
  } catch (const std::future_error&) {
    set_error(response, kHttpUnavailable, "the controller is stopping");
  } catch (const std::exception& error) {
    set_error(response, kHttpInternalError, error.what());
  }
}

bool has_token(const Request& request, const std::string& token) {
  const std::string expected = "Bearer " + token;
  const std::string actual = request.get_header_value("Authorization");
  return actual.size() == expected.size() &&
         CRYPTO_memcmp(actual.data(), expected.data(), expected.size()) == 0;
}

AccessLevel get_granted_access_level(const ClusterKey& key, const Request& request) {
  if (has_token(request, derive_admin_token(key))) return AccessLevel::kAdmin;
  return has_token(request, derive_monitoring_token(key)) ? AccessLevel::kMonitoring
                                                          : AccessLevel::kPublic;
}

HandlerResponse check_token(const ClusterKey& key, const Request& request, Response& response) {
  if (get_granted_access_level(key, request) >= get_required_access_level(request)) {
    return HandlerResponse::Unhandled;
  }
  response.set_header("WWW-Authenticate", "Bearer");
  set_error(response, kHttpUnauthorized, "the bearer token is missing or not this cluster's");
  return HandlerResponse::Handled;
}

void bind_server(httplib::Server& server, const NodeAddress& address) {
  // The library's default, SO_REUSEPORT, would let two controllers share one port.
  const auto listening_socket = std::make_shared<int>(-1);
  server.set_socket_options([listening_socket](int socket) {
    const int enabled = 1;
    ::setsockopt(socket, SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof enabled);
    *listening_socket = socket;
  });
  // The second listen() raises the library's backlog of 5.
  if (!server.bind_to_port(address.ip_address, address.port) ||
      ::listen(*listening_socket, SOMAXCONN) != 0) {
    throw std::runtime_error(
        fmt::format("cannot listen on TCP port={} of ip_address={}: the port is in use",
                    address.port, address.ip_address));
  }
}

}  // namespace

AdminServer::AdminServer(const NodeAddress& address, const ClusterKey& key,
                         const std::filesystem::path& tls_directory, AdminBackend& backend)
    : server_(create_server(address.ip_address, key, TlsFiles(tls_directory))) {
  server_->new_task_queue = [] { return new httplib::ThreadPool(kThreadCount); };
  server_->set_tcp_nodelay(true);
  server_->set_keep_alive_max_count(1);  // An idle connection would occupy a thread.
  server_->set_payload_max_length(kMaxPolicyBytes);
  server_->set_exception_handler(handle_exception);
  server_->set_pre_routing_handler([key](const Request& request, Response& response) {
    prepare_request(const_cast<Request&>(request));  // The library's object is not const.
    return check_token(key, request, response);
  });
  add_admin_routes(*server_, backend);
  add_monitoring_routes(*server_, backend);
  bind_server(*server_, address);
  listener_ = std::async(std::launch::async, [this] { server_->listen_after_bind(); });
}

AdminServer::~AdminServer() {
  // stop() has no effect until the listener has started.
  while (!server_->is_running() &&
         listener_.wait_for(std::chrono::milliseconds(1)) != std::future_status::ready) {
  }
  server_->stop();
  listener_.wait();
}

}  // namespace flowring
