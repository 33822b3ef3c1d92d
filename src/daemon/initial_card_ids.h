#pragma once

#include <filesystem>
#include <optional>

#include "daemon/daemon_config.h"

namespace flowring {

/// The ids from `lowest_id` to `highest_id` that were allocated for a start.
struct CardIdAllocation {
  std::uint64_t start_generation = 0;
  CardId highest_id = 0;
  CardId lowest_id = 1;
};

/// Returns the allocation for a start that never happened. Its cards may still be waiting.
std::optional<CardIdAllocation> find_pending_allocation(
    const std::filesystem::path& data_directory);

/// Allocates card ids before the cluster starts, when there is no log to record them. The file
/// `allocated-card-ids` of `data_directory` has the fields of CardIdAllocation.
class InitialCardIds {
 public:
  explicit InitialCardIds(const ControllerOptions& options);

  CardId get_highest_id() const { return allocation_.highest_id; }
  /// Durably reserves `count` consecutive ids, and returns the first.
  CardId allocate_ids(std::uint32_t count);

 private:
  std::filesystem::path path_;
  CardIdAllocation allocation_;
};

}  // namespace flowring
