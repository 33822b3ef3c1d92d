#include "inspect/record_commands.h"

#include <numeric>
#include <stdexcept>
#include <vector>

#include <fmt/core.h>

#include "inspect/cluster_reader.h"

namespace flowring {
namespace {

/// Commands queue with packets, so few are outstanding. More load no faster (journal/cutover.md).
constexpr std::size_t kMaxPendingCount = 512;
constexpr std::size_t kCommandsPerIngress = 64;
constexpr std::chrono::milliseconds kRetryDelay(10);
constexpr std::chrono::seconds kProgressTimeout(30);

bool is_transient_failure(Verdict verdict) {
  return get_action(verdict) == Action::kTimeout || get_reason(verdict) == Reason::kOverload ||
         get_reason(verdict) == Reason::kUnavailable;
}

}  // namespace

std::vector<Verdict> run_record_commands(Client& client, PacketKind kind,
                                         std::span<const RecordSummary> records) {
  std::vector<Verdict> verdicts(records.size());
  std::vector<bool> has_timed_out(records.size());
  std::vector<std::size_t> unsent_indexes(records.size());
  std::iota(unsent_indexes.rbegin(), unsent_indexes.rend(), 0);
  const auto get_path_index = [&](std::size_t index) -> std::size_t {
    return kind == PacketKind::kLoadRecord ? records[index].device_path_id : 0;
  };
  // A batch has one device path.
  if (!std::ranges::is_sorted(unsent_indexes, {}, get_path_index)) {
    std::ranges::stable_sort(unsent_indexes, {}, get_path_index);
  }
  std::size_t submitted_count = 0;
  const auto submit_command = [&](std::size_t index) {
    client.select_device_path(get_path_index(index));
    const std::size_t count = visit_descriptor(records[index], kind, [&](const auto& descriptor) {
      return client.submit(submitted_count / kCommandsPerIngress, std::span(&descriptor, 1), index);
    });
    submitted_count += count;
    return count == 1;
  };

  std::array<PacketResult, kMaxPendingCount> results;
  ProgressTimer progress_timer;
  TimePoint next_submit_time = TimePoint::min();
  while (!unsent_indexes.empty() || client.get_pending_count() != 0) {
    const TimePoint now = Clock::now();
    if (progress_timer.has_expired(now, kProgressTimeout)) {
      throw std::runtime_error(fmt::format(
          "{} changes of records were not confirmed by an owner and a replica within {} s",
          unsent_indexes.size() + client.get_pending_count(), kProgressTimeout.count()));
    }
    while (now >= next_submit_time && !unsent_indexes.empty() &&
           client.get_pending_count() < kMaxPendingCount && submit_command(unsent_indexes.back())) {
      unsent_indexes.pop_back();
    }
    const std::size_t count = client.wait(results, kRetryDelay);
    for (const PacketResult& result : std::span(results).first(count)) {
      const std::size_t index = result.packet_id;
      if (is_transient_failure(result.verdict)) {
        has_timed_out[index] =
            has_timed_out[index] || get_action(result.verdict) == Action::kTimeout;
        unsent_indexes.push_back(index);
        next_submit_time = now + kRetryDelay;
      } else {
        // An attempt that timed out may have created the record that this one has found.
        const bool is_indeterminate =
            has_timed_out[index] &&
            result.verdict == make_verdict(Action::kAccept, Reason::kEstablished);
        verdicts[index] =
            is_indeterminate ? make_verdict(Action::kAccept, Reason::kUnknown) : result.verdict;
        progress_timer.record_progress();
      }
    }
  }
  return verdicts;
}

}  // namespace flowring
