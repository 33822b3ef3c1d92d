#include "policy/stored_set.h"

#include <openssl/sha.h>

#include <algorithm>

namespace flowring {

SetChunk make_set_chunk(std::string bytes) {
  std::array<std::uint8_t, SHA256_DIGEST_LENGTH> digest{};
  SHA256(reinterpret_cast<const std::uint8_t*>(bytes.data()), bytes.size(), digest.data());
  SetChunk chunk{.bytes = std::make_shared<const std::string>(std::move(bytes))};
  std::copy_n(digest.begin(), chunk.id.size(), chunk.id.begin());
  return chunk;
}

}  // namespace flowring
