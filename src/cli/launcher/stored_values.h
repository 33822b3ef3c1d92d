#pragma once

#include "cli/launcher/cluster_init.h"

namespace flowring {

/// Returns the policy and settings in the SQLite store of a stopped cluster. They are empty if the
/// file is missing, or the cluster has never started. Throws std::runtime_error.
InitialValues read_stored_values(const std::filesystem::path& database_path);

}  // namespace flowring
