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
  writer.add_deferred_reply({kInterfaceCard, UINT32_MAX}, kRedirectReply);
  writer.add_deferred_reply({kInterfaceCard, 7}, kRedirectReply);
  writer.send_replies(kInterfaceCard, 7, {{kDeferredReply}}, {});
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

}  // namespace
}  // namespace flowring
