#include "controller/log/chunk_keeper.h"

#include <algorithm>
#include <utility>

#include <fmt/core.h>

namespace flowring {
namespace {

using Kind = StoreRequest::Kind;

/// etcd frees a deleted chunk only in the compaction that follows a snapshot.
constexpr std::size_t kDeletionsPerSnapshot = (std::size_t{128} << 20U) / kMaxSetChunkBytes;

}  // namespace

void ChunkKeeper::keep_pending_sets(const std::shared_ptr<const StoredSets>& sets) {
  if (std::exchange(pending_sets_, sets).lock() != sets) {
    cache_.set_pending_sets(*sets);
    first_failure_time_.reset();
  }
}

bool ChunkKeeper::are_stored(const StoredSets& sets) const {
  return test_all_chunks(sets, [&](const SetChunk& chunk) {
    return stored_ids_ && stored_ids_->contains(chunk.id) && !store_.is_store_behind();
  });
}

std::optional<std::string> ChunkKeeper::find_lasting_failure(TimePoint now) const {
  if (first_failure_time_ && now - *first_failure_time_ >= kTimeout) {
    return error_message_;
  }
  return std::nullopt;
}

void ChunkKeeper::handle_result(const StoreResult& result, TimePoint now) {
  const SetChunkId id = std::exchange(requested_id_, std::nullopt).value();
  if (result.outcome == StoreResult::Outcome::kUnknown) {
    first_failure_time_ = first_failure_time_.value_or(now);
    error_message_ = result.error_message;
    if (result.kind == Kind::kDeleteChunk) {
      unknown_deletion_version_ = state_.get_version();
    }
  } else if (result.kind == Kind::kPutChunk) {
    first_failure_time_.reset();
  }
  if (result.outcome != StoreResult::Outcome::kSuccess || is_request_outdated_) {
    retry_time_ = now + state_.get_settings().suspicion_timeout;
  } else if (result.kind == Kind::kListChunks) {
    stored_ids_.emplace();
    for (const std::string& key : result.chunk_keys) {
      SetChunkId stored_id{};
      std::copy_n(key.begin(), std::min(key.size(), stored_id.size()), stored_id.begin());
      stored_ids_->insert(stored_id);
    }
    std::erase_if(verified_ids_, [&](const SetChunkId& verified_id) {
      return !stored_ids_.value().contains(verified_id);
    });
    listing_time_ = now + kTimeout;
    idle_change_count_.reset();
  } else if (result.kind == Kind::kPutChunk) {
    stored_ids_.value().insert(id);
    verified_ids_.insert(id);
  } else if (result.kind == Kind::kGetChunk) {
    cache_.add_chunk(result.chunk);
    if (const auto bytes = cache_.find_bytes(id); bytes && *bytes == result.chunk) {
      verified_ids_.insert(id);
    } else {
      verified_ids_.erase(id);
      stored_ids_.value().erase(id);  // It is absent, corrupt or no longer needed.
    }
  }
}

TimePoint ChunkKeeper::process_timeouts(Role role, TimePoint now) {
  if (pending_sets_.expired()) {
    cache_.set_pending_sets({});
  }
  detect_lost_chunks(now);
  const bool is_inactive = role == Role::kFollower || store_.is_store_behind() ||
                           (cache_.get_chunks().empty() && (!stored_ids_ || stored_ids_->empty()));
  const bool may_have_deleted =
      unknown_deletion_version_ && state_.get_version() > *unknown_deletion_version_;
  if (may_have_deleted) {
    unknown_deletion_version_.reset();
  }
  if (std::exchange(role_, role) != role || is_inactive || may_have_deleted) {
    stored_ids_.reset();
    is_request_outdated_ = true;
  }
  if (is_inactive || requested_id_) {
    return TimePoint::max();
  }
  if (now < retry_time_) {
    return retry_time_;
  }
  if (!stored_ids_ || now >= listing_time_) {
    start_request(Kind::kListChunks);
  } else if (idle_change_count_ == cache_.get_change_count() ||
             !start_next_request(*stored_ids_, role, now)) {
    idle_change_count_ = cache_.get_change_count();
    return listing_time_;
  }
  return TimePoint::max();
}

void ChunkKeeper::detect_lost_chunks(TimePoint now) {
  if (std::exchange(progress_change_count_, cache_.get_change_count()) !=
          cache_.get_change_count() ||
      !stored_ids_ || cache_.get_missing_ids().empty()) {
    progress_time_ = now;
    has_lost_chunks_ = false;
  } else if (now - progress_time_ >= kTimeout && !std::exchange(has_lost_chunks_, true)) {
    listener_.handle_event(
        {ControllerEvent::Severity::kError,
         fmt::format("neither the metadata store nor a member has {} chunks of the policy's large "
                     "sets; load the policy again, or start with `flowring up --policy`",
                     cache_.get_missing_ids().size())});
  }
}

bool ChunkKeeper::start_next_request(std::set<SetChunkId>& stored_ids, Role role, TimePoint now) {
  for (const auto& [id, bytes] : cache_.get_chunks()) {
    if ((bytes != nullptr) != stored_ids.contains(id)) {
      start_request(bytes ? Kind::kPutChunk : Kind::kGetChunk, id, bytes ? *bytes : "");
      return true;
    }
  }
  // A chunk that a member has supplied may be corrupt in the store.
  for (const auto& [id, bytes] : cache_.get_chunks()) {
    if (bytes && role == Role::kLeader && !verified_ids_.contains(id)) {
      start_request(Kind::kGetChunk, id);
      return true;
    }
  }
  const auto unused_id = std::ranges::find_if(
      stored_ids, [&](const SetChunkId& id) { return !cache_.get_chunks().contains(id); });
  if (unused_id == stored_ids.end() || role != Role::kLeader) {
    return false;
  }
  // If the deletion fails, the next listing has the chunk again.
  start_request(Kind::kDeleteChunk, stored_ids.extract(unused_id).value());
  if (++deletion_count_ % kDeletionsPerSnapshot == 0) {
    store_.save_snapshot(now);
  }
  return true;
}

void ChunkKeeper::start_request(Kind kind, const SetChunkId& id, std::string bytes) {
  requested_id_ = id;
  is_request_outdated_ = false;
  store_.record_stored_bytes(bytes.size());
  listener_.start_store_request({.kind = kind,
                                 .version = state_.get_version(),
                                 .bytes = std::move(bytes),
                                 .chunk_key = {id.begin(), id.end()}});
}

}  // namespace flowring
