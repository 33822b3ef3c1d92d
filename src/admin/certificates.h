#pragma once

#include <openssl/types.h>

#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "transport/key_file.h"

namespace flowring {

/// The PEM files in a TLS directory.
struct TlsFiles {
  explicit TlsFiles(const std::filesystem::path& directory)
      : authority(directory / "ca.pem"),
        certificate(directory / "host.pem"),
        private_key(directory / "host.key") {}

  /// Records that the process `name` has started with `authority_text`, and will not reread it.
  void record_reader(const std::string& name, const std::string& authority_text) const;
  /// Returns the sorted names whose recorded text is not that of `authority`.
  std::vector<std::string> list_outdated_readers() const;
  /// Deletes their records. Requires that they have exited.
  void remove_outdated_readers() const;

  std::filesystem::path authority;
  std::filesystem::path certificate;
  std::filesystem::path private_key;
};

/// In PEM format.
struct HostCertificate {
  std::string certificate;
  std::string private_key;
};

/// Returns a server and client certificate for `ip_address`. The authority's private key is derived
/// from `key`, so hosts that share it trust each other without exchanging certificates.
HostCertificate issue_host_certificate(const ClusterKey& key, const std::string& ip_address);

/// Writes the authority of each key in the file `key_path`, and the current key's certificate for
/// `ip_address`, unless the files have them. Safe among processes. Throws std::runtime_error.
void write_tls_files(const std::filesystem::path& key_path, const std::string& ip_address,
                     const TlsFiles& files);

/// Returns the certificate of the authority of `key`, which is all that a client needs.
std::shared_ptr<X509> derive_authority_certificate(const ClusterKey& key);

/// Returns whether the numeric `ip_address` is a loopback address, where HTTP needs no TLS.
bool is_loopback_address(const std::string& ip_address);

}  // namespace flowring
