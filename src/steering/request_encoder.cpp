#include "steering/request_encoder.h"

#include <array>
#include <cstring>

namespace flowring {
namespace {

using PacketSpan = std::span<const PendingPacket>;
using RequestSpan = std::span<const ShortRequest* const>;

template <typename Value>
std::byte* write_value(Value value, std::byte* output) {
  std::memcpy(output, &value, sizeof value);
  return output + sizeof value;
}

/// Collects the runs of one message, and writes them. See RequestsHeader for their fields.
class RunWriter {
 public:
  RunWriter(const EncodingOptions& options, PacketSpan packets)
      : options_(options),
        short_wait_ms_(to_saturated_ms(options.max_hold / RequestsHeader::kShortWaitDivisor)),
        packets_(packets) {}

  /// The requests from `index` on have `origin`.
  [[gnu::noinline]] void start_run(std::size_t index, BatchOrigin& origin) {
    const TimePoint now = options_.process_time;
    origin.first_send_time = std::min(origin.first_send_time, now);
    Details details{origin.device_path_id, short_wait_ms_, 0, 0};
    if (now - origin.submission_time >= std::chrono::milliseconds(1)) [[unlikely]] {
      add_delays(origin, details);
    }
    flags_ |= origin.device_path_id != 0 ? RequestsHeader::kDevicePathsFlag : 0;
    if (count_ == 0 || runs_[count_ - 1].base_number != origin.base_number ||
        runs_[count_ - 1].details != details) {
      runs_[count_].base_number = origin.base_number;
      runs_[count_].details = details;
      runs_[count_++].first_index = index;
    }
  }

  /// Call after the last start_run(). Returns the flags of the columns that the message needs.
  std::uint8_t select_columns(RequestSpan requests) {
    runs_[count_].first_index = requests.size();
    if ((flags_ & RequestsHeader::kAttemptAgesFlag) != 0 &&
        std::ranges::none_of(requests, &ShortRequest::is_resent)) {
      flags_ ^= RequestsHeader::kAttemptAgesFlag;
    }
    if ((flags_ & RequestsHeader::kWaitsFlag) != 0 &&
        std::ranges::count(requests, PacketKind::kFragmentRequest, &ShortRequest::get_kind) != 0) {
      flags_ |= RequestsHeader::kInterfaceWaitsFlag;
    }
    if (count_ * sizeof(RequestRun) + requests.size() * sizeof(std::uint16_t) <
        requests.size() * sizeof(RequestRun)) {
      flags_ |= RequestsHeader::kNumberOffsetsFlag;
    }
    return flags_;
  }

  std::byte* write_runs(std::byte* output) const {
    return write_column(output, [&](const Run& run, std::size_t index) -> std::uint64_t {
      return run.base_number + (has_offsets() ? index + 1 : packets_[index].get_number_offset());
    });
  }

  std::byte* write_details(std::byte* output) const {
    if (has_offsets()) {
#pragma GCC unroll 4
      for (const PendingPacket& packet : packets_) {
        output = write_value(packet.get_number_offset(), output);
      }
    }
    if ((flags_ & ~RequestsHeader::kNumberOffsetsFlag) == 0) [[likely]] {
      return output;
    }
    for (const auto& [flag, field] :
         {std::pair(RequestsHeader::kDevicePathsFlag, &Details::device_path_id),
          std::pair(RequestsHeader::kWaitsFlag, &Details::wait_ms),
          std::pair(RequestsHeader::kInterfaceWaitsFlag, &Details::interface_wait_ms),
          std::pair(RequestsHeader::kAttemptAgesFlag, &Details::attempt_age_ms)}) {
      if ((flags_ & flag) != 0) {
        output = write_column(output, [field = field](const Run& run, std::size_t /*index*/) {
          return run.details.*field;
        });
      }
    }
    return output;
  }

 private:
  struct Details {
    bool operator==(const Details&) const = default;

    DevicePathId device_path_id;
    std::uint16_t wait_ms;
    std::uint16_t interface_wait_ms;
    std::uint16_t attempt_age_ms;
  };

  struct Run {
    std::uint64_t base_number;
    Details details;
    std::size_t first_index;
  };

  bool has_offsets() const { return (flags_ & RequestsHeader::kNumberOffsetsFlag) != 0; }

  /// All short waits are equal, so that they start no further run.
  void add_delays(const BatchOrigin& origin, Details& details) {
    flags_ |= RequestsHeader::kAttemptAgesFlag;
    details.attempt_age_ms = to_saturated_ms(options_.process_time - origin.first_send_time);
    const Duration wait = options_.process_time - origin.submission_time;
    if (wait >= options_.max_hold / RequestsHeader::kShortWaitDivisor) {
      flags_ |= RequestsHeader::kWaitsFlag;
      details.wait_ms = to_saturated_ms(wait);
      details.interface_wait_ms = to_saturated_ms(options_.router_time - origin.arrival_time);
    }
  }

  /// Writes `get_value(run, index)` for each run of the message and its last request.
  template <typename Getter>
  std::byte* write_column(std::byte* output, const Getter& get_value) const {
    for (std::size_t run_index = 0; run_index < count_; ++run_index) {
      const std::size_t end_index = runs_[run_index + 1].first_index;
      std::size_t index = has_offsets() ? end_index - 1 : runs_[run_index].first_index;
      do {
        output = write_value(get_value(runs_[run_index], index), output);
      } while (++index < end_index);
    }
    return output;
  }

  const EncodingOptions& options_;
  std::uint16_t short_wait_ms_;
  std::uint8_t flags_ = 0;
  PacketSpan packets_;
  std::size_t count_ = 0;
  /// The one after the last has only a `first_index`.
  std::array<Run, kMaxRequestsPerMessage + 1> runs_;
};

}  // namespace

std::byte* encode_requests(RequestPool& pool, PacketSpan packets, const EncodingOptions& options,
                           RequestsHeader* header) {
  RunWriter runs(options, packets);
  const RequestBatch* const batches = pool.get_batches().data();
  // A loop of its own overlaps the cache misses.
  std::array<const ShortRequest*, kMaxRequestsPerMessage> storage;
  const std::span requests = std::span(storage).first(packets.size());
  std::uint32_t origin_index = BatchOrigins::kNoOrigin;
  for (std::size_t index = 0; index < packets.size(); ++index) {
    const PendingPacket packet = packets[index];
    const RequestBatch& batch = batches[packet.get_batch_index()];
    requests[index] =
        reinterpret_cast<const ShortRequest*>(batch.get_packet_bytes(packet.get_offset()));
    prefetch_line(&requests[index]->sequence);
    if (batch.origin_index != origin_index) [[unlikely]] {
      origin_index = batch.origin_index;
      runs.start_run(index, pool.get_origins().get_origin(origin_index));
    }
  }
  header->header.flags |= runs.select_columns(requests);
  std::byte* end = runs.write_runs(reinterpret_cast<std::byte*>(header + 1));
  end = runs.write_details(write_request_columns(requests, options.expansion, end));
  if (header->has_flag(RequestsHeader::kExtensionsFlag)) [[unlikely]] {
    for (std::size_t index = 0; index < packets.size(); ++index) {
      end = write_value(
          pool.get_origins().get_extension(packets[index], requests[index]->get_kind()), end);
    }
  }
  return end;
}

}  // namespace flowring
