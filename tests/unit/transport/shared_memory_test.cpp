#include <gmock/gmock.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <csignal>

#include "transport/shared_memory/handshake.h"
#include "transport/shared_memory/shared_memory_link.h"
#include "unit/transport/test_node.h"

namespace flowring {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;

class MessageQueueTest : public testing::Test {
 protected:
  std::vector<ByteSpan> read_messages() {
    std::vector<ByteSpan> messages;
    reader.read_messages(sizeof(QueueMemory), [&](ByteSpan bytes) { messages.push_back(bytes); });
    return messages;
  }

  std::unique_ptr<QueueMemory> memory = std::make_unique<QueueMemory>();
  std::unique_ptr<QueueReleaseCount> release_count = std::make_unique<QueueReleaseCount>();
  QueueWriter writer{*memory, *release_count};
  QueueReader reader{*memory, *release_count};

  bool write_message(MessageParts parts) {
    QueuePublisher publisher;
    const bool is_written = writer.write_message(parts, publisher);
    publisher.publish_messages();
    return is_written;
  }
};

TEST_F(MessageQueueTest, old_payload_is_never_read_as_a_header) {
  std::mt19937 random(1);
  for (std::uint32_t sequence = 1; sequence < 5000; ++sequence) {
    std::vector<std::uint32_t> future_sequences(random() % 500);
    for (std::uint32_t& value : future_sequences) {
      value = sequence + random() % 16;
    }
    ASSERT_TRUE(write_message({std::as_bytes(std::span(future_sequences))}));
    ASSERT_EQ(read_messages().size(), 1U);
  }
}

TEST_F(MessageQueueTest, messages_stay_valid_until_the_next_read) {
  std::size_t count = 0;
  while (write_message({to_byte_span(make_test_message(count))})) {
    ++count;
  }
  const std::vector<ByteSpan> messages = read_messages();
  ASSERT_EQ(messages.size(), count);
  EXPECT_FALSE(write_message({to_byte_span(make_test_message(count))}));
  for (std::size_t index = 0; index < count; ++index) {
    ASSERT_TRUE(to_text(messages[index]) == make_test_message(index)) << index;
  }
  EXPECT_TRUE(read_messages().empty());
  EXPECT_TRUE(write_message({to_byte_span(make_test_message(count))}));
}

TEST_F(MessageQueueTest, reader_that_keeps_up_touches_two_pages) {
  for (int count = 0; count < 10000; ++count) {
    ASSERT_TRUE(write_message({to_byte_span(std::string(120, 'x'))}));
    read_messages();
  }
  EXPECT_LE(std::count(memory->bytes.begin(), memory->bytes.end(), std::byte{'x'}), 2 * 4096);
}

TEST_F(MessageQueueTest, concurrent_reader_sees_every_message_in_order) {
  constexpr std::size_t kMessageCount = 50000;
  const std::jthread writer_thread([&] {
    for (std::size_t index = 0; index < kMessageCount; ++index) {
      while (!write_message({to_byte_span(make_test_message(index))})) {
        std::this_thread::yield();
      }
    }
  });
  std::size_t mismatch_count = 0;
  for (std::size_t index = 0; index < kMessageCount;) {
    for (const ByteSpan message : read_messages()) {
      mismatch_count += to_text(message) == make_test_message(index++) ? 0 : 1;
    }
  }
  EXPECT_EQ(mismatch_count, 0U);
}

/// `node` has a link from a child process, which sends one message and then only receives.
/// The parameter is the child's `holds_liveness_lock`.
class PeerProcessTest : public testing::TestWithParam<bool> {
 protected:
  void SetUp() override {
    const TransportConfig config = make_test_config(true);
    child_config.holds_liveness_lock = GetParam();
    child_pid = ::fork();  // Before this process has threads.
    ASSERT_GE(child_pid, 0);
    if (child_pid == 0) {
      ::prctl(PR_SET_PDEATHSIG, SIGKILL);
      TestNode child(child_config);
      child.transport.add_peer(config.node_id, config.address);
      run_until({&child}, [&] { return child.send_text(config.node_id, "started"); });
      child.duty_cycle.run_until_stopped(false);
    }
    node = std::make_unique<TestNode>(config);
    ASSERT_TRUE(run_until({node.get()}, [&] { return !node->data_messages.empty(); }));
  }

  void TearDown() override {
    if (child_pid > 0) {
      ::kill(child_pid, SIGKILL);
      ::waitpid(child_pid, nullptr, 0);
    }
  }

  void kill_child_and_expect_exit() {
    ::kill(child_pid, SIGKILL);
    const TimePoint deadline = Clock::now() + kTestTimeout;
    while (node->events.empty() && Clock::now() < deadline) {
      node->duty_cycle.run_or_wait_until(deadline);
    }
    EXPECT_LT(Clock::now(), deadline);
    ASSERT_EQ(node->events.size(), 1U);
    EXPECT_EQ(node->events[0].kind, PeerEvent::Kind::kExited);
    EXPECT_EQ(node->events[0].peer, child_config.node_id);
    EXPECT_EQ(node->get_gauge("shared_memory_links"), 0U);
  }

  TransportConfig child_config = make_test_config(true);
  pid_t child_pid = -1;
  std::unique_ptr<TestNode> node;
};

INSTANTIATE_TEST_SUITE_P(LivenessLock, PeerProcessTest, testing::Bool());

TEST_P(PeerProcessTest, exit_is_reported_on_a_polled_link) { kill_child_and_expect_exit(); }

TEST_P(PeerProcessTest, exit_is_reported_on_an_idle_link) {
  for (const TimePoint deadline = Clock::now() + 50ms; Clock::now() < deadline;) {
    node->duty_cycle.run_or_wait_until(deadline);
  }
  kill_child_and_expect_exit();
}

TEST_P(PeerProcessTest, paused_peer_blocks_no_call_and_is_not_an_exit) {
  ::kill(child_pid, SIGSTOP);
  ::waitpid(child_pid, nullptr, WUNTRACED);
  node->transport.remove_peer(child_config.node_id);
  node->transport.add_peer(child_config.node_id, child_config.address);
  ASSERT_TRUE(run_until({node.get()}, [&] {
    return !node->send_text(child_config.node_id, std::string(1000, 'x'));
  }));
  EXPECT_EQ(node->get_counter("sends_blocked"), 1U);
  node->duty_cycle.run_or_wait_until(Clock::now() + 50ms);
  EXPECT_TRUE(node->events.empty());
  kill_child_and_expect_exit();  // The child never accepted this link.
}

/// `receiver` has more links than it polls.
class DoorbellTest : public testing::Test {
 protected:
  static constexpr std::size_t kSenderCount = 130;

  DoorbellTest() {
    raise_descriptor_limit();
    // The exit of the thread that created a transport is not an exit of its node.
    std::thread([&] {
      for (std::size_t count = 0; count < kSenderCount; ++count) {
        senders.push_back(std::make_unique<TestNode>(make_test_config(true)));
        senders.back()->add_peer(receiver);
      }
    }).join();
    send_from_all("open", Channel::kData);
    EXPECT_TRUE(
        run_until({&receiver}, [&] { return receiver.data_messages.size() == kSenderCount; }));
    for (const auto& sender : senders) {
      sender->transport.wait_until(Clock::now() + kTestTimeout);  // For the receiver's hello.
      sender->duty_cycle.run_once();
    }
    receiver.data_messages.clear();
  }

  static void raise_descriptor_limit() {
    rlimit limit{};
    ::getrlimit(RLIMIT_NOFILE, &limit);
    limit.rlim_cur = limit.rlim_max;
    ::setrlimit(RLIMIT_NOFILE, &limit);
  }

  /// Returns how many system calls announced the messages.
  std::uint64_t send_from_all(std::string_view text, Channel channel) {
    std::uint64_t call_count = 0;
    for (const auto& sender : senders) {
      call_count -= sender->get_counter("shared_memory_notifications");
      EXPECT_TRUE(sender->send_text(receiver.id, text, channel));
      sender->transport.transmit_output(Clock::now());
      call_count += sender->get_counter("shared_memory_notifications");
    }
    return call_count;
  }

  TestNode receiver{make_test_config(true)};
  std::vector<std::unique_ptr<TestNode>> senders;
};

TEST_F(DoorbellTest, next_cycle_reads_every_link_without_a_system_call) {
  for (std::size_t round = 1; round <= 3; ++round) {
    EXPECT_EQ(send_from_all("request", Channel::kData) + send_from_all("lease", Channel::kControl),
              0U);
    receiver.duty_cycle.run_once();
    EXPECT_EQ(receiver.data_messages.size(), round * kSenderCount);
    EXPECT_EQ(receiver.control_messages.size(), round * kSenderCount);
  }
  EXPECT_LT(receiver.get_gauge("shared_memory_polled_links"), kSenderCount);
  EXPECT_TRUE(receiver.events.empty());
}

TEST_F(DoorbellTest, backlog_needs_no_further_doorbell_and_prevents_sleep) {
  constexpr std::size_t kRoundCount = 10;
  for (std::size_t round = 0; round < kRoundCount; ++round) {
    send_from_all(std::string(1000, 'x'), Channel::kData);
  }
  const TimePoint deadline = Clock::now() + kTestTimeout;
  while (receiver.data_messages.size() < kRoundCount * kSenderCount && Clock::now() < deadline) {
    receiver.transport.wait_until(deadline);
    receiver.duty_cycle.run_once();
  }
  EXPECT_EQ(receiver.get_counter("sleeps"), 0U);
  EXPECT_EQ(receiver.get_gauge("shared_memory_links"), kSenderCount);
}

class MessagePriorityTest : public DoorbellTest, public testing::WithParamInterface<MessageType> {};

INSTANTIATE_TEST_SUITE_P(Types, MessagePriorityTest,
                         testing::Values(MessageType::kReplies, MessageType::kStreamData));

TEST_P(MessagePriorityTest, replies_and_writes_pass_a_backlog_of_large_messages) {
  constexpr std::size_t kReplyCount = 40;
  std::string reply(400, 'r');
  const MessageHeader header{.type = GetParam()};
  std::memcpy(reply.data(), &header, sizeof header);
  for (std::size_t count = 0; count < kReplyCount; ++count) {
    ASSERT_TRUE(senders.front()->send_text(receiver.id, reply, Channel::kData));
  }
  send_from_all(std::string(kMaxMessageSize, 'x'), Channel::kData);
  receiver.duty_cycle.run_once();
  EXPECT_LT(receiver.data_messages.size(), kSenderCount);
  EXPECT_EQ(std::ranges::count(receiver.data_messages, reply), kReplyCount);
}

TEST_F(DoorbellTest, removed_link_is_not_read_when_its_writer_rings) {
  receiver.transport.remove_peer(senders.back()->id);
  send_from_all("lease", Channel::kControl);
  receiver.duty_cycle.run_once();
  EXPECT_EQ(receiver.control_messages.size(), kSenderCount - 1);
}

TEST_F(DoorbellTest, message_without_a_doorbell_precedes_its_writers_exit) {
  ASSERT_TRUE(senders.back()->send_text(receiver.id, "last", Channel::kControl));
  senders.pop_back();  // Publishes the message, and rings no doorbell.
  ASSERT_TRUE(run_until({&receiver}, [&] { return !receiver.events.empty(); }));
  EXPECT_EQ(receiver.events[0].kind, PeerEvent::Kind::kExited);
  EXPECT_THAT(receiver.control_messages, ElementsAre("last"));
}

TEST_F(DoorbellTest, new_link_shares_a_doorbell_with_the_writer_of_a_removed_link) {
  TestNode& old_sender = *senders.front();
  receiver.transport.remove_peer(old_sender.id);
  TestNode new_sender(make_test_config(true));
  new_sender.add_peer(receiver);
  for (std::size_t round = 1; round <= 20; ++round) {
    ASSERT_TRUE(old_sender.send_text(receiver.id, "old", Channel::kControl));
    old_sender.transport.transmit_output(Clock::now());
    ASSERT_TRUE(new_sender.send_text(receiver.id, "new", Channel::kControl));
    ASSERT_TRUE(run_until({&receiver, &new_sender},
                          [&] { return receiver.control_messages.size() >= round; }));
  }
  EXPECT_EQ(receiver.control_messages, std::vector<std::string>(20, "new"));
}

TEST(SharedMemoryTest, no_wakeup_is_lost_when_a_message_races_with_a_sleep) {
  constexpr std::size_t kRoundCount = 20000;
  TestNode client(make_test_config(true));
  TestNode server(make_test_config(true));
  client.add_peer(server);
  const TimePoint deadline = Clock::now() + kTestTimeout;
  const auto wait_for_messages = [&](TestNode& node, std::size_t message_count) {
    // Varies the order of the peer's send and the start of this sleep.
    const TimePoint sleep_time = Clock::now() + message_count * 37 % 4000 * 1ns;
    while (node.data_messages.size() + node.control_messages.size() < message_count &&
           Clock::now() < deadline) {
      if (Clock::now() >= sleep_time) {
        node.transport.wait_until(deadline);
      }
      node.duty_cycle.run_once();
    }
  };
  // The server sends no data, so it has no timer that would hide a lost wake-up.
  std::thread server_thread([&] {
    for (std::size_t round = 1; round <= kRoundCount; ++round) {
      wait_for_messages(server, round);
      server.send_text(client.id, "reply", Channel::kControl);
      server.transport.transmit_output(Clock::now());
    }
  });
  for (std::size_t round = 1; round <= kRoundCount; ++round) {
    client.send_text(server.id, "request", round % 3 == 0 ? Channel::kControl : Channel::kData);
    client.transport.transmit_output(Clock::now());
    wait_for_messages(client, round);
  }
  server_thread.join();
  EXPECT_LT(Clock::now(), deadline);
  EXPECT_EQ(client.control_messages.size(), kRoundCount);
  EXPECT_GT(server.get_counter("sleeps"), 0U);
}

TEST(SharedMemoryTest, last_messages_precede_the_exit) {
  TestNode receiver(make_test_config(true));
  {
    TestNode sender(make_test_config(true));
    sender.add_peer(receiver);
    ASSERT_TRUE(sender.send_text(receiver.id, "last"));
  }
  ASSERT_TRUE(run_until({&receiver}, [&] { return !receiver.events.empty(); }));
  EXPECT_EQ(receiver.events[0].kind, PeerEvent::Kind::kExited);
  EXPECT_EQ(receiver.data_message_count_at_event, 1U);
}

/// Returns whether each of many short-lived nodes, which also connect to a paused one, gets a
/// reply.
bool serve_clients_beside_paused_node() {
  constexpr uid_t kUnprivilegedUserId = 54322;  // The limit does not apply to root.
  constexpr rlimit kLimit{128, 128};
  if (::setrlimit(RLIMIT_NOFILE, &kLimit) != 0 ||
      (::geteuid() == 0 && ::setuid(kUnprivilegedUserId) != 0 && errno != EINVAL)) {
    return false;
  }
  const TestNode paused(make_test_config(true));
  TestNode server(make_test_config(true));
  for (std::size_t count = 1; count <= kLimit.rlim_cur; ++count) {
    TestNode client(make_test_config(true));
    client.add_peer(paused);
    client.add_peer(server);
    client.send_text(paused.id, "request");
    const auto has_reply = [&] {
      client.send_text(server.id, "request");  // The limit can also reset a link in its handshake.
      server.send_text(client.id, "reply");
      return !client.data_messages.empty();
    };
    if (!client.send_text(server.id, "request") || !run_until({&client, &server}, has_reply)) {
      return false;
    }
  }
  return true;
}

TEST(SharedMemoryDeathTest, descriptors_in_flight_to_a_paused_node_lock_out_no_client) {
  EXPECT_EXIT(::_exit(serve_clients_beside_paused_node() ? 0 : 1), testing::ExitedWithCode(0), "");
}

TEST(SharedMemoryTest, hello_needs_the_cluster_key_and_the_same_version) {
  TestNode node(make_test_config(true));
  LinkHello next_version_hello = make_hello(kTestKey, 1, node.id);
  ++next_version_hello.version;
  for (const LinkHello& hello :
       {make_hello(generate_cluster_key(), 1, node.id), next_version_hello}) {
    const FileDescriptor socket = connect_to_local_peer(kTestKey, node.id);
    const FileDescriptor status_file = create_memory_file<NodeStatus>("test");
    const FileDescriptor link_file = create_memory_file<LinkMemory>("test");
    send_hello(socket, hello, std::array{status_file.get(), status_file.get(), link_file.get()});
    ASSERT_TRUE(run_until({&node}, [&] { return is_closed_by_peer(socket); }));
  }
  EXPECT_EQ(node.get_counter("shared_memory_rejected_handshakes"), 2U);
  EXPECT_THAT(node.warnings, ElementsAre(HasSubstr("cluster key"), HasSubstr("transport version")));
  EXPECT_TRUE(node.events.empty());
}

TEST(QueueMemoryTest, release_clears_only_blocks_that_were_read) {
  const auto memory = map_memory_file<QueueMemory>(create_memory_file<QueueMemory>("test"));
  QueueReleaseCount release_count{};
  QueueWriter writer(*memory, release_count);
  QueueReader reader(*memory, release_count);
  const std::string text(kMaxMessageSize, 'x');
  for (int round = 0; round < 2; ++round) {
    std::size_t unread_count = 0;
    QueuePublisher publisher;
    while (writer.write_message({to_byte_span(text)}, publisher)) {
      ++unread_count;
    }
    publisher.publish_messages();
    while (reader.read_messages(1, [&](ByteSpan bytes) {
      writer.release_unused_memory();
      unread_count -= to_text(bytes) == text ? 1 : 0;
    }) != 0) {
    }
    writer.release_unused_memory();
    EXPECT_EQ(unread_count, 0U);
    EXPECT_LE(std::count(memory->bytes.begin(), memory->bytes.end(), std::byte{'x'}),
              4 * kQueueBlockSize);
  }
}

}  // namespace
}  // namespace flowring
