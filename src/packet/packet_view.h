#pragma once

#include <algorithm>
#include <cstdint>
#include <cstring>

#include "base/bytes.h"

namespace flowring {

/// A bounds-checked view of a packet whose end may be missing from the capture. Bytes that were not
/// captured read as zero, so no read can fail.
class PacketView {
 public:
  PacketView() = default;
  PacketView(ByteSpan captured_bytes, std::size_t length)
      : PacketView(captured_bytes.data(), captured_bytes.size(), length) {}

  /// Returns the length on the wire.
  std::size_t get_length() const { return length_; }
  std::size_t get_captured_length() const { return captured_length_; }

  PacketView get_prefix(std::size_t length) const {
    return {data_, captured_length_, std::min(length, get_length())};
  }
  PacketView get_suffix(std::size_t offset) const {
    const std::size_t skipped_length = std::min(offset, get_captured_length());
    return {data_ + skipped_length, captured_length_ - skipped_length,
            length_ - std::min(offset, get_length())};
  }

  /// Reads bytes without converting their order.
  template <typename Value>
  Value read_raw(std::size_t offset) const {
    Value value{};
    if (offset + sizeof value <= captured_length_) [[likely]] {
      std::memcpy(&value, data_ + offset, sizeof value);
      return value;
    }
    return read_partial<Value>({data_, captured_length_}, offset);
  }

  std::uint8_t read_uint8(std::size_t offset) const { return read_raw<std::uint8_t>(offset); }
  std::uint16_t read_uint16(std::size_t offset) const {
    return __builtin_bswap16(read_raw<std::uint16_t>(offset));
  }
  std::uint32_t read_uint32(std::size_t offset) const {
    return __builtin_bswap32(read_raw<std::uint32_t>(offset));
  }

 private:
  PacketView(const std::byte* data, std::size_t captured_length, std::size_t length)
      : data_(data), captured_length_(std::min(captured_length, length)), length_(length) {}

  template <typename Value>
  [[gnu::cold, gnu::noinline]] static Value read_partial(ByteSpan bytes, std::size_t offset) {
    Value value{};
    if (offset < bytes.size()) {
      std::memcpy(&value, bytes.data() + offset, std::min(sizeof value, bytes.size() - offset));
    }
    return value;
  }

  // Not a ByteSpan, with which GCC 12 keeps every view on the stack
  // (journal/decisions/packet-parser.md).
  const std::byte* data_ = nullptr;
  std::size_t captured_length_ = 0;
  std::size_t length_ = 0;
};

}  // namespace flowring
