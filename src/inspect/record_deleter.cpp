#include "inspect/record_deleter.h"

#include <numeric>
#include <stdexcept>
#include <vector>

#include <fmt/core.h>

#include "inspect/cluster_reader.h"

namespace flowring {
namespace {

/// Deletions queue with packets, so few are outstanding.
constexpr std::size_t kMaxPendingCount = 512;
constexpr std::size_t kDeletionsPerIngress = 64;
constexpr std::chrono::milliseconds kRetryDelay(10);
constexpr std::chrono::seconds kProgressTimeout(30);

}  // namespace

void delete_records(Client& client, std::span<const RecordSummary> records) {
  std::vector<std::size_t> unsent_indexes(records.size());
  std::iota(unsent_indexes.rbegin(), unsent_indexes.rend(), 0);
  const auto submit_deletion = [&](std::size_t index) {
    return visit_descriptor(records[index], PacketKind::kDeleteRecord, [&](const auto& descriptor) {
      return client.submit(index / kDeletionsPerIngress, std::span(&descriptor, 1), index) == 1;
    });
  };

  std::array<PacketResult, kMaxPendingCount> results;
  ProgressTimer progress_timer;
  TimePoint next_submit_time = TimePoint::min();
  while (!unsent_indexes.empty() || client.get_pending_count() != 0) {
    const TimePoint now = Clock::now();
    if (progress_timer.has_expired(now, kProgressTimeout)) {
      throw std::runtime_error(fmt::format(
          "{} deletions were not confirmed by an owner and a replica within {} s",
          unsent_indexes.size() + client.get_pending_count(), kProgressTimeout.count()));
    }
    while (now >= next_submit_time && !unsent_indexes.empty() &&
           client.get_pending_count() < kMaxPendingCount &&
           submit_deletion(unsent_indexes.back())) {
      unsent_indexes.pop_back();
    }
    const std::size_t count = client.wait(results, kRetryDelay);
    for (const PacketResult& result : std::span(results).first(count)) {
      // kDrop means that the record is already gone, perhaps through an earlier attempt.
      if (get_action(result.verdict) <= Action::kDrop) {
        progress_timer.record_progress();
      } else {
        unsent_indexes.push_back(result.packet_id);
        next_submit_time = now + kRetryDelay;
      }
    }
  }
}

}  // namespace flowring
