#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "wire/message.h"

namespace flowring {

/// The ring version of the entry that registered an exporter's name.
using ExporterId = RingVersion;

/// The names for which service cards keep a flow log.
using FlowExporters = std::map<std::string, ExporterId>;

/// Each one multiplies the memory and the replication traffic of the flow log.
inline constexpr std::size_t kMaxExporterCount = 4;

/// One exporter's flow log on one service card.
struct FlowLogStatistics {
  ExporterId exporter_id = 0;
  /// Running processes read every partition.
  bool is_read = false;
  /// A connection's record was discarded within the last minutes.
  bool has_recent_loss = false;
  /// The buffer of connection records, which holds owned and replica partitions.
  std::uint64_t buffer_used_bytes = 0;
  std::uint64_t buffer_limit_bytes = 0;
  // Of the owned partitions, so the sums over all cards count each record once.
  std::uint64_t buffered_record_count = 0;
  std::uint64_t lost_record_count = 0;
  std::uint64_t lost_log_record_count = 0;
  // Of this incarnation.
  std::uint64_t exported_record_count = 0;
  std::uint64_t skipped_interim_record_count = 0;
};

}  // namespace flowring
