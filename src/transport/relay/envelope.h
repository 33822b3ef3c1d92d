#pragma once

#include <cstdint>
#include <optional>

#include "transport/link.h"

namespace flowring {

enum class EnvelopeType : std::uint8_t {
  kMessage = 0,  ///< The only type with a message, and the only one that advances the stream.
  kAcknowledgement = 1,        ///< Returns credit, or answers a kProbe.
  kProbe = 2,                  ///< Asks for a kAcknowledgement.
  kReset = 3,                  ///< The sender has closed all links before `generation`.
  kRetransmissionRequest = 4,  ///< Asks for all messages from `acknowledged_offset` again.
};

/// Bit `i` stands for the relays with index `i` of two hosts.
using RelayMask = std::uint8_t;

/// Precedes everything that a node sends through the relays. Each channel of a link is a stream of
/// kMessage envelopes, whose offsets count their padded bytes modulo 2^32.
struct EnvelopeHeader {
  /// Returns the size of this header, its message, and padding to 8 bytes.
  std::size_t get_envelope_size() const { return sizeof(*this) + (message_size + 7U) / 8 * 8UL; }
  bool is_valid() const { return message_size <= kMaxMessageSize; }
  bool operator==(const EnvelopeHeader&) const = default;

  NodeId sender = kNoNode;
  NodeId receiver = kNoNode;
  /// The number of links between the two nodes that have been closed.
  std::uint32_t generation = 0;
  std::uint32_t offset = 0;
  /// The sender has read the opposite stream up to here.
  std::uint32_t acknowledged_offset = 0;
  std::uint16_t message_size = 0;
  EnvelopeType type = EnvelopeType::kMessage;
  /// The sender's window is filling, so the receiver acknowledges without the usual delay.
  bool requests_acknowledgement : 1 = false;
  /// The relay sends it without waiting for other envelopes.
  bool is_urgent : 1 = false;
  /// The relays that the sender knows to have failed.
  RelayMask failed_relays : kMaxRelayCount = 0;
};
static_assert(sizeof(EnvelopeHeader) == 32);

/// A view of a header and its message.
struct Envelope {
  /// Returns the envelope at the start of the 8-byte aligned `bytes`, unless it is malformed.
  static std::optional<Envelope> parse_prefix(ByteSpan bytes) {
    ByteReader reader(bytes);
    const auto* header = reader.read_value<EnvelopeHeader>();
    if (header == nullptr || !header->is_valid() ||
        header->message_size > reader.get_remaining_bytes().size()) {
      return std::nullopt;
    }
    return Envelope{*header, reader.get_remaining_bytes().first(header->message_size)};
  }

  const EnvelopeHeader& header;
  ByteSpan message;
};

}  // namespace flowring
