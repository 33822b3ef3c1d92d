#pragma once

#include <atomic>

#include "traffic/bridge/backend.h"
#include "traffic/bridge/bridge_options.h"
#include "traffic/bridge/bridge_report.h"
#include "traffic/bridge/cluster_connection.h"
#include "traffic/bridge/pending_frames.h"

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
  };

  /// Prepares a new Client.
  void configure_client(Client& client);
  /// Returns the number of frames received.
  std::size_t submit_burst(std::uint16_t queue_index);
  /// Returns false if there was no result and no frame to transmit.
  bool transmit_decided_frames(Duration timeout);
  void release_frame(const PendingFrame& frame, Outcome outcome);
  void finish_pending_frames();

  const BridgeOptions& options_;
  std::array<std::string, 2> device_names_;
  std::size_t ingress_index_;
  std::vector<QueueState> queues_;
  /// By receiving device. See Client::select_device_path().
  std::array<std::size_t, 2> path_indexes_{};
  ClusterConnection connection_;
  PendingFrames pending_frames_;
  std::vector<PacketResult> results_;
  std::atomic<Duration> busy_time_{};
  std::atomic<std::size_t> pending_frame_count_ = 0;
};

}  // namespace flowring::bridge
