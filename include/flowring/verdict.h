#pragma once

#include <cstdint>
#include <string_view>

namespace flowring {

enum class Action : std::uint8_t {
  kAccept = 0,
  kDrop = 1,
  kRefused = 2,  ///< The packet had no effect on any record.
  /// No verdict within `max_hold_ms`, or a refused second attempt. It may have acted.
  kTimeout = 3,
  kSkip = 4,  ///< The frame is not IP.
};

enum class Reason : std::uint8_t {
  kEstablished = 0,
  kNew = 1,
  kRelated = 2,
  kPolicy = 3,   ///< A rule denied a valid packet, or decided an untracked one.
  kUnknown = 4,  ///< No record exists and the packet cannot open a connection (`ct state invalid`).
  kInvalid = 5,  ///< The packet is malformed or contradicts its record (`ct state invalid`).
  kTableFull = 6,
  kReplicaFull = 7,
  kUnconfirmedQuota = 8,
  kOverload = 9,
  kUnavailable = 10,  ///< The cards that the packet needs are unreachable.
  kNotIp = 11,
};

/// An action and its reason, in one byte.
enum class Verdict : std::uint8_t {};

constexpr Verdict make_verdict(Action action, Reason reason) {
  return static_cast<Verdict>(static_cast<unsigned>(action) << 4U | static_cast<unsigned>(reason));
}

/// A rejection is a drop that the client should answer. Only a client that has called
/// Client::enable_replies() gets one. Its code is kTcpResetCode, or that of an ICMP or ICMPv6
/// "destination unreachable", by the packet's family. `reason` is kPolicy, kUnknown or kInvalid.
inline constexpr std::uint8_t kTcpResetCode = 16;
constexpr Verdict make_rejection(Reason reason, std::uint8_t code) {
  return static_cast<Verdict>((static_cast<unsigned>(reason) + 1) << 5U | code);
}
constexpr bool is_rejection(Verdict verdict) {
  return verdict >= make_rejection(Reason::kPolicy, 0) &&
         verdict <= make_rejection(Reason::kInvalid, kTcpResetCode);
}
constexpr std::uint8_t get_reject_code(Verdict verdict) {
  return static_cast<unsigned>(verdict) & 0x1FU;
}

/// A challenge is the refusal of a SYN that the client should answer with a SYN-ACK. It too needs
/// Client::enable_replies().
constexpr Verdict make_challenge(Reason reason) {
  return static_cast<Verdict>(0x50U | static_cast<unsigned>(reason));
}
constexpr bool is_challenge(Verdict verdict) {
  return (static_cast<unsigned>(verdict) & 0xF0U) == 0x50U;
}

constexpr Action get_action(Verdict verdict) {
  if (is_challenge(verdict)) {
    return Action::kRefused;
  }
  return is_rejection(verdict) ? Action::kDrop
                               : static_cast<Action>(static_cast<unsigned>(verdict) >> 4U);
}
constexpr Reason get_reason(Verdict verdict) {
  const auto value = static_cast<unsigned>(verdict);
  return static_cast<Reason>(is_rejection(verdict) ? (value >> 5U) - 1 : value & 0xFU);
}

/// Returns true if the verdict asks the client to answer the packet's sender.
constexpr bool needs_reply(Verdict verdict) { return static_cast<unsigned>(verdict) >= 0x50; }
/// Returns the verdict that a client without replies gets.
constexpr Verdict to_plain_verdict(Verdict verdict) {
  return make_verdict(get_action(verdict), get_reason(verdict));
}

/// Return the lower-case names that `flowring replay` prints.
std::string_view to_string(Action action);
std::string_view to_string(Reason reason);

}  // namespace flowring
