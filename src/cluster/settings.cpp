#include "cluster/settings.h"

#include <netinet/in.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <optional>
#include <stdexcept>
#include <tuple>
#include <variant>

#include <fmt/core.h>

namespace flowring {
namespace {

using std::chrono::milliseconds;

constexpr std::uint64_t kMaxProtocolTimeoutMs = 3'600'000;
constexpr std::uint64_t kMaxIdleTimeoutMs = (1ULL << 31U) - 1;
constexpr std::size_t kMaxPortTimeoutCount = 64;

struct SettingDefinition {
  std::string_view name;
  std::variant<Duration Settings::*, std::uint32_t Settings::*, std::uint32_t Timeouts::*,
               SctpState>
      field;
  std::uint64_t max_value;
  std::string_view description;
  std::uint64_t min_value = 1;
  /// Use since_protocol_version() for a new setting. Until that version is active, the log omits
  /// the setting and it has its default value, which must keep the earlier behavior.
  ProtocolVersion first_protocol_version = kFirstProtocolVersion;
};

constexpr auto kDefinitions = std::to_array<SettingDefinition>({
    {"suspicion_timeout_ms", &Settings::suspicion_timeout, kMaxProtocolTimeoutMs,
     "How late a card's answer may be before its peers report it as failed"},
    {"lease_duration_ms", &Settings::lease_duration, kMaxProtocolTimeoutMs,
     "How long an owner may answer without hearing from its replica; a failover waits this long"},
    {"max_hold_ms", &Settings::max_hold, kMaxProtocolTimeoutMs,
     "How long a packet waits for its verdict"},
    {"heartbeat_interval_ms", &Settings::heartbeat_interval, kMaxProtocolTimeoutMs,
     "Time between a member's heartbeats"},
    {"heartbeat_timeout_ms", &Settings::heartbeat_timeout, kMaxProtocolTimeoutMs,
     "The controller suspects a member that is silent this long"},
    {"rejoin_delay_ms", &Settings::rejoin_delay, kMaxProtocolTimeoutMs,
     "Minimum duration of a suspicion; it doubles with each repeated one"},
    {"max_stall_ms", &Settings::max_stall, kMaxProtocolTimeoutMs,
     "How much longer a reported card may stay silent if it is only short of CPU time"},
    {"slow_delay_ms", &Settings::slow_delay, kMaxProtocolTimeoutMs,
     "A card for which packets keep waiting this long is failed over, unless it is overloaded"},
    {"slow_rejoin_delay_ms", &Settings::slow_rejoin_delay, kMaxProtocolTimeoutMs,
     "As rejoin_delay_ms, for a slow card"},
    {"dead_member_retention_ms", &Settings::dead_member_retention, kMaxIdleTimeoutMs,
     "How long a dead card stays listed and keeps its tokens"},
    {"unconfirmed_quota_percent", &Settings::unconfirmed_quota_percent, 100,
     "Share of the capacity for half-open and unreplied connections"},
    {"overload_queue_length", &Settings::overload_queue_length, 1'000'000,
     "Lasting queue length, in packets, at which service cards refuse heavy addresses"},
    {"max_challenge_rate", &Settings::max_challenge_rate, 1'000'000'000,
     "Most SYN-ACKs a second with which the cluster challenges a flood's SYNs; 0 sends none", 0},
    {"admit_retransmitted_syns", &Settings::admit_retransmitted_syns, 1,
     "1 lets a retransmitted SYN reach a flooded destination; 0 requires a challenge", 0},
    {"min_slowdown_percent", &Settings::min_slowdown_percent, 99,
     "How much slower than the median card a card must be to shed load; 0 balances only packets",
     0},
    {"max_load_shift_percent", &Settings::max_load_shift_percent, 14,
     "How far above the mean load balancing may raise a card's records; 0 disables it", 0},
    {"virtual_node_count", &Settings::virtual_node_count, 1024,
     "Tokens on the ring of a service card of mean weight"},
    {"max_open_transfers", &Settings::max_open_transfers, 65536,
     "Partitions that a card hands over at once, per 2,048 that it owns"},
    {"max_open_backfills", &Settings::max_open_backfills, 65536,
     "Partitions that a card copies at once in a rebalance, per 2,048 that it owns"},
    {"flow_log_interim_ms", &Settings::flow_log_interim, kMaxIdleTimeoutMs,
     "Time between the interim records of an open connection; 0 disables them", 0},
    {"flow_log_buffer_kib", &Settings::flow_log_buffer_kib, 64 << 20,
     "A service card's buffer for each exporter; 0 follows its record limit", 0},
    {"tcp_pickup_duration_ms", &Settings::tcp_pickup_duration, kMaxIdleTimeoutMs,
     "For this long, TCP connections are picked up in mid-stream; it then returns to 0", 0},
    {"tcp_half_open_timeout_ms", &Timeouts::tcp_half_open_ms, kMaxIdleTimeoutMs,
     "Idle timeout of TCP during the handshake"},
    {"tcp_established_timeout_ms", &Timeouts::tcp_established_ms, kMaxIdleTimeoutMs,
     "Idle timeout of established TCP"},
    {"tcp_half_closed_timeout_ms", &Timeouts::tcp_half_closed_ms, kMaxIdleTimeoutMs,
     "Idle timeout of TCP after one FIN"},
    {"tcp_closed_timeout_ms", &Timeouts::tcp_closed_ms, kMaxIdleTimeoutMs,
     "Idle timeout of closed or reset TCP"},
    {"tcp_picked_up_timeout_ms", &Timeouts::tcp_picked_up_ms, kMaxIdleTimeoutMs,
     "Idle timeout of TCP that was picked up in mid-stream, before a reply"},
    {"udp_unreplied_timeout_ms", &Timeouts::udp_unreplied_ms, kMaxIdleTimeoutMs,
     "Idle timeout of UDP before a reply"},
    {"udp_replied_timeout_ms", &Timeouts::udp_replied_ms, kMaxIdleTimeoutMs,
     "Idle timeout of UDP after a reply"},
    {"dns_timeout_ms", &Timeouts::dns_ms, kMaxIdleTimeoutMs,
     "Idle timeout of UDP to port 53 after one query and its answer"},
    {"icmp_timeout_ms", &Timeouts::icmp_ms, kMaxIdleTimeoutMs, "Idle timeout of ICMP queries"},
    {"sctp_closed_timeout_ms", SctpState::kClosed, kMaxIdleTimeoutMs,
     "Idle timeout of SCTP after the first INIT, an ABORT or a SHUTDOWN COMPLETE"},
    {"sctp_cookie_wait_timeout_ms", SctpState::kCookieWait, kMaxIdleTimeoutMs,
     "Idle timeout of SCTP after the INIT ACK"},
    {"sctp_cookie_echoed_timeout_ms", SctpState::kCookieEchoed, kMaxIdleTimeoutMs,
     "Idle timeout of SCTP after the COOKIE ECHO"},
    {"sctp_established_timeout_ms", SctpState::kEstablished, kMaxIdleTimeoutMs,
     "Idle timeout of SCTP once it is established"},
    {"sctp_shutdown_sent_timeout_ms", SctpState::kShutdownSent, kMaxIdleTimeoutMs,
     "Idle timeout of SCTP after the client's SHUTDOWN"},
    {"sctp_shutdown_recd_timeout_ms", SctpState::kShutdownReceived, kMaxIdleTimeoutMs,
     "Idle timeout of SCTP after the server's SHUTDOWN"},
    {"sctp_shutdown_ack_sent_timeout_ms", SctpState::kShutdownAckSent, kMaxIdleTimeoutMs,
     "Idle timeout of SCTP after the SHUTDOWN ACK"},
    {"sctp_heartbeat_sent_timeout_ms", SctpState::kHeartbeatSent, kMaxIdleTimeoutMs,
     "Idle timeout of SCTP after a path's first HEARTBEAT"},
    {"other_timeout_ms", &Timeouts::other_ms, kMaxIdleTimeoutMs, "Idle timeout of other protocols"},
});

/// Stores and settings files of earlier releases have these. They are accepted and ignored.
constexpr auto kObsoleteNames =
    std::to_array<std::string_view>({"fragment_record_timeout_ms", "fragment_timeout_ms"});

constexpr std::array<std::pair<std::string_view, std::uint8_t>, 3> kPortSettingPrefixes{
    {{"tcp_port_", IPPROTO_TCP}, {"udp_port_", IPPROTO_UDP}, {"sctp_port_", IPPROTO_SCTP}}};
constexpr std::string_view kPortSettingSuffix = "_timeout_ms";

struct FieldReader {
  const Settings& settings;

  std::uint64_t operator()(Duration Settings::*field) const {
    return settings.*field / milliseconds(1);
  }
  std::uint64_t operator()(std::uint32_t Settings::*field) const { return settings.*field; }
  std::uint64_t operator()(std::uint32_t Timeouts::*field) const {
    return settings.timeouts.*field;
  }
  std::uint64_t operator()(SctpState state) const {
    return settings.timeouts.sctp_ms[static_cast<std::size_t>(state)];
  }
};

struct FieldWriter {
  Settings& settings;
  std::uint32_t value;

  void operator()(Duration Settings::*field) const { settings.*field = milliseconds(value); }
  void operator()(std::uint32_t Settings::*field) const { settings.*field = value; }
  void operator()(std::uint32_t Timeouts::*field) const { settings.timeouts.*field = value; }
  void operator()(SctpState state) const {
    settings.timeouts.sctp_ms[static_cast<std::size_t>(state)] = value;
  }
};

std::uint32_t parse_integer(std::string_view name, std::string_view text, std::uint64_t min_value,
                            std::uint64_t max_value) {
  std::uint32_t value = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
  if (error != std::errc{} || end != text.data() + text.size() || value < min_value ||
      value > max_value) {
    throw std::invalid_argument(
        fmt::format("{}={} must be an integer from {} to {}", name, text, min_value, max_value));
  }
  return value;
}

std::optional<PortTimeout> parse_port_setting_name(std::string_view name) {
  if (!name.ends_with(kPortSettingSuffix)) {
    return std::nullopt;
  }
  name.remove_suffix(kPortSettingSuffix.size());
  for (const auto& [prefix, protocol] : kPortSettingPrefixes) {
    if (name.starts_with(prefix)) {
      const std::uint32_t port = parse_integer("port", name.substr(prefix.size()), 0, 65535);
      return PortTimeout{protocol, static_cast<std::uint16_t>(port), 0};
    }
  }
  return std::nullopt;
}

std::string format_port_setting_name(const PortTimeout& timeout) {
  for (const auto& [prefix, protocol] : kPortSettingPrefixes) {
    if (protocol == timeout.protocol) {
      return fmt::format("{}{}{}", prefix, timeout.port, kPortSettingSuffix);
    }
  }
  throw std::invalid_argument(fmt::format("protocol={} has no port timeouts", timeout.protocol));
}

void set_port_timeout(std::vector<PortTimeout>& timeouts, const PortTimeout& timeout) {
  const auto get_key = [](const PortTimeout& value) {
    return std::tuple(value.protocol, value.port);
  };
  std::erase_if(timeouts, [&](const auto& other) { return get_key(other) == get_key(timeout); });
  if (timeout.timeout_ms != 0) {
    const auto successor = std::find_if(timeouts.begin(), timeouts.end(), [&](const auto& other) {
      return get_key(other) > get_key(timeout);
    });
    timeouts.insert(successor, timeout);
  }
}

void check_exceeds(std::string_view name, Duration value, std::string_view bound_name,
                   Duration bound) {
  if (value <= bound) {
    throw std::invalid_argument(fmt::format("{}={} must exceed {} ({})", name,
                                            value / milliseconds(1), bound_name,
                                            bound / milliseconds(1)));
  }
}

/// Rule 4: a re-sent packet must still find the record that its first attempt wrote.
void check_idle_timeouts(const Settings& settings) {
  std::string assignments;
  const auto check_timeout = [&](std::string_view name, std::uint32_t timeout_ms) {
    if (milliseconds(timeout_ms) <= settings.max_hold) {
      assignments += fmt::format("{}{}={}", assignments.empty() ? "" : ", ", name, timeout_ms);
    }
  };
  for (const SettingDefinition& definition : kDefinitions) {
    if (const auto* field = std::get_if<std::uint32_t Timeouts::*>(&definition.field)) {
      check_timeout(definition.name, settings.timeouts.**field);
    } else if (const auto* state = std::get_if<SctpState>(&definition.field)) {
      check_timeout(definition.name, FieldReader{settings}(*state));
    }
  }
  for (const PortTimeout& timeout : settings.timeouts.port_overrides) {
    check_timeout(format_port_setting_name(timeout), timeout.timeout_ms);
  }
  if (!assignments.empty()) {
    throw std::invalid_argument(fmt::format(
        "{} must exceed max_hold_ms={}, so that a re-sent packet finds its record; one command "
        "can set them together",
        assignments, settings.max_hold / milliseconds(1)));
  }
}

void check_consistency(const Settings& settings) {
  check_exceeds("max_hold_ms", settings.max_hold, "suspicion_timeout_ms plus lease_duration_ms",
                settings.suspicion_timeout + settings.lease_duration);
  check_exceeds("heartbeat_timeout_ms", settings.heartbeat_timeout, "twice heartbeat_interval_ms",
                2 * settings.heartbeat_interval);
  check_idle_timeouts(settings);
  if (settings.timeouts.port_overrides.size() > kMaxPortTimeoutCount) {
    throw std::invalid_argument(fmt::format("{} per-port timeouts exceed the limit of {}",
                                            settings.timeouts.port_overrides.size(),
                                            kMaxPortTimeoutCount));
  }
}

}  // namespace

std::vector<SettingDescription> describe_settings(const Settings& settings,
                                                  ProtocolVersion protocol_version) {
  std::vector<SettingDescription> descriptions;
  descriptions.reserve(kDefinitions.size() + settings.timeouts.port_overrides.size());
  for (const SettingDefinition& definition : kDefinitions) {
    if (definition.first_protocol_version <= protocol_version) {
      descriptions.push_back({std::string(definition.name),
                              std::visit(FieldReader{settings}, definition.field),
                              std::string(definition.description)});
    }
  }
  for (const PortTimeout& timeout : settings.timeouts.port_overrides) {
    descriptions.push_back({format_port_setting_name(timeout), timeout.timeout_ms,
                            "Idle timeout of connections to this port; 0 removes it"});
  }
  return descriptions;
}

SettingValues get_setting_values(const Settings& settings, ProtocolVersion protocol_version) {
  SettingValues values;
  for (const SettingDescription& setting : describe_settings(settings, protocol_version)) {
    values[setting.name] = std::to_string(setting.value);
  }
  return values;
}

void check_settings_are_active(const SettingValues& values, ProtocolVersion protocol_version) {
  for (const SettingDefinition& definition : kDefinitions) {
    if (definition.first_protocol_version > protocol_version &&
        values.contains(std::string(definition.name))) {
      throw std::invalid_argument(fmt::format(
          "{} needs protocol version {}, but {} is active: first run `flowring upgrade finalize`",
          definition.name, definition.first_protocol_version, protocol_version));
    }
  }
}

void set_setting_value(Settings& settings, const std::string& name, const std::string& value_text) {
  if (std::ranges::find(kObsoleteNames, name) != kObsoleteNames.end()) {
    return;
  }
  for (const SettingDefinition& definition : kDefinitions) {
    if (definition.name == name) {
      const std::uint32_t value =
          parse_integer(name, value_text, definition.min_value, definition.max_value);
      std::visit(FieldWriter{settings, value}, definition.field);
      return;
    }
  }
  std::optional<PortTimeout> timeout = parse_port_setting_name(name);
  // A second spelling, such as port 053, would be a second key for one setting.
  if (!timeout || format_port_setting_name(*timeout) != name) {
    throw std::invalid_argument(
        fmt::format("unknown setting '{}'; `flowring settings show` lists the names", name));
  }
  timeout->timeout_ms = parse_integer(name, value_text, 0, kMaxIdleTimeoutMs);
  set_port_timeout(settings.timeouts.port_overrides, *timeout);
}

void set_setting_values(Settings& settings, const SettingValues& values) {
  for (const auto& [name, value_text] : values) {
    set_setting_value(settings, name, value_text);
  }
  const auto max_hold_ms = static_cast<std::uint32_t>(settings.max_hold / milliseconds(1));
  for (const SettingDefinition& definition : kDefinitions) {
    const auto* state = std::get_if<SctpState>(&definition.field);
    if (state != nullptr && FieldReader{settings}(*state) <= max_hold_ms &&
        !values.contains(std::string(definition.name))) {
      FieldWriter{settings, 2 * max_hold_ms}(*state);
    }
  }
}

Settings apply_setting_values(Settings settings, const SettingValues& values) {
  set_setting_values(settings, values);
  check_consistency(settings);
  return settings;
}

SettingValues select_higher_values(const Settings& settings, SettingValues values) {
  for (const SettingDescription& setting : describe_settings(settings)) {
    if (const auto found = values.find(setting.name); found != values.end()) {
      Settings validated_settings;
      set_setting_value(validated_settings, found->first, found->second);
      if (std::stoull(found->second) <= setting.value) {
        values.erase(found);
      }
    }
  }
  return values;
}

}  // namespace flowring
