#include "transport/data_reader.h"

#include <gtest/gtest.h>

namespace flowring {
namespace {

/// Always has another data message.
struct BackloggedLink {
  NodeId get_peer() const { return peer; }
  static bool has_message(Channel channel) { return channel == Channel::kData; }
  std::size_t get_data_entry_size() const { return get_network_entry_size(message_size); }
  static std::size_t get_min_read_budget() { return 0; }
  static ByteSpan read_message(Channel /*channel*/) { return {}; }

  NodeId peer = kNoNode;
  std::size_t message_size = kMaxMessageSize;
  bool is_readable = true;
};

TEST(DataReaderTest, small_messages_pass_a_backlog_and_large_ones_take_turns) {
  constexpr int kCycleCount = 20;
  std::array<BackloggedLink, 21> storage;
  std::vector<BackloggedLink*> links;
  for (BackloggedLink& link : storage) {
    links.push_back(&link);
    link.peer = links.size();
  }
  storage.back().message_size = 1500;
  DataReader<BackloggedLink> reader;
  std::vector<InboundMessage> messages;
  const auto count_messages = [&](const BackloggedLink& link) {
    return std::ranges::count(messages, link.peer, &InboundMessage::sender);
  };
  for (int cycle_index = 0; cycle_index < kCycleCount; ++cycle_index) {
    const auto small_count = count_messages(storage.back());
    read_network_links(links, reader, messages);
    ASSERT_GT(count_messages(storage.back()), small_count);
    for (const BackloggedLink& link : storage) {
      ASSERT_GE(count_messages(link), (cycle_index + 1) / 2) << link.peer;
    }
  }
  for (const BackloggedLink& link : std::span(storage).first(kCycleCount)) {
    EXPECT_NEAR(count_messages(link), 12, 1) << link.peer;  // A cycle has 12, and a turn 1.
  }
}

}  // namespace
}  // namespace flowring
