#pragma once

#include <filesystem>
#include <functional>

#include "base/address_prefixes.h"
#include "inspect/load_target.h"
#include "inspect/record_parser.h"

namespace flowring {

/// The devices of the records that name none.
struct DefaultDevices {
  DevicePath select_path(const ListedRecord& record) const;

  DevicePath path;
  /// If there are any, a record from another source has the devices of `path` swapped.
  AddressPrefixes input_sources;
};

struct LoadCounts {
  std::uint64_t created_count = 0;
  std::uint64_t existing_count = 0;
  /// Invalid lines, and records that were denied or refused.
  std::uint64_t rejected_count = 0;
};

/// Returns once `target` has the record. Throws std::runtime_error with the reason if it is
/// rejected.
LoadCounts load_record(LoadTarget& target, const ListedRecord& record,
                       const DefaultDevices& default_devices);

using LoadTargetFactory = std::function<std::unique_ptr<LoadTarget>()>;

/// Loads the records of `path`, or of standard input for "-", that match `filter`. A rejected line
/// does not stop the others; the first few are reported on standard error. Each thread calls
/// `make_target` once. Throws std::runtime_error if the file is unreadable or is not text, and as
/// LoadTarget does.
LoadCounts load_record_file(const std::filesystem::path& path, const RecordFilter& filter,
                            const DefaultDevices& default_devices,
                            const LoadTargetFactory& make_target);

}  // namespace flowring
