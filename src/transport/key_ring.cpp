#include "transport/key_ring.h"

#include <fmt/format.h>
#include <openssl/crypto.h>

#include <charconv>
#include <cstring>
#include <iterator>
#include <sstream>

#include "base/text_file.h"

namespace flowring {
namespace {

constexpr std::string_view kEncrypted = "encrypted";
constexpr std::string_view kAuthenticated = "authenticated";

std::string format_secret(const ClusterKey& secret) {
  return fmt::format("{:02x}", fmt::join(secret.bytes, ""));
}

std::string format_access_key(std::string_view label, const AccessKey& key) {
  return fmt::format("{} {} {} {}\n", label, key.generation,
                     key.encrypts_links ? kEncrypted : kAuthenticated, format_secret(key.secret));
}

std::optional<ClusterKey> parse_secret(const std::string& text) {
  ClusterKey key;
  std::size_t size = 0;
  const bool is_valid =
      text.size() == 2 * key.bytes.size() &&
      OPENSSL_hexstr2buf_ex(key.bytes.data(), key.bytes.size(), &size, text.c_str(), 0) == 1 &&
      size == key.bytes.size();
  return is_valid ? std::optional(key) : std::nullopt;
}

/// `words` starts with a result of format_access_key().
std::optional<AccessKey> parse_access_key(std::string_view label,
                                          std::span<const std::string> words) {
  std::uint32_t generation = 0;
  const char* const end = words[1].data() + words[1].size();
  const std::from_chars_result result = std::from_chars(words[1].data(), end, generation);
  const std::optional<ClusterKey> secret = parse_secret(words[3]);
  if (words[0] != label || result.ec != std::errc() || result.ptr != end ||
      generation == UINT32_MAX || (words[2] != kEncrypted && words[2] != kAuthenticated) ||
      !secret) {
    return std::nullopt;
  }
  return AccessKey{*secret, generation, words[2] == kEncrypted};
}

}  // namespace

std::vector<AccessKey> KeyRing::list_keys() const {
  if (!accepted) return {current};
  return {find_previous_key() != nullptr ? *accepted : current, get_newest_key()};
}

std::uint64_t KeyRing::count_steps() const {
  const std::uint64_t step_count = std::uint64_t{3} * current.generation;
  if (!accepted) return step_count;
  return find_previous_key() != nullptr ? step_count - 1 : step_count + 1;
}

std::uint32_t KeyRing::compute_fingerprint() const {
  if (count_steps() == 0) return 0;
  const DerivedKey digest =
      derive_key(get_newest_key().secret, "fingerprint", to_bytes(count_steps()));
  std::uint32_t fingerprint = 0;
  std::memcpy(&fingerprint, digest.data(), sizeof(fingerprint));
  return fingerprint | 1U;
}

bool KeyRing::is_newer_than(const KeyRing& other) const {
  return identity == other.identity &&
         std::pair(count_steps(), get_newest_key().secret.bytes) >
             std::pair(other.count_steps(), other.get_newest_key().secret.bytes);
}

KeyRing advance_rotation(KeyRing ring, bool encrypts_links) {
  if (!ring.accepted) {
    ring.accepted = {generate_cluster_key(), ring.current.generation + 1, encrypts_links};
  } else if (ring.find_previous_key() == nullptr) {
    std::swap(ring.current, *ring.accepted);
  } else {
    ring.accepted.reset();
  }
  return ring;
}

std::string format_key_ring(const KeyRing& ring) {
  if (ring == KeyRing{ring.identity}) return format_secret(ring.identity) + "\n";
  return fmt::format("identity {}\n{}{}", format_secret(ring.identity),
                     format_access_key("current", ring.current),
                     ring.accepted ? format_access_key("accepted", *ring.accepted) : "");
}

std::optional<KeyRing> parse_key_ring(std::string_view text) {
  std::istringstream stream{std::string(skip_byte_order_mark(text))};
  const std::vector<std::string> words(std::istream_iterator<std::string>(stream), {});
  if (const auto secret = parse_secret(fmt::format("{}", fmt::join(words, "")))) {
    return KeyRing{*secret};
  }
  if ((words.size() != 6 && words.size() != 10) || words[0] != "identity") return std::nullopt;
  const std::optional<ClusterKey> identity = parse_secret(words[1]);
  const std::optional<AccessKey> current = parse_access_key("current", std::span(words).subspan(2));
  if (!identity || !current) return std::nullopt;
  if (words.size() == 6) return KeyRing{*identity, *current};
  const auto accepted = parse_access_key("accepted", std::span(words).subspan(6));
  if (!accepted || (accepted->generation != current->generation + 1 &&
                    accepted->generation + 1 != current->generation)) {
    return std::nullopt;
  }
  return KeyRing{*identity, *current, accepted};
}

}  // namespace flowring
