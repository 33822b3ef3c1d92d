#pragma once

#include <atomic>

#include "base/clock.h"
#include "client/client_config.h"
#include "flowring/client.h"
#include "traffic/bridge/bridge.h"
#include "traffic/bridge/packet_socket.h"
#include "traffic/bridge/pending_frames.h"

namespace flowring::bridge {

/// Forwards one direction's frames, or one fanout member's share of them, on one thread.
class Forwarder {
 public:
  /// `options` must outlive the forwarder. Throws if a socket cannot be opened or no interface card
  /// answers.
  Forwarder(const BridgeOptions& options, const NetworkDevice& input_device,
            const NetworkDevice& output_device, std::size_t ingress_index);

  FrameReceiver& get_receiver() { return receiver_; }

  /// Runs until `is_stopped` is true and every received frame has its verdict.
  FrameCounts forward_frames(const std::atomic<bool>& is_stopped);

 private:
  void submit_frame(Frame& frame);
  /// Counts a verdict other than accept. Returns true for accept.
  bool check_verdict(Verdict verdict);
  void transmit_decided_frames(std::chrono::nanoseconds timeout);
  void wait_for_all_verdicts();
  void reconnect_if_config_changed();

  const BridgeOptions& options_;
  std::size_t ingress_index_;
  FrameReceiver receiver_;
  FrameSender sender_;
  ClientConfig client_config_;
  Client client_;
  /// Since when every result has been a refusal or a timeout.
  std::optional<TimePoint> outage_start_time_;
  PendingFrames pending_frames_;
  std::vector<Frame> output_frames_;
  FrameCounts counts_;
  std::uint64_t cycle_count_ = 0;
};

}  // namespace flowring::bridge
