#include "inspect/ipv6_text.h"

#include <immintrin.h>

#include <array>
#include <bit>
#include <cstring>

namespace flowring {
namespace {

constexpr std::size_t kGroupCount = 8;
constexpr std::size_t kMaxGroupLength = 4;
constexpr std::size_t kMaxTextLength = kGroupCount * (kMaxGroupLength + 1) - 1;

using ByteVector = std::uint8_t __attribute__((vector_size(16)));

/// Bit i of a mask is character i.
struct ClassifiedText {
  explicit ClassifiedText(std::string_view text) {
    std::array<char, 3 * sizeof(ByteVector)> padded_text{};
    text.copy(padded_text.data(), text.size());
    for (std::size_t offset = 0; offset < padded_text.size(); offset += sizeof(ByteVector)) {
      const auto make_mask = [&](auto comparison) {
        return static_cast<std::uint64_t>(_mm_movemask_epi8(std::bit_cast<__m128i>(comparison)))
               << offset;
      };
      ByteVector characters;
      std::memcpy(&characters, &padded_text[offset], sizeof characters);
      const ByteVector decimal_values = characters - '0';
      const ByteVector letter_indexes = (characters | 0x20) - 'a';
      const ByteVector values = decimal_values < 10 ? decimal_values : letter_indexes + 10;
      std::memcpy(&digit_values[kMaxGroupLength + offset], &values, sizeof values);
      digit_mask |= make_mask((decimal_values < 10) | (letter_indexes < 6));
      colon_mask |= make_mask(characters == ':');
    }
  }

  /// Returns, in network byte order, the number whose `length` digits end before `end`.
  std::uint16_t read_group(std::size_t end, std::size_t length) const {
    std::uint32_t digits = 0;
    std::memcpy(&digits, &digit_values[end], sizeof digits);
    return __builtin_bswap16(
        _bzhi_u32(_pext_u32(__builtin_bswap32(digits), 0x0F0F0F0F), 4 * length));
  }

  std::array<std::uint8_t, kMaxGroupLength + 3 * sizeof(ByteVector)> digit_values{};
  std::uint64_t digit_mask = 0;
  std::uint64_t colon_mask = 0;
};

}  // namespace

bool parse_ipv6_groups(std::string_view text, Ipv6Address& address) {
  if (text.empty() || text.size() > kMaxTextLength) {
    return false;
  }
  const ClassifiedText classified(text);
  const std::uint64_t digits = classified.digit_mask;
  const std::uint64_t colons = classified.colon_mask;
  std::uint64_t begin_mask = digits & ~(digits << 1U);
  std::uint64_t end_mask = digits << 1U & ~digits;
  // The first colon of "::", which stands for at least one group of zeros.
  const std::uint64_t gap_mask = colons & colons >> 1U;
  const std::uint64_t single_colons = colons & ~(gap_mask | gap_mask << 1U);
  const auto group_count = static_cast<std::size_t>(std::popcount(begin_mask));
  if ((digits | colons) != (std::uint64_t{1} << text.size()) - 1 ||
      (digits & digits >> 1U & digits >> 2U & digits >> 3U & digits >> 4U) != 0 ||
      (single_colons & ~(end_mask & begin_mask >> 1U)) != 0 || std::popcount(gap_mask) > 1 ||
      (gap_mask == 0 ? group_count != kGroupCount : group_count >= kGroupCount)) {
    return false;
  }
  address = {};
  for (std::size_t index = 0; index < group_count; ++index) {
    const std::size_t begin = std::countr_zero(begin_mask);
    const std::size_t end = std::countr_zero(end_mask);
    const std::size_t skipped_count = gap_mask >> begin == 0 ? kGroupCount - group_count : 0;
    const std::uint16_t group = classified.read_group(end, end - begin);
    std::memcpy(&address[sizeof group * (index + skipped_count)], &group, sizeof group);
    begin_mask &= begin_mask - 1;
    end_mask &= end_mask - 1;
  }
  return true;
}

}  // namespace flowring
