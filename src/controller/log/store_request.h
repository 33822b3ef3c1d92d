#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "wire/message.h"

namespace flowring {

class MetadataStore;

/// One operation on the metadata store.
struct StoreRequest {
  enum class Kind : std::uint8_t {
    kAppend,        ///< Store `bytes` as entry `version` if the last entry is `version` - 1.
    kRead,          ///< Read all from entry `version`, starting with the snapshot if it covers it.
    kSaveSnapshot,  ///< Store `bytes` as the state at `version`, and drop the entries it covers.
    // See the methods of MetadataStore.
    kPutChunk,
    kGetChunk,
    kListChunks,
    kDeleteChunk,  ///< If the last entry is `version`.
  };

  Kind kind{};
  RingVersion version = 0;
  std::string bytes;
  /// Packets wait for this entry.
  bool is_failover = false;
  std::string chunk_key = {};

  /// No entry waits for it.
  bool is_background() const { return kind >= Kind::kSaveSnapshot; }
};

struct StoreResult {
  enum class Outcome : std::uint8_t {
    kSuccess,
    kConflict,  ///< kAppend had no effect, because its condition is false.
    kUnknown,   ///< The operation failed or timed out. It may still take effect.
  };

  StoreRequest::Kind kind{};
  Outcome outcome = Outcome::kSuccess;
  std::string error_message;
  /// The store is corrupt, as `error_message` describes. A kRead then returns an empty store.
  bool is_corrupt = false;
  /// Present if the disk was checked. Not empty if it is full, so that commits use the reserve.
  std::optional<std::string> space_shortage;

  // The result of kRead.
  std::string snapshot;  ///< Empty if `entries` start at the requested version.
  std::vector<std::string> entries;
  RingVersion last_version = 0;  ///< The newest version in the store, whatever was requested.

  // The results of kGetChunk and kListChunks.
  std::string chunk;
  std::vector<std::string> chunk_keys;
};

/// Runs `request`, blocking the calling thread. Returns a store failure as Outcome::kUnknown.
/// It verifies what it reads, and throws StoreCorruptionError.
StoreResult execute_store_request(MetadataStore& store, const StoreRequest& request);

}  // namespace flowring
