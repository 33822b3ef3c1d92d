#pragma once

#include <algorithm>
#include <vector>

#include "steering/pending_packet.h"
#include "wire/client_messages.h"

namespace flowring {

/// For each batch of a RequestPool, when a client submitted its packets and how it numbered them.
/// Times are those of the process, which omit no gap.
class BatchOrigins {
 public:
  void record_batch(PendingPacket packet, const ClientHeader& header, TimePoint now) {
    constexpr Duration kMaxWait = std::chrono::milliseconds(UINT16_MAX);
    // The clock's drift can shorten the first estimate, and the second lacks the time in transit.
    const TimePoint submission_time =
        std::min(TimePoint(std::chrono::nanoseconds(header.submission_ns)),
                 now - std::chrono::milliseconds(header.wait_ms));
    origins_.resize(std::max<std::size_t>(origins_.size(), packet.get_batch_index() + 1));
    const auto wait = std::chrono::floor<std::chrono::milliseconds>(
        now - std::max(submission_time, now - kMaxWait));
    origins_[packet.get_batch_index()] = {now - wait, {header.number_mask, header.first_number}};
  }

  TimePoint get_submission_time(PendingPacket packet) const {
    return origins_[packet.get_batch_index()].submission_time;
  }
  std::uint64_t get_packet_number(PendingPacket packet) const {
    return origins_[packet.get_batch_index()].numbers.get_number(packet.get_offset());
  }

 private:
  struct Origin {
    TimePoint submission_time;
    PacketNumbers numbers;
  };

  std::vector<Origin> origins_;
};

}  // namespace flowring
