#pragma once

#include <cstddef>
#include <initializer_list>
#include <span>
#include <type_traits>
#include <vector>

namespace flowring {

using ByteSpan = std::span<const std::byte>;

/// Returns the object representation of `value`.
template <typename Value>
ByteSpan to_bytes(const Value& value) {
  static_assert(std::is_trivially_copyable_v<Value>);
  return std::as_bytes(std::span(&value, 1));
}

inline std::vector<std::byte> concatenate_bytes(std::initializer_list<ByteSpan> parts) {
  std::vector<std::byte> bytes;
  for (const ByteSpan part : parts) {
    bytes.insert(bytes.end(), part.begin(), part.end());
  }
  return bytes;
}

/// Reads consecutive wire structures in place. The caller orders them so that each is aligned.
class ByteReader {
 public:
  explicit ByteReader(ByteSpan bytes) : bytes_(bytes) {}

  /// Returns the next `count` values, or an empty span and sets is_truncated() if fewer remain.
  template <typename Value>
  std::span<const Value> read_array(std::size_t count) {
    static_assert(std::is_trivially_copyable_v<Value>);
    if (count > bytes_.size() / sizeof(Value)) {
      is_truncated_ = true;
      return {};
    }
    const std::span values(reinterpret_cast<const Value*>(bytes_.data()), count);
    bytes_ = bytes_.subspan(values.size_bytes());
    return values;
  }

  /// Returns the next value, or nullptr and sets is_truncated().
  template <typename Value>
  const Value* read_value() {
    return read_array<Value>(1).data();
  }

  ByteSpan get_remaining_bytes() const { return bytes_; }
  bool is_truncated() const { return is_truncated_; }

 private:
  ByteSpan bytes_;
  bool is_truncated_ = false;
};

}  // namespace flowring
