#pragma once

#include <array>
#include <functional>
#include <list>
#include <set>

#include <boost/unordered/unordered_flat_map.hpp>

#include "traffic/bridge/backend.h"

namespace flowring::bridge {

/// The accepted frames that a full transmit queue has refused, by flow: only one traffic class may
/// be full, so no flow waits for another. Free of I/O; not thread-safe.
///
/// The frames that a failover has held arrive at once, and then their backlog shrinks. A flow whose
/// backlog does not is *congested*: each of its frames gets one attempt, as without a bridge.
///
/// A *partial* datagram has sent only some fragments. Its *distance* counts the fragments that its
/// source has sent since. Linux discards it when that reaches 64, so the others wait before then.
class FlowBacklog {
 public:
  using FlowHash = std::uint64_t;
  /// Transmits or discards the frame and returns true, or returns false if it may and must wait.
  using SendFunction = std::function<bool(FrameBuffer* buffer, bool may_wait)>;

  struct WaitingFrame {
    FrameBuffer* buffer;
    std::size_t memory_size;
    TimePoint time;
    bool is_later_fragment;
    /// Of a fragment's source address, and 0 for any other frame.
    std::uint64_t source_hash;
  };

  static constexpr std::chrono::milliseconds kCheckInterval{100};
  /// A flow is congested if neither its backlog nor the total shrinks in this many checks in a row,
  /// or if a frame has waited for kMaxDelay.
  static constexpr int kMaxStalledCheckCount = 3;
  static constexpr std::chrono::seconds kMaxDelay{5};
  /// A flow stays congested until the queue has refused none of its frames for this long.
  static constexpr std::chrono::seconds kCongestionTimeout{5};

  explicit FlowBacklog(std::size_t max_bytes) : free_bytes_(max_bytes) {}

  bool is_empty() const { return flows_.empty(); }
  /// Returns true if the frame must be added without an attempt: its flow has a backlog, or it is a
  /// fragment whose source has a partial datagram.
  bool must_wait(FlowHash hash, const WaitingFrame& frame) const;

  /// Takes a frame that was refused, or that must wait. Returns false if there is no
  /// room, or if it would be the first of a congested flow.
  bool add_frame(FlowHash hash, const WaitingFrame& frame);
  /// Makes a bounded number of attempts, for one flow after another. Returns true if a frame left.
  bool retry_frames(TimePoint now, const SendFunction& send_frame);

 private:
  static constexpr std::size_t kCongestedFlowCount = 4096;
  /// The default of net.ipv4.ipfrag_max_dist.
  static constexpr std::int64_t kReassemblyDistance = 64;
  /// The difference is slack for the fragments of congested flows, which do not wait.
  static constexpr std::int64_t kMaxDistance = 48;

  struct Flow {
    std::list<WaitingFrame> frames;
    /// At the last check.
    std::size_t previous_count = 0;
    int stalled_check_count = 0;
    bool is_congested = false;
    /// Its class has been full, so a datagram that it starts would become a further partial one.
    bool was_refused = false;
    /// Its entry in Source::positions, while its next frame is a later fragment.
    std::int64_t position = 0;
  };

  struct Source {
    std::int64_t sent_count = 0;
    /// For each partial datagram, `sent_count` minus its distance. Never empty.
    std::multiset<std::int64_t> positions;
  };

  struct CongestedFlow {
    FlowHash hash = 0;
    TimePoint end_time = TimePoint::min();
  };

  static std::size_t get_congestion_index(FlowHash hash) {
    return (hash >> 32U) % kCongestedFlowCount;
  }
  bool is_congested(FlowHash hash, TimePoint now) const;
  /// `distance` is that of the datagram of the flow's next frame, if it is partial.
  void schedule_flow(FlowHash hash, Flow& flow, std::int64_t distance);
  /// Removes the flow from `sources_` for its turn, and returns its distance.
  std::int64_t unschedule_flow(const Flow& flow);
  bool awaits_other_datagram(const Flow& flow, std::int64_t distance) const;
  /// Returns false if the queue refuses the flow's next frame.
  bool retry_frame(Flow& flow, const SendFunction& send_frame);
  /// Returns the number of frames that have left.
  std::size_t retry_flows(Fifo<FlowHash>& order, const SendFunction& send_frame);
  void check_flows(TimePoint now);

  boost::unordered_flat_map<FlowHash, Flow> flows_;
  /// The keys of `flows_`, in the order of their next attempts. Partial datagrams come first.
  Fifo<FlowHash> fragment_order_;
  Fifo<FlowHash> retry_order_;
  /// The flows in `fragment_order_`, by the `source_hash` of their next frame.
  boost::unordered_flat_map<std::uint64_t, Source> sources_;
  /// Direct-mapped.
  std::array<CongestedFlow, kCongestedFlowCount> congested_flows_{};
  std::size_t free_bytes_;
  /// The frames of the flows that were not congested, at the last check.
  std::size_t previous_count_ = 0;
  TimePoint next_check_time_;
};

}  // namespace flowring::bridge
