#include <gmock/gmock.h>

#include "unit/transport/test_hosts.h"

namespace flowring {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

enum LinkKind { kSharedMemory, kUdp, kRelayed };

/// The behaviour that all kinds of link share.
class LinkTest : public testing::TestWithParam<LinkKind> {
 protected:
  LinkTest() {
    first.add_peer(second);
    if (GetParam() == kRelayed) {
      second.transport.transmit_output(Clock::now());  // Attaches it to its relay.
      relay_thread = std::jthread([this](const std::stop_token& token) {
        for (; !token.stop_requested(); std::this_thread::sleep_for(50us)) {
          hosts.run_relays();
        }
      });
    }
  }

  TransportConfig make_config(int host_index) const {
    return GetParam() == kRelayed ? hosts.make_config(host_index)
                                  : make_test_config(GetParam() == kSharedMemory);
  }

  bool run_both_until(const std::function<bool()>& condition) {
    return run_until({&first, &second}, condition);
  }

  void exchange_messages() {
    ASSERT_TRUE(first.send_text(second.id, "request"));
    ASSERT_TRUE(run_both_until([&] { return !second.data_messages.empty(); }));
    ASSERT_TRUE(second.send_text(first.id, "reply"));
    ASSERT_TRUE(run_both_until([&] { return !first.data_messages.empty(); }));
  }

  TestHosts hosts;
  TestNode first{make_config(0)};
  TestNode second{make_config(1)};
  std::jthread relay_thread;
};

constexpr std::array kLinkKindNames{"shared_memory", "udp", "relayed"};
INSTANTIATE_TEST_SUITE_P(Transport, LinkTest, testing::Values(kSharedMemory, kUdp, kRelayed),
                         [](const auto& test) { return kLinkKindNames.at(test.param); });

TEST_P(LinkTest, receiver_replies_without_an_address) {
  EXPECT_FALSE(second.send_text(first.id, "unknown peer"));
  exchange_messages();
  EXPECT_THAT(second.data_messages, ElementsAre("request"));
  EXPECT_THAT(first.data_messages, ElementsAre("reply"));
  EXPECT_EQ(first.get_gauge("shared_memory_links"), GetParam() == kUdp ? 0 : 1);
  EXPECT_EQ(first.get_gauge("udp_links"), GetParam() == kUdp ? 1 : 0);
  EXPECT_EQ(first.get_gauge("relayed_links"), GetParam() == kRelayed ? 1 : 0);
  EXPECT_EQ(first.transport.get_round_trip_time(second.id).has_value(), GetParam() == kUdp);
}

TEST_P(LinkTest, simultaneous_open_keeps_order_on_both_channels) {
  second.add_peer(first);
  std::vector<std::string> expected;
  for (std::size_t index = 0; index < 3000; ++index) {
    expected.push_back(make_test_message(index));
  }
  std::map<std::pair<NodeId, Channel>, std::size_t> sent_counts;
  const auto advance_transfer = [&](TestNode& sender, const TestNode& receiver) {
    for (const Channel channel : kChannels) {
      std::size_t& count = sent_counts[{sender.id, channel}];
      while (count < expected.size() && sender.send_text(receiver.id, expected[count], channel)) {
        ++count;
      }
    }
    return receiver.data_messages.size() + receiver.control_messages.size();
  };
  ASSERT_TRUE(run_both_until([&] {
    return advance_transfer(first, second) + advance_transfer(second, first) == 4 * expected.size();
  }));
  for (const TestNode* node : {&first, &second}) {
    EXPECT_TRUE(node->data_messages == expected);
    EXPECT_TRUE(node->control_messages == expected);
    EXPECT_TRUE(node->events.empty());
    EXPECT_THAT(node->warnings, ElementsAre());
  }
}

TEST_P(LinkTest, control_message_overtakes_a_full_data_channel) {
  relay_thread = {};  // It would deliver data before the control message is sent.
  std::size_t sent_count = 0;
  while (first.send_text(second.id, std::string(1000, 'd'))) {
    ASSERT_LT(++sent_count, 2000U);
  }
  EXPECT_GT(sent_count, 400U);
  ASSERT_TRUE(first.send_text(second.id, "lease", Channel::kControl));
  ASSERT_TRUE(run_both_until([&] {
    if (GetParam() == kRelayed) {
      hosts.run_relays();
      std::this_thread::sleep_for(1ms);  // Each cycle then polls the control channels.
    }
    return !second.control_messages.empty();
  }));
  EXPECT_LE(second.data_messages.size(), kChannelByteBudget / 1000 + 1);
  EXPECT_TRUE(run_both_until([&] {
    hosts.run_relays();
    return second.data_messages.size() == sent_count;
  }));
}

TEST_P(LinkTest, removal_resets_the_peer_and_sending_reopens) {
  exchange_messages();
  first.transport.remove_peer(second.id);
  EXPECT_FALSE(first.send_text(second.id, "unknown peer"));
  ASSERT_TRUE(run_both_until([&] { return !second.events.empty(); }));
  EXPECT_EQ(second.events[0].kind, PeerEvent::Kind::kReset);
  EXPECT_EQ(second.events[0].peer, first.id);

  ASSERT_TRUE(second.send_text(first.id, "reopened"));
  ASSERT_TRUE(run_both_until([&] { return first.data_messages.size() == 2; }));
  EXPECT_EQ(first.data_messages[1], "reopened");
  EXPECT_TRUE(first.events.empty());
}

TEST_P(LinkTest, reset_precedes_the_messages_of_the_next_link) {
  exchange_messages();
  first.transport.remove_peer(second.id);
  first.add_peer(second);
  ASSERT_TRUE(first.send_text(second.id, "next link"));
  ASSERT_TRUE(run_both_until([&] { return second.data_messages.size() == 2; }));
  ASSERT_EQ(second.events.size(), 1U);
  EXPECT_EQ(second.data_message_count_at_event, 1U);
}

TEST_P(LinkTest, random_removals_never_duplicate_or_reorder) {
  std::mt19937 random(1);
  const std::array nodes{&first, &second};
  second.add_peer(first);
  for (int step = 100000; step < 105000; ++step) {
    const std::size_t index = random() % 2;
    TestNode& node = *nodes[index];
    const TestNode& peer = *nodes[1 - index];
    if (const auto action = random() % 40; action == 0) {
      node.transport.remove_peer(peer.id);
      node.add_peer(peer);
    } else if (action < 20) {
      node.send_text(peer.id, std::to_string(step));
    } else {
      node.duty_cycle.run_once();
      hosts.run_relays();
    }
  }
  ASSERT_TRUE(run_both_until([&] {
    first.send_text(second.id, "converged", Channel::kControl);
    second.send_text(first.id, "converged", Channel::kControl);
    return !first.control_messages.empty() && !second.control_messages.empty();
  }));
  for (const TestNode* node : nodes) {
    const auto& messages = node->data_messages;
    EXPECT_FALSE(messages.empty());
    EXPECT_EQ(std::adjacent_find(messages.begin(), messages.end(), std::greater_equal()),
              messages.end());
    for (const PeerEvent& event : node->events) {
      EXPECT_EQ(event.kind, PeerEvent::Kind::kReset);
    }
  }
}

TEST_P(LinkTest, destruction_is_an_exit) {
  auto third = std::make_unique<TestNode>(make_config(1));
  const NodeId third_id = third->id;
  third->add_peer(first);
  ASSERT_TRUE(third->send_text(first.id, "request"));
  ASSERT_TRUE(run_until({&first, third.get()}, [&] { return !first.data_messages.empty(); }));
  third.reset();
  ASSERT_TRUE(run_both_until([&] { return !first.events.empty(); }));
  EXPECT_EQ(first.events[0].kind, PeerEvent::Kind::kExited);
  EXPECT_EQ(first.events[0].peer, third_id);
  EXPECT_FALSE(first.send_text(third_id, "reply"));
}

TEST_P(LinkTest, unread_messages_precede_their_senders_exit) {
  constexpr std::size_t kMessageCount = 1500;  // More than one cycle reads.
  auto third = std::make_unique<TestNode>(make_config(1));
  third->add_peer(first);
  third->duty_cycle.run_once();
  first.add_peer(*third);
  ASSERT_TRUE(first.send_text(third->id, "request"));
  first.transport.discover_peer(third->transport.get_address());  // Adds another kind of event.
  first.duty_cycle.run_once();
  ASSERT_TRUE(run_until({third.get()}, [&] {
    return !third->data_messages.empty() && third->get_counter("udp_datagrams_sent") != 0;
  }));
  for (std::size_t count = 0; count < kMessageCount; ++count) {
    ASSERT_TRUE(third->send_text(first.id, "reply"));
  }
  ASSERT_TRUE(third->send_text(first.id, "last", Channel::kControl));
  third->duty_cycle.run_once();
  third.reset();
  ASSERT_TRUE(run_until({&first}, [&] {
    return std::ranges::count(first.events, PeerEvent::Kind::kExited, &PeerEvent::kind) != 0;
  }));
  EXPECT_EQ(first.data_message_count_at_event, kMessageCount);
  EXPECT_THAT(first.control_messages, ElementsAre("last"));
}

TEST_P(LinkTest, discovery_adds_the_peer) {
  second.transport.discover_peer(first.transport.get_address());
  ASSERT_TRUE(run_both_until([&] { return !second.events.empty(); }));
  EXPECT_EQ(second.events[0].kind, PeerEvent::Kind::kDiscovered);
  EXPECT_EQ(second.events[0].peer, first.id);
  EXPECT_EQ(second.events[0].address, first.transport.get_address());
  EXPECT_TRUE(second.send_text(first.id, "request"));
}

TEST_P(LinkTest, no_wakeup_is_lost_between_sleeping_threads) {
  constexpr std::size_t kRoundCount = 1000;
  second.add_peer(first);
  const TimePoint deadline = Clock::now() + kTestTimeout;
  const auto run_rounds = [&](TestNode& node, NodeId peer) {
    for (std::size_t round = 1; round <= kRoundCount; ++round) {
      node.send_text(peer, "ping", Channel::kControl);  // Control traffic never starts polling.
      node.duty_cycle.run_once();
      while (node.control_messages.size() < round && Clock::now() < deadline) {
        node.duty_cycle.run_or_wait_until(deadline);
      }
    }
  };
  std::thread thread([&] { run_rounds(second, first.id); });
  run_rounds(first, second.id);
  thread.join();
  EXPECT_LT(Clock::now(), deadline);
  EXPECT_EQ(first.control_messages.size(), kRoundCount);
}

TEST_P(LinkTest, another_thread_stops_a_sleeping_cycle) {
  std::atomic<bool> is_stopped = false;
  std::thread thread([&] { first.duty_cycle.run_until_stopped(is_stopped); });
  std::this_thread::sleep_for(20ms);
  is_stopped = true;
  first.transport.interrupt_wait();
  thread.join();
  EXPECT_LE(first.get_counter("sleeps"), GetParam() == kRelayed ? 2U : 1U);  // The relay's hello.
  EXPECT_EQ(first.duty_cycle.get_busy_time(), Duration{});
}

TEST(TransportTest, uses_udp_unless_both_nodes_can_share_memory) {
  TransportConfig other_host_config = make_test_config(true);
  other_host_config.address.host = "other-host";
  for (const TransportConfig& config : {other_host_config, make_test_config(false)}) {
    TestNode sender(make_test_config(true));
    TestNode receiver(config);
    sender.add_peer(receiver);
    ASSERT_TRUE(sender.send_text(receiver.id, "request"));
    ASSERT_TRUE(run_until({&sender, &receiver}, [&] { return !receiver.data_messages.empty(); }));
    EXPECT_EQ(sender.get_gauge("udp_links"), 1U);
  }
}

TEST(TransportDeathTest, warning_survives_a_full_disk) {
  const auto log_to_full_disk = [] {
    ::dup2(::open("/dev/full", O_WRONLY), STDERR_FILENO);
    LinkContext{make_test_config(false)}.log_warning(LinkContext::Warning::kSend, "text");
    ::_exit(0);
  };
  EXPECT_EXIT(log_to_full_disk(), testing::ExitedWithCode(0), "");
}

TEST(TransportTest, invalid_config_names_the_parameter) {
  const TestNode node(make_test_config(true));
  TransportConfig config = make_test_config(true);
  const auto create_transport = [&] { const Transport transport(config); };
  config.address = node.transport.get_address();
  EXPECT_THAT(create_transport, ThrowsMessage<std::system_error>(HasSubstr(
                                    "127.0.0.1 port " + std::to_string(config.address.port) +
                                    ": Address already in use")));
  config.mtu = 500;
  EXPECT_THAT(create_transport, ThrowsMessage<std::invalid_argument>(HasSubstr("mtu=500")));
  config.address.ip_address = "localhost";
  EXPECT_THAT(create_transport, ThrowsMessage<std::invalid_argument>(HasSubstr("\"localhost\"")));
}

}  // namespace
}  // namespace flowring
