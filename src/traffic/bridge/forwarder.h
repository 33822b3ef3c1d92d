#pragma once

#include <atomic>

#include "traffic/bridge/backend.h"
#include "traffic/bridge/bridge_options.h"
#include "traffic/bridge/bridge_report.h"
#include "traffic/bridge/cluster_connection.h"
#include "traffic/bridge/direction_hasher.h"
#include "traffic/bridge/packet_id_table.h"
#include "traffic/bridge/pending_frames.h"
#include "traffic/bridge/reply_sender.h"

namespace flowring::bridge {

/// Gives the frames of one thread's queues their verdicts, on any back end. A frame is transmitted
/// only after `accept`. Other threads may call the const methods.
class alignas(64) Forwarder {
 public:
  /// `options` and the queues must outlive the forwarder. Throws if no interface card answers.
  Forwarder(const BridgeOptions& options, std::array<std::string, 2> device_names,
            std::span<const QueueAssignment> queues, std::size_t ingress_index);

  /// Runs until `is_stopped` is true and every received frame is transmitted or discarded.
  void forward_frames(const std::atomic<bool>& is_stopped);

  std::string get_outage_reason() const { return connection_.get_outage_reason(); }
  void add_statistics(BridgeReport& report) const;

 private:
  struct alignas(64) QueueState : QueueAssignment {
    /// Accepted frames that the device has not taken yet.
    Fifo<FrameBuffer*> output;
    FrameCounts counts;
    ReplySender replies;
    ReplyBudget reject_budget{0};
    /// Never empty: the owners apply `max_challenge_rate`, and a reply costs as much as forwarding.
    ReplyBudget challenge_budget{1'000'000'000};
  };

  /// Prepares a new Client.
  void configure_client(Client& client);
  ChecksumMode get_checksum_mode(const Frame& frame) const {
    return frame.is_checksum_verified ? ChecksumMode::kVerifyIpHeader : checksum_mode_;
  }
  /// Returns the number of frames received.
  std::size_t submit_burst(std::uint32_t queue_index);
  /// `descriptors` are those of the `frames` in `frame_mask`. Overwrites them.
  template <typename Address>
  void submit_plain_frames(std::span<Descriptor<Address>> descriptors, const Frame* frames,
                           std::uint64_t frame_mask, std::uint32_t queue_index);
  void submit_frame(const Frame& frame, std::uint32_t queue_index);
  /// Returns kNoFrame, and discards the frame, if the buffer is full.
  PendingFrames::FrameId add_pending_frame(const PendingFrame& frame,
                                           PendingFrames::DirectionHash hash);
  /// Call after submitting the fragment `id`. If it completes its datagram, moves that to its flow.
  void order_fragments(PendingFrames::FrameId id, PendingFrames::DirectionHash hash);
  /// Discards the frames beyond the `submitted_count` that the client has taken.
  void record_submission(std::span<const PendingFrames::FrameId> frame_ids,
                         std::size_t submitted_count);
  void set_outcome(PendingFrames::FrameId id, Outcome outcome);
  /// Discards the frames of `group`, for whose verdict needs_reply() is true, and answers them.
  void answer_frames(const ResultGroup& group);
  /// Returns the outcome of `frame`.
  Outcome add_reply(const PendingFrame& frame, Verdict verdict, TimePoint now);
  /// Returns false if there was no result and no frame to transmit.
  bool transmit_decided_frames(Duration timeout);
  void release_frame(const PendingFrame& frame, Outcome outcome);
  auto make_release_callback() {
    return [this](const PendingFrame& frame, Outcome outcome) { release_frame(frame, outcome); };
  }
  /// Returns true if a frame awaits its verdict or a transmit queue.
  bool has_waiting_frames() const;
  void finish_pending_frames();

  const BridgeOptions& options_;
  std::array<std::string, 2> device_names_;
  std::size_t ingress_index_;
  std::vector<QueueState> queues_;
  /// By receiving device. See Client::select_device_path().
  std::array<std::size_t, 2> path_indexes_{};
  /// Client::get_checksum_mode() at the start of this duty cycle.
  ChecksumMode checksum_mode_ = ChecksumMode::kVerify;
  ClusterConnection connection_;
  PendingFrames pending_frames_;
  PacketIdTable packet_ids_;
  DirectionHasher hasher_;
  /// By the FrameId of a fragment: the flow of a first one, and otherwise kNoFlow, which is 0.
  std::vector<PendingFrames::DirectionHash> fragment_hashes_;
  SegmentEndCache segment_ends_;
  /// A local array would be cleared for each burst.
  std::array<Frame, kBurstSize> received_frames_{};
  std::vector<ResultGroup> results_;
  std::atomic<Duration> busy_time_{};
  std::atomic<std::size_t> pending_frame_count_ = 0;
};

}  // namespace flowring::bridge
