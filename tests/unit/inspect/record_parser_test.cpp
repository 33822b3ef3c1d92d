#include "inspect/record_parser.h"

#include <gmock/gmock.h>

#include "inspect/record_formatter.h"

namespace flowring {
namespace {

std::string convert_line(std::string_view line, const OutputFormat& format = {.is_command = true}) {
  const ListedRecord record = parse_record_line(line).value();
  RecordFormatter formatter(format);
  formatter.add_device_paths({&record.devices, 1});
  return std::string(formatter.format_records({&record.summary, 1}));
}

constexpr std::string_view kTcpLine =
    "tcp      6 99 FIN_WAIT src=::1 dst=::2 sport=1000 dport=2 src=::2 dst=::1 sport=2 dport=1000";

TEST(RecordParser, reads_the_lines_of_linux_and_of_each_output_format) {
  const std::pair<std::string_view, std::string_view> cases[] = {
      {kTcpLine,
       "-A -t 99 -u SEEN_REPLY -s ::1 -d ::2 -r ::2 -q ::1 -p tcp --sport 1000 --dport 2 "
       "--reply-port-src 2 --reply-port-dst 1000 --state FIN_WAIT\n"},
      {"ipv4     2 icmp     1 9 src=1.1.1.1 dst=2.2.2.2 type=8 code=0 id=7 packets=1 bytes=84 "
       "[UNREPLIED] src=2.2.2.2 dst=1.1.1.1 type=0 code=0 id=7 mark=4 zone=3 use=1 id=973679863\r",
       "-A -t 9 -u UNSET -w 3 -s 1.1.1.1 -d 2.2.2.2 -r 2.2.2.2 -q 1.1.1.1 -p icmp --icmp-type 8 "
       "--icmp-code 0 --icmp-id 7\n"},
      {"ipv4     2 gre      47 9 timeout=0, stream_timeout=0 src=1.1.1.1 dst=2.2.2.2 srckey=0x0 "
       "dstkey=0x1a src=2.2.2.2 dst=1.1.1.1 srckey=0x1a dstkey=0x0 mark=0 zone=0 use=2",
       "-p gre --srckey 0 --dstkey 26 --reply-key-src 26 --reply-key-dst 0\n"},
      {"-A -t 9 -u UNSET -s 1.1.1.1 -d 2.2.2.2 -p udplite # A comment.", "-q 1.1.1.1 -p 136\n"},
      {"--add --timeout 9 -r ::2 -q 0::1 -s ::1 -p udp --reply-port-src 2 --orig-port-src 1",
       "-s ::1 -d ::2 -r ::2 -q ::1 -p udp --sport 1 --dport 2 "},
      {"sctp     132 599 src=::1 dst=::2 sport=1 dport=2 src=::2 dst=::1 sport=2 dport=1 [ASSURED]",
       "--state ESTABLISHED --orig-vtag 0 --reply-vtag 0\n"},
      {"tcp      6 src=::1 dst=::2 sport=1 dport=2 src=::2 dst=::1 sport=2 dport=1 [OFFLOAD]",
       "--state ESTABLISHED\n"},
  };
  for (const auto& [line, expected_text] : cases) {
    const std::string command = convert_line(line);
    EXPECT_THAT(command, testing::HasSubstr(expected_text));
    EXPECT_EQ(convert_line(command), command);
    EXPECT_EQ(convert_line(convert_line(line, {.is_extended = true})), command);
    EXPECT_EQ(convert_line(convert_line(line, {.is_json = true})), command);
  }
}

TEST(RecordParser, each_format_keeps_any_device_name_in_one_word) {
  const std::string line = std::string(kTcpLine) + " oifgroup=0 iifname=a%20src%3D%22%5c%25%FF#";
  const DevicePath expected_path{make_device("a src=\"\\%\xFF#", kNoDeviceGroup),
                                 make_device("", 0)};
  const std::pair<OutputFormat, std::string> cases[] = {
      {{}, " mark=0 use=1 iifname=a%20src%3D%22%5C%25%FF# oifgroup=0\n"},
      {{.is_command = true}, " FIN_WAIT # iifname=a%20src%3D%22%5C%25%FF# oifgroup=0\n"},
      {{.is_json = true}, ",\"iifname\":\"a%20src%3D%22%5C%25%FF#\",\"oifgroup\":0}\n"},
  };
  for (const auto& [format, expected_suffix] : cases) {
    const std::string output = convert_line(line, format);
    EXPECT_THAT(output, testing::EndsWith(expected_suffix));
    EXPECT_EQ(parse_record_line(output).value().devices, expected_path);
  }
}

TEST(RecordParser, status_filter_matches_only_assured_lines) {
  const RecordFilter filter = parse_filter({{"--status", "ASSURED"}});
  const auto matches_line = [&](std::string_view line) {
    return filter.matches_record(parse_record_line(line).value().summary);
  };
  EXPECT_TRUE(matches_line(std::string(kTcpLine) + " [ASSURED]"));
  EXPECT_TRUE(matches_line("-A -t 9 -u SEEN_REPLY,ASSURED -s ::1 -d ::2 -p 50"));
  EXPECT_FALSE(matches_line(kTcpLine));
  EXPECT_FALSE(matches_line("-A -t 9 -u SEEN_REPLY -s ::1 -d ::2 -p 50"));
}

TEST(RecordParser, skips_lines_without_a_record) {
  for (const char* line :
       {"", " \r", "# tcp", "flowring conntrack: 1 flow entries have been shown.",
        "conntrack v1.4.7 (conntrack-tools): 8 flow entries have been shown."}) {
    EXPECT_FALSE(parse_record_line(line)) << line;
  }
}

TEST(RecordParser, rejects_every_truncated_tuple) {
  for (std::size_t size = 1; size < kTcpLine.size(); ++size) {
    EXPECT_THROW(parse_record_line(kTcpLine.substr(0, size)), std::invalid_argument) << size;
  }
}

TEST(RecordParser, error_names_the_cause) {
  const std::pair<std::string_view, std::string_view> cases[] = {
      {"udp 17 9 src=::1 dst=::2 sport=1 dport=2 src=::2 dst=::3 sport=2 dport=1", "no NAT"},
      {"udp 17 9 src=::1 dst=::2 sport=1 dport=2 src=::2 dst=::1 sport=2 dport=5", "no NAT"},
      {"<flow>", "starts no line of a listing"},
      {R"({"family":"ipv4")", "not one complete JSON object"},
      {R"({"event":"NEW"})", "is an event"},
      {R"({"zone":[1]})", "'zone' must be a string or number"},
      {R"({"replied":1})", "'replied' must be true or false"},
      {R"({"replied":true,"assured":true})", "source_address is missing"},
      {"-A -s ::1 -d ::2 -p 50 -t 1 # iifname=", "'iifname=' requires a value"},
      {"-A -s ::1 -d ::2 -p 50 -t 1 # iifname=0123456789abcdef", "exceeds 15 bytes"},
      {"-A -s ::1 -d ::2 -p 50 -t 1 # iifname=a%2", "two hexadecimal digits"},
      {"-A -s ::1 -d ::2 -p 50 -t 1 # oifname=a%00", "null character"},
      {"-A -s ::1 -d ::2 -p 50 -t 1 # oifgroup=2147483648", "oifgroup '2147483648' must be"},
      {"# comment\r-A -s ::1 -d ::2 -p 50 -t 1\r", "line ending"},
      {"-D -s ::1", "operation '-D' must be one of -A"},
      {"-A -s ::1 -d ::2 -p 50", "--timeout is missing"},
      {"-A -s ::1 -d ::2 -p 50 -t", "'-t' requires a value"},
      {"-A -s ::1/64 -d ::2 -p 50 -t 1", "--src '::1/64' must be an IPv4 or IPv6 address"},
      {"-A -s ::1 -d 1.1.1.1 -p 50 -t 1", "same address family"},
      {"-A -s ::1 -d ::2 -p icmp -t 1", "ICMP version"},
      {"-A -s ::1 -d ::2 -p tcp -t 1 --sport 1 --dport 65536",
       "--dport '65536' must be an integer"},
      {"-A -s ::1 -d ::2 -p tcp -t 1 --sport 1 --dport 2", "--state is missing"},
      {"-A -s ::1 -d ::2 -p tcp -t 1 --sport 1 --dport 2 --state NONE", "'NONE' is not the state"},
      {"-A --src-nat\x7f ::1", "option '--src-nat?' cannot describe a record"},
  };
  for (const auto& test_case : cases) {
    EXPECT_THAT(
        [&] { parse_record_line(test_case.first); },
        testing::ThrowsMessage<std::invalid_argument>(testing::HasSubstr(test_case.second)));
  }
}

}  // namespace
}  // namespace flowring
