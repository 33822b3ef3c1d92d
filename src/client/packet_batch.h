#pragma once

#include <algorithm>
#include <cstdint>

#include <boost/container/small_vector.hpp>

#include "base/bytes.h"
#include "base/clock.h"
#include "flowring/packet_result.h"
#include "packet/batch_pool.h"
#include "wire/client_messages.h"
#include "wire/peer_clock.h"

namespace flowring {

class IngressSession;

/// The ids of up to 64 packets, in order: `first` + i for each bit i of `mask`.
struct PacketIds {
  static constexpr std::uint64_t kConsecutive = ~std::uint64_t{0};

  /// Returns the ids after the first `count`. Consecutive ids stay so.
  PacketIds skip_ids(std::size_t count) const {
    return mask == kConsecutive ? PacketIds{first + count}
                                : PacketIds{first, mask ^ _pdep_u64(make_prefix_mask(count), mask)};
  }

  /// Bit i of `packet_mask` stands for the i-th id.
  ResultGroup make_group(std::uint64_t packet_mask, Verdict verdict) const {
    return {first, _pdep_u64(packet_mask, mask), verdict};
  }

  std::uint64_t first = 0;
  std::uint64_t mask = kConsecutive;
};

/// Descriptors of one ingress, address family and device path that travel together. It has no
/// `storage` while only the embedded card has the packets.
struct alignas(64) PacketBatch : StoredBatch {
  ByteSpan get_descriptor_bytes() const {
    return {storage.get(), std::size_t{count} * packet_size};
  }
  /// Returns the `kind` field of a pending packet, which also holds kResentFlag.
  std::uint8_t& get_flags(std::uint32_t offset) const;

  /// Adds `added_count` packets, whose descriptors the caller stores. Only consecutive ids extend a
  /// run. The id of a step is no packet id, so it is a run by itself.
  void append_packets(PacketIds ids, std::size_t added_count, bool is_step = false) {
    const bool is_extensible = !is_step && ids.mask == PacketIds::kConsecutive;
    if (count == 0) {
      first_run_ids = ids;
    } else if (ids.first != next_packet_id || !is_extensible || !is_last_run_extensible) {
      run_mask |= std::uint64_t{1} << count;
      run_ids.push_back(ids);
    }
    is_last_run_extensible = is_extensible;
    step_mask |= static_cast<std::uint64_t>(is_step) << count;
    next_packet_id = ids.first + added_count;
    count = static_cast<std::uint16_t>(count + added_count);
    pending_mask = make_prefix_mask(count);
  }

  /// Removes the packets of one run from `packet_mask`, which must not be 0, and returns them.
  ResultGroup take_first_run(std::uint64_t& packet_mask, Verdict verdict) const {
    const std::uint64_t started_mask = run_mask & (packet_mask ^ (packet_mask - 1));
    const std::uint64_t later_mask = run_mask ^ started_mask;
    const std::uint64_t taken_mask = packet_mask & ~later_mask & (later_mask - 1);
    packet_mask ^= taken_mask;
    if (started_mask == 0) {
      return first_run_ids.make_group(taken_mask, verdict);
    }
    return run_ids[std::popcount(started_mask) - 1].make_group(
        taken_mask >> (std::bit_width(started_mask) - 1), verdict);
  }

  /// Notes that an attempt of these pending packets may have had an effect.
  void mark_resent(std::uint64_t packet_mask);
  /// Moves the pending packets to the offsets from 0, and drops the others.
  void prepare_resend();

  /// Returns the fields of its ClientHeader that every kind of card reads.
  ClientHeader make_header(std::uint32_t batch_index, DevicePathId device_path_id) const {
    const std::uint8_t flags = is_ipv6() ? ClientHeader::kIpv6Flag : 0;
    return {.header = {.type = MessageType::kClientPackets, .flags = flags},
            .count = count,
            .device_path_id = device_path_id,
            .batch_id = batch_index,
            .submission_ns = to_clock_ns(submission_time),
            .first_send_delay_ms = is_resent ? get_first_send_delay_ms() : ClientHeader::kNotResent,
            .first_number = numbers.first,
            .number_mask = numbers.mask};
  }

  /// Requires that the batch has been sent.
  std::uint16_t get_first_send_delay_ms() const {
    return std::clamp<std::int64_t>(
        (first_send_time - submission_time) / std::chrono::milliseconds(1), 0,
        ClientHeader::kNotResent - 1);
  }
  /// Call before each attempt can leave the client.
  void record_attempt(TimePoint now) { first_send_time = std::min(first_send_time, now); }

  bool is_resent = false;
  std::uint16_t count = 0;
  /// The steps of multi-step packets.
  std::uint64_t step_mask = 0;
  /// The session that was sent the batch; nullptr while it is queued or unused.
  IngressSession* session = nullptr;
  PacketIds first_run_ids;
  /// Follows the id of the last packet, if `is_last_run_extensible`.
  std::uint64_t next_packet_id = 0;
  /// The packets that start a further run, and the ids of each.
  std::uint64_t run_mask = 0;
  /// Bursts of frames with both address families make up to three runs.
  boost::container::small_vector<PacketIds, 2> run_ids;
  /// On the client's polling clock. Unique, so it also gives the submission order.
  Duration queueing_start_time{};
  /// When the application submitted its packets, within 1 ms.
  TimePoint submission_time;
  TimePoint first_send_time = TimePoint::max();
  PacketNumbers numbers;
  std::uint32_t batch_sequence = 0;
  std::uint16_t ingress_index = 0;
  /// See CardDirectory::add_device_path().
  std::uint16_t device_path_index = 0;
  bool is_last_run_extensible = false;
};
static_assert(sizeof(PacketBatch) == 3 * 64);

}  // namespace flowring
