#include "traffic/generator/workload.h"

#include <algorithm>

namespace flowring::generator {
namespace {

constexpr std::uint64_t kPacketsPerUnknownPacket = 10'000;
constexpr std::uint64_t kClosesPerReset = 5;
constexpr std::uint32_t kMaxCloseCredit = 256;
constexpr std::uint32_t kMinQueueLimit = 512;
/// How often the data packets that fall on failed sessions are drawn again.
constexpr int kMaxDrawAttemptCount = 8;

std::optional<Step> get_next_step(Packet packet) {
  const bool is_session = packet.connection_class == ConnectionClass::kSession;
  const bool is_short_tcp = packet.connection_class == ConnectionClass::kShortTcp;
  const auto select_step = [](bool condition, Step step) {
    return condition ? std::optional(step) : std::nullopt;
  };
  switch (packet.step) {
    case Step::kFirst:
      return select_step(
          is_session || is_short_tcp || packet.connection_class == ConnectionClass::kDns,
          Step::kFirstReply);
    case Step::kFirstReply:
      return select_step(is_short_tcp || (is_session && is_tcp_session(packet.connection_index)),
                         Step::kHandshakeAck);
    case Step::kHandshakeAck:
      return select_step(is_short_tcp, Step::kFin);
    case Step::kFin:
      return Step::kFinReply;
    case Step::kFinReply:
      return Step::kLastAck;
    case Step::kAckBeforeReset:
      return Step::kReset;
    default:
      return std::nullopt;
  }
}

/// Sequence numbers follow the clock, so they need no state. At 122 kB/s, an RST has 0.5 s to stay
/// within 65,535 of the last ACK, and a connection may be idle for over two hours within 2^30.
std::uint32_t compute_sequence_offset(TimePoint now) {
  constexpr unsigned kNanosecondsPerByteShift = 13;
  return static_cast<std::uint32_t>(to_monotonic_ns(now) >> kNanosecondsPerByteShift) | 1U;
}

bool is_session_handshake(Packet packet) {
  return packet.connection_class == ConnectionClass::kSession && packet.step <= Step::kHandshakeAck;
}

}  // namespace

Workload::Workload(const StreamConfig& config, const GeneratorOptions& options, TimePoint now)
    : config_(config),
      queue_limit_(std::max(options.get_max_burst_size(), kMinQueueLimit)),
      advances_acks_(options.advances_acks),
      random_(config.seed),
      sessions_(config.session_count, config.hot_count),
      sweeps_{KeepaliveSweep(false, options.udp_timeout_s, now),
              KeepaliveSweep(true, options.tcp_timeout_s, now)},
      sampler_(config.session_count, config.hot_packet_fraction > 0 ? 0 : config.hot_count,
               config.rank_offset, random_.draw_bits()) {}

void Workload::start_phase(Phase phase, TimePoint now) {
  phase_ = phase;
  if (phase == Phase::kWarmUp) {
    load_start_ = now;
  } else if (phase == Phase::kDraining) {
    close_credit_ = UINT32_MAX;
  }
}

[[gnu::flatten]] void Workload::fill_batch(PacketBatch& batch, unsigned side,
                                           std::uint32_t due_count, TimePoint now) {
  batch.packet_count = 0;
  batch.control_count = 0;
  batch.side = static_cast<std::uint8_t>(side);
  batch.sequence_offset = advances_acks_ ? compute_sequence_offset(now) : 0;
  Fifo<Packet>& queue = queues_[side];
  const std::size_t queued_count = std::min<std::size_t>(queue.get_size(), PacketBatch::kCapacity);
  for (const Packet packet : queue.get_values().first(queued_count)) {
    batch.append_control_packet(packet);
  }
  queue.pop_front(queued_count);
  for (KeepaliveSweep& sweep : sweeps_) {
    // The last verdicts of a phase could otherwise be awaited forever.
    if (phase_ < Phase::kDraining || has_remaining_work()) {
      sweep.append_due_packets(sessions_, now, batch);
    }
  }
  switch (phase_) {
    case Phase::kOpening:
      while (sessions_.get_started_count() < config_.session_count && has_room(batch, due_count)) {
        start_connection(ConnectionClass::kSession, batch);
      }
      break;
    case Phase::kWarmUp:
    case Phase::kMeasuring:
      append_load(batch, due_count, now);
      break;
    case Phase::kDraining:
      append_closes(batch, due_count);
      break;
    case Phase::kProbing:
      append_probes(batch, due_count);
      break;
  }
  if (batch.packet_count > 0) {
    batch.epoch = sessions_.acquire_epoch();
  }
}

[[gnu::flatten]] bool Workload::continue_connection(Packet packet, bool may_have_expired) {
  if (const std::optional<Step> next_step = get_next_step(packet)) {
    if (may_have_expired) [[unlikely]] {
      abandon_connection(packet);
      return false;
    }
    packet.step = *next_step;
    queues_[get_side(packet)].push_back(packet);
    return false;
  }
  if (!is_session_handshake(packet)) {
    return false;
  }
  sessions_.finish_opening(packet.connection_index);
  return true;
}

void Workload::abandon_queued_steps() {
  for (Fifo<Packet>& queue : queues_) {
    for (std::size_t count = queue.get_size(); count > 0; --count) {
      const Packet packet = queue.get_values().front();
      queue.pop_front(1);
      if (is_follow_up_step(packet.step)) {
        abandon_connection(packet);
      } else {
        queue.push_back(packet);
      }
    }
  }
}

bool Workload::abandon_connection(Packet packet) {
  if (is_session_handshake(packet)) {
    sessions_.finish_opening(packet.connection_index);
  }
  const bool is_in_window =
      packet.connection_class == ConnectionClass::kSession && packet.step < Step::kFin;
  return !is_in_window || sessions_.mark_failed(packet.connection_index);
}

bool Workload::has_remaining_work() const {
  switch (phase_) {
    case Phase::kOpening:
      return sessions_.get_open_end() < config_.session_count;
    case Phase::kProbing:
      return has_queued_packets() || sessions_.get_index(probe_rank_) < sessions_.get_open_end();
    default:
      return has_queued_packets() || sessions_.has_retired_sessions();
  }
}

bool Workload::has_exceeded_idle_limit() const {
  return config_.session_count > 0 &&
         (sweeps_[0].has_exceeded_idle_limit() || sweeps_[1].has_exceeded_idle_limit());
}

std::uint64_t Workload::get_new_connection_count() const {
  return config_.exclusive_class == ConnectionClass::kFlood ? 0 : new_connection_count_;
}

bool Workload::has_room(const PacketBatch& batch, std::uint32_t due_count) const {
  return batch.packet_count < due_count && queues_[batch.side ^ 1U].get_size() < queue_limit_;
}

void Workload::route_packet(Packet packet, PacketBatch& batch) {
  if (get_side(packet) == batch.side) {
    batch.append_control_packet(packet);
  } else {
    queues_[get_side(packet)].push_back(packet);
  }
}

void Workload::start_connection(ConnectionClass connection_class, PacketBatch& batch) {
  const std::uint32_t index = connection_class == ConnectionClass::kSession
                                  ? sessions_.start_opening()
                                  : next_indices_[static_cast<std::size_t>(connection_class)]++;
  // The distance is 2 modulo 4, so a repetition is on its original's side, and is not repeated.
  route_packet(
      {(index & 2U) != 0 ? index - config_.repeat_distance : index, connection_class, Step::kFirst},
      batch);
}

ConnectionClass Workload::draw_connection_class() {
  if (config_.exclusive_class) {
    return *config_.exclusive_class;
  }
  if (random_.draw_below(100) == 0) {
    return ConnectionClass::kDenied;
  }
  return random_.draw_below(100) < 30 ? ConnectionClass::kDns : ConnectionClass::kSession;
}

void Workload::append_load(PacketBatch& batch, std::uint32_t due_count, TimePoint now) {
  append_closes(batch, due_count);
  append_new_connections(batch, due_count, now);
  if (config_.exclusive_class) {
    return;
  }
  if (unknown_packet_count_ < load_packet_count_ / kPacketsPerUnknownPacket &&
      has_room(batch, due_count)) {
    ++unknown_packet_count_;
    start_connection(ConnectionClass::kUnknown, batch);
  }
  append_data_packets(batch, due_count);
  load_packet_count_ += batch.packet_count;
}

void Workload::append_new_connections(PacketBatch& batch, std::uint32_t due_count, TimePoint now) {
  std::uint64_t due_connection_count = UINT64_MAX;
  if (config_.connection_rate) {
    due_connection_count =
        static_cast<std::uint64_t>(to_seconds(now - load_start_) * *config_.connection_rate);
  } else if (!config_.exclusive_class) {
    due_connection_count = load_packet_count_ / config_.packets_per_connection;
  }
  while (new_connection_count_ < due_connection_count && has_room(batch, due_count)) {
    start_connection(draw_connection_class(), batch);
    ++new_connection_count_;
    // 69% of the connections are sessions, so closes can run 1.4 times as fast as opens.
    close_credit_ = std::min(close_credit_ + 1, kMaxCloseCredit);
  }
}

void Workload::append_closes(PacketBatch& batch, std::uint32_t due_count) {
  while (sessions_.has_retired_sessions() && close_credit_ > 0 && has_room(batch, due_count)) {
    const std::optional<std::uint32_t> index = sessions_.take_closable_session();
    if (!index) {
      return;
    }
    --close_credit_;
    if (is_tcp_session(*index)) {  // A QUIC session ends by its idle timeout.
      const Step reset_step = advances_acks_ ? Step::kAckBeforeReset : Step::kReset;
      const Step step = random_.draw_below(kClosesPerReset) == 0 ? reset_step : Step::kFin;
      route_packet({*index, ConnectionClass::kSession, step}, batch);
    }
  }
}

void Workload::append_data_packets(PacketBatch& batch, std::uint32_t due_count) {
  std::uint32_t* const indices = batch.connection_indices.data();
  for (int attempt = 0; attempt < kMaxDrawAttemptCount && batch.packet_count < due_count;
       ++attempt) {
    std::uint32_t* const begin = indices + batch.packet_count;
    std::uint32_t* end = indices + due_count;
    RankSampler sampler =
        sampler_;  // The stores below cannot alias a copy, which stays in registers.
    for (std::uint32_t* group = begin; group < end; group += kLaneCount) {
      store_lanes(sessions_.get_index(sampler.draw_ranks()), group);
    }
    sampler_ = sampler;
    if (config_.hot_packet_fraction > 0) {
      substitute_hot_sessions({begin, end});
    }
    if (sessions_.has_failures()) {
      end = std::remove_if(begin, end,
                           [&](std::uint32_t index) { return sessions_.is_failed(index); });
    }
    batch.packet_count = static_cast<std::uint32_t>(end - indices);
  }
}

void Workload::substitute_hot_sessions(std::span<std::uint32_t> indices) {
  const auto draw_limit = static_cast<std::uint64_t>(
      std::min(config_.hot_count * 0x1p16 / config_.hot_packet_fraction, 0x1p63));
  for (std::uint32_t& index : indices) {
    const std::uint64_t hot_index = random_.draw_below(draw_limit) >> 16U;
    index = hot_index < config_.hot_count ? static_cast<std::uint32_t>(hot_index) : index;
  }
}

void Workload::append_probes(PacketBatch& batch, std::uint32_t due_count) {
  while (sessions_.get_index(probe_rank_) < sessions_.get_open_end() &&
         has_room(batch, due_count)) {
    const std::uint32_t index = sessions_.get_index(probe_rank_++);
    if (!sessions_.is_failed(index)) {
      route_packet({index, ConnectionClass::kSession, Step::kProbe}, batch);
    }
  }
}

}  // namespace flowring::generator
