#pragma once

#include <cstdint>
#include <functional>
#include <vector>

#include "cluster/member.h"
#include "cluster/reports.h"
#include "cluster/settings.h"

namespace flowring {

/// What a process needs to join a cluster. The fields up to `record_limit` are those of Member.
struct MemberConfig {
  NodeId node_id = kNoNode;
  CardId card_id = 0;
  MemberRole role = MemberRole::kServiceCard;
  NodeAddress address;
  std::uint32_t pid = 0;
  double weight = 1;
  std::uint64_t record_limit = 0;
  /// Empty keeps the failure domain that the cluster knows for this host.
  std::string failure_domain = {};
  /// A controller's list may include its own address.
  std::vector<NodeAddress> controller_addresses;
  /// Optional. Sets `busy_seconds`, and, if `is_detailed`, `cpu_seconds` and `resident_bytes`.
  std::function<void(CardStatistics&)> fill_process_statistics;
  /// A start of the cluster that includes this process raises the settings to these values.
  SettingValues min_start_settings = {};
  /// The process replaces an earlier one of this card, so it must not undo the card's removal.
  bool is_restart = false;
  /// If not 0, the cluster whose log allocated `card_id`. No other admits this process.
  std::uint64_t expected_cluster_id = 0;
  /// If not 0, the start whose options this process has. No other admits it.
  std::uint64_t expected_generation = 0;
  ProtocolRange protocols = get_supported_protocols();
  /// The memory that the host had available when the process started, or 0.
  std::uint64_t host_memory_bytes = 0;
};

/// Returns the active member that `config` describes.
inline Member make_member(const MemberConfig& config) {
  Member member{config.node_id, config.card_id, config.role,        config.address,
                config.pid,     config.weight,  config.record_limit};
  member.failure_domain = config.failure_domain;
  member.protocols = config.protocols;
  member.host_memory_bytes = config.host_memory_bytes;
  return member;
}

}  // namespace flowring
