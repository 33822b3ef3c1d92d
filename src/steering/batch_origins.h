#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include <boost/unordered/unordered_flat_map.hpp>

#include "packet/flow_key.h"
#include "packet/packet_kind.h"
#include "steering/pending_packet.h"
#include "wire/client_messages.h"

namespace flowring {

/// For each batch of a RequestPool, when its packets were submitted and first sent, how their
/// client numbered them, and their extensions. Times are lower bounds, on the clock of the process,
/// which omits no gap.
class BatchOrigins {
 public:
  void record_batch(PendingPacket packet, const ClientHeader& header, TimePoint now) {
    using std::chrono::milliseconds;
    // In whole milliseconds, so that most batches have no wait to report.
    const TimePoint earliest_time =
        std::clamp(TimePoint(Duration(header.submission_ns)), now - kMaxWait, now);
    const TimePoint submission_time = now - std::chrono::floor<milliseconds>(now - earliest_time);
    origins_.resize(std::max<std::size_t>(origins_.size(), packet.get_batch_index() + 1));
    origins_[packet.get_batch_index()] = {
        submission_time,
        header.first_send_delay_ms == ClientHeader::kNotResent
            ? TimePoint::max()
            : submission_time + milliseconds(header.first_send_delay_ms),
        {header.number_mask, header.first_number}};
  }

  /// Call after record_batch() if has_extension() may hold for one of `descriptors`. `arrival_time`
  /// is that of the last.
  template <typename Address>
  void record_extensions(PendingPacket packet, std::span<const Descriptor<Address>> descriptors,
                         TimePoint arrival_time) {
    for (std::uint32_t offset = 0; offset < descriptors.size(); ++offset) {
      const auto flags = static_cast<std::uint8_t>(descriptors[offset].kind);
      if (has_extension(static_cast<PacketKind>(flags & FlowKey<Address>::kKindMask))) {
        extensions_[packet.get_batch_index() * StoredBatch::kCapacity + offset] =
            descriptors[offset].reserved;
        last_extension_time_ = arrival_time;
      }
    }
  }
  /// Returns false if no packet with an extension has arrived since `arrival_time`.
  bool may_have_extensions(TimePoint arrival_time) const {
    return arrival_time <= last_extension_time_;
  }
  /// Returns 0 for a `kind` without an extension.
  std::uint32_t get_extension(PendingPacket packet, PacketKind kind) const {
    return has_extension(kind) ? extensions_.at(packet.get_batch_index() * StoredBatch::kCapacity +
                                                packet.get_offset())
                               : 0;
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
  /// By position in the pool. An entry outlasts its packet, until the position is used again.
  boost::unordered_flat_map<std::uint32_t, std::uint32_t> extensions_;
  TimePoint last_extension_time_ = TimePoint::min();
};

}  // namespace flowring
