#include "admin/server_keys.h"

namespace flowring {

ServerKeys::ServerKeys(const std::filesystem::path& key_path, std::string ip_address,
                       TlsFiles tls_files)
    : key_path_(key_path),
      ip_address_(std::move(ip_address)),
      tls_files_(std::move(tls_files)),
      ring_(load_key_ring(key_path)) {
  write_tls_files(key_path_, ip_address_, tls_files_);
}

KeyRing ServerKeys::get_ring() {
  const std::lock_guard lock(mutex_);
  return ring_ = reload_key_ring(key_path_, ring_);
}

KeyRing ServerKeys::store_ring(const KeyRing& ring) {
  const KeyRing stored_ring = update_key_file(key_path_, ring);
  write_tls_files(key_path_, ip_address_, tls_files_);
  return stored_ring;
}

}  // namespace flowring
