#include "daemon/initial_card_ids.h"

#include <fmt/core.h>

#include <algorithm>
#include <fstream>
#include <utility>

#include "base/text_file.h"
#include "daemon/start_record.h"

namespace flowring {
namespace {

constexpr const char* kAllocationFileName = "allocated-card-ids";

CardIdAllocation read_allocation(const std::filesystem::path& data_directory) {
  CardIdAllocation allocation;
  // The file of an earlier release has no `lowest_id`.
  std::ifstream(data_directory / kAllocationFileName) >> allocation.start_generation >>
      allocation.highest_id >> allocation.lowest_id;
  return allocation;
}

}  // namespace

std::optional<CardIdAllocation> find_pending_allocation(
    const std::filesystem::path& data_directory) {
  const CardIdAllocation allocation = read_allocation(data_directory);
  if (allocation.start_generation <= read_start_record(data_directory)) return std::nullopt;
  return allocation;
}

InitialCardIds::InitialCardIds(const ControllerOptions& options)
    : path_(std::filesystem::path(options.data_directory) / kAllocationFileName),
      allocation_{options.start_generation, options.first_allocated_id - 1,
                  options.first_allocated_id} {
  const CardIdAllocation stored = read_allocation(options.data_directory);
  if (stored.start_generation == options.start_generation ||
      find_pending_allocation(options.data_directory)) {
    allocation_.highest_id = std::max(allocation_.highest_id, stored.highest_id);
    allocation_.lowest_id = std::min(allocation_.lowest_id, stored.lowest_id);
  }
}

CardId InitialCardIds::allocate_ids(std::uint32_t count) {
  write_text_file(path_, fmt::format("{} {} {}\n", allocation_.start_generation,
                                     allocation_.highest_id + count, allocation_.lowest_id));
  sync_directory(path_.parent_path());
  return std::exchange(allocation_.highest_id, allocation_.highest_id + count) + 1;
}

}  // namespace flowring
