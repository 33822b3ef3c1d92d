#include "simulation/runtime/store.h"

namespace flowring::simulation {

void Store::start_request(const StoreRequest& request,
                          const std::function<void(const StoreResult&)>& handle_result) {
  Random& random = environment_.random;
  const bool is_unknown = outage_count > 0 || random.draw_boolean(unknown_outcome_probability);
  const Duration latency =
      random.draw_duration(100us, is_unknown ? kMaxUnknownOutcomeLatency : max_latency);
  const auto result = std::make_shared<StoreResult>();
  result->kind = request.kind;
  result->outcome = StoreResult::Outcome::kUnknown;

  const auto execute = [this, request, result, is_unknown, restart_count = restart_count_] {
    if (outage_count > 0 || restart_count != restart_count_) {
      return;
    }
    const RingVersion version = disk_version_;
    StoreResult true_result = execute_request(request);
    if (!is_unknown) {
      *result = std::move(true_result);
    } else if (version != disk_version_) {
      environment_.count_probe("commit_with_unknown_outcome");
    }
  };
  if (!is_unknown || random.draw_boolean(0.5)) {
    environment_.schedule_event(random.draw_duration({}, is_unknown ? 2 * latency : latency),
                                execute);
  }
  environment_.schedule_event(latency, [handle_result, result] { handle_result(*result); });
}

StoreResult Store::execute_request(const StoreRequest& request) {
  StoreResult result;
  result.kind = request.kind;
  if (request.kind == StoreRequest::Kind::kRead) {
    const auto& [snapshot_version, snapshot] = *snapshots_.rbegin();
    result.last_version = disk_version_;
    result.snapshot = request.version <= snapshot_version ? snapshot : "";
    for (RingVersion version = std::max(request.version, snapshot_version + 1);
         version <= disk_version_; ++version) {
      result.entries.push_back(get_entry(version));
    }
  } else if (request.kind == StoreRequest::Kind::kSaveSnapshot) {
    snapshots_.emplace(request.version, request.bytes);
    disk_version_ = std::max(disk_version_, request.version);
  } else if (request.is_background()) {
    execute_chunk_request(request, result);
  } else if (request.version == disk_version_ + 1) {
    append_entry(request.bytes);
  } else {
    result.outcome = StoreResult::Outcome::kConflict;
    environment_.count_probe("append_conflict");
  }
  check_chunks();
  return result;
}

void Store::execute_chunk_request(const StoreRequest& request, StoreResult& result) {
  if (request.kind == StoreRequest::Kind::kPutChunk) {
    chunks[request.chunk_key] = request.bytes;
  } else if (request.kind == StoreRequest::Kind::kGetChunk) {
    result.chunk = chunks.contains(request.chunk_key) ? chunks[request.chunk_key] : "";
  } else if (request.kind == StoreRequest::Kind::kListChunks) {
    for (const auto& [key, bytes] : chunks) {
      result.chunk_keys.push_back(key);
    }
  } else if (request.version == disk_version_) {
    chunks.erase(request.chunk_key);
  }
}

void Store::check_chunks() const {
  if (restart_count_ == 0 &&
      !test_all_chunks(state_.get_active_policy().sets, [&](const SetChunk& chunk) {
        return chunks.contains({chunk.id.begin(), chunk.id.end()});
      })) {
    throw Violation("the store lacks a chunk of policy_version={}",
                    state_.get_active_policy().version);
  }
}

void Store::append_entry(const std::string& bytes) {
  if (++disk_version_ <= state_.get_version()) {
    if (bytes != get_entry(disk_version_)) {
      throw Violation("a controller started a second history at ring_version={}", disk_version_);
    }
    return;
  }
  entries_.push_back(bytes);
  const StateChange change = state_.apply_entry(bytes);
  for (const Observer& observer : observers_) {
    observer(change);
  }
}

void Store::roll_back_disk(RingVersion version) {
  environment_.write_trace("the store restarts at ring_version={}", version);
  environment_.count_probe(version == 0 ? "empty_store_disk" : "old_store_disk");
  ++restart_count_;
  if (std::exchange(disk_version_, version) > version) {
    chunks.clear();
  }
  snapshots_.erase(snapshots_.upper_bound(version), snapshots_.end());
}

}  // namespace flowring::simulation
