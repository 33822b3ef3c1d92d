#pragma once

#include <openssl/types.h>

#include <filesystem>
#include <memory>
#include <string>

#include "transport/cluster_key.h"

namespace flowring {

/// The PEM files in a TLS directory.
struct TlsFiles {
  explicit TlsFiles(const std::filesystem::path& directory)
      : authority(directory / "ca.pem"),
        certificate(directory / "host.pem"),
        private_key(directory / "host.key") {}

  std::filesystem::path authority;
  std::filesystem::path certificate;
  std::filesystem::path private_key;
};

/// Writes the cluster's certificate authority, and a server and client certificate for
/// `ip_address`, unless the files have them. The authority's private key is derived from `key`, so
/// hosts that share the cluster key trust each other without exchanging certificates. Throws
/// std::runtime_error.
void write_tls_files(const ClusterKey& key, const std::string& ip_address, const TlsFiles& files);

/// Returns the certificate of that authority, which is all that a client needs.
std::shared_ptr<X509> derive_authority_certificate(const ClusterKey& key);

/// Returns whether the numeric `ip_address` is a loopback address, where HTTP needs no TLS.
bool is_loopback_address(const std::string& ip_address);

}  // namespace flowring
