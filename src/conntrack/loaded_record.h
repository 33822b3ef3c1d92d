#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <optional>

#include "conntrack/record_summary.h"
#include "conntrack/timeouts.h"

namespace flowring {

/// The `sequence` of a kLoadRecord descriptor, whose tuple is the original direction.
struct LoadedRecord {
  /// Exceeds every idle timeout.
  static constexpr std::uint32_t kMaxTimeoutS = (1U << 22U) - 1;

  std::uint32_t state : 7;  ///< RecordSummary::state
  std::uint32_t is_assured : 1;
  std::uint32_t is_reply_seen : 1;
  /// An existing record must stay unchanged.
  std::uint32_t is_exclusive : 1;
  std::uint32_t timeout_s : 22;
};

/// The load is exclusive if `record.event` is kNew.
inline std::uint32_t encode_loaded_record(const RecordSummary& record) {
  return std::bit_cast<std::uint32_t>(
      LoadedRecord{std::min(static_cast<std::uint32_t>(record.state), 127U),
                   (record.status & RecordSummary::kAssuredFlag) != 0 ? 1U : 0U,
                   (record.status & RecordSummary::kReplySeenFlag) != 0 ? 1U : 0U,
                   record.event == RecordEvent::kNew ? 1U : 0U,
                   std::min(record.timeout_s, LoadedRecord::kMaxTimeoutS)});
}

/// Returns the state and flags of a loaded record, or nullopt if `protocol` has no such state.
std::optional<RecordValue> make_loaded_value(LoadedRecord record, std::uint8_t protocol,
                                             bool is_reversed, const Timeouts& timeouts);

/// Returns true for a TCP connection that a listing says is over. Its successor may have begun
/// behind the listed firewall.
bool is_listed_as_closed(const RecordValue& value);

/// Returns true for a listed TCP record that is half-closed or closed. Its successor's handshake
/// may have begun behind the listed firewall.
bool is_listed_as_ending(const RecordValue& value);

/// Returns true if `loaded` must replace `existing`. A later listing takes precedence over an
/// earlier one, and packets over both, because the listed firewall may have stopped before them.
bool supersedes_record(const RecordValue& loaded, const RecordValue& existing);

}  // namespace flowring
