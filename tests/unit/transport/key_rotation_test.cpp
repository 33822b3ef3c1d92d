#include <gmock/gmock.h>

#include <cstdlib>

#include "transport/udp/udp_socket.h"
#include "unit/transport/test_node.h"

namespace flowring {
namespace {

/// Returns the rings from `first_ring` through `step_count` steps.
std::vector<KeyRing> make_rings(const KeyRing& first_ring, std::size_t step_count,
                                bool encrypts_links) {
  std::vector<KeyRing> rings{first_ring};
  while (rings.size() <= step_count)
    rings.push_back(advance_rotation(rings.back(), encrypts_links));
  return rings;
}

TEST(KeyRingTest, every_step_is_newer_and_survives_its_file_format) {
  const std::vector<KeyRing> rings = make_rings({kTestKey}, 6, true);
  for (std::size_t index = 1; index < rings.size(); ++index) {
    EXPECT_EQ(rings[index].count_steps(), index);
    EXPECT_EQ(rings[index].identity, kTestKey);
    EXPECT_TRUE(rings[index].is_newer_than(rings[index - 1]));
    EXPECT_FALSE(rings[index - 1].is_newer_than(rings[index]));
    EXPECT_FALSE(rings[index].is_newer_than({generate_cluster_key()}));
    EXPECT_NE(rings[index].compute_fingerprint(), rings[index - 1].compute_fingerprint());
    EXPECT_EQ(parse_key_ring(format_key_ring(rings[index])), rings[index]);
  }
  EXPECT_EQ(format_key_ring(rings[0]), "010203" + std::string(58, '0') + "\n");
  const KeyRing concurrent_ring = advance_rotation(rings[0], true);
  EXPECT_NE(concurrent_ring.is_newer_than(rings[1]), rings[1].is_newer_than(concurrent_ring));
}

TEST(KeyRingTest, malformed_text_is_rejected) {
  KeyRing ring = advance_rotation({kTestKey}, false);
  const std::string text = format_key_ring(ring);
  for (std::size_t size = 0; size + 1 < text.size(); ++size) {
    EXPECT_NE(parse_key_ring(text.substr(0, size)), ring) << size;
  }
  ring.accepted->generation = 2;
  EXPECT_EQ(parse_key_ring(format_key_ring(ring)), std::nullopt);
}

/// The parameter is `uses_shared_memory`.
class KeyRotationTest : public testing::TestWithParam<bool> {
 protected:
  /// A node with its own key file.
  struct KeyedNode {
    std::filesystem::path key_path;
    std::unique_ptr<TestNode> node;
  };

  void SetUp() override { ASSERT_NE(::mkdtemp(directory.data()), nullptr); }
  void TearDown() override { std::filesystem::remove_all(directory); }

  KeyedNode create_node(const KeyRing& ring) {
    TransportConfig config = make_test_config(GetParam());
    config.key_file = std::filesystem::path(directory) / std::to_string(config.node_id);
    save_key_ring(ring, config.key_file);
    return {config.key_file, std::make_unique<TestNode>(config)};
  }

  static void install_ring(const KeyedNode& keyed, const KeyRing& ring) {
    ASSERT_EQ(update_key_file(keyed.key_path, ring), ring);
    ASSERT_TRUE(run_until({keyed.node.get()}, [&] {
      return keyed.node->transport.get_gauges()["key_fingerprint"] == ring.compute_fingerprint();
    }));
  }

  static void exchange_messages(TestNode& first, TestNode& second) {
    first.add_peer(second);
    for (const auto& [sender, receiver] : {std::pair(&first, &second), {&second, &first}}) {
      const std::size_t expected_count = receiver->data_messages.size() + 1;
      ASSERT_TRUE(sender->send_text(receiver->id, "message"));
      const std::vector<std::string>& messages = receiver->data_messages;
      ASSERT_TRUE(run_until({&first, &second}, [&] { return messages.size() == expected_count; }));
    }
  }

  static std::uint64_t count_rejections(const TestNode& node) {
    return node.get_counter("udp_dropped_forged") +
           node.get_counter("shared_memory_rejected_handshakes");
  }

  std::string directory = testing::TempDir() + "key-rotation-XXXXXX";
  const std::vector<KeyRing> rings = make_rings({kTestKey}, 3, true);
};

TEST_P(KeyRotationTest, open_and_new_links_work_while_nodes_are_one_step_apart) {
  const KeyedNode first = create_node(rings[0]);
  const KeyedNode second = create_node(rings[0]);
  exchange_messages(*first.node, *second.node);
  for (std::size_t step = 1; step < rings.size(); ++step) {
    install_ring(first, rings[step]);
    exchange_messages(*first.node, *second.node);
    exchange_messages(*create_node(rings[step - 1]).node, *create_node(rings[step]).node);
    exchange_messages(*create_node(rings[step]).node, *create_node(rings[step - 1]).node);
    install_ring(second, rings[step]);
    exchange_messages(*first.node, *second.node);
  }
  for (const TestNode* node : {first.node.get(), second.node.get()}) {
    EXPECT_TRUE(node->events.empty());
    EXPECT_EQ(count_rejections(*node), 0U);
  }
}

TEST_P(KeyRotationTest, previous_key_opens_links_until_it_is_retired) {
  const KeyedNode server = create_node(rings[2]);
  const KeyedNode client = create_node(rings[0]);
  exchange_messages(*client.node, *server.node);
  EXPECT_EQ(server.node->transport.get_gauges().contains("has_peer_with_previous_key"),
            !GetParam());

  install_ring(server, rings[3]);
  const std::size_t expected_count = server.node->data_messages.size();
  // Over UDP, the open link ends too.
  const KeyedNode new_client = create_node(rings[0]);
  TestNode& sender = GetParam() ? *new_client.node : *client.node;
  sender.add_peer(*server.node);
  ASSERT_TRUE(sender.send_text(server.node->id, "retired"));
  ASSERT_TRUE(
      run_until({&sender, server.node.get()}, [&] { return count_rejections(*server.node) != 0; }));
  EXPECT_EQ(server.node->data_messages.size(), expected_count);
}

TEST_P(KeyRotationTest, key_file_never_returns_to_an_earlier_step) {
  const KeyedNode keyed = create_node(rings[2]);
  EXPECT_EQ(update_key_file(keyed.key_path, rings[1]), rings[2]);
  EXPECT_EQ(load_key_ring(keyed.key_path), rings[2]);
}

INSTANTIATE_TEST_SUITE_P(Links, KeyRotationTest, testing::Bool());

using LinkEncryptionTest = KeyRotationTest;

TEST_P(LinkEncryptionTest, datagrams_reveal_their_messages_only_without_encryption) {
  for (const KeyRing& ring : {rings.front(), rings.back()}) {
    LinkContext context{make_test_config(false)};
    UdpSocket socket(context);
    const KeyedNode sender = create_node(ring);
    sender.node->transport.add_peer(1, context.config.address);
    ASSERT_TRUE(sender.node->send_text(1, "subscriber 100.64.0.1"));
    std::string bytes;
    ASSERT_TRUE(run_until({sender.node.get()}, [&] {
      for (const ReceivedDatagram& datagram : socket.receive_datagrams()) {
        bytes += to_text(datagram.bytes);
      }
      return !bytes.empty();
    }));
    EXPECT_EQ(bytes.find("100.64.0.1") == std::string::npos, ring.current.encrypts_links);
  }
}

INSTANTIATE_TEST_SUITE_P(Udp, LinkEncryptionTest, testing::Values(false));

}  // namespace
}  // namespace flowring
