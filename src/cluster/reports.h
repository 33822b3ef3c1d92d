#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "base/duration_histogram.h"
#include "base/partition.h"
#include "cluster/assignment.h"
#include "cluster/flow_exporters.h"
#include "flowring/verdict.h"
#include "wire/client_handshake.h"

namespace flowring {

/// What an owner tells the controller about its partitions. Stale items are ignored.
struct PartitionReport {
  /// Rule 7: this replica copy has acknowledged the end marker.
  struct CompleteCopy {
    PartitionId partition = 0;
    NodeId holder = kNoNode;
    RingVersion created_version = 0;
  };
  /// Rule 8: the new owner has the release for `term`.
  struct ActiveTransfer {
    PartitionId partition = 0;
    RingVersion term = 0;
    /// The partition's live records, from which `moved_record_fraction` is computed.
    std::uint32_t record_count = 0;
  };
  /// Rule 10: the incomplete owner's remaining sources in `term`.
  struct Recovery {
    PartitionId partition = 0;
    RingVersion term = 0;
    std::vector<Copy> sources;
  };

  std::vector<CompleteCopy> complete_copies;
  std::vector<ActiveTransfer> active_transfers;
  std::vector<Recovery> recoveries;

  bool is_empty() const {
    return complete_copies.empty() && active_transfers.empty() && recoveries.empty();
  }
};

/// The load that one hot connection puts on its partition.
struct PartitionLoad {
  PartitionId partition = 0;
  std::uint64_t packets_per_second = 0;
  /// The endpoints, protocol and zone. Empty unless CardStatistics::is_detailed.
  std::string connection = {};
};

/// A card's report that packets wait `slow_delay` for `node`, which may be itself.
struct Backlog {
  NodeId node = kNoNode;
  /// For how long that has held without interruption.
  Duration duration{};
  /// Packets have waited get_severe_wait() for it.
  bool is_severe = false;

  bool operator==(const Backlog&) const = default;
};

/// Packets per second, by IPv4 address or IPv6 /64.
using AddressRates = std::map<std::string, std::uint64_t>;

/// Returns whether the cluster failed to decide the packet.
constexpr bool is_failure(Verdict verdict) {
  return get_action(verdict) == Action::kRefused || get_action(verdict) == Action::kTimeout;
}

/// One card's figures. Counts and seconds are totals since the incarnation started.
struct CardStatistics {
  /// Set by the caller of fill_statistics(): true for a status request, false for a heartbeat.
  bool is_detailed = true;

  std::uint64_t owned_record_count = 0;
  std::uint64_t replica_record_count = 0;
  std::uint64_t table_bytes = 0;
  std::uint64_t packet_count = 0;
  /// Records that this card has sent in backfills.
  std::uint64_t copied_record_count = 0;
  /// The time between two entries that the network lets this card copy to other hosts.
  Duration network_entry_interval{};
  /// The version of the newest policy, active or staged, that is ready for use.
  RingVersion compiled_policy_version = 0;
  /// No live copy of a partition that this card owns, in a term up to `swept_term`, has a record
  /// that the policy `swept_policy_version` denies.
  RingVersion swept_policy_version = 0;
  RingVersion swept_term = 0;
  double busy_seconds = 0;
  /// For how long other work has kept the polling thread from a CPU.
  double cpu_wait_seconds = 0;
  /// The duty cycles in which a service card had requests.
  std::uint64_t request_cycle_count = 0;
  /// A service card's monotonic clock, for deriving rates from two reports.
  double clock_seconds = 0;
  /// A service card's estimated rate, from the same sample as `hottest_partitions`.
  std::uint64_t packets_per_second = 0;
  std::vector<PartitionLoad> hottest_partitions;
  /// An interface card's verdicts of the last kRecentDuration. A heartbeat has them only if one
  /// is a failure.
  std::map<Verdict, std::uint64_t> recent_verdict_counts;
  /// The processes that have a session with an interface card, those of the oldest release first.
  /// A heartbeat has only those that are older than the card.
  std::vector<ClientIdentity> clients;

  // The remaining fields are sent only if `is_detailed`, and need not be filled otherwise.
  double cpu_seconds = 0;
  std::uint64_t resident_bytes = 0;
  std::map<std::string, std::uint64_t> counters;
  std::map<std::string, std::uint64_t> gauges;
  std::map<Verdict, std::uint64_t> verdict_counts;
  /// The heaviest addresses of the packets that a service card refuses, estimated from a sample.
  AddressRates refused_sources;
  AddressRates refused_destinations;
  /// The packets over a limit of the policy, for some of the keys, each followed by its set's name.
  AddressRates limited_subscribers;
  std::vector<FlowLogStatistics> flow_logs;
  /// The verdict latency of an interface card, or the replication lag of a service card.
  DurationHistogram latency;
  /// By rule index of the active policy. RuleHitEncoder sends them, not encode_statistics().
  std::vector<std::uint64_t> rule_hit_counts;
};

}  // namespace flowring
