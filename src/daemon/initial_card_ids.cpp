#include "daemon/initial_card_ids.h"

#include <fmt/core.h>

#include <algorithm>
#include <fstream>
#include <utility>

#include "base/text_file.h"
#include "daemon/start_record.h"

namespace flowring {

InitialCardIds::InitialCardIds(const ControllerOptions& options)
    : path_(std::filesystem::path(options.data_directory) / "allocated-card-ids"),
      start_generation_(options.start_generation),
      highest_id_(options.first_allocated_id - 1) {
  std::uint64_t stored_generation = 0;
  CardId stored_id = 0;
  std::ifstream(path_) >> stored_generation >> stored_id;
  // The cards of a start that never happened may still be waiting, with their ids.
  if (stored_generation == start_generation_ ||
      !has_start_record(options.data_directory, stored_generation)) {
    highest_id_ = std::max(highest_id_, stored_id);
  }
}

CardId InitialCardIds::allocate_ids(std::uint32_t count) {
  write_text_file(path_, fmt::format("{} {}\n", start_generation_, highest_id_ + count));
  sync_directory(path_.parent_path());
  return std::exchange(highest_id_, highest_id_ + count) + 1;
}

}  // namespace flowring
