#pragma once

#include <deque>

#include "service/migration/copy_pacer.h"
#include "service/migration/network_copy_pacer.h"
#include "service/partition/partition_store.h"

namespace flowring {

/// Asks for the entries that this card's incomplete copies lack: a replica asks the owner for a
/// backfill (rule 7), and an owner asks all its sources for their retired copies (rule 10).
///
/// The receiver sets the pace, because a joining card is filled by many owners at once.
class CopyRequester {
 public:
  CopyRequester(const ClusterState& state, const PartitionStore& store, PeerTable& peers)
      : state_(state), store_(store), peers_(peers) {
    backfills_.pacer = CopyPacer(/*has_slow_start=*/true);
  }

  /// Call when an incomplete copy is created, enters a new term or gets new sources.
  void add_partition(const Partition& partition);
  /// Call when an incomplete copy becomes complete.
  void handle_complete_copy(const Partition& partition);

  /// Returns the latest time for the next call.
  TimePoint send_requests(bool are_packets_delayed, TimePoint now);

 private:
  struct PendingCopy {
    PartitionId partition;
    RingVersion term;
    RingVersion created_version;
    /// A merge that lowers it ends the request, and the next sources need a new one.
    RingVersion covers_from;
    TimePoint request_time;
  };

  static constexpr std::size_t kMinWindow = 4;
  static constexpr std::size_t kMaxWindow = 1024;
  /// Writes queue behind the entries in flight. The maximum takes about a millisecond to insert,
  /// but much longer to cross a congested network.
  static constexpr std::size_t kMinEntryBudget = 2048;
  static constexpr std::size_t kMaxEntryBudget = 8192;
  static constexpr Duration kSlowCopyDuration = std::chrono::milliseconds(30);

  struct RequestQueue {
    std::deque<PendingCopy> unrequested;
    std::deque<PendingCopy> requested;
    /// The limit on `requested`, from the size of the last partition received.
    std::size_t window = kMinWindow;
    std::size_t entry_budget = kMaxEntryBudget;
    /// A copy has completed since the last send_requests().
    bool has_progress = false;
    TimePoint progress_time{};
    /// Of the last partition received.
    std::uint32_t entry_count = 0;
    CopyPacer pacer;
    NetworkCopyPacer network_pacer;
  };

  RequestQueue& get_queue(const Partition& partition) {
    return partition.role == PartitionRole::kOwner ? merges_ : backfills_;
  }
  TimePoint send_requests(RequestQueue& queue, bool are_packets_delayed, TimePoint now);
  /// Returns nullptr if the copy no longer needs the request.
  const Partition* find_incomplete_partition(const PendingCopy& pending) const;
  void request_entries(const Partition& partition);

  const ClusterState& state_;
  const PartitionStore& store_;
  PeerTable& peers_;
  /// A backfill waits for its owner's merge, so in one window the cards would block each other.
  RequestQueue merges_;
  RequestQueue backfills_;
};

}  // namespace flowring
