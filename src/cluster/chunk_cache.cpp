#include "cluster/chunk_cache.h"

namespace flowring {

void ChunkCache::handle_policy_change() {
  Chunks chunks;
  missing_ids_.clear();
  for (const StoredSets* sets : {&std::as_const(pending_sets_), &state_.get_active_policy().sets,
                                 &state_.get_staged_policy().sets}) {
    for (const StoredSet& set : *sets) {
      for (const auto& [id, bytes] : set.chunks) {
        const auto [chunk, is_new] = chunks.try_emplace(id, bytes ? bytes : find_bytes(id));
        if (is_new && !chunk->second) {
          missing_ids_.push_back(id);
        }
      }
    }
  }
  chunks_ = std::move(chunks);
  ++change_count_;
}

void ChunkCache::set_pending_sets(StoredSets sets) {
  if (!sets.empty() || !pending_sets_.empty()) {
    pending_sets_ = std::move(sets);
    handle_policy_change();
  }
}

bool ChunkCache::add_chunk(std::string bytes) {
  SetChunk chunk = make_set_chunk(std::move(bytes));
  const auto missing_id = std::ranges::find(missing_ids_, chunk.id);
  if (missing_id == missing_ids_.end()) {
    return false;
  }
  missing_ids_.erase(missing_id);
  chunks_[chunk.id] = std::move(chunk.bytes);
  ++change_count_;
  return true;
}

std::shared_ptr<const std::string> ChunkCache::find_bytes(const SetChunkId& id) const {
  const auto chunk = chunks_.find(id);
  return chunk != chunks_.end() ? chunk->second : nullptr;
}

bool ChunkCache::has_chunks(const StoredSets& sets) const {
  return test_all_chunks(sets,
                         [&](const SetChunk& chunk) { return find_bytes(chunk.id) != nullptr; });
}

std::optional<StoredSets> ChunkCache::resolve_sets(const StoredSets& sets) const {
  if (!has_chunks(sets)) {
    return std::nullopt;
  }
  StoredSets resolved_sets = sets;
  for (StoredSet& set : resolved_sets) {
    for (SetChunk& chunk : set.chunks) {
      chunk.bytes = find_bytes(chunk.id);
    }
  }
  return resolved_sets;
}

}  // namespace flowring
