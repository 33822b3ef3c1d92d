#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <tuple>
#include <utility>
#include <vector>

#include <boost/unordered/unordered_flat_map.hpp>

#include "base/fifo.h"
#include "base/partition.h"
#include "conntrack/result_log.h"

namespace flowring {

/// What a copy knows of the earlier attempts of one packet.
struct EarlierAttempts {
  /// Set if one of them wrote.
  std::optional<Verdict> verdict;
  /// Results since the first attempt are missing, so one of them may have written all the same.
  bool is_indeterminate = false;
  /// The flow has a result since then, of any packet. An older result can set it too.
  bool has_flow_result = false;
  /// Set by the caller: the partition may have had an order-dependent write since then.
  bool may_follow_order_dependent_write = false;
  /// No attempt is older.
  std::uint32_t max_age_ms = 0;
  /// Without a `verdict`: the flow's first write by a later packet of the same ingress, if there is
  /// one. It is followed by the writes of other ingresses that directly precede it, newest first.
  std::vector<WriteResult> later_writes;
  /// Set by the caller, once assign_earlier_verdict() has chosen one of `later_writes`.
  std::optional<Verdict> assigned_verdict;
};

/// Finds re-sent packets in a ResultLog. It indexes a partition's recent results by flow when that
/// partition is first searched, so a write pays nothing for it. Not thread-safe.
class ResultIndex {
 public:
  /// Bounds EarlierAttempts::later_writes.
  static constexpr std::size_t kMaxLaterWriteCount = 64;

  struct Query {
    PartitionId partition;
    std::uint32_t flow_tag;
    std::uint64_t packet_number;
    /// The time since the packet's first attempt.
    std::uint32_t wait_ms;
  };

  /// A flow tag, a value of Request::is_reversed(), and a TCP acknowledgement number.
  using Acknowledgement = std::tuple<std::uint32_t, bool, std::uint32_t>;

  /// `log` must outlive the index.
  explicit ResultIndex(const ResultLog& log) : log_(log) {}

  /// `chain` is that of the live copy of `query.partition`.
  EarlierAttempts find_attempts(const ResultChain& chain, const Query& query, std::uint32_t now_ms);

  /// Returns true if, within `max_age_ms`, an RST of another ingress than that of `packet_number`
  /// found `acknowledgement` in its record. Call find_attempts() for that packet first.
  bool has_concurrent_reset(PartitionId partition, const Acknowledgement& acknowledgement,
                            std::uint64_t packet_number, std::uint32_t max_age_ms,
                            std::uint32_t now_ms) const;

  /// Frees a bounded number of the indexes that have outlasted a failover.
  void discard_old_indexes(std::uint32_t now_ms) {
    if (!creations_.is_empty()) [[unlikely]] {
      discard_first_indexes(now_ms);
    }
  }
  std::size_t get_partition_count() const { return indexes_.size(); }

 private:
  struct Node {
    LoggedResult logged;
    /// The flow's previous result, or nullptr.
    const Node* previous;
  };

  struct PartitionIndex {
    void add_reset(const LoggedResult& logged);

    /// By flow tag and packet number.
    std::map<std::pair<std::uint32_t, std::uint64_t>, Node> nodes;
    /// By flow tag.
    boost::unordered_flat_map<std::uint32_t, const Node*> last_nodes;
    /// The last RST of each ingress that found the number. They point into `nodes`.
    std::map<Acknowledgement, std::vector<const LoggedResult*>> resets;
    /// The indexed part of the chain. Its gap starts with what the index omits.
    ResultChain chain;
    /// The index omits no result since this time that the log had.
    std::uint32_t start_ms = 0;
  };

  const PartitionIndex& update_index(const ResultChain& chain, PartitionId partition,
                                     std::uint32_t max_age_ms, std::uint32_t now_ms);
  void discard_first_indexes(std::uint32_t now_ms);

  struct Creation {
    PartitionId partition;
    std::uint32_t time_ms;
  };

  const ResultLog& log_;
  boost::unordered_flat_map<PartitionId, PartitionIndex> indexes_;
  /// One for each of `indexes_`, oldest first.
  Fifo<Creation> creations_;
};

}  // namespace flowring
