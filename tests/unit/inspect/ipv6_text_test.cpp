#include "inspect/ipv6_text.h"

#include <arpa/inet.h>
#include <gtest/gtest.h>

#include <random>

namespace flowring {
namespace {

TEST(Ipv6Text, agrees_with_inet_pton) {
  std::mt19937 random_engine(1);
  std::size_t valid_count = 0;
  for (int attempt = 0; attempt < 500'000; ++attempt) {
    std::string text;
    for (std::size_t count = random_engine() % 10; count > 0; --count) {
      for (std::size_t length = random_engine() % 41; length > 2; length -= std::min(length, 9UL)) {
        text += "0123456789abcdefABCDEF"[random_engine() % 22];
      }
      text += count > 1 ? ":" : "";
    }
    if (const auto character = static_cast<char>(1 + random_engine() % 255);
        attempt % 3 == 0 && character != '.') {
      text.insert(random_engine() % (text.size() + 1), 1, attempt % 2 == 0 ? ':' : character);
    }
    Ipv6Address expected{};
    Ipv6Address address{};
    const bool is_valid = ::inet_pton(AF_INET6, text.c_str(), expected.data()) == 1;
    ASSERT_EQ(parse_ipv6_groups(text, address), is_valid) << text;
    ASSERT_TRUE(!is_valid || address == expected) << text;
    valid_count += is_valid ? 1 : 0;
  }
  EXPECT_GT(valid_count, 20'000);
}

}  // namespace
}  // namespace flowring
