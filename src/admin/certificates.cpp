#include "admin/certificates.h"

#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <array>
#include <memory>
#include <stdexcept>
#include <vector>

#include "base/text_file.h"

namespace flowring {
namespace {

using PrivateKey = std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)>;
using Certificate = std::unique_ptr<X509, decltype(&X509_free)>;

constexpr const char* kAuthorityName = "Flowring cluster authority";

void check_openssl_call(bool has_succeeded) {
  if (!has_succeeded) {
    std::array<char, 256> reason{};
    ERR_error_string_n(ERR_get_error(), reason.data(), reason.size());
    throw std::runtime_error(std::string("cannot create a TLS certificate: ") + reason.data());
  }
}

/// Returns a P-256 key, decoded from an RFC 5915 ECPrivateKey that holds only the derived scalar.
PrivateKey derive_private_key(const ClusterKey& key, const std::string& purpose) {
  std::string der("\x30\x31\x02\x01\x01\x04\x20");
  for (const char* half : {" high", " low"}) {
    const DerivedKey bytes = derive_key(key, purpose + half);
    der.append(bytes.begin(), bytes.end());
  }
  der += "\xA0\x0A\x06\x08\x2A\x86\x48\xCE\x3D\x03\x01\x07";
  const auto* input = reinterpret_cast<const unsigned char*>(der.data());
  PrivateKey private_key(
      d2i_PrivateKey(EVP_PKEY_EC, nullptr, &input, static_cast<std::int64_t>(der.size())),
      EVP_PKEY_free);
  check_openssl_call(private_key != nullptr);
  return private_key;
}

void set_organization(X509_NAME* name, const char* organization) {
  check_openssl_call(X509_NAME_add_entry_by_txt(
                         name, "O", MBSTRING_ASC,
                         reinterpret_cast<const unsigned char*>(organization), -1, -1, 0) == 1);
}

/// The certificate is valid at any time, so a wrong wall clock cannot stop the control plane.
/// `authority` is null for the authority's own certificate.
Certificate issue_certificate(const char* subject, EVP_PKEY* subject_key, X509* authority,
                              EVP_PKEY* authority_key,
                              std::vector<std::pair<int, std::string>> extensions) {
  Certificate certificate(X509_new(), X509_free);
  X509* const fields = certificate.get();
  check_openssl_call(
      fields != nullptr && X509_set_version(fields, X509_VERSION_3) == 1 &&
      ASN1_INTEGER_set_uint64(X509_get_serialNumber(fields), generate_node_id()) == 1 &&
      ASN1_TIME_set_string_X509(X509_getm_notBefore(fields), "19700101000000Z") == 1 &&
      ASN1_TIME_set_string_X509(X509_getm_notAfter(fields), "99991231235959Z") == 1 &&
      X509_set_pubkey(fields, subject_key) == 1);
  set_organization(X509_get_subject_name(fields), subject);
  set_organization(X509_get_issuer_name(fields), kAuthorityName);
  // RFC 5280 requires both, and OpenSSL's strict mode, the default of Python 3.13, enforces that.
  extensions.insert(extensions.end(), {{NID_subject_key_identifier, "hash"},
                                       {NID_authority_key_identifier, "keyid:always"}});
  X509V3_CTX context{};
  X509V3_set_ctx(&context, authority != nullptr ? authority : fields, fields, nullptr, nullptr, 0);
  for (const auto& [identifier, value] : extensions) {
    const std::unique_ptr<X509_EXTENSION, decltype(&X509_EXTENSION_free)> extension(
        X509V3_EXT_conf_nid(nullptr, &context, identifier, value.c_str()), X509_EXTENSION_free);
    check_openssl_call(extension && X509_add_ext(fields, extension.get(), -1) == 1);
  }
  check_openssl_call(X509_sign(fields, authority_key, EVP_sha256()) > 0);
  return certificate;
}

template <typename Encoder>
void write_pem_file(const std::filesystem::path& path, Encoder encode) {
  const std::unique_ptr<BIO, decltype(&BIO_free)> buffer(BIO_new(BIO_s_mem()), BIO_free);
  check_openssl_call(buffer && encode(buffer.get()) == 1);
  char* text = nullptr;
  const auto size = static_cast<std::size_t>(BIO_get_mem_data(buffer.get(), &text));
  write_text_file(path, {text, size});
}

void write_certificate(const std::filesystem::path& path, const Certificate& certificate) {
  write_pem_file(path, [&](BIO* output) { return PEM_write_bio_X509(output, certificate.get()); });
}

/// Returns whether `path` holds a certificate for `key`. Release 0.1.0 wrote certificates
/// without a key identifier, which do not count.
bool has_certificate(const std::filesystem::path& path, const PrivateKey& key) {
  const std::unique_ptr<BIO, decltype(&BIO_free)> file(BIO_new_file(path.c_str(), "r"), BIO_free);
  const Certificate certificate(
      file ? PEM_read_bio_X509(file.get(), nullptr, nullptr, nullptr) : nullptr, X509_free);
  const bool is_match = certificate && X509_check_private_key(certificate.get(), key.get()) == 1 &&
                        X509_get0_subject_key_id(certificate.get()) != nullptr;
  ERR_clear_error();
  return is_match;
}

PrivateKey derive_authority_key(const ClusterKey& key) {
  return derive_private_key(key, "tls authority");
}

Certificate issue_authority(const PrivateKey& authority_key) {
  return issue_certificate(
      kAuthorityName, authority_key.get(), nullptr, authority_key.get(),
      {{NID_basic_constraints, "critical,CA:TRUE"}, {NID_key_usage, "critical,keyCertSign"}});
}

}  // namespace

std::shared_ptr<X509> derive_authority_certificate(const ClusterKey& key) {
  return issue_authority(derive_authority_key(key));
}

void write_tls_files(const ClusterKey& key, const std::string& ip_address, const TlsFiles& files) {
  const PrivateKey authority_key = derive_authority_key(key);
  const PrivateKey host_key = derive_private_key(key, "tls host " + ip_address);
  // A controller must also restart on a full disk. The host's certificate is written last.
  if (has_certificate(files.authority, authority_key) &&
      has_certificate(files.certificate, host_key) && std::filesystem::exists(files.private_key)) {
    return;
  }
  std::filesystem::create_directories(files.authority.parent_path());
  std::filesystem::remove(files.certificate);
  write_pem_file(files.private_key, [&](BIO* output) {
    return PEM_write_bio_PrivateKey(output, host_key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  });
  const Certificate authority = issue_authority(authority_key);
  write_certificate(files.authority, authority);
  write_certificate(
      files.certificate,
      issue_certificate("Flowring host", host_key.get(), authority.get(), authority_key.get(),
                        {{NID_ext_key_usage, "serverAuth,clientAuth"},
                         {NID_subject_alt_name, "IP:" + ip_address}}));
}

bool is_loopback_address(const std::string& ip_address) {
  return ip_address.starts_with("127.") || ip_address == "::1";
}

}  // namespace flowring
