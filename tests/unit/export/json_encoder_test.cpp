#include "export/json_encoder.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "unit/export/test_records.h"

namespace flowring {
namespace {

using nlohmann::json;
using testing::StartsWith;

const FlowHasher kHasher(HashKey{});

json encode_object(ByteSpan record) {
  JsonEncoder encoder(kHasher);
  return json::parse(encode_messages(encoder, record).at(0));
}

TEST(JsonEncoderTest, counts_add_only_their_own_members) {
  json expected = encode_object(to_bytes(kEndRecord));
  EXPECT_EQ(expected.at("end_time"), 1799575341.007);
  EXPECT_EQ(expected.at("end_reason"), "closed");
  EXPECT_THAT(expected.at("record_id"), testing::EndsWith("00000000000000ab"));
  EXPECT_FALSE(expected.contains("start_time"));
  expected.update({{"start_time", 1799575300.25},
                   {"original_packets", 5},
                   {"original_bytes", 700},
                   {"reply_packets", 6},
                   {"reply_bytes", 8'000'000'000},
                   {"are_counts_exact", true}});
  EXPECT_EQ(encode_object(make_counted_record()), expected);
}

TEST(JsonEncoderTest, prefix_stays_text) {
  const json object = encode_object(make_log_record("\",\"event\":\"end\"}\n%s\\ é \xFF"));
  EXPECT_EQ(object.at("event"), "log");
  EXPECT_EQ(object.at("prefix"), "\",\"event\":\"end\"}\n%s\\ é \uFFFD");
  EXPECT_EQ(object.at("rule_line"), 12);
  EXPECT_EQ(object.at("verdict"), "drop");
  EXPECT_EQ(object.at("iifname"), "lan%22");
}

TEST(SyslogEncoderTest, message_is_one_line_of_printable_ascii) {
  SyslogEncoder encoder(kHasher, "edge", false);
  const std::string message =
      encode_messages(encoder, make_log_record("\n<0>1 forged\r\x1B[2J\x7Fé")).at(0);
  EXPECT_THAT(message, StartsWith("<134>1 2027-01-10T10:02:21.007Z edge flowring - log - {"));
  EXPECT_TRUE(std::ranges::all_of(message, [](char byte) { return byte >= ' ' && byte <= '~'; }));
}

}  // namespace
}  // namespace flowring
