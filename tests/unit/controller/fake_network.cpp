#include "unit/controller/fake_network.h"

#include <utility>

#include "base/check.h"

namespace flowring::test {

FakeNode::FakeNode(FakeNetwork& network, NodeAddress address)
    : network_(network), address_(std::move(address)), node_id_(network.nodes_.size() + 1) {
  network.nodes_.push_back(this);
  network.nodes_by_port_[address_.port] = this;
  schedule_cycle(network.get_time());
}

void FakeNode::crash_process(bool is_observed) {
  has_crashed_ = true;
  for (FakeNode* node : network_.nodes_) {
    if (is_observed && node->address_.host == address_.host) {
      node->post_action({}, [this, node] {
        node->get_state_machine().handle_peer_event({PeerEvent::Kind::kExited, node_id_, {}},
                                                    network_.get_time());
      });
    }
  }
}

void FakeNode::set_paused(bool is_paused) {
  is_paused_ = is_paused;
  schedule_cycle(network_.get_time());
}

void FakeNode::discover_peer(const NodeAddress& address) {
  const auto found = network_.nodes_by_port_.find(address.port);
  if (found == network_.nodes_by_port_.end()) {
    return;
  }
  const NodeId peer = found->second->node_id_;
  if (found->second->is_running() && !network_.is_cut(node_id_, peer) &&
      !network_.is_cut(peer, node_id_)) {
    post_action(2 * FakeNetwork::kLatency, [this, peer, address] {
      get_state_machine().handle_peer_event({PeerEvent::Kind::kDiscovered, peer, address},
                                            network_.get_time());
    });
  }
}

bool FakeNode::send_message(NodeId peer, Channel channel, std::initializer_list<ByteSpan> parts) {
  std::vector<std::byte> bytes;
  for (const ByteSpan part : parts) {
    bytes.insert(bytes.end(), part.begin(), part.end());
  }
  FLOWRING_CHECK(bytes.size() <= kMaxMessageSize && peer != node_id_);
  ++sent_message_count_;
  network_.transmit_delivery({node_id_, peer, [this, peer, channel, bytes = std::move(bytes)] {
                                const InboundMessage message{node_id_, channel, bytes};
                                network_.get_node(peer).get_state_machine().handle_messages(
                                    {&message, 1}, network_.get_time());
                              }});
  return true;
}

void FakeNode::post_action(Duration delay, std::function<void()> action) {
  network_.schedule_event(network_.get_time() + delay,
                          [this, action = std::move(action)]() mutable {
                            if (!has_crashed_) {
                              inbox_.push_back(std::move(action));
                              schedule_cycle(network_.get_time());
                            }
                          });
}

void FakeNode::schedule_cycle(TimePoint time) {
  if (time < cycle_time_) {
    cycle_time_ = time;
    network_.schedule_event(time, [this, time] {
      if (time == cycle_time_) {
        run_cycle();
      }
    });
  }
}

void FakeNode::run_cycle() {
  cycle_time_ = TimePoint::max();
  if (is_running()) {
    for (const auto& action : std::exchange(inbox_, {})) {
      action();
    }
    const TimePoint now = network_.get_time();
    schedule_cycle(
        std::max(get_state_machine().process_timeouts(now), now + std::chrono::microseconds(10)));
  }
}

void FakeNetwork::set_cut(CutPredicate is_cut) {
  is_cut_ = std::move(is_cut);
  for (Delivery& delivery : std::exchange(blocked_deliveries_, {})) {
    transmit_delivery(std::move(delivery));
  }
}

void FakeNetwork::transmit_delivery(Delivery delivery) {
  if (is_cut(delivery.sender, delivery.receiver)) {
    blocked_deliveries_.push_back(std::move(delivery));
  } else {
    get_node(delivery.receiver).post_action(kLatency, std::move(delivery.action));
  }
}

bool FakeNetwork::run_until(const std::function<bool()>& condition, Duration timeout) {
  const TimePoint deadline = now_ + timeout;
  while (!condition()) {
    if (events_.empty() || events_.begin()->first > deadline) {
      now_ = deadline;
      return false;
    }
    now_ = events_.begin()->first;
    while (!events_.empty() && events_.begin()->first == now_) {
      events_.extract(events_.begin()).mapped()();
    }
  }
  return true;
}

}  // namespace flowring::test
