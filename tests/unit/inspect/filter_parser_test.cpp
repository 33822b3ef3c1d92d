#include "inspect/filter_parser.h"

#include <gmock/gmock.h>

namespace flowring {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr RecordSummary kWebRecord{.source_address = {100, 64, 0, 1},
                                   .destination_address = {203, 0, 113, 1},
                                   .source_port = 40000,
                                   .destination_port = 443,
                                   .zone = 5,
                                   .protocol = ip_protocol::kTcp,
                                   .state = RecordState::kSynReceived,
                                   .status = RecordSummary::kReplySeenFlag,
                                   .ip_version = 4};

TEST(FilterParser, each_option_selects_by_its_field) {
  // The option, a value that matches kWebRecord, and one that does not.
  const std::vector<std::array<std::string, 3>> cases = {
      {"--src", "100.64.0.1", "203.0.113.1"},
      {"--src", "100.127.0.9/10", "100.127.0.9/11"},
      {"--src", "0.0.0.0/0", "::/0"},
      {"--dst", "203.0.113.0/31", "cb00:7101::"},
      {"--reply-src", "203.0.113.1", "100.64.0.1"},
      {"--reply-dst", "100.64.0.1", "203.0.113.1"},
      {"--family", "ipv4", "ipv6"},
      {"--proto", "6", "UDP"},
      {"--sport", "40000", "443"},
      {"--dport", "443", "0"},
      {"--reply-port-src", "443", "40000"},
      {"--reply-port-dst", "40000", "443"},
      {"--state", "syn_recv", "NONE"},
      {"--status", "SEEN_REPLY", "SEEN_REPLY,ASSURED"},
      {"--status", "SEEN_REPLY", "UNREPLIED"},
      {"--zone", "5", "0"},
      {"--mark", "0/0xff", "0x1"},
  };
  for (const auto& [name, matching_value, other_value] : cases) {
    for (const std::string& value : {matching_value, other_value}) {
      EXPECT_EQ(parse_filter({{name, value}, {"--proto", "tcp"}}).matches_record(kWebRecord),
                value == matching_value)
          << name << " " << value;
    }
  }
}

TEST(FilterParser, options_on_one_field_intersect) {
  const auto matches_web_record = [](const FilterArguments& arguments) {
    return parse_filter(arguments).matches_record(kWebRecord);
  };
  EXPECT_TRUE(matches_web_record({}));
  EXPECT_TRUE(matches_web_record({{"--src", "100.9.9.1"}, {"--mask-src", "255.0.0.255"}}));
  EXPECT_TRUE(matches_web_record({{"--src", "100.0.0.0/8"}, {"--reply-dst", "100.64.0.1"}}));
  EXPECT_FALSE(matches_web_record({{"--src", "100.64.0.0"}, {"--reply-dst", "100.0.0.1"}}));
}

TEST(FilterParser, errors_name_the_option) {
  const std::multimap<std::string, std::string> cases = {
      {"--src", ""},        {"--src", "example.test"}, {"--src", "192.0.2.1/33"},
      {"--src", "::1/"},    {"--dst", "::/1/2"},       {"--mask-src", "255.0.0.0"},
      {"--sport", "65536"}, {"--sport", "-1"},         {"--dport", "80x"},
      {"--icmp-id", "1"},   {"--state", "OPEN"},       {"--status", "ASSURED,"},
      {"--proto", "256"},   {"--proto", "quic"},       {"--family", "arp"},
      {"--zone", ""}};
  for (const auto& argument : cases) {
    const FilterArguments arguments = {argument, {"--proto", "tcp"}};
    EXPECT_THAT([&] { parse_filter(arguments); },
                ThrowsMessage<std::invalid_argument>(HasSubstr(argument.first)))
        << argument.second;
  }
  EXPECT_THROW(parse_filter({{"--src", "::1"}, {"--family", "ipv4"}}), std::invalid_argument);
}

TEST(FilterParser, tuple_needs_every_key_field) {
  const FilterArguments tuple = {{"--proto", "icmpv6"},
                                 {"--src", "::1"},
                                 {"--reply-src", "::2"},
                                 {"--icmp-type", "128"},
                                 {"--icmp-id", "7"}};
  EXPECT_EQ(parse_tuple_filter(tuple).value.destination_port, make_icmp_port(128, 0));
  for (const auto& [name, value] : tuple) {
    FilterArguments partial_tuple = tuple;
    partial_tuple.erase(name);
    EXPECT_THROW(parse_tuple_filter(partial_tuple), std::invalid_argument) << name;
  }
}

}  // namespace
}  // namespace flowring
