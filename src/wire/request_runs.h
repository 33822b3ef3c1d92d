#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <span>

#include "base/bytes.h"
#include "base/device_path_id.h"
#include "wire/request_messages.h"

namespace flowring {

/// The consecutive requests of a kRequests message that differ only in their columns
/// (packet/request_columns.h) and number offsets.
struct RequestRun {
  /// Divides each base number.
  static constexpr std::uint64_t kNumberRange = 1U << 15U;

  /// Returns the index after the run's last request. Requires RequestsHeader::kNumberOffsetsFlag.
  std::uint32_t get_end_index() const { return bits % kNumberRange; }

  /// With that flag, the sum of a base number and the end index. Otherwise the run has one request,
  /// and this is its packet's number (PacketNumbers).
  std::uint64_t bits;
};

/// The runs of a message, into which it points.
struct RequestRuns {
  /// Reads what precedes the requests' columns. Returns nullopt unless the runs ascend to
  /// `header.count`.
  static std::optional<RequestRuns> read_runs(const RequestsHeader& header, ByteReader& reader) {
    std::size_t run_count = header.count;
    if (header.has_flag(RequestsHeader::kNumberOffsetsFlag)) {
      ByteReader run_reader = reader;
      run_count = 0;
      for (std::size_t index = 0; index != header.count; ++run_count) {
        const auto* run = run_reader.read_value<RequestRun>();
        if (run == nullptr || run->get_end_index() <= index) {
          return std::nullopt;
        }
        index = run->get_end_index();
      }
    }
    const RequestRuns runs{reader.read_array<RequestRun>(run_count)};
    return reader.is_truncated() ? std::nullopt : std::optional(runs);
  }

  /// Reads what follows the requests' columns, up to the extensions. Check `reader` afterwards.
  void read_details(const RequestsHeader& header, ByteReader& reader) {
    const auto read_column = [&](std::uint8_t flag, std::size_t count) {
      return header.has_flag(flag) ? reader.read_array<std::uint16_t>(count).data() : nullptr;
    };
    number_offsets = read_column(RequestsHeader::kNumberOffsetsFlag, header.count);
    device_path_ids = read_column(RequestsHeader::kDevicePathsFlag, runs.size());
    waits_ms = read_column(RequestsHeader::kWaitsFlag, runs.size());
    interface_waits_ms = read_column(RequestsHeader::kInterfaceWaitsFlag, runs.size());
    attempt_ages_ms = header.has_flag(RequestsHeader::kAttemptAgesFlag)
                          ? reader.read_array<std::uint16_t>(runs.size()).data()
                          : waits_ms;
  }

  /// Returns the index of the run that has the request at `request_index`.
  std::size_t find_run(std::uint32_t request_index) const {
    if (number_offsets == nullptr) {
      return request_index;
    }
    const std::span earlier_runs = runs.first(runs.size() - 1);
    return std::ranges::upper_bound(earlier_runs, request_index, {}, &RequestRun::get_end_index) -
           earlier_runs.begin();
  }

  std::uint64_t get_packet_number(std::size_t run_index, std::uint32_t request_index) const {
    const RequestRun run = runs[run_index];
    return number_offsets == nullptr
               ? run.bits
               : run.bits - run.get_end_index() + number_offsets[request_index];
  }

  std::span<const RequestRun> runs;
  /// By request, or nullptr.
  const std::uint16_t* number_offsets = nullptr;
  // By run, or nullptr. See the flags of RequestsHeader.
  const DevicePathId* device_path_ids = nullptr;
  const std::uint16_t* waits_ms = nullptr;
  const std::uint16_t* interface_waits_ms = nullptr;
  const std::uint16_t* attempt_ages_ms = nullptr;
};

}  // namespace flowring
