#pragma once

#include <mutex>

#include "admin/certificates.h"

namespace flowring {

/// The key file and the TLS files of a controller. Thread-safe.
class ServerKeys {
 public:
  /// Writes the TLS files. Throws std::runtime_error.
  ServerKeys(const std::filesystem::path& key_path, std::string ip_address, TlsFiles tls_files);

  /// Rereads the key file, and does not throw.
  KeyRing get_ring();
  /// Updates the key file if `ring` is newer, and the TLS files. Returns a ring that both have
  /// reached. Throws std::runtime_error.
  KeyRing store_ring(const KeyRing& ring);
  const std::string& get_ip_address() const { return ip_address_; }
  /// Returns whether every etcd member of this directory trusts the present authorities.
  bool is_etcd_current() const { return tls_files_.list_outdated_readers().empty(); }

 private:
  const std::filesystem::path key_path_;
  const std::string ip_address_;
  const TlsFiles tls_files_;
  std::mutex mutex_;
  KeyRing ring_;
};

}  // namespace flowring
