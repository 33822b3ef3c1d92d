#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "cluster/entry_builder.h"
#include "cluster/feature_memory.h"
#include "controller/membership/peer_record_table.h"

// The controller decides every Member::record_limit, and the cards apply it.

namespace flowring {

/// Gives `joiner` the record limit of the last `capacity set`, and what the cluster knows of its
/// host's memory. `predecessor` is the card's previous incarnation, or nullptr.
void inherit_record_limit(const EntryBuilder& builder, const Member* predecessor, bool is_restart,
                          Member& joiner);

/// Adds the setting and the limits of a cluster's start, after its members. `capacity` is the one
/// for which the cards were configured, or 0. Unless `replaces_setting`, that of an earlier
/// `capacity set` applies instead.
void add_start_capacity(const CapacitySetting& stored, std::uint64_t capacity,
                        bool replaces_setting, EntryBuilder& builder);

/// Adds the limits for `capacity`. `memory_bytes_by_host` has newer readings than the log. Throws
/// std::invalid_argument, before adding anything, if the records or a host's memory do not allow
/// it.
void add_capacity_change(std::uint64_t capacity,
                         const std::map<std::string, std::uint64_t>& memory_bytes_by_host,
                         const FeatureMemory& features, const PeerRecordTable& peers,
                         EntryBuilder& builder);

/// Keeps the limits at CapacityModel::compute_limit_fraction().
class RecordLimitKeeper {
 public:
  void handle_member_change() { is_current_ = false; }
  /// A limit falls only after a rebalance, because the card holds more than its share until then.
  void add_changes(EntryBuilder& builder, bool is_rebalancing);

 private:
  bool is_current_ = false;
};

}  // namespace flowring
