#pragma once

#include <algorithm>
#include <vector>

#include "steering/pending_packet.h"
#include "wire/client_messages.h"

namespace flowring {

/// For each batch of a RequestPool, when its packets were submitted and first sent, and how their
/// client numbered them. Times are those of the process, which omit no gap.
class BatchOrigins {
 public:
  void record_batch(PendingPacket packet, const ClientHeader& header, TimePoint now) {
    using std::chrono::milliseconds;
    // The clock's drift can shorten the first estimate, and the second lacks the time in transit.
    const auto estimate_time = [&](milliseconds clock_lag, milliseconds delay) {
      const TimePoint client_time = now - milliseconds(header.wait_ms);
      const TimePoint submission_time =
          std::clamp(TimePoint(Duration(header.submission_ns)), client_time - kMaxWait,
                     client_time + clock_lag) -
          clock_lag;
      return now - std::chrono::floor<milliseconds>(
                       std::min<Duration>(now - submission_time - delay, kMaxWait));
    };
    origins_.resize(std::max<std::size_t>(origins_.size(), packet.get_batch_index() + 1));
    origins_[packet.get_batch_index()] = {
        estimate_time({}, {}),
        header.first_send_delay_ms == ClientHeader::kNotResent
            ? TimePoint::max()
            : estimate_time(milliseconds(header.clock_lag_ms),
                            milliseconds(header.first_send_delay_ms)),
        {header.number_mask, header.first_number}};
  }

  /// Call for each attempt of a packet.
  void record_attempt(PendingPacket packet, TimePoint now) {
    TimePoint& first_send_time = origins_[packet.get_batch_index()].first_send_time;
    first_send_time = std::min(first_send_time, now);
  }
  /// No attempt of the packet has acted earlier. Requires record_attempt().
  TimePoint get_first_send_time(PendingPacket packet) const {
    return origins_[packet.get_batch_index()].first_send_time;
  }

  TimePoint get_submission_time(PendingPacket packet) const {
    return origins_[packet.get_batch_index()].submission_time;
  }
  std::uint64_t get_packet_number(PendingPacket packet) const {
    return origins_[packet.get_batch_index()].numbers.get_number(packet.get_offset());
  }

 private:
  static constexpr Duration kMaxWait = std::chrono::milliseconds(UINT16_MAX);

  struct Origin {
    TimePoint submission_time;
    TimePoint first_send_time;
    PacketNumbers numbers;
  };

  std::vector<Origin> origins_;
};

}  // namespace flowring
