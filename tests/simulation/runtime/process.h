#pragma once

#include <boost/container/flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>

#include "simulation/runtime/network.h"

namespace flowring::simulation {

/// One incarnation: runs the duty cycles of a StateMachine on a clock with its own offset and rate.
/// The object outlives its crash, so scheduled events and checks may still refer to it.
class Process : public MessageSink {
 public:
  Process(Network& network, std::string name, NodeAddress address);

  bool is_alive() const { return is_alive_; }
  bool is_running() const { return is_alive_ && pause_count_ == 0; }
  /// If `is_observed`, the linked processes of the same host get PeerEvent::Kind::kExited.
  void crash_process(bool is_observed);
  /// Pauses nest. With `is_inside_cycle`, the process stops in its next cycle that has output,
  /// after it has read the clock and before it has transmitted all of that output.
  void pause_process(bool is_inside_cycle = false);
  void resume_process();

  /// Runs `action` with the local time at the start of the next cycle.
  void post_action(std::function<void(TimePoint)> action);
  /// Takes the first element of `source`.
  void receive_delivery(std::list<Delivery>& source);
  void receive_event(const PeerEvent& event);

  void add_peer(NodeId peer, const NodeAddress& peer_address) override;
  void remove_peer(NodeId peer) override;
  void discover_peer(const NodeAddress& peer_address) override;
  bool send_message(NodeId peer, Channel channel, std::initializer_list<ByteSpan> parts) override;

  const NodeId node_id;
  const std::string name;
  const NodeAddress address;
  /// The bytes that it has sent to other hosts.
  std::uint64_t remote_byte_count = 0;

 protected:
  virtual StateMachine& get_state_machine() = 0;
  virtual void finish_cycle() {}

  Environment& environment_;

 private:
  TimePoint read_clock() const;
  void request_cycle();
  void set_timer(TimePoint local_deadline);
  void arm_timer();
  void run_cycle();
  void read_input(TimePoint now);
  std::optional<PeerEvent> take_event();
  bool replaces_link(const Delivery& delivery) const;
  void transmit_output(std::size_t retained_count = 0);

  Network& network_;
  Duration clock_offset_;
  double clock_rate_;
  bool is_alive_ = true;
  int pause_count_ = 0;
  bool is_pause_deferred_ = false;
  bool is_cycle_requested_ = false;
  /// In simulated time: when the state machine must run, and when the earliest timer event fires.
  TimePoint deadline_ = TimePoint::max();
  TimePoint timer_time_ = TimePoint::max();
  boost::unordered_flat_set<NodeId> addressed_peers_;
  boost::container::flat_map<NodeId, Link*> links_;
  std::vector<std::function<void(TimePoint)>> actions_;
  std::list<Delivery> input_;
  std::list<Delivery> output_;
  std::vector<InboundMessage> messages_;
};

}  // namespace flowring::simulation
