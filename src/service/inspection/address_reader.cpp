#include "service/inspection/address_reader.h"

namespace flowring {
namespace {

using namespace std::chrono_literals;

/// A request's schedule: it reads its partitions evenly over kScanDuration, from kStartDelay on.
constexpr Duration kStartDelay = 100ms;
constexpr Duration kScanDuration = 1900ms;
/// How long a request waits for leases, releases and recoveries, if nothing else is left.
constexpr Duration kRetryTimeout = 20ms;
constexpr std::size_t kMaxReplyPartitionCount = 128;
constexpr std::size_t kMaxReplyRecordCount = 192;

static_assert(sizeof(AddressScanReply) + kMaxReplyPartitionCount * sizeof(ScannedPartition) +
                  kMaxReplyRecordCount * sizeof(RecordSummary) +
                  (kMaxDevicePathId + 1) * sizeof(DevicePath) <=
              kMaxMessageSize);

template <typename Value>
std::span<const Value> get_first_values(Fifo<Value>& queue, std::size_t max_count) {
  return queue.get_values().first(std::min(queue.get_size(), max_count));
}

}  // namespace

bool AddressReader::is_late(TimePoint now) const {
  const auto listed_count =
      static_cast<std::int64_t>(std::max<std::size_t>(progress.listed_count, 1));
  return (request.header.flags & AddressScanRequest::kUrgentFlag) != 0 ||
         now - progress.start_time >
             kStartDelay +
                 kScanDuration * static_cast<std::int64_t>(progress.read_count) / listed_count;
}

void AddressReader::defer_partition(TimePoint now) {
  progress.pending_ids.push_back(progress.pending_ids.front());
  progress.pending_ids.pop_front();
  progress.failure_time = progress.failure_count == 0 ? now : progress.failure_time;
  if (++progress.failure_count < progress.pending_ids.size()) {
    return;
  }
  progress.retry_time = now + kAddressRetryInterval;
  if (now - progress.failure_time >= kRetryTimeout) {
    progress.phase = Phase::kFinishing;
  }
}

void AddressReader::finish_partition(PartitionId id) {
  progress.missing_partitions.remove_partition(id);
  ++progress.read_count;
  progress.found_record_count += partition_records.size();
  progress.failure_count = 0;
  partitions.push_back({id, static_cast<std::uint32_t>(partition_records.size())});
  for (const RecordSummary& record : partition_records) {
    records.push_back(record);
  }
  partition_records.clear();
}

void AddressReader::send_replies(NodeId reader, std::span<const DevicePath> device_paths,
                                 MessageSink& sink) {
  Phase& phase = progress.phase;
  while (phase == Phase::kFinishing || partitions.get_size() >= kMaxReplyPartitionCount ||
         records.get_size() >= kMaxReplyRecordCount) {
    const auto sent_partitions = get_first_values(partitions, kMaxReplyPartitionCount);
    const auto sent_records = get_first_values(records, kMaxReplyRecordCount);
    const auto paths = device_paths.first(sent_records.empty() ? 0 : device_paths.size());
    const bool is_last = phase == Phase::kFinishing &&
                         sent_partitions.size() == partitions.get_size() &&
                         sent_records.size() == records.get_size();
    AddressScanReply reply{.request_id = request.request_id,
                           .reply_number = progress.reply_number,
                           .partition_count = static_cast<std::uint32_t>(sent_partitions.size()),
                           .record_count = static_cast<std::uint32_t>(sent_records.size()),
                           .device_path_count = static_cast<std::uint32_t>(paths.size())};
    reply.header.flags = is_last ? AddressScanReply::kLastFlag : 0;
    if (!sink.send_message(reader, Channel::kData,
                           {to_bytes(reply), std::as_bytes(sent_partitions),
                            std::as_bytes(sent_records), std::as_bytes(paths)})) {
      return;
    }
    ++progress.reply_number;
    partitions.pop_front(reply.partition_count);
    records.pop_front(reply.record_count);
    phase = is_last ? Phase::kIdle : phase;
  }
}

}  // namespace flowring
