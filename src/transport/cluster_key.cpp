#include "transport/cluster_key.h"

#include <fmt/format.h>
#include <openssl/crypto.h>
#include <openssl/rand.h>
#include <unistd.h>

#include <algorithm>
#include <vector>

#include "base/check.h"
#include "transport/cipher_manager.h"

namespace flowring {
namespace {

using Digest = std::array<std::uint8_t, IMB_SHA256_DIGEST_SIZE_IN_BYTES>;

/// Returns the inner or the outer hash of HMAC-SHA256 (RFC 2104), as `padding_byte` selects.
Digest compute_keyed_digest(const ClusterKey& key, std::byte padding_byte, ByteSpan message) {
  std::vector<std::byte> input(IMB_SHA_256_BLOCK_SIZE + message.size(), padding_byte);
  for (std::size_t index = 0; index < key.bytes.size(); ++index) {
    input[index] ^= std::byte{key.bytes[index]};
  }
  std::ranges::copy(message, input.begin() + IMB_SHA_256_BLOCK_SIZE);
  Digest digest{};
  IMB_SHA256(get_cipher_manager(), input.data(), input.size(), digest.data());
  OPENSSL_cleanse(input.data(), input.size());
  return digest;
}

/// OpenSSL's HMAC() crashes after OpenSSL's exit handler, and an application's exit handler can
/// use a client later than that.
Digest compute_hmac(const ClusterKey& key, ByteSpan message) {
  const Digest inner_digest = compute_keyed_digest(key, std::byte{0x36}, message);
  return compute_keyed_digest(key, std::byte{0x5C}, to_bytes(inner_digest));
}

}  // namespace

ClusterKey generate_cluster_key() {
  ClusterKey key;
  FLOWRING_CHECK(RAND_priv_bytes(key.bytes.data(), sizeof(key.bytes)) == 1);
  return key;
}

DerivedKey derive_key(const ClusterKey& key, std::string_view purpose, ByteSpan context) {
  const Digest digest = compute_hmac(
      key, concatenate_bytes({std::as_bytes(std::span(purpose)), to_bytes('\0'), context}));
  DerivedKey derived_key{};
  std::copy_n(digest.begin(), derived_key.size(), derived_key.begin());
  return derived_key;
}

DerivedKey derive_hash_key(const ClusterKey& key) { return derive_key(key, "flow hash"); }

std::string derive_admin_token(const ClusterKey& key) {
  return fmt::format("{:02x}", fmt::join(derive_key(key, "admin token"), ""));
}

std::string derive_monitoring_token(const ClusterKey& key) {
  return fmt::format("{:02x}", fmt::join(derive_key(key, "monitoring token"), ""));
}

NodeId generate_node_id() {
  NodeId node_id = kNoNode;
  while (node_id == kNoNode) {
    FLOWRING_CHECK(::getentropy(&node_id, sizeof(node_id)) == 0);
  }
  return node_id;
}

}  // namespace flowring
