#pragma once

#include <filesystem>
#include <future>
#include <memory>

#include "admin/admin_backend.h"
#include "transport/cluster_key.h"

namespace httplib {
class Server;
}

namespace flowring {

/// Serves the admin API on its own threads until it is destroyed. Every request needs the bearer
/// token. Off loopback it uses TLS, with certificates that it writes to `tls_directory`.
class AdminServer {
 public:
  /// `backend` must outlive the server. Throws std::runtime_error if the TCP port is in use.
  AdminServer(const NodeAddress& address, const ClusterKey& key,
              const std::filesystem::path& tls_directory, AdminBackend& backend);
  ~AdminServer();

 private:
  std::unique_ptr<httplib::Server> server_;
  std::future<void> listener_;
};

}  // namespace flowring
