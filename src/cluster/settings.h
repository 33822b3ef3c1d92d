#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "base/clock.h"
#include "conntrack/timeouts.h"
#include "wire/protocol_version.h"

namespace flowring {

/// Cluster-wide values that the log distributes and an operator can change at run time.
/// describe_settings() gives the name and meaning of each.
struct Settings {
  Duration suspicion_timeout = std::chrono::milliseconds(25);
  Duration lease_duration = std::chrono::milliseconds(20);
  Duration max_hold = std::chrono::seconds(1);
  Duration heartbeat_interval = std::chrono::milliseconds(100);
  Duration heartbeat_timeout = std::chrono::seconds(1);
  Duration rejoin_delay = std::chrono::milliseconds(500);
  Duration max_stall = std::chrono::milliseconds(250);
  Duration slow_delay = std::chrono::milliseconds(50);
  Duration slow_rejoin_delay = std::chrono::seconds(5);
  Duration dead_member_retention = std::chrono::minutes(10);
  /// Off by default, because any segment that the policy would admit as new then opens a record.
  /// Set it for a cutover without a listing of the connections (journal/decisions/cutover.md).
  Duration tcp_pickup_duration{};
  Timeouts timeouts;
  std::uint32_t unconfirmed_quota_percent = 33;
  std::uint32_t overload_queue_length = 64;
  std::uint32_t max_challenge_rate = 10'000'000;
  /// 0 keeps a flood that repeats its SYNs from taking any of the quota's reserve, but clients that
  /// get no challenge then cannot connect. Set it only if every client of the library sends
  /// replies. See journal/decisions/syn-challenges.md.
  std::uint32_t admit_retransmitted_syns = 1;
  std::uint32_t max_load_shift_percent = 9;
  std::uint32_t min_slowdown_percent = 55;
  std::uint32_t virtual_node_count = 32;
  std::uint32_t max_open_transfers = 32;
  std::uint32_t max_open_backfills = 256;
  Duration flow_log_interim = std::chrono::minutes(5);
  std::uint32_t flow_log_buffer_kib = 0;

  bool operator==(const Settings&) const = default;
};

/// Setting names, such as "suspicion_timeout_ms", and their values as decimal text.
using SettingValues = std::map<std::string, std::string>;

struct SettingDescription {
  std::string name;
  std::uint64_t value = 0;
  std::string description;
};

/// Returns every setting that `protocol_version` has, per-port timeouts included.
std::vector<SettingDescription> describe_settings(
    const Settings& settings, ProtocolVersion protocol_version = get_supported_protocols().max);

/// Returns the values from which apply_setting_values() rebuilds `settings`.
SettingValues get_setting_values(const Settings& settings,
                                 ProtocolVersion protocol_version = get_supported_protocols().max);

/// Throws std::invalid_argument if `values` names a setting of a version after `protocol_version`.
void check_settings_are_active(const SettingValues& values, ProtocolVersion protocol_version);

/// Sets one value, without checking it against the others. A per-port timeout has a name such as
/// "udp_port_5060_timeout_ms", and the value 0 removes it. Throws std::invalid_argument.
void set_setting_value(Settings& settings, const std::string& name, const std::string& value_text);

/// Calls set_setting_value() for each of `values`. An SCTP timeout that they omit, and that does
/// not exceed `max_hold`, then becomes twice `max_hold`: the defaults of Linux are as short as 3 s.
void set_setting_values(Settings& settings, const SettingValues& values);

/// Returns `settings` with `values` applied. Throws std::invalid_argument if a name is unknown, a
/// value is out of range, or the result is inconsistent.
Settings apply_setting_values(Settings settings, const SettingValues& values);

/// Returns `values` without those that `settings` already reaches. Throws std::invalid_argument.
SettingValues select_higher_values(const Settings& settings, SettingValues values);

}  // namespace flowring
