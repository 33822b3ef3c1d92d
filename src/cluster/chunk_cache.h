#pragma once

#include <deque>
#include <optional>

#include <boost/unordered/unordered_flat_map.hpp>

#include "cluster/cluster_state.h"

namespace flowring {

/// The chunks of large sets that one process needs, and those of them that it has. Not thread-safe.
class ChunkCache {
 public:
  /// The bytes are null while the chunk is missing.
  using Chunks = boost::unordered_flat_map<SetChunkId, std::shared_ptr<const std::string>>;

  /// `state` must outlive the cache.
  explicit ChunkCache(const ClusterState& state) : state_(state) {}

  /// Requires the chunks of the active and the staged policy and of the pending sets, and discards
  /// all others.
  void handle_policy_change();
  /// Replaces the sets that the state is about to have. Keeps the bytes that `sets` has.
  void set_pending_sets(StoredSets sets);
  /// Returns false, and ignores `bytes`, unless they are those of a missing chunk.
  bool add_chunk(std::string bytes);

  const Chunks& get_chunks() const { return chunks_; }
  /// Those of the pending sets come first, because those of an outdated state may be deleted.
  const std::deque<SetChunkId>& get_missing_ids() const { return missing_ids_; }
  /// Returns null if the chunk is missing or not required.
  std::shared_ptr<const std::string> find_bytes(const SetChunkId& id) const;
  bool has_chunks(const StoredSets& sets) const;
  /// Returns `sets` with the bytes of every chunk, or nothing if one is missing.
  std::optional<StoredSets> resolve_sets(const StoredSets& sets) const;
  /// True if no chunk of the pending sets is missing.
  bool has_pending_chunks() const { return has_chunks(pending_sets_); }
  /// Rises with each change of get_chunks().
  std::uint64_t get_change_count() const { return change_count_; }

 private:
  const ClusterState& state_;
  StoredSets pending_sets_;
  Chunks chunks_;
  std::deque<SetChunkId> missing_ids_;
  std::uint64_t change_count_ = 0;
};

}  // namespace flowring
