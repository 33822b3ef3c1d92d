#pragma once

#include <filesystem>
#include <functional>

#include "conntrack/record_summary.h"
#include "flowring/client.h"

namespace flowring {

struct LoadCounts {
  std::uint64_t created_count = 0;
  std::uint64_t existing_count = 0;
  /// Invalid lines, and records that were denied or refused.
  std::uint64_t rejected_count = 0;
};

/// Returns once the record is on its owner and its replicas. Throws std::runtime_error with the
/// reason if it is rejected.
LoadCounts load_record(Client& client, const RecordSummary& record);

/// Loads the records of `path`, or of standard input for "-", that match `filter`. A rejected line
/// does not stop the others; the first few are reported on standard error. Each thread calls
/// `connect_client` once. Throws std::runtime_error if the file is unreadable or is not text, or
/// the cluster does not answer.
LoadCounts load_record_file(const std::filesystem::path& path, const RecordFilter& filter,
                            const std::function<Client()>& connect_client);

}  // namespace flowring
