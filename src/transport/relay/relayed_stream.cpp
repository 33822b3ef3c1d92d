#include "transport/relay/relayed_stream.h"

#include <utility>

namespace flowring {
namespace {

// The first tick can follow at once, so each delay is between one tick less and this count.
constexpr std::uint8_t kAcknowledgementTickCount = 2;
constexpr std::uint8_t kProbeTickCount = 4;

}  // namespace

bool RelayedStream::send_message(MessageParts parts) {
  if (unacknowledged_.get_size() >= window_.get_size()) {
    return false;
  }
  const EnvelopeHeader header{.message_size = static_cast<std::uint16_t>(get_message_size(parts))};
  unacknowledged_.append_padded(to_bytes(header), parts);
  transmit_messages();
  return true;
}

void RelayedStream::transmit_messages() {
  while (in_flight_size_ < std::min(unacknowledged_.get_size(), window_.get_size())) {
    const Envelope envelope =
        Envelope::parse_prefix(unacknowledged_.get_bytes().subspan(in_flight_size_)).value();
    EnvelopeHeader header = envelope.header;
    header.requests_acknowledgement =
        2 * (in_flight_size_ + header.get_envelope_size()) >= window_.get_size();
    if (!send_envelope(header, envelope.message)) {
      return;
    }
    in_flight_size_ += header.get_envelope_size();
  }
}

void RelayedStream::resynchronize() {
  gap_end_offset_.reset();  // The request or its answer may be among the lost envelopes.
  transmit_messages();
  send_envelope({.type = EnvelopeType::kProbe}, {});
}

bool RelayedStream::send_envelope(EnvelopeHeader header, ByteSpan message) {
  header.offset = acknowledged_offset_ + in_flight_size_;
  header.acknowledged_offset = read_offset_;
  if (!output_.send_envelope(channel_, header, message)) {
    return false;
  }
  reported_offset_ = read_offset_;
  unreported_tick_count_ = 0;
  is_acknowledgement_requested_ = false;
  return true;
}

void RelayedStream::handle_envelope(const Envelope& envelope, Duration queueing_delay,
                                    TimePoint now) {
  const EnvelopeHeader& header = envelope.header;
  if (header.offset != get_receive_offset()) [[unlikely]] {
    handle_unexpected_offset(header);
  } else if (header.type == EnvelopeType::kMessage && unread_.get_size() < kStreamWindowSize) {
    // A sender that ignores its window must not grow `unread_` without a limit.
    unread_.append_padded(to_bytes(header), {envelope.message});
    if (gap_end_offset_ && is_serial_before(*gap_end_offset_, get_receive_offset())) {
      gap_end_offset_.reset();
    }
  }
  is_acknowledgement_requested_ |= header.type == EnvelopeType::kProbe;
  handle_acknowledgement(header.acknowledged_offset, queueing_delay, now);
  if (header.type == EnvelopeType::kRetransmissionRequest) {
    in_flight_size_ = 0;
  }
}

void RelayedStream::handle_unexpected_offset(const EnvelopeHeader& header) {
  if (is_serial_before(header.offset, get_receive_offset())) {
    is_acknowledgement_requested_ |= header.requests_acknowledgement;
  } else if (!gap_end_offset_ || header.type == EnvelopeType::kProbe) {
    gap_end_offset_ = header.offset;
    needs_retransmission_request_ = true;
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
  in_flight_size_ -= std::min(size, in_flight_size_);  // An earlier transmission may have arrived.
  acknowledged_offset_ = offset;
  unacknowledged_tick_count_ = 0;
}

ByteSpan RelayedStream::read_message() {
  const EnvelopeHeader& header = get_next_header();
  const ByteSpan message = unread_.get_bytes().subspan(sizeof header, header.message_size);
  unread_.remove_prefix(header.get_envelope_size());
  read_offset_ += header.get_envelope_size();
  is_acknowledgement_requested_ |= header.requests_acknowledgement;
  return message;
}

void RelayedStream::flush_output() {
  transmit_messages();
  if (std::exchange(needs_retransmission_request_, false)) {
    send_envelope({.type = EnvelopeType::kRetransmissionRequest}, {});
  } else if (is_acknowledgement_requested_) {
    send_envelope({.type = EnvelopeType::kAcknowledgement}, {});
  }
}

bool RelayedStream::process_tick() {
  transmit_messages();
  if (awaits_answer() && ++unacknowledged_tick_count_ == kProbeTickCount) {
    unacknowledged_tick_count_ = 0;
    send_envelope({.type = EnvelopeType::kProbe}, {});
  }
  if (reported_offset_ != read_offset_ && ++unreported_tick_count_ >= kAcknowledgementTickCount) {
    send_envelope({.type = EnvelopeType::kAcknowledgement}, {});
  }
  return awaits_answer() || reported_offset_ != read_offset_ || has_message();
}

}  // namespace flowring
