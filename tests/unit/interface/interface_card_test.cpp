#include "interface/interface_card.h"

#include <gtest/gtest.h>

#include "support/recording_sink.h"

namespace flowring {
namespace {

TEST(InterfaceCardTest, counts_malformed_messages_and_refuses_packets_before_it_joins) {
  constexpr NodeId kClient = 9;
  RecordingSink sink;
  InterfaceCardConfig config;
  config.member.node_id = 1;
  config.member.controller_addresses = {{"host", "127.0.0.1", 1}};
  InterfaceCard card(config, sink);
  const auto deliver_message = [&](std::initializer_list<ByteSpan> parts) {
    const MessageBytes bytes = join_parts(parts);
    card.handle_messages({{{kClient, Channel::kData, bytes}}}, {});
    card.process_timeouts({});
  };

  const ClientHeader packets_header{.header = {MessageType::kClientPackets}, .count = 1};
  deliver_message({to_bytes(packets_header), to_bytes(Ipv4Descriptor{})});
  deliver_message({to_bytes(ClientHello{})});
  deliver_message({to_bytes(packets_header.header)});
  deliver_message({to_bytes(packets_header)});
  for (const std::uint16_t count : {0, 65}) {
    deliver_message({to_bytes(ClientHeader{.header = packets_header.header, .count = count}),
                     to_bytes(std::array<Ipv4Descriptor, 65>{})});
  }
  deliver_message(
      {to_bytes(ClientHeader{.header = packets_header.header, .count = 1, .device_path_id = 1}),
       to_bytes(Ipv4Descriptor{})});
  deliver_message({to_bytes(RepliesHeader{{MessageType::kReplies}})});
  deliver_message({to_bytes(ClientHeader{{MessageType::kLeaseGrant}})});
  deliver_message({to_bytes(packets_header), to_bytes(Ipv4Descriptor{})});

  CardStatistics statistics;
  card.fill_statistics(statistics);
  EXPECT_EQ(statistics.counters.at("ignored_client_batches"), 1);
  EXPECT_EQ(statistics.counters.at("malformed_data_messages"), 7);
  EXPECT_EQ(statistics.verdict_counts.at(make_verdict(Action::kRefused, Reason::kOverload)), 1);
}

}  // namespace
}  // namespace flowring
