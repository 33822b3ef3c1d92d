#include <arpa/inet.h>

#include <string>

#include "base/check.h"
#include "inspect/ipv6_text.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const std::string text(data, data + size);
  flowring::Ipv6Address expected{};
  flowring::Ipv6Address address{};
  const bool is_valid = text.find('.') == std::string::npos &&
                        text.find('\0') == std::string::npos &&
                        ::inet_pton(AF_INET6, text.c_str(), expected.data()) == 1;
  FLOWRING_CHECK(flowring::parse_ipv6_groups(text, address) == is_valid);
  FLOWRING_CHECK(!is_valid || address == expected);
  return 0;
}
