#include "inspect/record_formatter.h"

#include <arpa/inet.h>
#include <gmock/gmock.h>

#include "inspect/line_writer.h"

namespace flowring {
namespace {

std::string format_record(const RecordSummary& record, const OutputFormat& format = {},
                          const DevicePath& path = {}) {
  const std::chrono::system_clock::time_point time(std::chrono::microseconds(1799382104'013619));
  RecordFormatter formatter(format);
  formatter.add_device_paths({&path, 1});
  return std::string(formatter.format_records({&record, 1}, time));
}

RecordSummary make_record(std::uint8_t protocol) {
  return {.source_address = {127, 0, 0, 1},
          .destination_address = {127, 0, 0, 3},
          .protocol = protocol,
          .timeout_s = 29,
          .ip_version = 4};
}

TEST(AddressText, equals_inet_ntop_for_every_pattern_of_zero_groups) {
  constexpr std::array<std::uint16_t, 4> kGroups = {0, 1, 0x0A00, 0xFFFF};
  for (unsigned pattern = 0; pattern <= UINT16_MAX; ++pattern) {
    std::array<std::uint16_t, 8> groups{};
    for (unsigned index = 0; index < groups.size(); ++index) {
      groups[index] = htons(kGroups[pattern >> (2 * index) & 3U]);
    }
    std::array<char, INET6_ADDRSTRLEN> expected{};
    const AddressText text(std::bit_cast<Ipv6Address>(groups), 6);
    ASSERT_EQ(std::string(text.characters.data(), text.size),
              inet_ntop(AF_INET6, &groups, expected.data(), expected.size()));
  }
}

TEST(RecordFormatter, prints_the_lines_of_conntrack) {
  EXPECT_EQ(format_record(make_record(ip_protocol::kGre)),
            "gre      47 29 src=127.0.0.1 dst=127.0.0.3 srckey=0x0 dstkey=0x0 [UNREPLIED] "
            "src=127.0.0.3 dst=127.0.0.1 srckey=0x0 dstkey=0x0 mark=0 use=1\n");
  RecordSummary record = make_record(50);
  record.zone = 5;
  EXPECT_THAT(format_record(record), testing::EndsWith(" mark=0 zone=5 use=1\n"));
  record.event = RecordEvent::kNew;
  EXPECT_EQ(format_record(record, {.is_extended = true, .has_timestamp = true}),
            "[1799382104.013619]\t    [NEW] ipv4     2 unknown  50 29 src=127.0.0.1 dst=127.0.0.3 "
            "[UNREPLIED] src=127.0.0.3 dst=127.0.0.1 zone=5\n");
}

TEST(RecordFormatter, longest_line_leaves_room_for_the_overrun) {
  std::array<std::uint8_t, sizeof(RecordSummary)> bytes{};
  bytes.fill(UINT8_MAX);
  auto record = std::bit_cast<RecordSummary>(bytes);
  record.status = RecordSummary::kAssuredFlag;
  record.device_path_id = 0;
  const Device device = make_device(std::string(kMaxDeviceNameLength, ' '), kMaxDeviceGroup);
  for (unsigned protocol = 0; protocol <= UINT8_MAX; ++protocol) {
    record.protocol = static_cast<std::uint8_t>(protocol);
    for (const bool is_json : {false, true}) {
      EXPECT_LE(format_record(record, {is_json, true, true}, {device, device}).size(), 768 - 48);
    }
  }
}

TEST(RecordFormatter, escapes_rule_text) {
  RecordDetails details{.owner = 1, .replica_count = 2, .replicas = {2, 3}, .rule = {4}};
  details.rule.text = decltype(details.rule.text)("accept \\\ncomment \"\xC3\"");
  EXPECT_THAT(RecordFormatter({}).format_details(make_record(50), details),
              testing::EndsWith(R"( owner=1 replica=2,3 rule_line=4 rule="accept \\\ncomment \")"
                                "\uFFFD\\\"\"\n"));
}

}  // namespace
}  // namespace flowring
