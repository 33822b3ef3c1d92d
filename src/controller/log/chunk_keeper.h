#pragma once

#include <memory>
#include <optional>
#include <set>
#include <string>

#include "cluster/chunk_cache.h"
#include "controller/log/store_session.h"

namespace flowring {

/// Makes the metadata store and a controller's cache hold the same chunks of large sets, with one
/// store request at a time. Not thread-safe.
///
/// A deletion takes effect only while the log ends at this controller's version, so a former leader
/// cannot delete what its successor needs.
class ChunkKeeper {
 public:
  /// How long a failure lasts before it is reported, and the time between two listings, which find
  /// what the store has lost.
  static constexpr Duration kTimeout = std::chrono::seconds(10);

  enum class Role : std::uint8_t {
    kFollower,   ///< Gets its chunks from other members.
    kCandidate,  ///< Hears no leader. There may be one, so it deletes nothing.
    kLeader,
  };

  /// The references must outlive the keeper.
  ChunkKeeper(const ClusterState& state, ChunkCache& cache, StoreSession& store,
              Controller::Listener& listener)
      : state_(state), cache_(cache), store_(store), listener_(listener) {}

  /// Stores `sets`, which have their bytes, until the caller releases them or passes others.
  void keep_pending_sets(const std::shared_ptr<const StoredSets>& sets);
  /// An entry may name `sets` only if this is true.
  bool are_stored(const StoredSets& sets) const;
  /// Returns the store's error if its requests have failed for kTimeout.
  std::optional<std::string> find_lasting_failure(TimePoint now) const;
  /// True if neither the store nor a member has supplied a missing chunk for kTimeout.
  bool has_lost_chunks() const { return has_lost_chunks_; }

  void handle_result(const StoreResult& result, TimePoint now);
  TimePoint process_timeouts(Role role, TimePoint now);

 private:
  void detect_lost_chunks(TimePoint now);
  /// Returns false if there is nothing to do.
  bool start_next_request(std::set<SetChunkId>& stored_ids, Role role, TimePoint now);
  void start_request(StoreRequest::Kind kind, const SetChunkId& id = {}, std::string bytes = {});

  const ClusterState& state_;
  ChunkCache& cache_;
  StoreSession& store_;
  Controller::Listener& listener_;
  Role role_ = Role::kFollower;
  std::weak_ptr<const StoredSets> pending_sets_;

  /// Empty if the last listing may be outdated.
  std::optional<std::set<SetChunkId>> stored_ids_;
  /// The stored chunks that this process has written, or has read with the right hash.
  std::set<SetChunkId> verified_ids_;
  TimePoint listing_time_ = TimePoint::min();
  /// The chunk of the outstanding request.
  std::optional<SetChunkId> requested_id_;
  bool is_request_outdated_ = false;
  TimePoint retry_time_ = TimePoint::min();
  /// ChunkCache::get_change_count() when there last was nothing to do.
  std::optional<std::uint64_t> idle_change_count_;
  std::size_t deletion_count_ = 0;
  /// A deletion with an unknown outcome can take effect until the log is beyond this version.
  std::optional<RingVersion> unknown_deletion_version_;

  std::optional<TimePoint> first_failure_time_;
  std::string error_message_;
  std::uint64_t progress_change_count_ = 0;
  TimePoint progress_time_;
  bool has_lost_chunks_ = false;
};

}  // namespace flowring
