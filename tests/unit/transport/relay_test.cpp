#include "transport/relay/host_relay.h"
#include "unit/transport/test_node.h"

namespace flowring {
namespace {

/// Two hosts with loopback addresses, each with a relay.
class RelayTest : public testing::Test {
 protected:
  RelayTest() {
    start_relay(0);
    start_relay(1);
  }

  TransportConfig make_config(int host_index) const {
    TransportConfig config = make_test_config(true);
    config.address.ip_address = config.address.host = "127.0.0." + std::to_string(host_index + 2);
    config.relay_port = relay_port;
    return config;
  }

  void start_relay(int host_index) {
    TransportConfig config = make_config(host_index);
    config.address.port = relay_port;
    relays[host_index].emplace(config, kDefaultRelayDatagramRate);
  }

  bool run_with_relays_until(std::initializer_list<TestNode*> nodes,
                             const std::function<bool()>& condition) {
    return run_until(nodes, [&] {
      for (std::optional<HostRelay>& relay : relays) {
        relay->run_once(Clock::now());
      }
      return condition();
    });
  }

  std::uint16_t relay_port = Transport(make_test_config(false)).get_address().port;
  std::array<std::optional<HostRelay>, 2> relays;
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

TEST_F(RelayTest, frames_for_different_nodes_share_a_datagram) {
  TestNode sender(make_config(0));
  TestNode first(make_config(1));
  TestNode second(make_config(1));
  for (const TestNode* receiver : {&first, &second}) {
    sender.add_peer(*receiver);
    ASSERT_TRUE(sender.send_text(receiver->id, "text"));
  }
  ASSERT_TRUE(run_with_relays_until({&sender, &first, &second}, [&] {
    return !first.data_messages.empty() && !second.data_messages.empty();
  }));
  const TransportCounters& counters = relays[0]->get_counters();
  EXPECT_LT(counters.udp_datagrams_sent, counters.relay_frames_sent);
}

TEST_F(RelayTest, counts_truncated_datagrams_and_unknown_ports) {
  LinkContext context{make_test_config(false)};
  UdpSocket socket(context);
  const BundleItemHeader item{.source_port = 1, .destination_port = 2, .frame_size = 100};
  for (const std::size_t size : {sizeof item - 1, sizeof item + 99, sizeof item + 100}) {
    std::byte* datagram = socket.reserve_datagram();
    std::memset(datagram, 0, size);
    std::memcpy(datagram, &item, sizeof item);
    socket.commit_datagram(SocketAddress::parse_address({"", "127.0.0.2", relay_port}).value(),
                           size);
  }
  socket.flush_datagrams();
  EXPECT_TRUE(run_with_relays_until({}, [&] {
    const TransportCounters& counters = relays[0]->get_counters();
    return counters.udp_dropped_malformed == 2 && counters.udp_dropped_wrong_receiver == 1;
  }));
}

}  // namespace
}  // namespace flowring
