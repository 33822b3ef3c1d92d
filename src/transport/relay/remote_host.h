#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "transport/relay/envelope_codec.h"
#include "transport/relay/relay_link.h"
#include "transport/udp/delay_window.h"
#include "transport/udp/udp_endpoint.h"

namespace flowring {

/// A relay's link to its counterpart, the relay with the same port on one other host: the envelopes
/// that wait for a datagram or for the link's window, and the search for the counterpart's
/// incarnation. Not thread-safe.
class RemoteHost {
 public:
  /// `context` and its `udp` must outlive the host. The addresses have no port.
  RemoteHost(LinkContext& context, UdpEndpoint& udp, const SocketAddress& local_address,
             const SocketAddress& address);

  /// Returns false if the queue is full.
  bool add_envelope(Channel channel, const Envelope& envelope);
  /// Call for each message from this host. Returns the decoder of its envelopes.
  EnvelopeDecoder& record_message(const InboundMessage& message, Duration inbound_delay);
  /// Closes the link to `sender`, so that both relays restart their encoders.
  void handle_malformed_message(NodeId sender);
  /// Ignores the events of other hosts.
  void handle_peer_event(const PeerEvent& event);

  /// Passes the envelopes to the link if they fill a datagram, or `min_interval` has passed since
  /// the last time. Returns when that is next due.
  TimePoint flush_envelopes(Duration min_interval);

  /// Returns how long data lately waited in this queue and on the link.
  Duration get_queueing_delay() const;
  /// Returns a notice if the state has changed or, if `is_repetition_due`, is not the normal one.
  std::optional<RouteNotice> take_notice(bool is_repetition_due);
  bool has_state_change() const { return has_state_change_; }
  TimePoint get_flush_time() const { return flush_time_; }

 private:
  /// The envelopes of one message.
  struct Batch {
    std::vector<std::byte> bytes;
    TimePoint start_time;
  };

  bool has_envelopes() const { return added_size_ != 0 || is_blocked_; }
  void search_for_relay(Duration min_flush_interval);
  void update_slow_state();
  void query_relays();
  void record_answer();
  void discard_envelopes();
  void send_batches(Duration min_interval);

  /// The size of the envelopes that were added since the last flush.
  std::size_t added_size_ = 0;
  bool is_urgent_ = false;
  /// The link refused a batch.
  bool is_blocked_ = false;
  TimePoint flush_time_{};
  Duration flush_interval_{};
  TimePoint next_search_time_ = TimePoint::max();
  LinkContext& context_;
  UdpEndpoint& udp_;
  NodeId node_id_ = kNoNode;
  DelaySample queueing_delay_;
  DelaySample inbound_delay_;
  std::array<std::deque<Batch>, kChannels.size()> queues_;
  std::array<EnvelopeEncoder, kChannels.size()> encoders_;
  std::array<EnvelopeDecoder, kChannels.size()> decoders_;
  /// The sender of the messages that `decoders_` have read.
  NodeId decoded_node_id_ = kNoNode;
  SocketAddress local_address_;
  SocketAddress socket_address_;
  NodeAddress address_;
  /// When the first query was sent that the counterpart has not answered.
  TimePoint unreachable_time_ = TimePoint::max();
  /// When another relay of the host first answered in that time.
  TimePoint sibling_answer_time_ = TimePoint::max();
  /// The counterpart is slow until then. Each late answer postpones it.
  TimePoint slow_end_time_ = TimePoint::min();
  bool is_counterpart_down_ = false;
  bool is_counterpart_slow_ = false;
  bool has_lost_envelopes_ = false;
  bool has_state_change_ = false;
};

}  // namespace flowring
