#include "transport/relay/envelope_codec.h"

#include <cstring>

namespace flowring {
namespace {

/// Set in the index that precedes a whole EnvelopeHeader.
constexpr std::uint16_t kFullHeaderFlag = 0x8000;
constexpr std::uint32_t kOffsetUnit = 8;

/// What follows any other index. Without a message, the type is kAcknowledgement.
struct HeaderDelta {
  std::uint16_t message_size : 15;
  std::uint16_t requests_acknowledgement : 1;
  std::uint16_t acknowledged_unit_count;
};
static_assert(sizeof(HeaderDelta) == 4);

EnvelopeHeader apply_delta(EnvelopeHeader header, HeaderDelta delta) {
  header.offset += header.type == EnvelopeType::kMessage ? header.get_envelope_size() : 0;
  header.acknowledged_offset += delta.acknowledged_unit_count * kOffsetUnit;
  header.message_size = delta.message_size;
  header.type = delta.message_size == 0 ? EnvelopeType::kAcknowledgement : EnvelopeType::kMessage;
  header.requests_acknowledgement = delta.requests_acknowledgement != 0;
  return header;
}

void append_bytes(std::vector<std::byte>& output, ByteSpan bytes) {
  output.insert(output.end(), bytes.begin(), bytes.end());
}

template <typename Value>
bool read_unaligned(ByteSpan& input, Value& value) {
  if (input.size() < sizeof value) {
    return false;
  }
  std::memcpy(&value, input.data(), sizeof value);
  input = input.subspan(sizeof value);
  return true;
}

}  // namespace

void EnvelopeEncoder::append_envelope(const Envelope& envelope, std::vector<std::byte>& output) {
  if (indexes_.size() == kFullHeaderFlag) [[unlikely]] {
    *this = {};  // Forgets the nodes that have exited.
  }
  const EnvelopeHeader& header = envelope.header;
  const auto [entry, is_new] =
      indexes_.try_emplace({header.sender, header.receiver}, last_headers_.size());
  const std::uint16_t index = entry->second;
  EnvelopeHeader& last_header = is_new ? last_headers_.emplace_back() : last_headers_[index];
  const HeaderDelta delta{
      header.message_size, static_cast<std::uint16_t>(header.requests_acknowledgement),
      static_cast<std::uint16_t>((header.acknowledged_offset - last_header.acknowledged_offset) /
                                 kOffsetUnit)};
  if (!is_new && apply_delta(last_header, delta) == header) [[likely]] {
    append_bytes(output, to_bytes(index));
    append_bytes(output, to_bytes(delta));
  } else {
    append_bytes(output, to_bytes(static_cast<std::uint16_t>(index | kFullHeaderFlag)));
    append_bytes(output, to_bytes(header));
  }
  append_bytes(output, envelope.message);
  last_header = header;
}

std::optional<Envelope> EnvelopeDecoder::read_envelope(ByteSpan& input) {
  std::uint16_t index = 0;
  EnvelopeHeader header;
  if (!read_unaligned(input, index)) {
    return std::nullopt;
  }
  if ((index & kFullHeaderFlag) != 0) {
    index -= kFullHeaderFlag;
    last_headers_.resize(std::max<std::size_t>(last_headers_.size(), index + 1));
    read_unaligned(input, header);
  } else if (HeaderDelta delta{}; index < last_headers_.size() && read_unaligned(input, delta)) {
    header = apply_delta(last_headers_[index], delta);
  }
  if (header.receiver == kNoNode || !header.is_valid() || header.message_size > input.size()) {
    return std::nullopt;
  }
  const ByteSpan message = input.first(header.message_size);
  input = input.subspan(message.size());
  return Envelope{last_headers_[index] = header, message};
}

}  // namespace flowring
