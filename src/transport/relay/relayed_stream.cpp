#include "transport/relay/relayed_stream.h"

#include <utility>

namespace flowring {
namespace {

// The first tick can follow at once, so each delay is between one tick less and this count.
constexpr std::uint8_t kAcknowledgementTickCount = 2;
constexpr std::uint8_t kProbeTickCount = 4;

}  // namespace

bool RelayedStream::send_message(MessageParts parts) {
  const std::size_t in_flight_size = unacknowledged_.get_size();
  if (in_flight_size >= window_.get_size()) {
    return false;
  }
  EnvelopeHeader header{.offset = get_send_offset(),
                        .message_size = static_cast<std::uint16_t>(get_message_size(parts))};
  if (2 * (in_flight_size + header.get_envelope_size()) >= window_.get_size()) {
    header.flags = EnvelopeHeader::kRequestsAcknowledgement;
  }
  send_envelope(header, unacknowledged_.append_padded(to_bytes(header), parts));
  return true;
}

void RelayedStream::send_envelope(EnvelopeHeader header, ByteSpan padded_message) {
  header.acknowledged_offset = reported_offset_ = read_offset_;
  unreported_tick_count_ = 0;
  is_acknowledgement_requested_ = false;
  output_.send_envelope(channel_, header, padded_message);
}

void RelayedStream::send_empty_envelope(EnvelopeType type) {
  send_envelope({.offset = get_send_offset(), .type = type}, {});
}

void RelayedStream::handle_envelope(const Envelope& envelope, Duration queueing_delay,
                                    TimePoint now) {
  const EnvelopeHeader& header = envelope.header;
  handle_acknowledgement(header.acknowledged_offset, queueing_delay, now);
  const auto expected_offset = static_cast<std::uint32_t>(read_offset_ + unread_.get_size());
  if (header.type == EnvelopeType::kMessage) {
    if (header.offset == expected_offset && unread_.get_size() < kStreamWindowSize) {
      std::ranges::copy(envelope.bytes, unread_.append(envelope.bytes.size()));
    }
  } else if (header.type == EnvelopeType::kProbe) {
    send_empty_envelope(is_serial_before(expected_offset, header.offset)
                            ? EnvelopeType::kGap
                            : EnvelopeType::kAcknowledgement);
  } else if (header.type == EnvelopeType::kGap && is_probing_) {
    resend_messages();
  }
}

void RelayedStream::handle_acknowledgement(std::uint32_t offset, Duration queueing_delay,
                                           TimePoint now) {
  const std::uint32_t size = offset - acknowledged_offset_;
  if (size == 0 || size > unacknowledged_.get_size()) {
    return;
  }
  if (channel_ == Channel::kData) {
    window_.record_acknowledgement(queueing_delay, size, unacknowledged_.get_size(), now);
  }
  unacknowledged_.remove_prefix(size);
  acknowledged_offset_ = offset;
  unacknowledged_tick_count_ = 0;
}

ByteSpan RelayedStream::read_message() {
  const Envelope envelope(unread_.get_bytes());
  unread_.remove_prefix(envelope.bytes.size());
  read_offset_ += envelope.bytes.size();
  is_acknowledgement_requested_ |=
      (envelope.header.flags & EnvelopeHeader::kRequestsAcknowledgement) != 0;
  return envelope.get_padded_message().first(envelope.header.message_size);
}

void RelayedStream::send_requested_acknowledgement() {
  if (is_acknowledgement_requested_) {
    send_empty_envelope(EnvelopeType::kAcknowledgement);
  }
}

void RelayedStream::resend_messages() {
  is_probing_ = false;  // Probes that queued during an outage all report the same gap.
  ByteSpan bytes = unacknowledged_.get_bytes();
  while (const auto envelope = Envelope::parse_prefix(bytes)) {
    send_envelope(envelope->header, envelope->get_padded_message());
    bytes = bytes.subspan(envelope->bytes.size());
  }
}

bool RelayedStream::process_tick() {
  if (unacknowledged_.get_size() != 0 && ++unacknowledged_tick_count_ == kProbeTickCount) {
    unacknowledged_tick_count_ = 0;
    is_probing_ = true;
    send_empty_envelope(EnvelopeType::kProbe);
  }
  if (reported_offset_ != read_offset_ && ++unreported_tick_count_ == kAcknowledgementTickCount) {
    send_empty_envelope(EnvelopeType::kAcknowledgement);
  }
  return unacknowledged_.get_size() != 0 || reported_offset_ != read_offset_ || has_message();
}

}  // namespace flowring
