#include "client/card_session.h"

#include <utility>

namespace flowring {

bool CardSession::send_hello() {
  if (state_.phase == Phase::kNeedsHello) {
    const ClientHeader header{.header = {.type = MessageType::kClientHello},
                              .session_id = state_.session_id};
    if (!sink_.send_message(node_id_, Channel::kData, {to_bytes(header)})) {
      return false;
    }
    state_.phase = Phase::kAwaitsView;
  }
  return true;
}

bool CardSession::send_batch(PacketBatch& batch, std::uint32_t batch_id, TimePoint now) {
  // After one suspicion timeout the client may have sent the batch to another card.
  const TimePoint deadline = now + view_.suspicion_timeout + state_.deadline_extension;
  ClientHeader header{.header = {.type = MessageType::kClientPackets},
                      .session_id = state_.session_id,
                      .batch_sequence = state_.next_batch_sequence,
                      .deadline_ns = clock_.compute_deadline(deadline, now),
                      .count = batch.count,
                      .batch_id = batch_id};
  header.header.flags = batch.is_ipv6() ? ClientHeader::kIpv6Flag : 0;
  state_.is_blocked = !sink_.send_message(node_id_, Channel::kData,
                                          {to_bytes(header), batch.get_descriptor_bytes()});
  if (state_.is_blocked) {
    return false;
  }
  batch.session = this;
  batch.batch_sequence = state_.next_batch_sequence++;
  ++state_.batch_count;
  return true;
}

bool CardSession::apply_header(const SessionHeader& header, TimePoint now) {
  if (header.session_id != state_.session_id || has_exited()) {
    return false;
  }
  clock_.record_reading(header.clock_ns, now);
  const bool is_rejection = (header.header.flags & SessionHeader::kRejectedFlag) != 0;
  if (is_rejection) {
    state_.next_batch_sequence = header.next_batch_sequence;
    state_.deadline_extension = std::min(2 * state_.deadline_extension + view_.suspicion_timeout,
                                         view_.max_hold - view_.suspicion_timeout);
  }
  // A card that is heard but does not hear this client acknowledges nothing, and counts as silent.
  if (header.next_batch_sequence != state_.acknowledged_sequence ||
      header.next_batch_sequence == state_.next_batch_sequence) {
    state_.silent_tick_count = 0;
    state_.silent_time = {};
  }
  state_.acknowledged_sequence = header.next_batch_sequence;
  state_.phase = Phase::kOpen;
  return true;
}

void CardSession::process_tick(Duration elapsed) {
  if (std::exchange(state_.is_blocked, false) || has_batches()) {
    ++state_.silent_tick_count;
    state_.silent_time += elapsed;
  } else if (!is_overdue()) {
    state_.silent_tick_count = 0;
    state_.silent_time = {};
  }
  state_.deadline_extension -= std::min(state_.deadline_extension, elapsed / 16);
}

}  // namespace flowring
