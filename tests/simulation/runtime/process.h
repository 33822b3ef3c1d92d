#pragma once

#include <boost/container/flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>

#include "simulation/runtime/cpu_costs.h"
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
  /// Runs one cycle of a paused process, like a poll of an application.
  void run_single_cycle();
  /// Pauses the process for `duration`, in which its host shows it as runnable.
  void stall_process(Duration duration);
  /// Returns whether the process is in a cycle or waits for a CPU.
  bool is_runnable() const {
    return is_alive_ && pause_count_ == stall_count_ && (is_busy_ || stall_count_ > 0);
  }
  /// Returns whether a data message to a live peer is still on its way.
  bool has_undelivered_data() const;
  /// Lengthens the current cycle, for work that CpuCosts does not derive from the messages.
  void charge_cpu_time(Duration duration) { cycle_cost_ += duration; }
  Duration get_cycle_time() const { return (cycle_cost_ + cpu_costs.cycle) * slowdown_factor; }
  Duration get_busy_time() const { return busy_time_; }
  Duration get_stall_time() const { return stall_time_; }

  /// Returns the simulated time in which the local clock advances by `local_duration`.
  Duration to_simulated_duration(Duration local_duration) const {
    return std::chrono::duration_cast<Duration>(local_duration / clock_rate_);
  }

  /// Runs `action` with the local time at the start of the next cycle.
  void post_action(std::function<void(TimePoint)> action);
  /// Takes the first element of `source`.
  void receive_delivery(std::list<Delivery>& source);
  void receive_event(const PeerEvent& event);

  void add_peer(NodeId peer, const NodeAddress& peer_address) override;
  void remove_peer(NodeId peer) override;
  void discover_peer(const NodeAddress& peer_address) override;
  bool send_message(NodeId peer, Channel channel, std::initializer_list<ByteSpan> parts) override;
  Duration get_queueing_delay(NodeId peer) const override;
  bool is_congested(NodeId peer, Duration timeout) const override {
    return get_queueing_delay(peer) > timeout / 4;
  }

  const NodeId node_id;
  const std::string name;
  const NodeAddress address;
  Host& host;
  CpuCosts cpu_costs;
  /// Multiplies the duration of each cycle.
  int slowdown_factor = 1;
  /// A cycle reads no further control message of a peer once it has this many bytes of them.
  std::size_t control_byte_budget = SIZE_MAX;
  /// The bytes that it has sent to other hosts.
  std::uint64_t remote_byte_count = 0;

 protected:
  virtual StateMachine& get_state_machine() = 0;
  virtual void finish_cycle() {}
  TimePoint read_clock() const;

  Environment& environment_;

 private:
  bool queue_message(NodeId peer, Channel channel, std::initializer_list<ByteSpan> parts);
  void request_cycle();
  void set_timer(TimePoint local_deadline);
  void arm_timer();
  void run_cycle();
  void end_cycle();
  void read_input(TimePoint now);
  std::optional<PeerEvent> take_event();
  bool replaces_link(const Delivery& delivery) const;
  void transmit_output(std::size_t retained_count = 0);

  Network& network_;
  Duration clock_offset_;
  double clock_rate_;
  bool is_alive_ = true;
  int pause_count_ = 0;
  int stall_count_ = 0;
  /// A cycle has run, and its output waits until its cost has elapsed.
  bool is_busy_ = false;
  Duration cycle_cost_{};
  Duration busy_time_{};
  Duration stall_time_{};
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
