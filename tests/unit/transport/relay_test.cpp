#include "unit/transport/test_hosts.h"

namespace flowring {
namespace {

class RelayTest : public testing::Test, protected TestHosts {
 protected:
  bool run_with_relays_until(std::initializer_list<TestNode*> nodes,
                             const std::function<bool()>& condition) {
    return run_until(nodes, [&] {
      run_relays();
      return condition();
    });
  }
};

TEST_F(RelayTest, delivers_in_order_across_restarts_of_both_relays) {
  TestNode sender(make_config(0));
  TestNode receiver(make_config(1));
  sender.add_peer(receiver);
  std::size_t sent_count = 0;
  for (std::size_t step = 1; step <= 4; ++step) {
    ASSERT_TRUE(run_with_relays_until({&sender, &receiver}, [&] {
      while (sender.send_text(receiver.id, make_test_message(sent_count))) {
        ++sent_count;
      }
      return receiver.data_messages.size() >= step * 1000;
    }));
    start_relay(step % 2 == 0 ? 0 : 1);
  }
  for (std::size_t index = 0; index < receiver.data_messages.size(); ++index) {
    ASSERT_TRUE(receiver.data_messages[index] == make_test_message(index)) << index;
  }
  for (const TestNode* node : {&sender, &receiver}) {
    EXPECT_EQ(node->get_counter("udp_datagrams_sent"), 0U);
    EXPECT_TRUE(node->events.empty());
  }
}

TEST_F(RelayTest, messages_for_different_nodes_share_a_datagram) {
  TestNode sender(make_config(0));
  TestNode first(make_config(1));
  TestNode second(make_config(1));
  for (TestNode* receiver : {&first, &second}) {
    receiver->duty_cycle.run_once();
    sender.add_peer(*receiver);
    for (int count = 0; count < 100; ++count) {
      ASSERT_TRUE(sender.send_text(receiver->id, "text"));
    }
  }
  ASSERT_TRUE(run_with_relays_until({&sender, &first, &second}, [&] {
    return !first.data_messages.empty() && !second.data_messages.empty();
  }));
  const TransportCounters& counters = relays[0]->get_counters();
  EXPECT_LT(counters.udp_datagrams_sent, counters.relay_frames_sent / 10);
}

TEST_F(RelayTest, single_messages_for_many_nodes_share_a_datagram) {
  TestNode sender(make_config(0));
  std::deque<TestNode> receivers;
  while (receivers.size() < 20) {
    TestNode& receiver = receivers.emplace_back(make_config(1));
    receiver.duty_cycle.run_once();
    sender.add_peer(receiver);
    ASSERT_TRUE(sender.send_text(receiver.id, "text"));
  }
  ASSERT_TRUE(run_with_relays_until({&sender, &receivers.back()},
                                    [&] { return !receivers.back().data_messages.empty(); }));
  const TransportCounters& counters = relays[0]->get_counters();
  EXPECT_LT(counters.udp_datagrams_sent, counters.relay_frames_sent);
}

TEST_F(RelayTest, a_node_that_reads_nothing_delays_no_other) {
  TestNode sender(make_config(0));
  TestNode paused(make_config(1));
  TestNode running(make_config(1));
  paused.duty_cycle.run_once();
  sender.add_peer(paused);
  sender.add_peer(running);
  const std::string message(kMaxMessageSize, 'x');
  std::size_t unread_count = 0;
  ASSERT_TRUE(run_with_relays_until({&sender, &running}, [&] {
    unread_count += sender.send_text(paused.id, message) ? 1 : 0;
    sender.send_text(running.id, message);
    return running.data_messages.size() >= 500;
  }));
  EXPECT_EQ(unread_count, kStreamWindowSize / kMaxMessageSize);
  EXPECT_TRUE(run_with_relays_until({&sender, &paused},
                                    [&] { return paused.data_messages.size() == unread_count; }));
}

TEST_F(RelayTest, silent_peer_is_congested_while_the_backlog_to_its_host_moves) {
  using namespace std::chrono_literals;
  constexpr Duration kTimeout = 60ms;
  TestNode sender(make_config(0));
  TestNode running(make_config(1));
  const TestNode silent(make_config(1));
  running.add_peer(sender);
  ASSERT_TRUE(running.send_text(sender.id, "text"));
  ASSERT_TRUE(
      run_with_relays_until({&sender, &running}, [&] { return !sender.data_messages.empty(); }));
  sender.add_peer(silent);
  ASSERT_TRUE(sender.send_text(silent.id, "text"));

  TimePoint now = Clock::now();  // Simulated from here on.
  const auto is_congested_after = [&](int step_count, Duration step_duration, bool is_cut) {
    for (; step_count > 0; --step_count) {
      sender.send_text(silent.id, "text");
      sender.transport.transmit_output(now);
      if (!is_cut) {
        relays[1]->run_once(now);
      }
      now += step_duration;
      relays[0]->run_once(now);
      sender.transport.receive_input(now);
    }
    return sender.transport.is_congested(silent.id, kTimeout);
  };
  EXPECT_FALSE(is_congested_after(1500, 1ms, false));
  EXPECT_TRUE(is_congested_after(10, 50ms, false));
  EXPECT_FALSE(is_congested_after(5, 50ms, true));
}

TEST_F(RelayTest, finds_a_relay_whose_predecessor_announced_no_exit) {
  // A plain node takes the relay's port. It has no link when it exits, so it tells nobody.
  relays[1].reset();
  TransportConfig config = make_config(1);
  config.address.port = std::exchange(config.relay_port, 0);
  std::optional<TestNode> predecessor(config);
  TestNode sender(make_config(0));
  TestNode receiver(make_config(1));
  sender.add_peer(receiver);
  ASSERT_TRUE(sender.send_text(receiver.id, "text"));
  ASSERT_TRUE(run_with_relays_until({&sender, &*predecessor}, [&] {
    return predecessor->get_counter("udp_datagrams_sent") != 0;
  }));
  predecessor.reset();
  start_relay(1);
  EXPECT_TRUE(
      run_with_relays_until({&sender, &receiver}, [&] { return !receiver.data_messages.empty(); }));
}

TEST_F(RelayTest, counts_truncated_envelopes_and_unknown_receivers) {
  TestNode sender(make_test_config(false));
  sender.transport.discover_peer({"", "127.0.0.2", relay_port});
  ASSERT_TRUE(run_with_relays_until({&sender}, [&] { return !sender.events.empty(); }));
  const RelayMessageHeader source{
      SocketAddress::parse_address(sender.transport.get_address()).value()};
  const std::string message =
      to_text(to_bytes(source)) +
      to_text(to_bytes(EnvelopeHeader{.sender = 1, .receiver = 2, .message_size = 8})) + "12345678";
  for (const std::size_t size : {sizeof source - 1, message.size() - 1, message.size()}) {
    ASSERT_TRUE(sender.send_text(sender.events[0].peer, message.substr(0, size)));
  }
  ASSERT_TRUE(
      sender.send_text(sender.events[0].peer, "\xFF" + message.substr(1)));  // The address family.
  EXPECT_TRUE(run_with_relays_until({&sender}, [&] {
    const TransportCounters& counters = relays[0]->get_counters();
    return counters.udp_dropped_malformed == 3 && counters.udp_dropped_wrong_receiver == 1;
  }));
}

}  // namespace
}  // namespace flowring
