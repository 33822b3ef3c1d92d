#include "client/card_session.h"

#include <utility>

namespace flowring {
namespace {

template <typename PartLookup, std::size_t... PartIndexes>
bool send_parts(MessageSink& sink, NodeId peer, const PartLookup& get_part,
                std::index_sequence<PartIndexes...> /*indexes*/) {
  return sink.send_message(peer, Channel::kData, {get_part(PartIndexes)...});
}

}  // namespace

bool CardSession::send_hello(const ClientIdentity& identity) {
  if (state_.phase == Phase::kNeedsHello) {
    const ClientHello hello{.session_id = state_.session_id, .identity = identity};
    if (!sink_.send_message(node_id_, Channel::kData, {to_bytes(hello)})) {
      return false;
    }
    state_.phase = Phase::kAwaitsView;
  }
  return true;
}

[[gnu::flatten]] std::size_t CardSession::send_batches(std::span<const std::uint32_t> batch_indexes,
                                                       std::span<PacketBatch> batches,
                                                       Duration polling_time, TimePoint now) {
  if (is_closing() || state_.probe == Probe::kSent) [[unlikely]] {
    return 0;
  }
  std::uint32_t batch_count = std::min(batch_indexes.size(), kMaxBatchCount);
  // After one suspicion timeout the client may have sent the batches to another card.
  const std::int64_t deadline_ns = clock_.compute_deadline(
      now + view_.suspicion_timeout + std::max(state_.deadline_extension, stall_allowance_), now);
  for (std::uint32_t index = 0; index < batch_count; ++index) {
    const PacketBatch& batch = batches[batch_indexes[index]];
    const std::optional<DevicePathId> device_path_id = find_device_path_id(batch.device_path_index);
    if (!device_path_id) [[unlikely]] {
      batch_count = index;
      break;
    }
    ClientHeader& header = headers_[index];
    header = batch.make_header(batch_indexes[index], *device_path_id);
    header.session_id = state_.session_id;
    header.batch_sequence = state_.next_batch_sequence + index;
    header.deadline_ns = deadline_ns;
    header.set_queueing_delay(polling_time - batch.queueing_start_time);
    header.submission_ns = clock_.compute_deadline(batch.submission_time, now);
  }
  const auto get_part = [&](std::size_t part_index) {
    const std::size_t index = part_index / 2;
    if (index >= batch_count) {
      return ByteSpan();
    }
    return part_index % 2 == 0 ? to_bytes(headers_[index])
                               : batches[batch_indexes[index]].get_descriptor_bytes();
  };
  state_.is_blocked =
      batch_count == 0 || !fences_.forward_fences(sink_, node_id_, 0, now) ||
      !send_parts(sink_, node_id_, get_part, std::make_index_sequence<2 * kMaxBatchCount>());
  if (state_.is_blocked) {
    return 0;
  }
  for (const std::uint32_t batch_index : batch_indexes.first(batch_count)) {
    batches[batch_index].session = this;
    batches[batch_index].batch_sequence = state_.next_batch_sequence++;
  }
  state_.batch_count += batch_count;
  if (state_.probe == Probe::kDue) [[unlikely]] {
    state_.probe = Probe::kSent;
  }
  return batch_count;
}

bool CardSession::apply_header(const SessionHeader& header, Duration polling_gap, TimePoint now) {
  if (header.session_id != state_.session_id || has_exited()) {
    return false;
  }
  clock_.record_reading(header.clock_ns, now);
  state_.is_closing = (header.header.flags & SessionHeader::kClosingFlag) != 0;
  const bool is_rejection = (header.header.flags & SessionHeader::kRejectedFlag) != 0;
  if (is_rejection) {
    state_.next_batch_sequence = header.next_batch_sequence;
    state_.deadline_extension = std::min(2 * state_.deadline_extension + view_.suspicion_timeout,
                                         view_.max_hold - view_.suspicion_timeout);
    // `deadline_extension` grows to cover a shorter gap.
    state_.probe = polling_gap > view_.max_hold / 2 && !is_closing() ? Probe::kDue : Probe::kNone;
  } else if (header.next_batch_sequence != state_.acknowledged_sequence) {
    state_.probe = Probe::kNone;
  }
  // A card that is heard but does not hear this client acknowledges nothing, and counts as silent.
  if (header.next_batch_sequence != state_.acknowledged_sequence ||
      header.next_batch_sequence == state_.next_batch_sequence) {
    state_.liveness.record_progress();
    state_.silent_time = {};
  }
  state_.acknowledged_sequence = header.next_batch_sequence;
  state_.phase = Phase::kOpen;
  return true;
}

Duration CardSession::process_tick(Duration elapsed, Duration stall_allowance) {
  stall_allowance_ = stall_allowance;
  const bool has_answered = is_open() && state_.silent_time == Duration{};
  const Duration ended_stall_time = has_answered ? std::exchange(stall_time_, {}) : Duration{};
  if (has_batches() || stall_time_ != Duration{}) {
    stall_time_ += view_.suspicion_timeout / SilenceTimer::kTicksPerTimeout;
  }
  if (!is_open() && !is_unresponsive()) {
    state_.opening_liveness.record_silent_tick();
  }
  if (std::exchange(state_.is_blocked, false) || has_batches()) {
    if (state_.silent_time >= stall_allowance) {
      state_.liveness.record_silent_tick();
    }
    state_.silent_time += elapsed;
  } else if (!is_overdue()) {
    state_.liveness.record_progress();
    state_.silent_time = {};
  }
  state_.deadline_extension -= std::min(state_.deadline_extension, elapsed / 16);
  return ended_stall_time;
}

}  // namespace flowring
