#include "flowring/client.h"

#include <atomic>
#include <fstream>
#include <thread>

#include <gmock/gmock.h>

#include "client/client_config.h"
#include "flowring/flowring.h"
#include "transport/duty_cycle.h"
#include "wire/client_messages.h"

namespace flowring {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using testing::ThrowsMessage;

/// An interface card on a real transport that accepts every IPv4 packet to port 443.
class FakeInterfaceCard final : public StateMachine {
 public:
  explicit FakeInterfaceCard(const ClusterKey& key)
      : transport_({node_id_, {"test", "127.0.0.1", 0}, key}),
        thread_([this] { DutyCycle(transport_, *this).run_until_stopped(is_stopped_); }) {}

  ~FakeInterfaceCard() override {
    is_stopped_ = true;
    transport_.interrupt_wait();
  }

  const NodeAddress& get_address() const { return transport_.get_address(); }

  void handle_messages(std::span<const InboundMessage> messages, TimePoint /*now*/) override {
    for (const InboundMessage& message : messages) {
      if (ByteReader(message.bytes).read_value<MessageHeader>()->type ==
          MessageType::kClientHello) {
        const ClientHello& hello = *ByteReader(message.bytes).read_value<ClientHello>();
        const SessionHeader header{{MessageType::kClusterView}, hello.session_id};
        const auto view = encode_cluster_view({1min, 1h, {{node_id_, get_address()}}});
        transport_.send_message(message.sender, Channel::kData, {to_bytes(header), view});
        continue;
      }
      for (ByteReader reader(message.bytes); !reader.get_remaining_bytes().empty();) {
        const ClientHeader& request = *reader.read_value<ClientHeader>();
        std::uint64_t packet_mask = 1;
        for (const auto& packet : reader.read_array<Ipv4Descriptor>(request.count)) {
          const SessionHeader header{{MessageType::kClientVerdicts}, request.session_id, 0, 0, 1};
          const Action action = packet.destination_port == 443 ? Action::kAccept : Action::kDrop;
          const VerdictGroup value{
              packet_mask, request.batch_id, make_verdict(action, Reason::kNew), {}};
          packet_mask <<= 1U;
          transport_.send_message(message.sender, Channel::kData,
                                  {to_bytes(header), to_bytes(value)});
        }
      }
    }
  }
  void handle_peer_event(const PeerEvent& /*event*/, TimePoint /*now*/) override {}
  TimePoint process_timeouts(TimePoint /*now*/) override { return TimePoint::max(); }

 private:
  NodeId node_id_ = generate_node_id();
  Transport transport_;
  std::atomic<bool> is_stopped_ = false;
  std::jthread thread_;
};

class ClientTest : public testing::Test {
 protected:
  ClientTest() {
    std::filesystem::create_directory(directory);
    save_key_ring({key}, directory / "cluster.key");
    config.host = "test";
    config.interface_cards = {card.get_address()};
    save_client_config(directory, config);
  }
  ~ClientTest() override { std::filesystem::remove_all(directory); }

  ClientConfig load_config_text(const std::string& text) const {
    std::ofstream(directory / kClientConfigFileName) << text;
    return load_client_config(directory);
  }

  std::filesystem::path directory =
      testing::TempDir() + "flowring_client_" + std::to_string(generate_node_id());
  ClusterKey key = generate_cluster_key();
  FakeInterfaceCard card{key};
  ClientConfig config;
};

TEST_F(ClientTest, decides_a_descriptor_on_both_transports) {
  for (const bool uses_shared_memory : {true, false}) {
    config.uses_shared_memory = uses_shared_memory;
    save_client_config(directory, config);
    Client client(directory, {.connect_timeout = 1min});
    Ipv4Descriptor descriptor{};
    descriptor.destination_port = 443;
    ASSERT_EQ(client.submit(0, std::span(&descriptor, 1), 42), 1);
    PacketResult result{};
    ASSERT_EQ(client.wait({&result, 1}, std::chrono::nanoseconds::max()), 1);
    EXPECT_EQ(result, (PacketResult{42, make_verdict(Action::kAccept, Reason::kNew)}));
    EXPECT_EQ(client.wait({&result, 1}, 1ms), 0);
  }
}

TEST_F(ClientTest, udp_client_that_polls_rarely_keeps_its_window) {
  constexpr std::size_t kPollCount = 40;
  config.uses_shared_memory = false;
  save_client_config(directory, config);
  Client client(directory, {.connect_timeout = 1min});
  const std::vector<Ipv4Descriptor> descriptors(400);
  std::vector<PacketResult> results(kPollCount * descriptors.size());
  for (std::size_t index = 0; index < kPollCount; ++index) {
    ASSERT_EQ(client.submit(0, descriptors, index * descriptors.size()), descriptors.size());
    client.poll(results);
    std::this_thread::sleep_for(50ms);
  }
  // The smallest window carries a fraction of one poll's packets.
  EXPECT_LT(client.get_pending_count(), results.size() / 2);
}

TEST_F(ClientTest, client_without_a_usable_card_finds_the_cards_of_a_changed_config) {
  std::optional<FakeInterfaceCard> old_card(key);
  ClientConfig old_config = config;
  old_config.interface_cards = {old_card->get_address()};
  save_client_config(directory, old_config);
  Client client(directory, {.connect_timeout = 1min});
  old_card.reset();
  std::ofstream(directory / kClientConfigFileName) << "malformed";
  const Ipv4Descriptor descriptor{};
  ASSERT_EQ(client.submit(0, std::span(&descriptor, 1), 0), 1);
  PacketResult result{};
  EXPECT_EQ(client.wait({&result, 1}, 50ms), 0);
  save_client_config(directory, config);
  ASSERT_EQ(client.wait({&result, 1}, 20s), 1);
  EXPECT_EQ(get_action(result.verdict), Action::kDrop);
}

TEST_F(ClientTest, wrong_key_gives_an_error_that_names_the_key_file) {
  std::filesystem::remove(directory / "cluster.key");
  save_key_ring({generate_cluster_key()}, directory / "cluster.key");
  EXPECT_THAT([&] { return Client(directory, {.connect_timeout = 100ms}); },
              ThrowsMessage<std::runtime_error>(HasSubstr("cluster.key is not its key")));
}

TEST_F(ClientTest, c_api_decides_descriptors_and_frames) {
  const std::unique_ptr<flowring_client, decltype(&flowring_close_client)> client(
      flowring_open_client(directory.c_str(), 60'000), flowring_close_client);
  ASSERT_NE(client, nullptr) << flowring_get_error();
  flowring_ipv4_descriptor descriptor{};
  descriptor.fields.destination_port = 443;
  ASSERT_EQ(flowring_submit_ipv4(client.get(), 0, &descriptor, 1, 7), 1);
  flowring_result result{};
  ASSERT_EQ(flowring_poll_results(client.get(), &result, 1, INT64_MAX), 1);
  EXPECT_EQ(result.packet_id, 7);
  EXPECT_STREQ(flowring_get_action_name(result.verdict), "accept");
  EXPECT_STREQ(flowring_get_reason_name(result.verdict), "new");

  const std::array<std::uint8_t, 60> bytes{};
  const flowring_frame frame{bytes.data(), bytes.size(), 0, FLOWRING_LINK_ETHERNET, 0, 0};
  ASSERT_EQ(flowring_submit_frame(client.get(), 0, &frame, 8), 1);
  ASSERT_EQ(flowring_poll_results(client.get(), &result, 1, 0), 1);
  EXPECT_EQ(flowring_get_action(result.verdict), FLOWRING_SKIP);

  const std::vector frames(100, frame);
  ASSERT_EQ(flowring_submit_frames(client.get(), 0, frames.data(), frames.size(), 9), 100);
  EXPECT_EQ(flowring_submit_frames(client.get(), 0, nullptr, 0, 0), 0);
  std::array<flowring_result, 101> results{};
  ASSERT_EQ(flowring_poll_results(client.get(), results.data(), results.size(), 0), 100);
  EXPECT_EQ(results[99].packet_id, 108);
}

TEST_F(ClientTest, c_api_reports_a_missing_cluster_directory) {
  EXPECT_EQ(flowring_open_client((directory / "absent").c_str(), 0), nullptr);
  EXPECT_THAT(flowring_get_error(), HasSubstr("absent/client.toml does not exist"));
}

TEST_F(ClientTest, config_survives_a_round_trip) {
  config = {"a \"host\"", "::1", false, 9000, {2, 3}, {{"b", "::1", 1}, {"c", "::1", 65535}}};
  save_client_config(directory, config);
  EXPECT_EQ(load_client_config(directory), config);
}

TEST_F(ClientTest, config_may_have_a_byte_order_mark_crlf_and_comments) {
  const ClientConfig loaded = load_config_text(
      "\xEF\xBB\xBFhost = 'a' # comment\r\n[[interface_cards]]\r\n"
      "host = 'b'\r\nip_address = '::1'\r\nport = 5\r\n");
  EXPECT_THAT(loaded.interface_cards, testing::ElementsAre(NodeAddress{"b", "::1", 5}));
}

TEST_F(ClientTest, config_errors_name_their_cause) {
  const auto expect_error = [&](const std::string& text, const std::string& expected_message) {
    EXPECT_THAT([&] { load_config_text("host = 'a'\n" + text); },
                ThrowsMessage<std::runtime_error>(HasSubstr(expected_message)));
  };
  expect_error("", "[[interface_cards]]");
  expect_error("interface_cards = []", "[[interface_cards]]");
  expect_error("mtu = ", "client.toml:2:");
  expect_error("mtu = 100", "'mtu' takes integers from 1280");
  expect_error("mut = 1500", "unknown key 'mut'");
  expect_error("transport = 'tcp'", "transport='tcp'");
  expect_error("client_cpus = [-1]", "'client_cpus'");
  expect_error("[[interface_cards]]\nport = 70000", "'port'");
}

}  // namespace
}  // namespace flowring
