#include "transport/relay/relayed_stream.h"

namespace flowring {
namespace {

// The first tick can follow at once, so each delay is between one tick less and this count.
constexpr std::uint8_t kAcknowledgementTickCount = 2;
constexpr std::uint8_t kProbeTickCount = 4;

}  // namespace

bool RelayedStream::send_message(MessageParts parts) {
  if (get_in_flight_size() >= window_.get_size()) {
    return false;
  }
  EnvelopeHeader header{.message_size = static_cast<std::uint16_t>(get_message_size(parts))};
  header.requests_acknowledgement =
      2 * (get_in_flight_size() + header.get_envelope_size()) >= window_.get_size();
  if (!send_envelope(header, parts)) {
    return false;
  }
  send_offset_ += header.get_envelope_size();
  return true;
}

void RelayedStream::start_probing() {
  is_probing_ = true;
  send_envelope({.type = EnvelopeType::kProbe}, {});
}

bool RelayedStream::send_envelope(EnvelopeHeader header, MessageParts parts) {
  header.offset = send_offset_;
  header.acknowledged_offset = read_offset_;
  if (!output_.send_envelope(channel_, header, parts)) {
    return false;
  }
  reported_offset_ = read_offset_;
  unreported_tick_count_ = 0;
  is_acknowledgement_requested_ = false;
  return true;
}

bool RelayedStream::handle_envelope(const Envelope& envelope, Duration queueing_delay,
                                    TimePoint now) {
  const EnvelopeHeader& header = envelope.header;
  // A sender that ignores its window must not grow `unread_` without a limit.
  if (header.offset != static_cast<std::uint32_t>(read_offset_ + unread_.get_size()) ||
      (header.type == EnvelopeType::kMessage && unread_.get_size() >= kStreamWindowSize)) {
    return false;
  }
  if (header.type == EnvelopeType::kMessage) {
    unread_.append_padded(to_bytes(header), {envelope.message});
  }
  is_probing_ = false;
  is_acknowledgement_requested_ |= header.type == EnvelopeType::kProbe;
  handle_acknowledgement(header.acknowledged_offset, queueing_delay, now);
  return true;
}

void RelayedStream::handle_acknowledgement(std::uint32_t offset, Duration queueing_delay,
                                           TimePoint now) {
  const std::uint32_t size = offset - acknowledged_offset_;
  if (size == 0 || size > get_in_flight_size()) {
    return;
  }
  if (channel_ == Channel::kData) {
    window_.record_acknowledgement(queueing_delay, size, get_in_flight_size(), now);
  }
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

void RelayedStream::send_requested_acknowledgement() {
  if (is_acknowledgement_requested_) {
    send_envelope({.type = EnvelopeType::kAcknowledgement}, {});
  }
}

bool RelayedStream::process_tick() {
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
