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
      : bytes_(captured_bytes.first(std::min(captured_bytes.size(), length))), length_(length) {}

  /// Returns the length on the wire.
  std::size_t get_length() const { return length_; }
  std::size_t get_captured_length() const { return bytes_.size(); }

  PacketView get_prefix(std::size_t length) const { return {bytes_, std::min(length, length_)}; }
  PacketView get_suffix(std::size_t offset) const {
    return {bytes_.subspan(std::min(offset, bytes_.size())), length_ - std::min(offset, length_)};
  }

  /// Reads bytes without converting their order.
  template <typename Value>
  Value read_raw(std::size_t offset) const {
    Value value{};
    if (offset + sizeof value <= bytes_.size()) [[likely]] {
      std::memcpy(&value, bytes_.data() + offset, sizeof value);
      return value;
    }
    return read_partial<Value>(bytes_, offset);
  }

  std::uint8_t read_uint8(std::size_t offset) const { return read_raw<std::uint8_t>(offset); }
  std::uint16_t read_uint16(std::size_t offset) const {
    return __builtin_bswap16(read_raw<std::uint16_t>(offset));
  }
  std::uint32_t read_uint32(std::size_t offset) const {
    return __builtin_bswap32(read_raw<std::uint32_t>(offset));
  }

 private:
  template <typename Value>
  [[gnu::cold, gnu::noinline]] static Value read_partial(ByteSpan bytes, std::size_t offset) {
    Value value{};
    if (offset < bytes.size()) {
      std::memcpy(&value, bytes.data() + offset, std::min(sizeof value, bytes.size() - offset));
    }
    return value;
  }

  ByteSpan bytes_;
  std::size_t length_ = 0;
};

}  // namespace flowring
