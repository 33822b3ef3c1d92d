#include "inspect/address_list.h"

#include <gmock/gmock.h>

namespace flowring {
namespace {

using testing::ElementsAre;

std::string get_error(const std::string& text) {
  try {
    parse_address_list(text, "file");
  } catch (const std::invalid_argument& error) {
    return error.what();
  }
  return "";
}

TEST(AddressList, skips_byte_order_mark_comments_and_blanks) {
  EXPECT_THAT(parse_address_list("\xEF\xBB\xBF"
                                 "100.64.0.7\r\n\r\n # pool\n\t10.128.0.0/9 # old\n2001:DB8::/32",
                                 "file"),
              ElementsAre(AddressPrefix{4, {100, 64, 0, 7}, 32}, AddressPrefix{4, {10, 128}, 9},
                          AddressPrefix{6, {0x20, 0x01, 0x0D, 0xB8}, 32}));
}

TEST(AddressList, names_each_invalid_line) {
  EXPECT_EQ(get_error("1.2.3.4\n1.2.3\n1.2.3.4/33\n1.2.3.4/24\n::ffff:1.2.3.4\n::1\r::2\n"),
            "file:2: address '1.2.3' must be an IPv4 or IPv6 address\n"
            "file:3: prefix length '33' must be an integer from 0 to 32\n"
            "file:4: address '1.2.3.4/24' has bits set after its prefix: clear them, or omit the "
            "length\n"
            "file:5: address '::ffff:1.2.3.4' is IPv4-mapped: write it as an IPv4 address\n"
            "file:6: unsupported line ending: save the file with LF or CRLF");
  for (const char* text : {"1.2.3.4/", "/0", "1.2.3.4,1.2.3.5", "1.2.3.04", "::/129", "::/-1"}) {
    EXPECT_THAT(get_error(text), testing::StartsWith("file:1: ")) << text;
  }
  EXPECT_THAT(get_error(std::string("1.2.3.4\0/8", 10)), testing::StartsWith("file:1: "));
}

TEST(AddressList, limits_the_address_count) {
  std::string text;
  for (std::size_t index = 0; index < kMaxAddressCount; ++index) {
    text += "::1\n";
  }
  EXPECT_EQ(get_error(text + "# end\n"), "");
  EXPECT_EQ(get_error(text + "::1\n::1\n"),
            "file:1000001: more than 1000000 addresses: split the file");
}

}  // namespace
}  // namespace flowring
