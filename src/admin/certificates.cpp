#include "admin/certificates.h"

#include <fcntl.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>
#include <sys/file.h>

#include <algorithm>
#include <array>
#include <memory>
#include <stdexcept>
#include <vector>

#include "base/text_file.h"
#include "transport/file_descriptor.h"

namespace flowring {
namespace {

using PrivateKey = std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)>;
using Certificate = std::unique_ptr<X509, decltype(&X509_free)>;

constexpr const char* kAuthorityName = "Flowring cluster authority";
constexpr const char* kReaderRecordExtension = ".trusted";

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
std::string encode_pem(Encoder encode) {
  const std::unique_ptr<BIO, decltype(&BIO_free)> buffer(BIO_new(BIO_s_mem()), BIO_free);
  check_openssl_call(buffer && encode(buffer.get()) == 1);
  char* text = nullptr;
  const auto size = static_cast<std::size_t>(BIO_get_mem_data(buffer.get(), &text));
  return {text, size};
}

std::string encode_certificate(const Certificate& certificate) {
  return encode_pem([&](BIO* output) { return PEM_write_bio_X509(output, certificate.get()); });
}

std::string encode_private_key(const PrivateKey& key) {
  return encode_pem([&](BIO* output) {
    return PEM_write_bio_PrivateKey(output, key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  });
}

/// Returns whether `path` holds exactly one certificate for each of `keys`, in that order. Release
/// 0.1.0 wrote certificates without a key identifier, which do not count.
bool has_certificates(const std::filesystem::path& path, std::span<const PrivateKey> keys) {
  const std::unique_ptr<BIO, decltype(&BIO_free)> file(BIO_new_file(path.c_str(), "r"), BIO_free);
  const auto read_certificate = [&] {
    return Certificate(file ? PEM_read_bio_X509(file.get(), nullptr, nullptr, nullptr) : nullptr,
                       X509_free);
  };
  const auto is_next_certificate = [&](const PrivateKey& key) {
    const Certificate certificate = read_certificate();
    return certificate && X509_check_private_key(certificate.get(), key.get()) == 1 &&
           X509_get0_subject_key_id(certificate.get()) != nullptr;
  };
  const bool is_match = std::ranges::all_of(keys, is_next_certificate) && !read_certificate();
  ERR_clear_error();
  return is_match;
}

bool has_text(const std::filesystem::path& path, const std::string& text) {
  return std::filesystem::exists(path) && read_text_file(path) == text;
}

std::vector<std::filesystem::path> list_reader_records(const TlsFiles& files) {
  std::vector<std::filesystem::path> paths;
  std::error_code error;
  for (const auto& entry :
       std::filesystem::directory_iterator(files.authority.parent_path(), error)) {
    if (entry.path().extension() == kReaderRecordExtension) paths.push_back(entry.path());
  }
  std::ranges::sort(paths);
  return paths;
}

PrivateKey derive_host_key(const ClusterKey& key, const std::string& ip_address) {
  return derive_private_key(key, "tls host " + ip_address);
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

HostCertificate issue_host_certificate(const ClusterKey& key, const std::string& ip_address) {
  const PrivateKey authority_key = derive_authority_key(key);
  const PrivateKey host_key = derive_host_key(key, ip_address);
  return {encode_certificate(issue_certificate("Flowring host", host_key.get(),
                                               issue_authority(authority_key).get(),
                                               authority_key.get(),
                                               {{NID_ext_key_usage, "serverAuth,clientAuth"},
                                                {NID_subject_alt_name, "IP:" + ip_address}})),
          encode_private_key(host_key)};
}

void write_tls_files(const std::filesystem::path& key_path, const std::string& ip_address,
                     const TlsFiles& files) {
  const std::filesystem::path directory = files.authority.parent_path();
  std::filesystem::create_directories(directory);
  const std::string operation = "cannot lock directory=" + directory.string();
  const FileDescriptor lock(
      check_system_call(::open(directory.c_str(), O_RDONLY | O_CLOEXEC), operation));
  check_system_call(::flock(lock.get(), LOCK_EX), operation);
  const KeyRing ring = load_key_ring(key_path);

  // A controller must also restart on a full disk, so correct files are not written again.
  std::vector<PrivateKey> authority_keys;
  for (const AccessKey& key : ring.list_keys()) {
    authority_keys.push_back(derive_authority_key(key.secret));
  }
  if (!has_certificates(files.authority, authority_keys)) {
    std::string text;
    for (const PrivateKey& key : authority_keys) text += encode_certificate(issue_authority(key));
    write_text_file(files.authority, text);
  }
  const PrivateKey host_key = derive_host_key(ring.current.secret, ip_address);
  if (!has_certificates(files.certificate, {&host_key, 1}) ||
      !has_text(files.private_key, encode_private_key(host_key))) {
    const HostCertificate host = issue_host_certificate(ring.current.secret, ip_address);
    write_text_file(files.private_key, host.private_key);
    write_text_file(files.certificate, host.certificate);
  }
}

void TlsFiles::record_reader(const std::string& name, const std::string& authority_text) const {
  const std::filesystem::path path = authority.parent_path() / (name + kReaderRecordExtension);
  if (!has_text(path, authority_text)) write_text_file(path, authority_text);
}

std::vector<std::string> TlsFiles::list_outdated_readers() const {
  std::vector<std::string> names;
  for (const std::filesystem::path& path : list_reader_records(*this)) {
    if (!has_text(path, read_text_file(authority))) names.push_back(path.stem());
  }
  return names;
}

void TlsFiles::remove_outdated_readers() const {
  for (const std::string& name : list_outdated_readers()) {
    std::filesystem::remove(authority.parent_path() / (name + kReaderRecordExtension));
  }
}

bool is_loopback_address(const std::string& ip_address) {
  return ip_address.starts_with("127.") || ip_address == "::1";
}

}  // namespace flowring
