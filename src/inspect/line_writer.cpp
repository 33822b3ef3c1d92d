#include "inspect/line_writer.h"

#include <bit>

namespace flowring {
namespace {

void append_ipv4_address(LineWriter& writer, const std::uint8_t* bytes) {
  writer.append_parts(bytes[0], ".", bytes[1], ".", bytes[2], ".", bytes[3]);
}

/// Follows RFC 5952: "::" replaces the first of the longest runs of two or more zero groups.
void append_ipv6_address(LineWriter& writer, const Ipv6Address& address) {
  std::array<std::uint16_t, 8> groups{};
  unsigned zero_bits = 0;
  for (unsigned index = 0; index < groups.size(); ++index) {
    groups[index] = static_cast<std::uint16_t>(address[2 * index] << 8U | address[2 * index + 1]);
    zero_bits |= unsigned{groups[index] == 0} << index;
  }
  unsigned run_begin = groups.size();
  unsigned run_length = 1;
  for (; (zero_bits &= zero_bits >> 1U) != 0; ++run_length) {
    run_begin = std::countr_zero(zero_bits);
  }

  if (run_begin == 0 && (run_length == 6 || (run_length == 5 && groups[5] == 0xFFFF))) {
    writer.append_parts(run_length == 6 ? "::" : "::ffff:");
    append_ipv4_address(writer, &address[12]);
    return;
  }
  for (unsigned index = 0; index < groups.size(); ++index) {
    if (index == run_begin) {
      writer.append_parts("::");
      index += run_length - 1;
      continue;
    }
    if (index != 0 && index != run_begin + run_length) {
      writer.append_parts(":");
    }
    writer.append_hexadecimal(groups[index]);
  }
}

}  // namespace

[[gnu::flatten]] AddressText::AddressText(const Ipv6Address& address, std::uint8_t ip_version) {
  LineWriter writer(characters.data());
  if (ip_version == 4) {
    append_ipv4_address(writer, address.data());
  } else {
    append_ipv6_address(writer, address);
  }
  size = static_cast<std::size_t>(writer.get_end() - characters.data());
}

}  // namespace flowring
