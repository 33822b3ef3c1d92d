#pragma once

#include <array>
#include <span>

#include "base/fifo.h"
#include "traffic/generator/keepalive_sweep.h"
#include "traffic/generator/random.h"
#include "traffic/generator/rank_sampler.h"
#include "traffic/generator/session_window.h"
#include "traffic/generator/statistics.h"
#include "traffic/generator/stream_config.h"

namespace flowring::generator {

/// Chooses the packets of one stream. Not thread-safe.
///
/// Each packet has one correct verdict under any delay, reordering or re-sending, because a
/// handshake or close step is sent only after the previous step's verdict, and data packets are in
/// flight only between the two.
class Workload {
 public:
  Workload(const StreamConfig& config, const GeneratorOptions& options, TimePoint now);

  void start_phase(Phase phase, TimePoint now);
  void set_repeat_distance(std::uint32_t distance) { config_.repeat_distance = distance; }

  /// Overwrites `batch` with up to `due_count` packets for `side`. Follow-up steps and keepalives
  /// cannot wait, so they may exceed `due_count`. Pass each non-empty batch to finish_batch() after
  /// its last verdict.
  void fill_batch(PacketBatch& batch, unsigned side, std::uint32_t due_count, TimePoint now);
  void finish_batch(const PacketBatch& batch) { sessions_.release_epoch(batch.epoch); }

  /// Continues the connection of a packet that got its expected verdict. Returns true if that
  /// completes the handshake of a session. If it `may_have_expired`, an unfinished handshake or
  /// close is abandoned.
  bool continue_connection(Packet packet, bool may_have_expired = false);
  /// Abandons the handshakes and closes whose next step is queued.
  void abandon_queued_steps();
  /// Sends no more packets on the connection of `packet`. Returns false if it already was
  /// abandoned.
  bool abandon_connection(Packet packet);

  bool has_queued_packets() const { return !queues_[0].is_empty() || !queues_[1].is_empty(); }
  /// Returns whether the opening, draining or probing phase has packets left to send.
  bool has_remaining_work() const;
  bool has_exceeded_idle_limit() const;
  /// Returns the number of legitimate connections that the load has started.
  std::uint64_t get_new_connection_count() const;

 private:
  bool has_room(const PacketBatch& batch, std::uint32_t due_count) const;
  /// Appends `packet` to `batch` if it belongs to that side, and queues it otherwise.
  void route_packet(Packet packet, PacketBatch& batch);
  void start_connection(ConnectionClass connection_class, PacketBatch& batch);
  ConnectionClass draw_connection_class();
  void append_load(PacketBatch& batch, std::uint32_t due_count, TimePoint now);
  void append_new_connections(PacketBatch& batch, std::uint32_t due_count, TimePoint now);
  void append_closes(PacketBatch& batch, std::uint32_t due_count);
  void append_data_packets(PacketBatch& batch, std::uint32_t due_count);
  void substitute_hot_sessions(std::span<std::uint32_t> indices);
  void append_probes(PacketBatch& batch, std::uint32_t due_count);

  StreamConfig config_;
  /// No connection starts while the other side has this many packets queued. A limit below the
  /// burst size would slow only the larger address family, and so change the mix.
  std::size_t queue_limit_;
  bool advances_acks_;
  Random random_;
  SessionWindow sessions_;
  std::array<KeepaliveSweep, 2> sweeps_;
  /// Control packets that wait for a batch of their side.
  std::array<Fifo<Packet>, 2> queues_;
  std::array<std::uint32_t, kConnectionClassCount> next_indices_{};
  Phase phase_ = Phase::kOpening;
  TimePoint load_start_;
  std::uint64_t load_packet_count_ = 0;
  std::uint64_t new_connection_count_ = 0;
  std::uint64_t unknown_packet_count_ = 0;
  /// Paces the closes, so that a delayed handshake is not followed by a burst of them.
  std::uint32_t close_credit_ = 0;
  std::uint32_t probe_rank_ = 0;
  RankSampler sampler_;
};

}  // namespace flowring::generator
