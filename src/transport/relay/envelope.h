#pragma once

#include <cstdint>
#include <optional>

#include "transport/link.h"

namespace flowring {

enum class EnvelopeType : std::uint8_t {
  kMessage,          ///< The only type with a message, and the only one that advances the stream.
  kAcknowledgement,  ///< Answers a kProbe if nothing is missing.
  kProbe,            ///< Asks whether the stream has arrived up to `offset`.
  kGap,              ///< Answers a kProbe if it has not.
  kReset,            ///< The sender has closed all links before `generation`.
};

/// Precedes everything that a node sends through the relays. Each channel of a link is a stream of
/// kMessage envelopes, whose offsets count their bytes modulo 2^32.
struct EnvelopeHeader {
  /// The sender's window is filling, so the receiver acknowledges without the usual delay.
  static constexpr std::uint8_t kRequestsAcknowledgement = 1;
  /// The relay sends it without waiting for other envelopes.
  static constexpr std::uint8_t kIsUrgent = 2;

  /// Returns the size of this header, its message, and padding to 8 bytes.
  std::size_t get_envelope_size() const { return sizeof(*this) + (message_size + 7U) / 8 * 8UL; }

  NodeId sender = kNoNode;
  NodeId receiver = kNoNode;
  /// The number of links between the two nodes that have been closed.
  std::uint32_t generation = 0;
  std::uint32_t offset = 0;
  /// The sender has read the opposite stream up to here.
  std::uint32_t acknowledged_offset = 0;
  std::uint16_t message_size = 0;
  EnvelopeType type = EnvelopeType::kMessage;
  std::uint8_t flags = 0;
};
static_assert(sizeof(EnvelopeHeader) == 32);

/// A view of an 8-byte aligned envelope.
struct Envelope {
  /// Returns the envelope at the start of `bytes`, unless it is truncated or malformed.
  static std::optional<Envelope> parse_prefix(ByteSpan bytes) {
    const auto* header = ByteReader(bytes).read_value<EnvelopeHeader>();
    if (header == nullptr || header->message_size > kMaxMessageSize ||
        header->type > EnvelopeType::kReset || header->get_envelope_size() > bytes.size()) {
      return std::nullopt;
    }
    return Envelope(bytes);
  }

  /// `prefixed_bytes` must start with a valid envelope.
  explicit Envelope(ByteSpan prefixed_bytes)
      : header(*reinterpret_cast<const EnvelopeHeader*>(prefixed_bytes.data())),
        bytes(prefixed_bytes.first(header.get_envelope_size())) {}

  ByteSpan get_padded_message() const { return bytes.subspan(sizeof header); }

  const EnvelopeHeader& header;
  ByteSpan bytes;
};

}  // namespace flowring
