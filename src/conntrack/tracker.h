#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <vector>

#include "base/device_path.h"
#include "conntrack/record.h"
#include "conntrack/record_timeout.h"
#include "conntrack/tcp_sequence.h"
#include "conntrack/timeouts.h"
#include "flowring/verdict.h"
#include "packet/packet_kind.h"

/// Connection semantics as pure functions of one packet and one record. The caller owns the table.
namespace flowring {

class Policy;
class StatementHandler;
class TimeoutHistory;

struct TrackerRules {
  static constexpr std::uint16_t kNoGeneration = 256;

  /// Returns true if `policy` is known to permit the record.
  bool is_validated(const RecordValue& value) const {
    return value.policy_generation == policy_generation ||
           value.policy_generation == staged_policy_generation ||
           (has_sides && find_forward_side(value, policy_generation));
  }

  /// A policy with sides has two more generations after its own, for the records whose kSteadyFlag
  /// holds only if each direction arrives on its own side. Returns the side of such a record's
  /// packets that are not reversed.
  static std::optional<unsigned> find_forward_side(const RecordValue& value,
                                                   std::uint8_t generation) {
    const unsigned side = value.policy_generation - get_side_generation(generation, 0);
    return side <= 1 ? std::optional(side) : std::nullopt;
  }
  static std::uint8_t get_side_generation(std::uint8_t generation, unsigned forward_side) {
    return generation + 1 + forward_side;
  }

  const DevicePath& get_device_path(DevicePathId id) const {
    return id == 0 ? kUnnamedDevicePath : device_paths->at(id);
  }

  const Policy* policy = nullptr;
  const Timeouts* timeouts = nullptr;
  /// The caller of decide_packet() applies it.
  const TimeoutHistory* timeout_history = nullptr;
  std::uint8_t policy_generation = 1;  ///< From 1 to 255.
  /// See PolicyChange. It applies to the records of `previous_policy_generation`.
  const Policy* retention_filter = nullptr;
  bool retains_matches = false;
  std::uint8_t previous_policy_generation = 0;
  /// The generation of the records that both `policy` and the staged policy permit.
  std::uint16_t staged_policy_generation = kNoGeneration;
  /// See Policy::filters_established().
  bool staged_policy_filters_established = false;
  /// A TCP data segment without a record is `ct state new`.
  bool is_pickup_enabled = false;
  /// See ClusterState::get_device_paths().
  const std::vector<DevicePath>* device_paths = nullptr;
  /// The ring version that names `policy` on all cards, whose generations differ.
  std::uint32_t policy_version = 0;
  /// Records may have the side generations of `policy_generation`, and of the previous one.
  bool has_sides = false;
  bool has_previous_sides = false;
};

/// The device paths of a packet and of its existing record.
struct DevicePathIds {
  DevicePathId packet = 0;
  DevicePathId record = 0;
};

/// What the caller must do with Decision::value before it releases the verdict.
enum class RecordChange : std::uint8_t {
  kNone,
  kLocal,       ///< Store the value without replicating it.
  kWrite,       ///< Replace the existing record's value and replicate it.
  kCreate,      ///< Insert a record and replicate it. Only if `existing` is nullptr.
  kDelete,      ///< Delete the existing record and replicate that.
  kReassemble,  ///< The request is for the FragmentTable, and concerns no record.
};

inline constexpr std::uint32_t kNoRule = UINT32_MAX;

struct Decision {
  RecordValue value;         ///< Valid for kLocal, kWrite and kCreate.
  std::uint32_t rule_index;  ///< The policy rule that decided the packet, or kNoRule.
  Verdict verdict;
  RecordChange change;
  DevicePathId device_path_id = 0;  ///< Of the record. Valid if `value` is.
  /// The existing record has expired, and `change` deletes or replaces it.
  bool has_expired = false;
  /// `value` derives from no existing record, although it may replace one.
  bool is_new_record = false;
  /// The policy was searched, or devices were compared.
  bool depends_on_key = false;
};

/// Decides one packet. `existing` is the key's live record or nullptr; one that has expired or that
/// the policy now denies counts as absent, and is deleted or replaced. `value` keeps the kDirtyFlag
/// of `existing`. A kind that does not fit the protocol is invalid. `handler` gets the limits
/// and logs that the packet reaches. Without one, no limit denies it.
template <typename Address>
Decision decide_packet(const Request<Address>& request, const RecordValue* existing,
                       const TrackerRules& rules, std::uint32_t now_ms, DevicePathIds path_ids = {},
                       StatementHandler* handler = nullptr);

/// Returns true if a replica needs `after` for more than its idle time and acknowledgement numbers.
bool has_state_change(const RecordValue& before, const RecordValue& after);

/// Equivalent to decide_packet() for a kData packet with is_steady_sequence(), whose record has the
/// current policy generation, and has been idle for less than get_min_steady_timeout_ms(). The
/// verdict is (accept, established), by the policy's established rule. Branch-free.
inline void update_steady_record(RecordValue& value, bool is_reversed, std::uint32_t sequence,
                                 std::uint32_t now_ms) {
  record_steady_segment(value, is_reversed, sequence);
  value.last_seen_ms = now_ms;
}

inline void restart_idle_timer(RecordValue& value, std::uint32_t now_ms) {
  value.last_seen_ms = now_ms;
  value.shared_flags &= ~RecordValue::kExactAgeFlag;
  value.local_flags &= ~RecordValue::kRestartedTimerFlag;
}

/// Brings a live record to the current policy generation. Returns false, and leaves the record
/// unchanged, if the policy denies its original direction and devices as `ct state new`.
template <typename Address>
bool revalidate_policy(Entry<Address>& entry, const TrackerRules& rules);

/// Returns true if revalidate_policy() evaluates only a few rules for a record of `generation`.
bool is_revalidation_fast(const TrackerRules& rules, std::uint8_t generation);

/// Returns the index of the rule that decides a record's original direction as `ct state new`.
template <typename Address>
std::uint32_t find_admitting_rule(const Entry<Address>& entry, const TrackerRules& rules);

/// Returns true for half-open TCP and SCTP connections and unreplied flows.
constexpr bool is_unconfirmed(RecordState state) {
  constexpr auto to_bits = [](RecordState first, RecordState end) {
    return (1U << static_cast<unsigned>(end)) - (1U << static_cast<unsigned>(first));
  };
  // Branch-free: the states of new records are unpredictable.
  constexpr unsigned kStates = to_bits(RecordState::kUnreplied, RecordState::kReplied) |
                               to_bits(RecordState::kSynSent, RecordState::kEstablished) |
                               to_bits(RecordState::kSctpUnassured, RecordState::kSctpAssured);
  return (kStates >> std::min(static_cast<unsigned>(state), 31U) & 1U) != 0;
}

/// Returns true if a change from `before` to `after` shows that the connection's peer answers.
constexpr bool is_confirmation(RecordState before, RecordState after) {
  return is_unconfirmed(before) && (after == RecordState::kReplied ||
                                    after == RecordState::kEstablished || is_sctp_assured(after));
}

/// Returns a state that is equal on an owner and its replicas. The step from kFinWait to kCloseWait
/// changes no verdict and no timeout, so it is not replicated.
constexpr RecordState get_replicated_state(RecordState state) {
  return state == RecordState::kCloseWait ? RecordState::kFinWait : state;
}

}  // namespace flowring
