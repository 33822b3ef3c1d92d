#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <set>
#include <unordered_map>
#include <vector>

#include "wire/state_machine.h"

namespace flowring::test {

class FakeNetwork;

/// A process on a FakeNetwork.
class FakeNode : public MessageSink {
 public:
  FakeNode(FakeNetwork& network, NodeAddress address);

  NodeId get_node_id() const { return node_id_; }
  const NodeAddress& get_address() const { return address_; }
  bool is_running() const { return !has_crashed_ && !is_paused_; }
  std::uint64_t get_sent_message_count() const { return sent_message_count_; }

  /// With `is_observed`, the other processes of its host get PeerEvent::Kind::kExited.
  void crash_process(bool is_observed);
  void set_paused(bool is_paused);

  void add_peer(NodeId /*peer*/, const NodeAddress& /*address*/) override {}
  void remove_peer(NodeId /*peer*/) override {}
  void discover_peer(const NodeAddress& address) override;
  bool send_message(NodeId peer, Channel channel, std::initializer_list<ByteSpan> parts) override;
  Duration get_queueing_delay(NodeId /*peer*/) const override { return queueing_delay; }

  Duration queueing_delay{};

 protected:
  virtual StateMachine& get_state_machine() = 0;
  /// Runs `action` in this process's first duty cycle after `delay`.
  void post_action(Duration delay, std::function<void()> action);

  FakeNetwork& network_;

 private:
  friend class FakeNetwork;

  void schedule_cycle(TimePoint time);
  void run_cycle();

  NodeAddress address_;
  NodeId node_id_;
  bool has_crashed_ = false;
  bool is_paused_ = false;
  std::deque<std::function<void()>> inbox_;
  TimePoint cycle_time_ = TimePoint::max();
  std::uint64_t sent_message_count_ = 0;
};

/// Simulated time, and reliable links with a fixed latency. A cut link delivers once it heals.
class FakeNetwork {
 public:
  using CutPredicate = std::function<bool(NodeId sender, NodeId receiver)>;
  static constexpr Duration kLatency = std::chrono::microseconds(500);

  TimePoint get_time() const { return now_; }
  FakeNode& get_node(NodeId node) const { return *nodes_.at(node - 1); }
  bool is_cut(NodeId sender, NodeId receiver) const { return is_cut_ && is_cut_(sender, receiver); }
  /// An empty predicate heals all links.
  void set_cut(CutPredicate is_cut);

  void schedule_event(TimePoint time, std::function<void()> event) {
    events_.emplace(time, std::move(event));
  }
  /// Returns false if `condition` is still false after `timeout`.
  bool run_until(const std::function<bool()>& condition, Duration timeout);
  void run_for(Duration duration) {
    run_until([] { return false; }, duration);
  }

 private:
  friend class FakeNode;

  struct Delivery {
    NodeId sender = kNoNode;
    NodeId receiver = kNoNode;
    std::function<void()> action;
  };

  void transmit_delivery(Delivery delivery);

  TimePoint now_{std::chrono::hours(1)};
  std::multimap<TimePoint, std::function<void()>> events_;
  std::vector<FakeNode*> nodes_;
  std::unordered_map<std::uint16_t, FakeNode*> nodes_by_port_;
  CutPredicate is_cut_;
  std::vector<Delivery> blocked_deliveries_;
};

}  // namespace flowring::test
