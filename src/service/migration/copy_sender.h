#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <vector>

#include "service/migration/copy_pacer.h"
#include "service/partition/partition_store.h"
#include "service/partition/progress_reporter.h"

namespace flowring {

/// Answers requests for a backfill (rule 7) or a retired copy (rule 10). A partition enters the
/// stream in one step, so no cursor has to survive changes of its tables.
class CopySender {
 public:
  CopySender(const ClusterState& state, PartitionStore& store, PeerTable& peers,
             ProgressReporter& reporter)
      : state_(state), store_(store), peers_(peers), reporter_(reporter) {}

  /// `item` is a kBackfillRequest or a kMergeRequest.
  void add_request(NodeId requester, const ItemHeader& item) {
    requests_.push_back({requester, item});
    has_merge_request_ |= item.type == ItemType::kMergeRequest;
  }

  /// Sends a bounded number of entries, and reports acknowledged backfills.
  /// Returns the latest time for the next call.
  TimePoint send_copies(bool are_packets_delayed, TimePoint now) {
    return std::min({finish_backfills(now), answer_requests(are_packets_delayed, now)});
  }

  std::uint64_t get_copied_record_count() const { return copied_record_count_; }

 private:
  struct CopyRequest {
    NodeId requester;
    ItemHeader item;
    /// The number of the end marker, once the backfill is in the stream.
    WriteNumber end_number = 0;
  };

  TimePoint finish_backfills(TimePoint now);
  TimePoint answer_requests(bool are_packets_delayed, TimePoint now);
  bool is_network_ready(TimePoint now) const {
    return has_merge_request_ || now >= network_ready_time_;
  }
  /// Returns the copy that `request` asks for, or nullptr if the request is obsolete.
  const PartitionCopy* find_requested_copy(const CopyRequest& request) const;
  void send_backfill(CopyRequest request, TimePoint now);
  void send_retired_copy(const CopyRequest& request, const PartitionCopy& copy, TimePoint now);
  template <typename ValueGetter>
  void send_entries(const CopyRequest& request, const PartitionCopy& copy, ItemType type,
                    TimePoint now, ValueGetter&& get_value);
  bool finish_backfill(const CopyRequest& request);

  const ClusterState& state_;
  PartitionStore& store_;
  PeerTable& peers_;
  ProgressReporter& reporter_;
  std::deque<CopyRequest> requests_;
  /// Requests that wait for a fence to end or for the owner to become complete.
  std::vector<CopyRequest> blocked_requests_;
  /// Until no request is left. Packets wait for a merge, so it is never slowed down for their sake.
  bool has_merge_request_ = false;
  CopyPacer pacer_;
  /// The receivers set the pace, but many of them together can still overrun this host's link.
  TimePoint network_ready_time_ = TimePoint::min();
  TimePoint next_retry_time_ = TimePoint::min();
  std::vector<CopyRequest> unacknowledged_backfills_;
  TimePoint next_finish_time_ = TimePoint::min();
  std::uint64_t copied_record_count_ = 0;
};

}  // namespace flowring
