#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/clock.h"
#include "flowring/verdict.h"
#include "wire/message.h"

// Messages between a client and an interface card, all on Channel::kData.
//
// kClientHello opens a session and ends the client's previous one, whose packets the card discards.
// The card answers with kClusterView, and sends another whenever the view changes.

namespace flowring {

/// kClientHello: only `session_id` is used.
/// kClientPackets: followed by `count` descriptors, whose `request_id` is below 2^24.
struct ClientHeader {
  /// In `header.flags`: the descriptors are Ipv6Descriptor, not Ipv4Descriptor.
  static constexpr std::uint8_t kIpv6Flag = 1;

  MessageHeader header;
  std::uint32_t session_id = 0;
  /// Counts the session's batches from 0. The card ignores all but the next one.
  std::uint32_t batch_sequence = 0;
  /// On the card's clock. The card rejects a batch that arrives later.
  std::int64_t deadline_ns = 0;
  std::uint32_t count = 0;
  std::uint32_t reserved = 0;
};

/// kClusterView: followed by the result of encode_cluster_view().
/// kClientVerdicts: followed by `count` ClientVerdict. An empty one is a keep-alive.
struct SessionHeader {
  /// In `header.flags`: batch `next_batch_sequence` was late. Neither it nor any later batch had an
  /// effect, and the client sends them again from that sequence number.
  static constexpr std::uint8_t kRejectedFlag = 1;

  MessageHeader header;
  std::uint32_t session_id = 0;
  /// Acknowledges all earlier batches.
  std::uint32_t next_batch_sequence = 0;
  /// The card's clock, from which the client derives deadlines.
  std::int64_t clock_ns = 0;
  std::uint32_t count = 0;
  std::uint32_t reserved = 0;
};

static_assert(sizeof(ClientHeader) == 32 && sizeof(SessionHeader) == 32);

/// A 24-bit request id and its verdict.
enum class ClientVerdict : std::uint32_t {};

constexpr ClientVerdict make_client_verdict(std::uint32_t request_id, Verdict verdict) {
  return static_cast<ClientVerdict>(request_id << 8U | static_cast<std::uint32_t>(verdict));
}
constexpr std::uint32_t get_request_id(ClientVerdict value) {
  return static_cast<std::uint32_t>(value) >> 8U;
}
constexpr Verdict get_verdict(ClientVerdict value) {
  return static_cast<Verdict>(static_cast<std::uint32_t>(value) & 0xFFU);
}

/// What a client needs to know of the cluster log.
struct ClusterView {
  /// In the order of a client's preference.
  enum class CardStatus : std::uint8_t { kAvailable, kDraining, kSuspected };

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

  bool operator==(const ClusterView&) const = default;
};

/// Omits the cards that do not fit in one message, which holds about 400.
std::vector<std::byte> encode_cluster_view(const ClusterView& view);

/// Returns nullopt if `bytes`, which must be 8-byte aligned, is malformed.
std::optional<ClusterView> decode_cluster_view(ByteSpan bytes);

}  // namespace flowring
