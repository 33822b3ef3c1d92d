#pragma once

#include <array>
#include <charconv>
#include <cstring>
#include <string_view>

#include "flowring/descriptor.h"

namespace flowring {

/// An address in the notation of inet_ntop(), which is too slow for a whole table
/// (journal/decisions/conntrack-command.md).
struct AddressText {
  /// An IPv4 address occupies the first 4 bytes of `address`.
  AddressText(const Ipv6Address& address, std::uint8_t ip_version);

  std::array<char, 48> characters{};
  std::size_t size = 0;
};

/// Appends text to a buffer without bounds checks. It may write up to 48 bytes past get_end().
class LineWriter {
 public:
  explicit LineWriter(char* buffer) : end_(buffer) {}

  char* get_end() const { return end_; }

  /// Appends strings, addresses and decimal integers.
  template <typename... Parts>
  void append_parts(const Parts&... parts) {
    (append_part(parts), ...);
  }

  void append_hexadecimal(std::uint16_t number) {
    end_ = std::to_chars(end_, end_ + 4, number, 16).ptr;
  }
  /// `count` is at most 8.
  void append_spaces(std::size_t count) {
    std::memset(end_, ' ', 8);
    end_ += count;
  }

 private:
  void append_part(std::string_view text) {
    std::memcpy(end_, text.data(), text.size());
    end_ += text.size();
  }
  void append_part(std::uint32_t number) { end_ = std::to_chars(end_, end_ + 10, number).ptr; }
  void append_part(const AddressText& address) {
    std::memcpy(end_, address.characters.data(), address.characters.size());
    end_ += address.size;
  }

  char* end_;
};

}  // namespace flowring
