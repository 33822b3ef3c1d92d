#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>

#include "base/clock.h"
#include "cluster/cluster_state.h"
#include "cluster/control.pb.h"
#include "wire/message.h"

namespace flowring {

/// Carries control messages of any size as MessageType::kControl segments. Messages arrive in
/// order, but a peer that stops reading loses whole ones, so every sender must be able to repeat.
class ControlChannel {
 public:
  /// `sink` and `state` must outlive the channel.
  ControlChannel(MessageSink& sink, const ClusterState& state, bool is_embedded_card = false)
      : sink_(sink), state_(state), is_embedded_card_(is_embedded_card) {}

  /// Adds the cluster id and the ring version to `message`, and sends it to each of `peers`.
  void send_message(std::span<const NodeId> peers, proto::ControlMessage& message);
  void send_message(NodeId peer, proto::ControlMessage& message) {
    send_message({&peer, 1}, message);
  }

  using ForeignHandler = std::function<void(const proto::ControlMessage&)>;
  /// Returns the message that `segment` completes, unless it is malformed or of another cluster.
  /// The latter goes to `handle_foreign_message`, if that is given.
  std::optional<proto::ControlMessage> receive_segment(
      const InboundMessage& segment, const ForeignHandler& handle_foreign_message = {});

  /// Returns whether output for `peer` is queued because its link is full.
  bool is_blocked(NodeId peer) const { return output_queues_.contains(peer); }
  Duration get_queueing_delay(NodeId peer) const { return sink_.get_queueing_delay(peer); }
  /// Discards the partial input and the queued output of `peer`.
  void forget_peer(NodeId peer);

  /// Retries blocked output. Returns the time of the next retry.
  TimePoint process_timeouts(TimePoint now);

  std::uint64_t get_malformed_count() const { return malformed_count_; }
  std::uint64_t get_foreign_count() const { return foreign_count_; }
  std::uint64_t get_discarded_count() const { return discarded_count_; }

 private:
  struct OutputQueue {
    std::deque<std::shared_ptr<const std::string>> messages;
    std::size_t byte_count = 0;
    /// The bytes of the first message that have been sent.
    std::size_t offset = 0;
    std::optional<TimePoint> progress_time;
  };

  /// Sends `bytes` from `offset` until the link is full. Returns the new offset.
  std::size_t send_segments(NodeId peer, const std::string& bytes, std::size_t offset);
  void flush_queue(NodeId peer, OutputQueue& queue, TimePoint now);
  std::optional<proto::ControlMessage> parse_message(std::string_view bytes,
                                                     const ForeignHandler& handle_foreign_message);

  MessageSink& sink_;
  const ClusterState& state_;
  bool is_embedded_card_;
  std::map<NodeId, OutputQueue> output_queues_;
  std::map<NodeId, std::string> partial_inputs_;
  std::uint64_t malformed_count_ = 0;
  std::uint64_t foreign_count_ = 0;
  std::uint64_t discarded_count_ = 0;
};

}  // namespace flowring
