#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>
#include <vector>

#include "base/clock.h"
#include "base/device_path.h"
#include "base/device_path_id.h"
#include "base/prefetch.h"
#include "flowring/descriptor.h"
#include "flowring/verdict.h"
#include "wire/client_handshake.h"
#include "wire/message.h"
#include "wire/packet_numbers.h"

// Messages between a client and an interface card, all on Channel::kData.
//
// kClientHello opens a session and ends the client's previous one, whose packets the card discards.
// The card answers with kClusterView, and sends another whenever the view changes.

namespace flowring {

/// kClientPackets: one or more batches, each this header and `count` descriptors, from 1 to 64.
struct ClientHeader {
  /// In `header.flags`: the descriptors are Ipv6Descriptor, not Ipv4Descriptor.
  static constexpr std::uint8_t kIpv6Flag = 1;
  static constexpr std::uint32_t kMaxCount = 64;
  static constexpr std::uint16_t kNotResent = UINT16_MAX;

  /// How long the batch has waited in the client while that polled. It uses a field that batches do
  /// not need.
  Duration get_queueing_delay() const { return std::chrono::milliseconds(header.fence_number); }
  void set_queueing_delay(Duration delay) {
    header.fence_number = std::min<std::int64_t>(delay / std::chrono::milliseconds(1), UINT16_MAX);
  }

  MessageHeader header;
  std::uint32_t session_id = 0;
  /// Counts the session's batches from 0. The card ignores all but the next one.
  std::uint32_t batch_sequence = 0;
  /// On the card's clock. The card rejects a batch that arrives later.
  std::int64_t deadline_ns = 0;
  std::uint16_t count = 0;
  /// Of all descriptors. It is 0, or comes from a kDevicePathReply of this card.
  DevicePathId device_path_id = 0;
  /// Opaque to the card, which returns it with the verdicts.
  std::uint32_t batch_id = 0;
  /// A lower bound on when the batch was submitted, on the card's clock.
  std::int64_t submission_ns = INT64_MAX;
  /// Of a re-sent batch: the time from its submission until it first left the client.
  std::uint16_t first_send_delay_ms = kNotResent;
  std::array<std::uint16_t, 3> reserved{};
  /// See PacketNumbers.
  std::uint64_t first_number = 0;
  std::uint64_t number_mask = UINT64_MAX;
};

inline constexpr std::size_t kMaxClientBatchSize =
    sizeof(ClientHeader) + ClientHeader::kMaxCount * sizeof(Ipv6Descriptor);

/// Calls `handle_batch(header, descriptors)` for each batch of a kClientPackets message. Returns
/// false at the first malformed one.
template <typename Handler>
bool visit_client_batches(ByteSpan message, const Handler& handle_batch) {
  ByteReader reader(message);
  while (!reader.get_remaining_bytes().empty()) {
    const auto* header = reader.read_value<ClientHeader>();
    const auto visit_batch = [&](auto descriptors) {
      if (descriptors.empty() || descriptors.size() > ClientHeader::kMaxCount) {
        return false;
      }
      const ByteSpan next_bytes = reader.get_remaining_bytes();
      prefetch_bytes(next_bytes.data(), std::min(next_bytes.size(), kMaxClientBatchSize));
      handle_batch(*header, descriptors);
      return true;
    };
    if (header == nullptr ||
        !((header->header.flags & ClientHeader::kIpv6Flag) != 0
              ? visit_batch(reader.read_array<Ipv6Descriptor>(header->count))
              : visit_batch(reader.read_array<Ipv4Descriptor>(header->count)))) {
      return false;
    }
  }
  return true;
}

/// kClusterView: followed by the result of encode_cluster_view().
/// kClientVerdicts: followed by `count` VerdictGroup. An empty one is a keep-alive.
struct SessionHeader {
  /// In `header.flags`: batch `next_batch_sequence` was late. Neither it nor any later batch had an
  /// effect, and the client sends them again from that sequence number.
  static constexpr std::uint8_t kRejectedFlag = 1;
  /// In `header.flags`: the card is about to exit, so the session admits no further batch. One
  /// message with kRejectedFlag returns those that are on their way.
  static constexpr std::uint8_t kClosingFlag = 2;

  MessageHeader header;
  std::uint32_t session_id = 0;
  /// Acknowledges all earlier batches.
  std::uint32_t next_batch_sequence = 0;
  /// The card's clock, from which the client derives deadlines.
  std::int64_t clock_ns = 0;
  std::uint32_t count = 0;
  std::uint32_t reserved = 0;
};

static_assert(sizeof(ClientHeader) == 64 && sizeof(SessionHeader) == 32);

/// The common verdict of one or more packets of a batch.
struct VerdictGroup {
  /// Bit i is the batch's descriptor i.
  std::uint64_t packet_mask;
  std::uint32_t batch_id;
  Verdict verdict;
  std::array<std::uint8_t, 3> reserved;

  /// A copy of a local group would stall on its narrow stores.
  void assign_fields(std::uint64_t mask, std::uint32_t id, Verdict common_verdict) {
    packet_mask = mask;
    batch_id = id;
    verdict = common_verdict;
    reserved = {};
  }
};

static_assert(sizeof(VerdictGroup) == 16);

/// kDevicePathRequest: the client repeats it until the card, once its log has `path`, returns it as
/// kDevicePathReply. The reply holds for all sessions with that card.
struct DevicePathMessage {
  MessageHeader header;
  DevicePath path;
  /// Opaque to the card.
  std::uint32_t path_index = 0;
  /// In a reply. 0 means that the cluster has no free id.
  DevicePathId id = 0;
  std::uint16_t reserved = 0;
};

static_assert(sizeof(DevicePathMessage) == 56);

/// What a client needs to know of the cluster log.
struct ClusterView {
  /// In the order of a client's preference.
  enum class CardStatus : std::uint8_t { kAvailable = 0, kDraining = 1, kSuspected = 2 };

  struct Card {
    NodeId node_id = kNoNode;
    NodeAddress address;
    CardStatus status = CardStatus::kAvailable;

    bool operator==(const Card&) const = default;
  };

  Duration suspicion_timeout{};
  Duration max_hold{};
  /// The interface cards that are not confirmed dead, ordered by card id.
  std::vector<Card> cards;
  // An embedded interface card joins with these.
  std::uint64_t cluster_id = 0;
  std::vector<NodeAddress> controller_addresses = {};
  /// Settings::tcp_pickup_duration is not 0.
  bool is_pickup_enabled = false;
  ProtocolVersion protocol_version = kMinProtocolVersion;

  bool operator==(const ClusterView&) const = default;
};

/// Omits the cards that do not fit in one message, which holds about 400.
std::vector<std::byte> encode_cluster_view(const ClusterView& view);

/// Returns nullopt if `bytes`, which must be 8-byte aligned, is malformed.
std::optional<ClusterView> decode_cluster_view(ByteSpan bytes);

}  // namespace flowring
