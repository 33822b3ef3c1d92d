#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <cstring>

#include "conntrack/record.h"
#include "flowring/verdict.h"

namespace flowring {

/// What a copy keeps of a packet that wrote its record, for the later attempts of that packet and
/// of those before it (rule 18).
struct WriteResult {
  static constexpr unsigned kPolicyVersionBitCount = 18;
  static constexpr std::uint32_t kPolicyVersionMask = (1U << kPolicyVersionBitCount) - 1;
  /// The bytes of a RecordValue from its `state` to its `local_flags`.
  static constexpr std::size_t kStateOffset = offsetof(RecordValue, shared_flags) - 1;
  static constexpr std::size_t kStateSize = offsetof(RecordValue, policy_generation) - kStateOffset;

  void set_previous_value(const RecordValue& value) {
    previous_max_ack = value.max_ack;
    std::memcpy(previous_state.data(), reinterpret_cast<const std::byte*>(&value) + kStateOffset,
                kStateSize);
  }
  /// Returns the record that the packet found, without its time and its policy generation.
  RecordValue get_previous_value() const {
    RecordValue value{};
    value.max_ack = previous_max_ack;
    std::memcpy(reinterpret_cast<std::byte*>(&value) + kStateOffset, previous_state.data(),
                kStateSize);
    return value;
  }

  /// Equal in all attempts of the packet. See PacketNumbers.
  std::uint64_t packet_number;
  Verdict verdict;
  std::array<std::byte, kStateSize> previous_state{};
  std::uint32_t previous_device_path_id : 8 = 0;
  /// The write left no record.
  std::uint32_t is_deletion : 1 = 0;
  /// 0 unless the packet was an RST. Bit `n` is set if it was checked against
  /// `previous_max_ack[n]`.
  std::uint32_t checked_ack_mask : 2 = 0;
  /// See RecentRefusals.
  std::uint32_t follows_refusal : 1 = 0;
  /// Of the policy that decided the packet. See Policy::filters_established() and TrackerRules.
  std::uint32_t filters_established : 1 = 0;
  std::uint32_t drops_invalid_packets : 1 = 0;
  std::uint32_t policy_version : kPolicyVersionBitCount = 0;
  std::array<std::uint32_t, 2> previous_max_ack{};
};

static_assert(sizeof(WriteResult) == 24);

/// Tells the flows of one partition apart.
inline std::uint32_t get_flow_tag(const FlowId& id) { return id.words[1]; }

}  // namespace flowring
