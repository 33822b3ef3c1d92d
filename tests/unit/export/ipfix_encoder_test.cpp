#include "export/ipfix_encoder.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <boost/endian/conversion.hpp>
#include <filesystem>
#include <fstream>

#include "unit/export/test_records.h"

namespace flowring {
namespace {

using testing::HasSubstr;
using testing::Not;

const FlowHasher kHasher(HashKey{});

/// Returns the output and the warnings of libfixbuf's decoder.
std::string dump_messages(const std::vector<std::string>& messages) {
  const std::string path = fmt::format("{}ipfix-{}", testing::TempDir(), ::getpid());
  std::ofstream(path) << fmt::to_string(fmt::join(messages, ""));
  EXPECT_EQ(std::system(fmt::format("ipfixDump --in '{0}' > '{0}.txt' 2>&1", path).c_str()), 0);
  std::ifstream file(path + ".txt");
  std::filesystem::remove(path);
  std::filesystem::remove(path + ".txt");
  return {std::istreambuf_iterator<char>(file), {}};
}

std::string dump_record(ByteSpan record) {
  IpfixEncoder encoder(kHasher, 1, false);
  return dump_messages(encode_messages(encoder, record));
}

TEST(IpfixEncoderTest, only_an_end_record_has_counts) {
  const std::string text = dump_record(make_counted_record());
  for (const char* field :
       {"flowStartMilliseconds : 2027-01-10 10:01:40.250",
        "flowEndMilliseconds : 2027-01-10 10:02:21.007", "sourceIPv4Address : 100.64.0.1",
        "destinationTransportPort : 443", "flowEndReason : 3", " packetDeltaCount : 5\n",
        " octetDeltaCount : 700\n", "reversePacketDeltaCount : 6\n",
        "reverseOctetDeltaCount : 8000000000\n"}) {
    EXPECT_THAT(text, HasSubstr(field));
  }
  FlowRecord interim = kEndRecord;
  interim.event = FlowEvent::kInterim;
  interim.end_reason = EndReason::kNone;
  EXPECT_THAT(dump_record(make_counted_record(interim)),
              testing::AllOf(HasSubstr("flowEndReason : 2"), Not(HasSubstr("DeltaCount"))));
}

TEST(IpfixEncoderTest, logged_packet_has_its_rule_and_devices) {
  const std::string text = dump_record(make_log_record("denied \xFF"));
  for (const char* field : {"selectorName : (len: 10) denied \uFFFD", "selectorId : 12",
                            "firewallEvent : 3", "reverseInterfaceName : (len: 3) wan"}) {
    EXPECT_THAT(text, HasSubstr(field));
  }
}

TEST(IpfixEncoderTest, datagrams_of_every_template_fit_a_frame_and_count_their_records) {
  std::vector<std::byte> records;
  for (std::uint32_t index = 0; index < 600; ++index) {
    FlowRecord record = kEndRecord;
    record.summary.ip_version = index % 2 == 0 ? 4 : 6;
    record.summary.protocol = index % 5 == 0 ? ip_protocol::kIcmp : ip_protocol::kTcp;
    const std::array parts = {concatenate_bytes({to_bytes(record)}), make_counted_record(record),
                              make_log_record(std::string(index % 129, '\xFF'), record)};
    std::ranges::copy(parts[index % 3], std::back_inserter(records));
  }
  IpfixEncoder encoder(kHasher, 1, true);
  std::vector<std::string> messages = encode_messages(encoder, records);
  messages.push_back(encode_messages(encoder, to_bytes(kEndRecord)).at(0));

  EXPECT_THAT(messages, testing::Each(testing::SizeIs(testing::Le(1400))));
  EXPECT_EQ(
      boost::endian::load_big_u32(reinterpret_cast<const unsigned char*>(&messages.back()[8])),
      600);
  EXPECT_THAT(dump_messages(messages),
              testing::AllOf(HasSubstr(" 601 Data Records"), Not(HasSubstr("WARNING"))));
}

}  // namespace
}  // namespace flowring
