#pragma once

#include <array>

#include "conntrack/tracker.h"
#include "policy/policy.h"

/// Applies a policy to the key and the devices of a record.
namespace flowring {

template <typename Address>
PolicyQuery<Address> make_query(const FlowKey<Address>& key, bool is_reversed,
                                const DevicePath& path, TrackingState state,
                                PacketKind kind = PacketKind::kData,
                                bool is_authenticated = false) {
  // The direction is unpredictable, so it selects by index and not by branch.
  const std::array addresses = {&key.low_address, &key.high_address};
  const std::array ports = {key.low_port, key.high_port};
  const auto source_index = static_cast<std::size_t>(is_reversed);
  if (kIsIpv6<Address> && is_authenticated) [[unlikely]] {
    // As in nftables, rules see nothing behind an authentication header.
    return {.source_address = *addresses[source_index],
            .destination_address = *addresses[1 - source_index],
            .zone = key.zone,
            .protocol = ip_protocol::kAuthentication,
            .state = state,
            .device_path = &path};
  }
  const std::uint16_t destination_port = ports[1 - source_index];
  const std::uint16_t icmp_port =
      kind == PacketKind::kIcmpReply ? get_icmp_reply_port(ports[source_index]) : destination_port;
  return {.source_address = *addresses[source_index],
          .destination_address = *addresses[1 - source_index],
          .source_port = ports[source_index],
          .destination_port = destination_port,
          .zone = key.zone,
          .protocol = key.protocol,
          .icmp_type = static_cast<std::uint8_t>(icmp_port >> 8U),
          .icmp_code = static_cast<std::uint8_t>(icmp_port),
          .has_transport_header = kind != PacketKind::kTruncated,
          .state = state,
          .device_path = &path};
}

/// Evaluates a connection's first packet. Without a `handler`, no limit denies it.
template <typename Address>
PolicyMatch find_opening_match(const Policy& policy, const FlowKey<Address>& key,
                               const RecordValue& value, DevicePathId path_id,
                               const TrackerRules& rules, StatementHandler* handler = nullptr) {
  return policy.evaluate(
      make_query(key, value.is_opener_reversed(), rules.get_device_path(path_id),
                 TrackingState::kNew, PacketKind::kData, value.is_authenticated()),
      handler);
}

/// Returns true if the established rule decides the established packets of both directions,
/// whatever their devices. With `forward_side`, those that are not reversed are on that side, and
/// the others on the opposite one. A packet with an authentication header never takes the steady
/// path.
template <typename Address>
bool reaches_established_rule(const Policy& policy, const FlowKey<Address>& key,
                              std::optional<unsigned> forward_side = {}) {
  const auto reaches_rule = [&](bool is_reversed) {
    return policy.reaches_established_rule(
        make_query(key, is_reversed, kUnnamedDevicePath, TrackingState::kEstablished),
        forward_side ? std::optional(*forward_side ^ static_cast<unsigned>(is_reversed))
                     : std::nullopt);
  };
  return !policy.filters_established() || (reaches_rule(false) && reaches_rule(true));
}

inline const Policy* find_retention_filter(const TrackerRules& rules, std::uint8_t generation) {
  return generation == rules.previous_policy_generation ? rules.retention_filter : nullptr;
}

template <typename Address>
bool revalidate_value(const FlowKey<Address>& key, RecordValue& value, DevicePathId path_id,
                      const TrackerRules& rules) {
  if (rules.is_validated(value)) [[likely]] {
    return true;
  }
  const auto is_accepted = [&](const Policy& policy) {
    return find_opening_match(policy, key, value, path_id, rules).is_accepted;
  };
  const std::optional<unsigned> side =
      rules.has_previous_sides
          ? TrackerRules::find_forward_side(value, rules.previous_policy_generation)
          : std::nullopt;
  const Policy* const filter =
      side ? rules.retention_filter : find_retention_filter(rules, value.policy_generation);
  const bool is_retained = filter != nullptr && is_accepted(*filter);
  if (!is_retained && !is_accepted(*rules.policy)) {
    return false;
  }
  value.policy_generation = rules.policy_generation;
  if ((value.local_flags & RecordValue::kSteadyFlag) == 0) {
    return true;
  }
  // During a prevalidation, the active policy's steady path takes the new generation on any path.
  if ((side && !rules.has_sides) || (!(is_retained && rules.retains_matches) &&
                                     !reaches_established_rule(*rules.policy, key, side))) {
    value.local_flags &= ~RecordValue::kSteadyFlag;
  } else if (side) {
    value.policy_generation = TrackerRules::get_side_generation(rules.policy_generation, *side);
  }
  return true;
}

}  // namespace flowring
