#include <gmock/gmock.h>
#include <openssl/evp.h>

#include <cstring>
#include <set>

#include "transport/udp/frame.h"
#include "transport/udp/udp_socket.h"
#include "unit/transport/test_node.h"

namespace flowring {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

TEST(FrameTest, tag_is_standard_gmac_under_the_derived_key) {
  const FrameHeader header{.sender = 1, .receiver = 2, .sender_epoch = 3, .frame_number = 4};
  const DerivedKey key =
      derive_key(kTestKey, "udp frame", to_bytes(std::array<std::uint64_t, 3>{1, 2, 3}));
  std::array<unsigned char, 12> nonce{4};
  const std::array parameters{OSSL_PARAM_construct_octet_string("iv", nonce.data(), nonce.size()),
                              OSSL_PARAM_construct_end()};
  const FrameCipher cipher({kTestKey}, header);
  for (const std::size_t size : {56, 97, 1472}) {
    std::vector<unsigned char> datagram(size, 7);
    cipher.encrypt_frame(header, std::as_writable_bytes(std::span(datagram)));
    std::vector<unsigned char> expected_tag(kFrameTagSize);
    ASSERT_NE(EVP_Q_mac(nullptr, "GMAC", nullptr, "AES-128-GCM", parameters.data(), key.data(),
                        key.size(), datagram.data(), size - kFrameTagSize, expected_tag.data(),
                        kFrameTagSize, nullptr),
              nullptr);
    EXPECT_EQ(std::vector(datagram.end() - kFrameTagSize, datagram.end()), expected_tag);
  }
}

TEST(FrameTest, frame_is_standard_gcm_under_the_derived_key) {
  const FrameHeader header{.sender = 1, .receiver = 2, .sender_epoch = 3, .frame_number = 4};
  const DerivedKey key =
      derive_key(kTestKey, "encrypted udp frame", to_bytes(std::array<std::uint64_t, 3>{1, 2, 3}));
  const std::array<unsigned char, 12> nonce{4};
  const FrameCipher cipher({.secret = kTestKey, .encrypts_links = true}, header);
  for (const int body_size : {0, 41, 1416}) {
    std::vector<unsigned char> datagram(body_size + kFrameOverhead, 7);
    std::vector<unsigned char> expected = datagram;
    cipher.encrypt_frame(header, std::as_writable_bytes(std::span(datagram)));

    std::memcpy(expected.data(), &header, sizeof(header));
    unsigned char* const body = &expected[sizeof(header)];
    const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context(
        EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free);
    int output_size = 0;
    EVP_EncryptInit_ex(context.get(), EVP_aes_128_gcm(), nullptr, key.data(), nonce.data());
    EVP_EncryptUpdate(context.get(), nullptr, &output_size, expected.data(), sizeof(header));
    EVP_EncryptUpdate(context.get(), body, &output_size, body, body_size);
    EVP_EncryptFinal_ex(context.get(), body + body_size, &output_size);
    EVP_CIPHER_CTX_ctrl(context.get(), EVP_CTRL_GCM_GET_TAG, kFrameTagSize, body + body_size);
    EXPECT_EQ(datagram, expected);
  }
}

TEST(FrameTest, replay_window_matches_a_set) {
  std::mt19937_64 random(1);
  ReplayWindow window;
  std::set<std::uint64_t> seen_numbers{10000};
  ASSERT_TRUE(window.accept_frame(10000));
  for (int step = 0; step < 100000; ++step) {
    const std::uint64_t highest = *seen_numbers.rbegin();
    const std::uint64_t number =
        step % 100 == 0 ? highest + random() % 5000 : highest - random() % 5000;
    const bool expected =
        number + ReplayWindow::kSize > highest && seen_numbers.insert(number).second;
    ASSERT_EQ(window.accept_frame(number), expected) << number;
  }
}

/// `sender` reaches `receiver` through a loopback proxy that records the sender's datagrams.
class UdpSecurityTest : public testing::Test {
 protected:
  void SetUp() override { deliver_message("first"); }

  void deliver_message(const std::string& text) {
    sender.transport.add_peer(receiver.id, proxy_context.config.address);
    ASSERT_TRUE(sender.send_text(receiver.id, text));
    ASSERT_TRUE(run_all_until([&] {
      return !receiver.data_messages.empty() && receiver.data_messages.back() == text &&
             sender.transport.get_round_trip_time(receiver.id);
    }));
  }

  void send_datagram(const TestNode& node, std::string_view datagram) {
    std::copy_n(to_byte_span(datagram).data(), datagram.size(), proxy->reserve_datagram());
    proxy->commit_datagram(*SocketAddress::parse_address(node.transport.get_address()),
                           datagram.size());
    proxy->flush_datagrams();
  }

  bool run_all_until(const std::function<bool()>& condition) {
    return run_until({&sender, &receiver}, [&] {
      for (const ReceivedDatagram& datagram : proxy->receive_datagrams()) {
        const bool is_from_sender = parse_frame(datagram.bytes).header.sender == sender.id;
        if (is_from_sender) {
          recorded_datagrams.push_back(to_text(datagram.bytes));
        }
        send_datagram(is_from_sender ? receiver : sender, to_text(datagram.bytes));
      }
      return condition();
    });
  }

  /// Sends `datagram` to `node` and returns the drop counter that it incremented, or "".
  std::string get_drop_reason(TestNode& node, const std::string& datagram) {
    const auto old_counters = node.transport.get_counters();
    send_datagram(node, datagram);
    std::string reason;
    run_until({&node}, [&] {
      for (const auto& [name, count] : node.transport.get_counters()) {
        if (name.starts_with("udp_dropped_") && count > old_counters.at(name)) {
          reason = name;
        }
      }
      return !reason.empty();
    });
    return reason;
  }

  LinkContext proxy_context{make_test_config(false)};
  std::unique_ptr<UdpSocket> proxy = std::make_unique<UdpSocket>(proxy_context);
  TestNode sender{make_test_config(false)};
  TestNode receiver{make_test_config(false)};
  std::vector<std::string> recorded_datagrams;
};

TEST_F(UdpSecurityTest, every_modified_or_truncated_datagram_is_a_counted_drop) {
  const std::string original = recorded_datagrams.at(0);
  for (std::size_t offset = 0; offset < original.size(); ++offset) {
    std::string modified = original;
    modified[offset] = static_cast<char>(modified[offset] + 1);
    EXPECT_THAT(
        get_drop_reason(receiver, modified),
        testing::MatchesRegex("udp_dropped_(forged|malformed|wrong_version|wrong_receiver)"));
    EXPECT_EQ(get_drop_reason(receiver, original.substr(0, offset)),
              offset <= kFrameOverhead ? "udp_dropped_malformed" : "udp_dropped_forged");
  }
  deliver_message("second");
  EXPECT_THAT(receiver.data_messages, ElementsAre("first", "second"));
  EXPECT_TRUE(receiver.events.empty());
  EXPECT_THAT(receiver.warnings,
              ElementsAre(HasSubstr("transport version " + std::to_string(kTransportVersion + 1)),
                          HasSubstr("different cluster key")));
}

TEST_F(UdpSecurityTest, replay_is_rejected_on_an_open_a_removed_and_a_reopened_link) {
  const std::string datagram = recorded_datagrams.at(0);
  EXPECT_EQ(get_drop_reason(receiver, datagram), "udp_dropped_replayed");
  receiver.transport.remove_peer(sender.id);
  EXPECT_EQ(get_drop_reason(receiver, datagram), "udp_dropped_closed_link");
  ASSERT_TRUE(run_all_until([&] { return !sender.events.empty(); }));
  deliver_message("second");
  EXPECT_EQ(get_drop_reason(receiver, datagram), "udp_dropped_closed_link");
  deliver_message("third");
  EXPECT_THAT(receiver.data_messages, ElementsAre("first", "second", "third"));
  EXPECT_EQ(sender.events.size(), 1U);
}

TEST_F(UdpSecurityTest, replies_follow_a_new_source_port_but_not_that_of_a_replay) {
  LinkContext other_context{make_test_config(false)};
  auto other_proxy = std::make_unique<UdpSocket>(other_context);
  const auto expect_reply_at_proxy = [&](const std::string& text) {
    ASSERT_TRUE(receiver.send_text(sender.id, text));
    EXPECT_TRUE(run_until({&receiver}, [&] {
      return std::ranges::any_of(proxy->receive_datagrams(), [&](const ReceivedDatagram& datagram) {
        return to_text(datagram.bytes).find(text) != std::string::npos;
      });
    })) << text;
  };
  proxy.swap(other_proxy);
  EXPECT_EQ(get_drop_reason(receiver, recorded_datagrams.back()), "udp_dropped_replayed");
  proxy.swap(other_proxy);
  expect_reply_at_proxy("for the old port");

  ASSERT_TRUE(sender.send_text(receiver.id, "second"));
  proxy.swap(other_proxy);
  EXPECT_TRUE(run_until({&sender, &receiver}, [&] {
    for (const ReceivedDatagram& datagram : other_proxy->receive_datagrams()) {
      send_datagram(receiver, to_text(datagram.bytes));
    }
    return receiver.data_messages.size() == 2;
  }));
  expect_reply_at_proxy("for the new port");
  EXPECT_TRUE(receiver.events.empty());
  proxy.swap(other_proxy);
}

TEST_F(UdpSecurityTest, datagram_is_valid_only_for_its_receiver) {
  TestNode next_incarnation(make_test_config(false));
  EXPECT_EQ(get_drop_reason(next_incarnation, recorded_datagrams.at(0)),
            "udp_dropped_wrong_receiver");
  EXPECT_EQ(get_drop_reason(sender, recorded_datagrams.at(0)), "udp_dropped_wrong_receiver");
}

TEST_F(UdpSecurityTest, reopening_never_repeats_a_key_and_nonce) {
  for (int count = 0; count < 5; ++count) {
    sender.transport.remove_peer(receiver.id);
    deliver_message(std::to_string(count));
  }
  std::set<std::pair<LinkEpoch, std::uint64_t>> nonces;
  for (const std::string& datagram : recorded_datagrams) {
    const FrameHeader header = parse_frame(to_byte_span(datagram)).header;
    EXPECT_TRUE(nonces.emplace(header.sender_epoch, header.frame_number).second);
  }
  EXPECT_GE(nonces.size(), 11U);
}

TEST_F(UdpSecurityTest, node_with_another_cluster_key_gets_no_answer) {
  TransportConfig config = make_test_config(true);
  config.cluster_key = generate_cluster_key();
  TestNode foreign_node(config);
  TestNode node(make_test_config(true));
  foreign_node.add_peer(node);
  foreign_node.send_text(node.id, "request");
  foreign_node.transport.discover_peer(node.transport.get_address());
  ASSERT_TRUE(run_until({&foreign_node, &node},
                        [&] { return node.get_counter("udp_dropped_forged") >= 2; }));
  EXPECT_TRUE(node.data_messages.empty());
  EXPECT_EQ(node.get_counter("udp_datagrams_sent"), 0U);
}

TEST(UdpTest, carries_the_largest_messages_at_every_mtu_over_ipv4_and_ipv6) {
  for (const char* ip_address : {"127.0.0.1", "::1"}) {
    const SocketAddress address = *SocketAddress::parse_address({"", ip_address, 0});
    const FileDescriptor probe(::socket(address.storage.sin6_family, SOCK_DGRAM, 0));
    if (::bind(probe.get(), &address.generic, sizeof(address)) != 0) {
      GTEST_SKIP() << "this host has no loopback address " << ip_address;
    }
    for (const std::size_t mtu : {kMinMtu, std::size_t{1500}, std::size_t{9001}, kMaxMtu}) {
      TestNode sender({1, {"first-host", ip_address, 0}, kTestKey, {}, false, mtu});
      TestNode receiver({2, {"second-host", ip_address, 0}, kTestKey, {}, false, 1500});
      sender.add_peer(receiver);
      const std::vector expected(20, make_test_message(100));
      for (const std::string& message : expected) {
        ASSERT_TRUE(sender.send_text(receiver.id, message));
      }
      ASSERT_TRUE(
          run_until({&sender, &receiver}, [&] { return receiver.data_messages == expected; }));
      EXPECT_EQ(sender.get_counter("udp_send_errors"), 0U);
      EXPECT_GE(sender.get_counter("udp_datagrams_sent") * mtu, 20 * kMaxMessageSize);
    }
  }
}

}  // namespace
}  // namespace flowring
