#include "service/datapath/reply_writer.h"

#include <gmock/gmock.h>

#include "support/recording_sink.h"

namespace flowring {
namespace {

using testing::ElementsAre;
using testing::Pair;

TEST(ReplyWriterTest, deferred_replies_share_only_the_message_of_a_later_batch) {
  constexpr NodeId kInterfaceCard = 5;
  RecordingSink sink;
  const ClusterState state;
  ReplyWriter writer(sink, state);
  const ReplyLink link = writer.find_or_add_link(kInterfaceCard);
  writer.add_deferred_reply({link, UINT32_MAX}, kRedirectReply);
  writer.add_deferred_reply({link, 7}, kRedirectReply);
  std::array verdicts{kDeferredReply};
  writer.send_replies(link, 7, verdicts, {});
  EXPECT_TRUE(writer.flush_output({}));

  std::vector<std::pair<MessageType, std::uint32_t>> batch_ids;
  for (const MessageBytes& message : sink.take_messages(kInterfaceCard)) {
    ByteReader reader(message);
    const RepliesHeader& header = *reader.read_value<RepliesHeader>();
    for (const DeferredReply& reply : reader.read_array<DeferredReply>(header.deferred_count)) {
      batch_ids.emplace_back(header.header.type, reply.batch_id);
    }
  }
  EXPECT_THAT(batch_ids, ElementsAre(Pair(MessageType::kReplies, UINT32_MAX),
                                     Pair(MessageType::kDeferredReplies, 7)));
}

TEST(ReplyWriterTest, no_queued_verdict_follows_those_of_a_later_request) {
  constexpr NodeId kInterfaceCard = 5;
  constexpr Verdict kAccept = make_verdict(Action::kAccept, Reason::kNew);
  constexpr Verdict kDrop = make_verdict(Action::kDrop, Reason::kPolicy);
  constexpr std::uint16_t kEarlierCount = 3000;
  RecordingSink sink;
  const ClusterState state;
  ReplyWriter writer(sink, state);
  const ReplyLink link = writer.find_or_add_link(kInterfaceCard);
  writer.add_deferred_reply({link, 8}, kDrop);
  writer.add_deferred_reply({link, 7}, kDrop);
  for (std::uint16_t index = 0; index < kEarlierCount; ++index) {
    writer.add_deferred_reply({link, 6, index}, kDrop);
  }
  std::array verdicts{kDeferredReply, kAccept};
  writer.send_replies(link, 7, verdicts, {});

  std::uint16_t next_index = 0;
  std::vector<Verdict> last_verdicts;
  for (const MessageBytes& message : sink.take_messages(kInterfaceCard)) {
    ByteReader reader(message);
    const RepliesHeader& header = *reader.read_value<RepliesHeader>();
    for (const DeferredReply& reply : reader.read_array<DeferredReply>(header.deferred_count)) {
      ASSERT_EQ(reply.index, next_index++);
    }
    const auto batch_verdicts = reader.read_array<Verdict>(header.count);
    last_verdicts.assign(batch_verdicts.begin(), batch_verdicts.end());
  }
  EXPECT_EQ(next_index, kEarlierCount);
  EXPECT_THAT(last_verdicts, ElementsAre(kDrop, kAccept));
}

TEST(ReplyWriterTest, reply_to_a_dead_card_does_not_reach_the_next_user_of_its_index) {
  RecordingSink sink;
  const ClusterState state;  // It has no members, so every card counts as dead.
  ReplyWriter writer(sink, state);
  const ReplyLink stale_link = writer.find_or_add_link(5);
  writer.add_deferred_reply({stale_link, 1}, kRedirectReply);
  writer.remove_dead_members();
  const ReplyLink link = writer.find_or_add_link(6);
  ASSERT_EQ(link.index, stale_link.index);

  writer.add_deferred_reply({stale_link, 2}, kRedirectReply);
  std::array verdicts{kRedirectReply};
  writer.send_replies(stale_link, 3, verdicts, {});
  writer.add_deferred_reply({link, 4}, kRedirectReply);
  EXPECT_TRUE(writer.flush_output({}));
  EXPECT_THAT(sink.take_messages(5), testing::IsEmpty());
  EXPECT_THAT(sink.take_messages(6),
              ElementsAre(testing::SizeIs(sizeof(RepliesHeader) + sizeof(DeferredReply))));
}

}  // namespace
}  // namespace flowring
