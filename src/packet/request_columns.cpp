#include "packet/request_columns.h"

#include <bit>

namespace flowring {

std::optional<RequestColumns> read_request_columns(ByteReader& reader, std::size_t count) {
  using namespace request_format;
  constexpr std::uint64_t kEachByte = 0x0101010101010101;
  const auto ids = reader.read_array<FlowId>(count);
  const auto format_words = reader.read_array<std::uint64_t>((count + 7) / 8);
  std::size_t sequence_count = 0;
  std::size_t detail_size = 0;
  for (const std::uint64_t formats : format_words) {
    const std::uint64_t full_bits = formats / kFull & kEachByte;
    sequence_count += std::popcount(formats & kHasSequence * kEachByte);
    detail_size += std::popcount(full_bits) +
                   std::popcount(full_bits & formats / kIpv6) * sizeof(KeyRemainder);
  }
  const auto sequences = reader.read_array<std::uint32_t>(sequence_count);
  const auto details = reader.read_array<std::uint8_t>(detail_size + detail_size % 2);
  if (reader.is_truncated()) {
    return std::nullopt;
  }
  return RequestColumns{ids, reinterpret_cast<const std::uint8_t*>(format_words.data()),
                        sequences.data(), details.data()};
}

}  // namespace flowring
