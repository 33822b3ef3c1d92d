#pragma once

#include <memory>

#include "admin/certificates.h"
#include "admin/http_message.h"
#include "wire/node.h"

namespace flowring {

struct HttpServerConfig {
  NodeAddress address;
  /// Returns the key from which the next connection's certificate follows. It must not throw. On
  /// loopback, the server also accepts plain HTTP.
  std::function<ClusterKey()> get_certificate_key;
  std::size_t max_body_bytes = 0;
  /// Gets the request before its body is read. It must not block or throw.
  std::function<bool(const HttpRequest&)> is_trusted;
  /// Must not throw. It may block for a trusted request. Only a trusted POST has a body.
  std::function<HttpResponse(HttpRequest&)> handle_request;
};

/// Serves one request per connection until it is destroyed. One thread does all I/O, so a slow
/// client occupies no thread, and clients that are not trusted share a bounded number of
/// connections.
class HttpServer {
 public:
  /// Throws std::runtime_error if it cannot listen.
  explicit HttpServer(HttpServerConfig config);
  /// Waits for the running handlers.
  ~HttpServer();

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace flowring
