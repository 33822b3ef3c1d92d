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

/// Returns whether `numbers` is a run of consecutive numbers.
bool is_consecutive(std::span<const std::size_t> numbers) {
  return std::ranges::adjacent_find(numbers, [](std::size_t left, std::size_t right) {
           return right != left + 1;
         }) == numbers.end();
}

/// Sends numbered messages to its peer, and checks that only a reset interrupts those it receives.
struct CountingNode {
  explicit CountingNode(const TransportConfig& config) : node(config) {}

  void exchange_messages(NodeId peer) {
    for (int count = 0; count < 10 && node.send_text(peer, std::to_string(sent_count)); ++count) {
      ++sent_count;
    }
    const std::size_t event_count = node.events.size();
    node.duty_cycle.run_once();
    if (node.events.size() != event_count) {
      EXPECT_EQ(node.events.back().kind, PeerEvent::Kind::kReset);
      numbers.clear();
    }
    for (const std::string& message : std::exchange(node.data_messages, {})) {
      numbers.push_back(std::stoul(message));
    }
  }

  TestNode node;
  std::size_t sent_count = 0;
  /// Received since the last reset.
  std::vector<std::size_t> numbers;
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
      return !is_consecutive(first.numbers) || !is_consecutive(second.numbers) ||
             (!first.numbers.empty() && first.numbers.back() >= second_count &&
              !second.numbers.empty() && second.numbers.back() >= first_count);
    }));
    ASSERT_TRUE(is_consecutive(first.numbers) && is_consecutive(second.numbers));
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

TEST_P(SingleRelayFailureTest, restart_resets_even_an_idle_link_on_both_sides) {
  exchange_messages();
  start_relay(GetParam());
  ASSERT_TRUE(run_with_relays_until({&first.node, &second.node}, [&] {
    return !first.node.events.empty() && !second.node.events.empty();
  }));
  for (CountingNode* end : {&first, &second}) {
    end->numbers.clear();
    end->node.data_messages.erase(
        end->node.data_messages.begin(),
        end->node.data_messages.begin() +
            static_cast<std::ptrdiff_t>(end->node.data_message_count_at_event));
  }
  exchange_messages();
}

TEST_F(RelayTest, loss_of_the_last_message_resets_the_link) {
  TestNode sender(make_config(0));
  TestNode receiver(make_config(1));  // It has no link to its relay before its first cycle.
  sender.add_peer(receiver);
  ASSERT_TRUE(sender.send_text(receiver.id, "lost"));
  ASSERT_TRUE(run_with_relays_until(
      {&sender}, [&] { return get_relay(1)->get_counters().udp_dropped_wrong_receiver != 0; }));
  ASSERT_TRUE(run_with_relays_until({&sender, &receiver}, [&] { return !sender.events.empty(); }));
  EXPECT_EQ(sender.events[0].kind, PeerEvent::Kind::kReset);
  EXPECT_TRUE(receiver.data_messages.empty());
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
