#pragma once

#include <filesystem>

#include "admin/admin_backend.h"
#include "admin/http_server.h"

namespace flowring {

/// Serves the admin API, the metrics and the dashboard until the result is destroyed. Off loopback
/// it uses TLS, with certificates that it writes to `tls_directory`. `backend` must outlive the
/// result. Throws std::runtime_error if the TCP port is in use.
HttpServer start_admin_server(const NodeAddress& address, const std::filesystem::path& key_path,
                              const std::filesystem::path& tls_directory, AdminBackend& backend);

}  // namespace flowring
