#pragma once

#include <filesystem>

#include "daemon/daemon_config.h"

namespace flowring {

/// Allocates card ids before the cluster starts, when there is no log to record them. The file
/// `allocated-card-ids` of `data_directory` has the start generation and the highest id.
class InitialCardIds {
 public:
  explicit InitialCardIds(const ControllerOptions& options);

  CardId get_highest_id() const { return highest_id_; }
  /// Durably reserves `count` consecutive ids, and returns the first.
  CardId allocate_ids(std::uint32_t count);

 private:
  std::filesystem::path path_;
  std::uint64_t start_generation_;
  CardId highest_id_;
};

}  // namespace flowring
