#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include <boost/unordered/unordered_flat_map.hpp>

#include "packet/flow_key.h"
#include "packet/packet_kind.h"
#include "steering/pending_packet.h"
#include "wire/client_messages.h"
#include "wire/request_runs.h"

namespace flowring {

/// What the packets of one or more consecutive batches have in common. Times are lower bounds, by
/// default on the clock of the process, which omits no gap.
struct BatchOrigin {
  static BatchOrigin from_header(const ClientHeader& header, TimePoint router_time, TimePoint now) {
    using std::chrono::milliseconds;
    // In whole milliseconds, so that the batches of a duty cycle have equal times.
    const TimePoint earliest_time =
        std::clamp(TimePoint(Duration(header.submission_ns)), now - milliseconds(UINT16_MAX), now);
    const TimePoint submission_time = now - std::chrono::floor<milliseconds>(now - earliest_time);
    return {header.first_number & -RequestRun::kNumberRange, router_time, submission_time,
            header.first_send_delay_ms == ClientHeader::kNotResent
                ? TimePoint::max()
                : submission_time + milliseconds(header.first_send_delay_ms),
            header.device_path_id};
  }

  bool operator==(const BatchOrigin&) const = default;

  /// See RequestRun.
  std::uint64_t base_number;
  /// On the router's clock.
  TimePoint arrival_time;
  TimePoint submission_time;
  /// No attempt of any of the packets has acted earlier. TimePoint::max() until the first.
  TimePoint first_send_time;
  DevicePathId device_path_id;
};

/// The origins and extensions of a RequestPool's batches. Consecutive batches share an equal
/// origin, so a message needs work only where the origin changes. See
/// journal/decisions/steering-speed.md.
class BatchOrigins {
 public:
  static constexpr std::uint32_t kNoOrigin = UINT32_MAX;

  /// Returns an index, which is valid until release_origin().
  std::uint32_t acquire_origin(const BatchOrigin& origin) {
    if (last_index_ == kNoOrigin || entries_[last_index_].origin != origin) {
      if (free_indexes_.empty()) {
        free_indexes_.push_back(entries_.size());
        entries_.emplace_back();
      }
      last_index_ = free_indexes_.back();
      free_indexes_.pop_back();
      entries_[last_index_].origin = origin;
    }
    ++entries_[last_index_].batch_count;
    return last_index_;
  }
  void release_origin(std::uint32_t index) {
    if (--entries_[index].batch_count == 0) {
      free_indexes_.push_back(index);
      last_index_ = index == last_index_ ? kNoOrigin : last_index_;
    }
  }
  BatchOrigin& get_origin(std::uint32_t index) { return entries_[index].origin; }

  /// Call if has_extension() may hold for one of `descriptors`. `arrival_time` is that of the last.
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

 private:
  struct Entry {
    BatchOrigin origin;
    std::uint32_t batch_count;
  };

  std::vector<Entry> entries_;
  std::vector<std::uint32_t> free_indexes_;
  /// Of the latest batch, while any batch has that origin.
  std::uint32_t last_index_ = kNoOrigin;
  /// By position in the pool. An entry outlasts its packet, until the position is used again.
  boost::unordered_flat_map<std::uint32_t, std::uint32_t> extensions_;
  TimePoint last_extension_time_ = TimePoint::min();
};

}  // namespace flowring
