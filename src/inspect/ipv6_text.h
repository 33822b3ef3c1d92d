#pragma once

#include <string_view>

#include "flowring/descriptor.h"

namespace flowring {

/// Parses an IPv6 address that has no dotted IPv4 part. Accepts what inet_pton() does, in a
/// fraction of its time (journal/decisions/record-command-speed.md). Returns false if `text` is
/// invalid.
bool parse_ipv6_groups(std::string_view text, Ipv6Address& address);

}  // namespace flowring
