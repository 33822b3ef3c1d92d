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
constexpr Action get_action(Verdict verdict) {
  return static_cast<Action>(static_cast<unsigned>(verdict) >> 4U);
}
constexpr Reason get_reason(Verdict verdict) {
  return static_cast<Reason>(static_cast<unsigned>(verdict) & 0xFU);
}

/// Return the lower-case names that `flowring replay` prints.
std::string_view to_string(Action action);
std::string_view to_string(Reason reason);

}  // namespace flowring
