#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "base/bytes.h"
#include "base/clock.h"
#include "packet/batch_pool.h"
#include "wire/client_messages.h"

namespace flowring {

class IngressSession;

/// Descriptors of one ingress, address family and device path that travel together.
struct alignas(64) PacketBatch : StoredBatch {
  ByteSpan get_descriptor_bytes() const {
    return {storage.get(), std::size_t{count} * packet_size};
  }
  /// Returns the `kind` field of a pending packet, which also holds kResentFlag.
  std::uint8_t& get_flags(std::uint32_t offset) const;

  std::uint64_t get_packet_id(std::uint32_t offset) const {
    return packet_ids.empty() ? first_packet_id + offset : packet_ids[offset];
  }

  /// Adds `added_count` packets with consecutive ids, whose descriptors the caller stores.
  void append_packets(std::uint64_t packet_id, std::size_t added_count) {
    if (count == 0) {
      first_packet_id = packet_id;
    } else if (!packet_ids.empty() || packet_id != first_packet_id + count) {
      if (packet_ids.empty()) {
        list_pending_ids();
      }
      for (std::size_t index = 0; index < added_count; ++index) {
        packet_ids.push_back(packet_id + index);
      }
    }
    count = static_cast<std::uint16_t>(count + added_count);
    pending_mask = make_prefix_mask(count);
  }

  /// Notes that an attempt of these pending packets may have had an effect.
  void mark_resent(std::uint64_t packet_mask);
  /// Moves the pending packets to the offsets from 0, and drops the others.
  void prepare_resend();

  /// Sets `packet_ids` to the ids of the pending packets.
  void list_pending_ids();

  /// Returns the fields of its ClientHeader that every kind of card reads.
  ClientHeader make_header(std::uint32_t batch_index, DevicePathId device_path_id,
                           TimePoint now) const {
    const std::uint8_t flags = (is_ipv6() ? ClientHeader::kIpv6Flag : 0) |
                               (is_single_attempt ? ClientHeader::kSingleAttemptFlag : 0);
    const std::int64_t wait_ms =
        std::chrono::floor<std::chrono::milliseconds>(now - submission_time).count();
    return {.header = {.type = MessageType::kClientPackets, .flags = flags},
            .count = count,
            .device_path_id = device_path_id,
            .batch_id = batch_index,
            .wait_ms =
                static_cast<std::int32_t>(std::clamp<std::int64_t>(wait_ms, INT32_MIN, INT32_MAX)),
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
  /// See ClientHeader::kSingleAttemptFlag.
  bool is_single_attempt = false;
  /// If false, `storage` is only reserved, and the embedded card has the packets.
  bool has_descriptors = true;
  std::uint16_t count = 0;
  /// The steps of multi-step packets.
  std::uint64_t step_mask = 0;
  /// The session that was sent the batch; nullptr while it is queued or unused.
  IngressSession* session = nullptr;
  std::uint64_t first_packet_id = 0;
  /// By offset. Empty while the ids are consecutive from `first_packet_id`.
  std::vector<std::uint64_t> packet_ids;
  /// On the client's polling clock. Unique, so it also gives the submission order.
  Duration queueing_start_time{};
  /// When the application submitted its packets, within 1 ms. No record is idle for them since.
  TimePoint submission_time;
  TimePoint first_send_time = TimePoint::max();
  PacketNumbers numbers;
  std::uint32_t batch_sequence = 0;
  std::uint16_t ingress_index = 0;
  /// See CardDirectory::add_device_path().
  std::uint16_t device_path_index = 0;
};

}  // namespace flowring
