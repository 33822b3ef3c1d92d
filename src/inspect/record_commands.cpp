#include "inspect/record_commands.h"

#include <numeric>
#include <stdexcept>
#include <vector>

#include <fmt/core.h>

#include "inspect/cluster_reader.h"

namespace flowring {
namespace {

/// Commands queue with packets, so few are outstanding. Loads have several threads, each with
/// this limit (journal/decisions/record-command-speed.md).
constexpr std::size_t kMaxPendingLoadCount = 512;
constexpr std::size_t kMaxPendingDeletionCount = 2048;
constexpr std::size_t kBatchSize = 64;
constexpr std::chrono::milliseconds kRetryDelay(10);
constexpr std::chrono::seconds kProgressTimeout(30);

bool is_transient_failure(Verdict verdict) {
  return get_action(verdict) == Action::kTimeout || get_reason(verdict) == Reason::kOverload ||
         get_reason(verdict) == Reason::kUnavailable;
}

/// The state of run_record_commands().
class CommandRunner {
 public:
  CommandRunner(Client& client, PacketKind kind, std::span<const RecordSummary> records)
      : client_(client), kind_(kind), records_(records), attempts_(records.size()) {
    // A counting sort, because the commands of a batch share their group.
    std::array<std::uint32_t, 2 * (UINT8_MAX + 1) + 1> offsets{};
    for (const RecordSummary& record : records) {
      ++offsets[get_group(record) + 1];
    }
    std::partial_sum(offsets.begin(), offsets.end(), offsets.begin());
    for (std::uint32_t index = 0; index < records.size(); ++index) {
      attempts_[offsets[get_group(records[index])]++].record_index = index;
    }
  }

  std::vector<Verdict> run_commands(std::size_t max_pending_count,
                                    const std::function<void()>& check_interruption) {
    std::array<ResultGroup, 256> groups;
    while (get_unfinished_count() != 0) {
      check_interruption();
      const TimePoint now = Clock::now();
      if (progress_timer_.has_expired(now, kProgressTimeout)) {
        throw std::runtime_error(fmt::format(
            "{} changes of records were not confirmed by an owner and a replica within {} s",
            get_unfinished_count(), kProgressTimeout.count()));
      }
      while (now >= next_submit_time_ && sent_count_ < attempts_.size() &&
             client_.get_pending_count() + kBatchSize <= max_pending_count && submit_batch()) {
      }
      for (const ResultGroup& group : std::span(groups).first(client_.wait(groups, kRetryDelay))) {
        for (std::uint64_t mask = group.packet_mask; mask != 0; mask &= mask - 1) {
          apply_verdict(attempts_[group.first_packet_id + std::countr_zero(mask)], group.verdict,
                        now);
        }
      }
    }
    return std::move(verdicts_);
  }

 private:
  struct Attempt {
    std::uint32_t record_index = 0;
    /// An earlier attempt of this command has.
    bool has_timed_out = false;
  };

  std::size_t get_path_index(const RecordSummary& record) const {
    return kind_ == PacketKind::kLoadRecord ? record.device_path_id : 0;
  }
  std::size_t get_group(const RecordSummary& record) const {
    return 2 * get_path_index(record) + (record.ip_version == 4 ? 0 : 1);
  }
  std::size_t get_unfinished_count() const {
    return attempts_.size() - sent_count_ + client_.get_pending_count();
  }

  /// Returns false under back-pressure.
  bool submit_batch() {
    const RecordSummary& first_record = records_[attempts_[sent_count_].record_index];
    client_.select_device_path(get_path_index(first_record));
    const std::size_t count = first_record.ip_version == 4
                                  ? submit_group<Ipv4Address>(get_group(first_record))
                                  : submit_group<Ipv6Address>(get_group(first_record));
    sent_count_ += count;
    return count != 0;
  }

  template <typename Address>
  std::size_t submit_group(std::size_t group) {
    std::array<Descriptor<Address>, kBatchSize> descriptors;
    std::size_t count = 0;
    for (; count < std::min(kBatchSize, attempts_.size() - sent_count_); ++count) {
      const RecordSummary& record = records_[attempts_[sent_count_ + count].record_index];
      if (get_group(record) != group) {
        break;
      }
      descriptors[count] = make_command_descriptor<Address>(record, kind_);
    }
    return client_.submit(sent_count_ / kBatchSize % client_.get_ingress_count(),
                          std::span(descriptors).first(count), sent_count_);
  }

  void apply_verdict(Attempt attempt, Verdict verdict, TimePoint now) {
    if (is_transient_failure(verdict)) {
      attempt.has_timed_out |= get_action(verdict) == Action::kTimeout;
      attempts_.push_back(attempt);
      next_submit_time_ = now + kRetryDelay;
      return;
    }
    // An attempt that timed out may have created the record that this one has found.
    const bool is_indeterminate =
        attempt.has_timed_out && verdict == make_verdict(Action::kAccept, Reason::kEstablished);
    verdicts_[attempt.record_index] =
        is_indeterminate ? make_verdict(Action::kAccept, Reason::kUnknown) : verdict;
    progress_timer_.record_progress();
  }

  Client& client_;
  const PacketKind kind_;
  const std::span<const RecordSummary> records_;
  /// By packet id. Those from `sent_count_` on are unsent.
  std::vector<Attempt> attempts_;
  std::size_t sent_count_ = 0;
  std::vector<Verdict> verdicts_ = std::vector<Verdict>(records_.size());
  ProgressTimer progress_timer_;
  TimePoint next_submit_time_ = TimePoint::min();
};

}  // namespace

std::vector<Verdict> run_record_commands(Client& client, PacketKind kind,
                                         std::span<const RecordSummary> records,
                                         const CommandOptions& options) {
  const std::size_t max_pending_count =
      kind == PacketKind::kLoadRecord ? kMaxPendingLoadCount : kMaxPendingDeletionCount;
  return CommandRunner(client, kind, records)
      .run_commands(std::min(max_pending_count, options.max_pending_count),
                    options.check_interruption);
}

}  // namespace flowring
