#pragma once

#include <string>
#include <string_view>

namespace flowring {

/// Replaces invalid UTF-8 with U+FFFD. One invalid label makes Prometheus reject a whole scrape,
/// and IPFIX requires valid strings.
std::string replace_invalid_utf8(std::string_view text);

}  // namespace flowring
