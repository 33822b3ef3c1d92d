#include "unit/transport/test_hosts.h"

namespace flowring {
namespace {

class RelayTest : public testing::Test, protected TestHosts {
 protected:
  explicit RelayTest(std::uint32_t count = 1) : TestHosts(count) {}

  bool run_with_relays_until(std::initializer_list<TestNode*> nodes,
                             const std::function<bool()>& condition) {
    return run_until(nodes, [&] {
      run_relays();
      return condition();
    });
  }
};

/// Sends numbered messages to its peer, and checks that it receives each once, in order and without
/// a reset.
struct CountingNode {
  explicit CountingNode(const TransportConfig& config) : node(config) {}

  void send_messages(NodeId peer) {
    for (int count = 0; count < 10 && node.send_text(peer, std::to_string(sent_count)); ++count) {
      ++sent_count;
    }
  }

  void receive_messages() {
    node.duty_cycle.run_once();
    ASSERT_EQ(node.get_counter("links_reset"), 0U);
    for (const std::string& message : std::exchange(node.data_messages, {})) {
      ASSERT_EQ(std::stoul(message), received_count++);
    }
  }

  void exchange_messages(NodeId peer) {
    send_messages(peer);
    receive_messages();
  }

  TestNode node;
  std::size_t sent_count = 0;
  std::size_t received_count = 0;
};

/// The parameter is the host whose relay fails.
class RelayFailureTest : public RelayTest, public testing::WithParamInterface<std::uint32_t> {
 protected:
  explicit RelayFailureTest(std::uint32_t count = 2) : RelayTest(count) {
    first.node.add_peer(second.node);
    second.node.add_peer(first.node);
  }

  /// Runs until both nodes have received a message that is sent after this call.
  void exchange_messages() {
    const std::size_t first_count = first.sent_count;
    const std::size_t second_count = second.sent_count;
    ASSERT_TRUE(run_with_relays_until({}, [&] {
      first.exchange_messages(second.node.id);
      second.exchange_messages(first.node.id);
      return HasFailure() ||
             (first.received_count > second_count && second.received_count > first_count);
    }));
  }

  /// Runs until both nodes have received all messages, and sends no others.
  void receive_remaining_messages() {
    ASSERT_TRUE(run_with_relays_until({}, [&] {
      first.receive_messages();
      second.receive_messages();
      return HasFailure() || (first.received_count == second.sent_count &&
                              second.received_count == first.sent_count);
    }));
  }

  /// Returns a bit for each relay of `host_index` that carries the next messages.
  std::uint32_t find_used_relays(std::uint32_t host_index) {
    const auto count_envelopes = [&](std::uint32_t index) {
      const std::optional<HostRelay>& relay = get_relay(host_index, index);
      return relay ? relay->get_counters().relay_frames_sent : 0;
    };
    const std::array counts{count_envelopes(0), count_envelopes(1)};
    exchange_messages();
    return (count_envelopes(0) != counts[0] ? 1 : 0) | (count_envelopes(1) != counts[1] ? 2 : 0);
  }

  void wait_until_both_hosts_use(std::uint32_t relay_index) {
    ASSERT_TRUE(run_with_relays_until({}, [&] {
      return HasFailure() ||
             (find_used_relays(0) == 1U << relay_index && find_used_relays(1) == 1U << relay_index);
    }));
  }

  std::uint32_t find_preferred_relay() {
    const std::uint32_t used_relays = find_used_relays(0);
    EXPECT_TRUE(used_relays == 1 || used_relays == 2) << used_relays;
    return used_relays / 2;
  }

  /// Runs `duration_ms` steps of 1 ms of `simulated_time`, in each of which both nodes send a
  /// message. Returns the longest time that one was on its way, in milliseconds.
  std::size_t measure_max_delay_ms(int duration_ms) {
    std::size_t max_delay_ms = 0;
    for (; duration_ms > 0; --duration_ms) {
      simulated_time += std::chrono::milliseconds(1);
      for (const auto& [end, peer] : {std::pair(&first, &second), std::pair(&second, &first)}) {
        end->received_count += end->node.transport.receive_input(simulated_time).messages.size();
        max_delay_ms = std::max(max_delay_ms, peer->sent_count - end->received_count);
        end->sent_count += end->node.send_text(peer->node.id, "text") ? 1 : 0;
        end->node.transport.transmit_output(simulated_time);
      }
      for (std::optional<HostRelay>& relay : relays) {
        if (relay && &relay != paused_relay) {
          relay->run_once(simulated_time);
        }
      }
      std::this_thread::sleep_for(
          std::chrono::microseconds(100));  // Loopback can defer a datagram.
    }
    return max_delay_ms;
  }

  TimePoint simulated_time;
  CountingNode first{make_config(0)};
  CountingNode second{make_config(1)};
};

INSTANTIATE_TEST_SUITE_P(Hosts, RelayFailureTest, testing::Values(0, 1));

TEST_P(RelayFailureTest, other_relay_takes_over_from_an_exited_one_until_it_returns) {
  const std::uint32_t preferred_index = find_preferred_relay();
  get_relay(GetParam(), preferred_index).reset();
  wait_until_both_hosts_use(1 - preferred_index);
  start_relay(GetParam(), preferred_index);
  wait_until_both_hosts_use(preferred_index);
}

TEST_P(RelayFailureTest, other_relay_takes_over_from_a_paused_one_until_it_resumes) {
  const std::uint32_t preferred_index = find_preferred_relay();
  paused_relay = &get_relay(GetParam(), preferred_index);
  wait_until_both_hosts_use(1 - preferred_index);
  paused_relay = nullptr;
  wait_until_both_hosts_use(preferred_index);
}

TEST_P(RelayFailureTest, restarts_at_random_times_lose_no_message_and_reset_no_link) {
  std::mt19937 random(GetParam());
  for (int step = 0; step < 20000 && !HasFailure(); ++step) {
    if (const auto action = random() % 400; action < relays.size()) {
      start_relay(action % 2, action / 2);
    } else if (action < 40) {
      first.exchange_messages(second.node.id);
    } else if (action < 80) {
      second.exchange_messages(first.node.id);
      std::this_thread::sleep_for(std::chrono::microseconds(200));
    } else {
      relays[action % relays.size()]->run_once(Clock::now());
    }
  }
  receive_remaining_messages();
}

TEST_P(RelayFailureTest, takeover_from_an_exited_relay_waits_for_no_timer_of_the_nodes) {
  const std::uint32_t preferred_index = find_preferred_relay();
  receive_remaining_messages();
  first.exchange_messages(second.node.id);
  second.exchange_messages(first.node.id);
  get_relay(GetParam(), preferred_index).reset();
  std::size_t missing_count =
      first.sent_count + second.sent_count - first.received_count - second.received_count;
  const TimePoint now = Clock::now() + std::chrono::milliseconds(1);  // A socket poll is due.
  EXPECT_TRUE(run_with_relays_until({}, [&] {
    for (Transport* transport : {&first.node.transport, &second.node.transport}) {
      missing_count -= transport->receive_input(now).messages.size();
      transport->transmit_output(now);
      EXPECT_EQ(transport->get_counters().at("links_reset"), 0U);
    }
    return missing_count == 0 || HasFailure();
  }));
}

TEST_P(RelayFailureTest, relay_that_has_just_returned_takes_over_at_once) {
  const std::uint32_t preferred_index = find_preferred_relay();
  receive_remaining_messages();
  simulated_time = Clock::now();
  get_relay(GetParam(), 1 - preferred_index).reset();
  measure_max_delay_ms(20);
  start_relay(GetParam(), 1 - preferred_index);
  measure_max_delay_ms(10);
  get_relay(GetParam(), preferred_index).reset();
  EXPECT_LT(measure_max_delay_ms(200), 35U);
}

TEST_P(RelayFailureTest, starved_relay_loses_its_links_until_it_recovers) {
  const std::uint32_t preferred_index = find_preferred_relay();
  const std::optional<HostRelay>& relay = get_relay(GetParam(), preferred_index);
  receive_remaining_messages();
  simulated_time = Clock::now();
  for (int stall_index = 0; stall_index < 30; ++stall_index) {
    paused_relay = &relay;
    ASSERT_LT(measure_max_delay_ms(60 + stall_index), stall_index < 3 ? 100U : 35U) << stall_index;
    paused_relay = nullptr;
    measure_max_delay_ms(1);
  }
  const std::uint64_t envelope_count = relay->get_counters().relay_frames_sent;
  EXPECT_LT(measure_max_delay_ms(1500), 35U);
  EXPECT_GT(relay->get_counters().relay_frames_sent, envelope_count + 100);
}

TEST_P(RelayFailureTest, stall_of_a_whole_host_resets_no_link) {
  using namespace std::chrono_literals;
  exchange_messages();
  CountingNode& running = GetParam() == 0 ? second : first;
  for (const TimePoint deadline = Clock::now() + 200ms; Clock::now() < deadline;) {
    running.exchange_messages((GetParam() == 0 ? first : second).node.id);
    get_relay(1 - GetParam(), 0)->run_once(Clock::now());
    get_relay(1 - GetParam(), 1)->run_once(Clock::now());
    std::this_thread::sleep_for(1ms);
  }
  exchange_messages();
  EXPECT_TRUE(first.node.events.empty() && second.node.events.empty());
}

class SingleRelayFailureTest : public RelayFailureTest {
 protected:
  SingleRelayFailureTest() : RelayFailureTest(1) {}
};

INSTANTIATE_TEST_SUITE_P(Hosts, SingleRelayFailureTest, testing::Values(0, 1));

TEST_P(SingleRelayFailureTest, restart_loses_no_message_and_resets_no_link) {
  exchange_messages();
  first.exchange_messages(second.node.id);
  second.exchange_messages(first.node.id);
  start_relay(GetParam());
  receive_remaining_messages();
  exchange_messages();
}

TEST_P(SingleRelayFailureTest, restart_does_not_hide_the_removal_of_an_idle_link) {
  exchange_messages();
  receive_remaining_messages();
  first.exchange_messages(second.node.id);  // Acknowledges all messages of `second`.
  receive_remaining_messages();
  first.node.transport.remove_peer(second.node.id);
  start_relay(GetParam());
  ASSERT_TRUE(run_with_relays_until({&first.node, &second.node},
                                    [&] { return !second.node.events.empty(); }));
  EXPECT_EQ(second.node.events[0].kind, PeerEvent::Kind::kReset);
}

TEST_F(RelayTest, lost_last_message_is_retransmitted) {
  TestNode sender(make_config(0));
  TestNode receiver(make_config(1));  // It has no link to its relay before its first cycle.
  sender.add_peer(receiver);
  ASSERT_TRUE(sender.send_text(receiver.id, "lost"));
  ASSERT_TRUE(run_with_relays_until(
      {&sender}, [&] { return get_relay(1)->get_counters().udp_dropped_wrong_receiver != 0; }));
  ASSERT_TRUE(run_with_relays_until({&sender, &receiver}, [&] {
    return !sender.events.empty() || !receiver.data_messages.empty();
  }));
  EXPECT_TRUE(sender.events.empty());
  EXPECT_EQ(receiver.data_messages, std::vector<std::string>{"lost"});
}

TEST_F(RelayTest, exit_is_reported_although_a_relay_lost_the_last_message) {
  std::optional<TestNode> sender(make_config(0));
  TestNode receiver(make_config(1));
  receiver.add_peer(*sender);
  sender->add_peer(receiver);
  sender->duty_cycle.run_once();
  ASSERT_TRUE(receiver.send_text(sender->id, "request"));
  ASSERT_TRUE(
      run_with_relays_until({&*sender, &receiver}, [&] { return !sender->data_messages.empty(); }));
  ASSERT_TRUE(sender->send_text(receiver.id, "lost"));
  get_relay(0).reset();
  sender.reset();
  ASSERT_TRUE(run_with_relays_until({&receiver}, [&] { return !receiver.events.empty(); }));
  EXPECT_EQ(receiver.events[0].kind, PeerEvent::Kind::kExited);
}

TEST_F(RelayTest, client_that_cannot_attach_to_a_relay_uses_a_direct_link) {
  for (const bool has_relay : {true, false}) {
    if (!has_relay) {
      get_relay(0).reset();
    }
    TransportConfig config = make_config(0);
    config.waits_for_relays = false;
    TestNode client(config);
    TestNode card(make_config(1));
    client.add_peer(card);
    card.add_peer(client);
    ASSERT_TRUE(client.send_text(card.id, "request"));
    ASSERT_EQ(client.get_gauge("udp_links"), has_relay ? 0U : 1U);
    ASSERT_TRUE(
        run_with_relays_until({&client, &card}, [&] { return !card.data_messages.empty(); }));
    ASSERT_TRUE(card.send_text(client.id, "reply"));
    EXPECT_TRUE(
        run_with_relays_until({&client, &card}, [&] { return !client.data_messages.empty(); }));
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
  EXPECT_TRUE(run_with_relays_until({&sender, &receiver}, [&] {
    sender.send_text(receiver.id, "text");
    return !receiver.data_messages.empty();
  }));
}

TEST_F(RelayTest, counts_truncated_envelopes_and_unknown_receivers) {
  TestNode sender(make_test_config(false));
  sender.transport.discover_peer({"", "127.0.0.2", relay_port});
  ASSERT_TRUE(run_with_relays_until({&sender}, [&] { return !sender.events.empty(); }));
  const RelayMessageHeader source{
      SocketAddress::parse_address(sender.transport.get_address()).value()};
  std::vector<std::byte> bytes;
  EnvelopeEncoder().append_envelope(
      {{.sender = 1, .receiver = 2, .message_size = 8}, to_byte_span("12345678")}, bytes);
  const std::string message = to_text(to_bytes(source)) + to_text(bytes);
  // The first byte is part of the address family.
  for (const std::string& text :
       {message, message.substr(0, sizeof source - 1), "\xFF" + message.substr(1),
        message.substr(0, message.size() - 1)}) {
    ASSERT_TRUE(sender.send_text(sender.events[0].peer, text));
  }
  EXPECT_TRUE(run_with_relays_until({&sender}, [&] {
    const TransportCounters& counters = relays[0]->get_counters();
    return counters.udp_dropped_malformed == 3 && counters.udp_dropped_wrong_receiver == 1 &&
           sender.events.back().kind == PeerEvent::Kind::kReset;
  }));
}

}  // namespace
}  // namespace flowring
