#include "transport/relay/envelope_codec.h"

#include "unit/transport/test_node.h"

namespace flowring {
namespace {

/// Passes envelopes through an encoder and a decoder.
struct CodecPair {
  /// Returns the size of the encoded header.
  std::size_t transfer_envelope(const EnvelopeHeader& header) {
    const std::string message(header.message_size, 'x');
    bytes.clear();
    encoder.append_envelope({header, to_byte_span(message)}, bytes);
    ByteSpan input = bytes;
    const std::optional<Envelope> envelope = decoder.read_envelope(input);
    EXPECT_TRUE(envelope && envelope->header == header && to_text(envelope->message) == message);
    EXPECT_TRUE(input.empty());
    return bytes.size() - message.size();
  }

  EnvelopeEncoder encoder;
  EnvelopeDecoder decoder;
  std::vector<std::byte> bytes;
};

TEST(EnvelopeCodecTest, continuation_of_a_stream_has_a_header_of_6_bytes) {
  CodecPair codec;
  EnvelopeHeader header{.sender = 1, .receiver = 2, .offset = 0xFFFFFF00, .message_size = 21};
  EXPECT_EQ(codec.transfer_envelope(header), EnvelopeEncoder::kMaxHeaderSize);
  for (const std::uint16_t size : {1, 16384, 8, 0}) {
    header.offset += header.get_envelope_size();
    header.acknowledged_offset += 4096;
    header.message_size = size;
    header.type = size == 0 ? EnvelopeType::kAcknowledgement : EnvelopeType::kMessage;
    header.requests_acknowledgement = size == 8;
    EXPECT_EQ(codec.transfer_envelope(header), 6U);
  }
}

TEST(EnvelopeCodecTest, restores_any_header_among_more_pairs_than_indexes) {
  CodecPair codec;
  std::mt19937 random(1);
  std::array<EnvelopeHeader, 4> headers{};
  for (std::uint32_t step = 0; step < 80'000 && !HasFailure(); ++step) {
    EnvelopeHeader& header = headers[random() % headers.size()];
    header.offset += header.get_envelope_size() + (random() % 16 == 0 ? 8 : 0);
    header.acknowledged_offset += random() % 8 == 0 ? random() : 8 * (random() % 100);
    header.generation += random() % 16 == 0 ? 1 : 0;
    header.receiver = random() % 2 == 0 ? step + 1 : std::max<NodeId>(header.receiver, 1);
    header.message_size = random() % 30;
    header.type = static_cast<EnvelopeType>(random() % 4 == 0 ? random() % 4 : 0);
    header.failed_relays = random() % 16 == 0 ? 2 : 0;
    codec.transfer_envelope(header);
  }
}

TEST(EnvelopeCodecTest, rejects_truncated_input_and_an_undefined_index) {
  CodecPair codec;
  EnvelopeHeader header{.sender = 1, .receiver = 2, .message_size = 8};
  codec.transfer_envelope(header);
  for (std::size_t size = 0; size < codec.bytes.size(); ++size) {
    ByteSpan input = ByteSpan(codec.bytes).first(size);
    EXPECT_FALSE(EnvelopeDecoder().read_envelope(input)) << size;
  }
  header.offset += header.get_envelope_size();
  codec.transfer_envelope(header);
  ByteSpan input = codec.bytes;
  EXPECT_FALSE(EnvelopeDecoder().read_envelope(input));
}

}  // namespace
}  // namespace flowring
