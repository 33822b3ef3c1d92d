#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <cstring>
#include <utility>

#include "conntrack/dns_flow.h"
#include "conntrack/record.h"
#include "conntrack/tcp_sequence.h"
#include "conntrack/timeouts.h"
#include "packet/ip_protocol.h"

namespace flowring {

/// The values are bits, so that they combine into an event mask.
enum class RecordEvent : std::uint8_t { kNone = 0, kNew = 1, kUpdate = 2, kDestroy = 4 };
inline constexpr std::uint8_t kAllEventsMask = 7;

/// A connection as an operator sees it: its original direction, in one layout for both families.
struct RecordSummary {
  /// Bits of `status`.
  static constexpr std::uint8_t kReplySeenFlag = 1;
  static constexpr std::uint8_t kAssuredFlag = 2;
  /// See RecordValue::kAuthenticatedFlag.
  static constexpr std::uint8_t kAuthenticatedFlag = 4;

  /// An IPv4 address occupies the first 4 bytes.
  Ipv6Address source_address{};
  Ipv6Address destination_address{};
  /// ICMP uses the ports as a Descriptor of kind kIcmpRequest does.
  std::uint16_t source_port = 0;
  std::uint16_t destination_port = 0;
  std::uint16_t zone = 0;
  std::uint8_t protocol = 0;
  RecordState state{};  ///< Never is_sctp_assured(): `status` says that.
  /// The time until the record expires, rounded down.
  std::uint32_t timeout_s = 0;
  std::uint8_t status = 0;
  std::uint8_t ip_version = 0;
  RecordEvent event{};
  /// Indexes the device paths of the scan or load that has this record. Filters ignore it.
  std::uint8_t device_path_id = 0;
};
static_assert(sizeof(RecordSummary) == 48);

/// Selects the summaries that equal `value` after all bits outside `mask` are cleared.
/// The default filter selects every summary.
struct RecordFilter {
  RecordSummary value;
  RecordSummary mask;

  bool matches_record(const RecordSummary& record) const {
    // A load that spans several fields would stall on the stores of summarize_record().
    const auto matches_fields = [&](auto... fields) {
      return (((static_cast<std::uint32_t>(record.*fields) &
                static_cast<std::uint32_t>(mask.*fields)) ^
               static_cast<std::uint32_t>(value.*fields)) |
              ...) == 0;
    };
    const auto matches_address = [&](Ipv6Address RecordSummary::*field) {
      const auto to_number = [&](const RecordSummary& summary) {
        return std::bit_cast<__uint128_t>(summary.*field);
      };
      return (to_number(record) & to_number(mask)) == to_number(value);
    };
    using Summary = RecordSummary;
    return matches_fields(&Summary::source_port, &Summary::destination_port, &Summary::zone,
                          &Summary::protocol, &Summary::state, &Summary::timeout_s,
                          &Summary::status, &Summary::ip_version, &Summary::event) &&
           matches_address(&Summary::source_address) &&
           matches_address(&Summary::destination_address);
  }
};

/// The conditions of a RecordFilter on the key, which are cheaper to test than a summary.
template <typename Address>
class KeyFilter {
 public:
  explicit KeyFilter(const RecordFilter& filter)
      : values_{make_words(filter.value, false), make_words(filter.value, true)},
        masks_{make_words(filter.mask, false), make_words(filter.mask, true)} {}

  /// Returns true if the filter selects the record, and may if it does not.
  bool may_match(const FlowKey<Address>& key, bool is_origin_reversed) const {
    const auto words = std::bit_cast<Words>(key);
    const auto direction = static_cast<std::size_t>(is_origin_reversed);
    std::uint64_t difference = 0;
#pragma GCC unroll 5
    for (std::size_t index = 0; index < words.size(); ++index) {
      difference |= (words[index] & masks_[direction][index]) ^ values_[direction][index];
    }
    return difference == 0;
  }

 private:
  using Words = std::array<std::uint64_t, sizeof(FlowKey<Address>) / sizeof(std::uint64_t)>;

  static Words make_words(RecordSummary summary, bool is_reversed) {
    if (is_reversed) {
      std::swap(summary.source_address, summary.destination_address);
      std::swap(summary.source_port, summary.destination_port);
    }
    FlowKey<Address> key{
        {}, {}, summary.source_port, summary.destination_port, summary.zone, summary.protocol, 0};
    std::memcpy(&key.low_address, &summary.source_address, sizeof(Address));
    std::memcpy(&key.high_address, &summary.destination_address, sizeof(Address));
    return std::bit_cast<Words>(key);
  }

  /// By RecordValue::is_origin_reversed().
  std::array<Words, 2> values_;
  std::array<Words, 2> masks_;
};

/// Returns false for empty slots and tombstones.
constexpr bool is_connection(RecordState state) { return is_live_state(state); }

inline constexpr std::uint32_t kLinuxCloseTimeoutMs = 10'000;

/// A connection is assured once it has qualified for its protocol's long timeout.
template <typename Address>
bool is_assured(const FlowKey<Address>& key, const RecordValue& replied_value) {
  switch (key.protocol) {
    case ip_protocol::kTcp:
      return replied_value.state >= RecordState::kEstablished;
    case ip_protocol::kSctp:
      return is_sctp_assured(replied_value.state);
    case ip_protocol::kUdp:
      return !is_dns_exchange(key, replied_value);
    default:
      return key.protocol != ip_protocol::kIcmpOf<Address>;
  }
}

/// `entry` must be a connection. Leaves `timeout_s`, `event` and `device_path_id` zero.
template <typename Address>
RecordSummary summarize_record(const Entry<Address>& entry, const Timeouts& timeouts) {
  const FlowKey<Address>& key = entry.key;
  const RecordValue& value = entry.value;
  const std::array addresses = {&key.low_address, &key.high_address};
  const std::array ports = {key.low_port, key.high_port};
  const auto source_index = static_cast<std::size_t>(value.is_origin_reversed());
  RecordSummary summary{.source_port = ports[source_index],
                        .destination_port = ports[1 - source_index],
                        .zone = key.zone,
                        .protocol = key.protocol,
                        .state = value.state,
                        .ip_version = sizeof(Address) == sizeof(Ipv4Address) ? 4 : 6};
  std::memcpy(summary.source_address.data(), addresses[source_index], sizeof(Address));
  std::memcpy(summary.destination_address.data(), addresses[1 - source_index], sizeof(Address));
  if (value.is_reply_seen()) {
    // A load takes an assured CLOSE with a longer time for a connection that has survived an RST.
    const bool is_ambiguous = value.state == RecordState::kClosed && !has_unverified_reset(value) &&
                              timeouts.tcp_closed_ms > kLinuxCloseTimeoutMs;
    summary.status = RecordSummary::kReplySeenFlag |
                     (is_assured(key, value) && !is_ambiguous ? RecordSummary::kAssuredFlag : 0);
  }
  summary.status |= value.is_authenticated() ? RecordSummary::kAuthenticatedFlag : 0;
  if (is_sctp_state(value.state)) {
    summary.state = make_record_state(get_sctp_state(value.state));
  } else if (value.state == RecordState::kUnreplied && key.protocol == ip_protocol::kTcp) {
    summary.state = is_aborted_pickup(value) ? RecordState::kClosed : RecordState::kEstablished;
  } else if (follows_second_fin(value.state) && !is_fully_closed(value)) {
    summary.state = RecordState::kCloseWait;  // A load takes those states for closed.
  }
  return summary;
}

}  // namespace flowring
