#pragma once

#include <gtest/gtest.h>

#include <functional>
#include <random>
#include <string>
#include <thread>
#include <vector>

#include "transport/duty_cycle.h"
#include "transport/link.h"

namespace flowring {

inline constexpr ClusterKey kTestKey{{1, 2, 3}};
inline constexpr Duration kTestTimeout = std::chrono::seconds(60);

inline ByteSpan to_byte_span(std::string_view text) { return std::as_bytes(std::span(text)); }

inline std::string to_text(ByteSpan bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

/// Returns message `index` of a fixed sequence with sizes from 0 to kMaxMessageSize.
inline std::string make_test_message(std::size_t index) {
  std::minstd_rand random(index * 7919 + 1);
  const std::size_t size_limit = index % 8 == 0 ? kMaxMessageSize : 200;
  std::string message(index % 101 == 100 ? kMaxMessageSize : random() % size_limit, 'x');
  for (std::size_t offset = 0; offset < message.size(); offset += 13) {
    message[offset] = static_cast<char>(random());
  }
  return message;
}

inline TransportConfig make_test_config(bool uses_shared_memory) {
  return {.node_id = generate_node_id(),
          .address = {"test-host", "127.0.0.1", 0},
          .cluster_key = kTestKey,
          .uses_shared_memory = uses_shared_memory};
}

/// A real transport with a state machine that records its input.
struct TestNode final : StateMachine {
  explicit TestNode(const TransportConfig& config)
      : id(config.node_id), transport(add_warning_log(config)), duty_cycle(transport, *this) {}

  TransportConfig add_warning_log(TransportConfig config) {
    config.log_warning = [this](const std::string& text) { warnings.push_back(text); };
    return config;
  }

  void handle_messages(std::span<const InboundMessage> batch, TimePoint /*now*/) override {
    for (const InboundMessage& message : batch) {
      EXPECT_EQ(reinterpret_cast<std::uintptr_t>(message.bytes.data()) % 8, 0U);
      (message.channel == Channel::kData ? data_messages : control_messages)
          .push_back(to_text(message.bytes));
    }
  }

  void handle_peer_event(const PeerEvent& event, TimePoint /*now*/) override {
    events.push_back(event);
    data_message_count_at_event = data_messages.size();
  }

  TimePoint process_timeouts(TimePoint /*now*/) override { return TimePoint::max(); }

  void add_peer(const TestNode& peer) { transport.add_peer(peer.id, peer.transport.get_address()); }

  bool send_text(NodeId peer, std::string_view text, Channel channel = Channel::kData) {
    const ByteSpan bytes = to_byte_span(text);
    return transport.send_message(peer, channel,
                                  {bytes.first(text.size() / 3), bytes.subspan(text.size() / 3)});
  }

  std::uint64_t get_counter(const std::string& name) const {
    return transport.get_counters().at(name);
  }
  std::uint64_t get_gauge(const std::string& name) const { return transport.get_gauges().at(name); }

  std::vector<std::string> data_messages;
  std::vector<std::string> control_messages;
  std::vector<std::string> warnings;
  std::vector<PeerEvent> events;
  std::size_t data_message_count_at_event = 0;
  NodeId id;
  Transport transport;
  DutyCycle duty_cycle;
};

/// Runs cycles of `nodes` until `condition` holds. Returns false after kTestTimeout.
inline bool run_until(std::initializer_list<TestNode*> nodes,
                      const std::function<bool()>& condition) {
  const TimePoint deadline = Clock::now() + kTestTimeout;
  while (!condition()) {
    if (Clock::now() > deadline) {
      return false;
    }
    bool has_work = false;
    for (TestNode* node : nodes) {
      has_work |= node->duty_cycle.run_once();
    }
    if (!has_work) {
      std::this_thread::sleep_for(std::chrono::microseconds(50));
    }
  }
  return true;
}

}  // namespace flowring
