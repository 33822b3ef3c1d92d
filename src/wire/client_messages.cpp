#include "wire/client_messages.h"

#include <string>

namespace flowring {
namespace {

/// Followed by `card_count` EncodedCard, then each card's host and IP address as text. The
/// controllers come first, as cards without a node id.
struct EncodedView {
  Duration suspicion_timeout;
  Duration max_hold;
  std::uint32_t card_count;
  std::uint16_t is_pickup_enabled;
  ProtocolVersion protocol_version;
  std::uint64_t cluster_id;
};

struct EncodedCard {
  NodeId node_id;
  std::uint16_t port;
  std::uint16_t host_length;
  std::uint16_t ip_address_length;
  ClusterView::CardStatus status;
  std::uint8_t reserved;
};

bool is_valid_timeout(Duration timeout) {
  return timeout > Duration::zero() && timeout <= std::chrono::hours(24);
}

std::string read_string(ByteReader& reader, std::size_t length) {
  const auto characters = reader.read_array<char>(length);
  return {characters.begin(), characters.end()};
}

}  // namespace

std::vector<std::byte> encode_cluster_view(const ClusterView& view) {
  std::vector<ClusterView::Card> entries;
  for (const NodeAddress& address : view.controller_addresses) {
    entries.push_back({kNoNode, address});
  }
  entries.insert(entries.end(), view.cards.begin(), view.cards.end());
  std::vector<EncodedCard> cards;
  std::string text;
  std::size_t message_size = sizeof(SessionHeader) + sizeof(EncodedView);
  for (const auto& [node_id, address, status] : entries) {
    message_size += sizeof(EncodedCard) + address.host.size() + address.ip_address.size();
    if (message_size > kMaxMessageSize) {
      break;
    }
    cards.push_back({node_id, address.port, static_cast<std::uint16_t>(address.host.size()),
                     static_cast<std::uint16_t>(address.ip_address.size()), status, 0});
    text += address.host + address.ip_address;
  }
  const EncodedView header{view.suspicion_timeout,
                           view.max_hold,
                           static_cast<std::uint32_t>(cards.size()),
                           static_cast<std::uint16_t>(view.is_pickup_enabled),
                           view.protocol_version,
                           view.cluster_id};
  std::vector<std::byte> bytes;
  for (const ByteSpan part :
       {to_bytes(header), std::as_bytes(std::span(cards)), std::as_bytes(std::span(text))}) {
    bytes.insert(bytes.end(), part.begin(), part.end());
  }
  return bytes;
}

std::optional<ClusterView> decode_cluster_view(ByteSpan bytes) {
  ByteReader reader(bytes);
  const auto* header = reader.read_value<EncodedView>();
  if (header == nullptr || !is_valid_timeout(header->suspicion_timeout) ||
      !is_valid_timeout(header->max_hold)) {
    return std::nullopt;
  }
  ClusterView view{header->suspicion_timeout, header->max_hold, {}, header->cluster_id};
  view.is_pickup_enabled = header->is_pickup_enabled != 0;
  view.protocol_version = header->protocol_version;
  for (const EncodedCard& encoded : reader.read_array<EncodedCard>(header->card_count)) {
    ClusterView::Card card;
    card.node_id = encoded.node_id;
    card.address.host = read_string(reader, encoded.host_length);
    card.address.ip_address = read_string(reader, encoded.ip_address_length);
    card.address.port = encoded.port;
    card.status = std::min(encoded.status, ClusterView::CardStatus::kSuspected);
    if (card.node_id == kNoNode) {
      view.controller_addresses.push_back(std::move(card.address));
    } else {
      view.cards.push_back(std::move(card));
    }
  }
  if (reader.is_truncated()) {
    return std::nullopt;
  }
  return view;
}

}  // namespace flowring
