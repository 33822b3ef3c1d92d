#include "packet/request_columns.h"

#include <bit>
#include <cstring>

namespace flowring {
namespace {

using namespace request_format;

std::byte* write_details(const ShortRequest& request, std::byte* output) {
  *output++ = std::byte{request.flags};
  if ((request.format & kIpv6) == 0) {
    return output;
  }
  std::memcpy(output, &static_cast<const StoredRequest<Ipv6Address>&>(request).remainder,
              sizeof(KeyRemainder));
  return output + sizeof(KeyRemainder);
}

}  // namespace

std::byte* write_request_columns(std::span<const ShortRequest* const> requests, Expansion expansion,
                                 std::byte* output) {
  const std::size_t count = requests.size();
  std::byte* const formats = output + count * sizeof(FlowId);
  std::byte* end = formats + (count + 7) / 8 * 8;
  const std::uint64_t unsequenced_bits = expansion.without_sequence ? kEachByte : 0;
  const std::uint64_t sequenced_bits = expansion.with_sequence ? kEachByte : 0;
  for (std::size_t first_index = 0; first_index < count; first_index += 8) {
    const std::span group =
        requests.subspan(first_index, std::min<std::size_t>(8, count - first_index));
    std::uint64_t word = 0;
    for (const ShortRequest* request : group) {  // Branch-free: formats are unpredictable.
      const std::uint64_t format = request->format;
      std::memcpy(output, &request->id, sizeof(FlowId));
      std::memcpy(end, &request->sequence, sizeof request->sequence);
      static_assert(kHasSequence == sizeof request->sequence);
      output += sizeof(FlowId);
      end += format & kHasSequence;
      word = std::rotr(word | format, 8);
    }
    word = std::rotl(word, static_cast<int>(8 * group.size()));
    const std::uint64_t forced_bits =
        (word / kHasSequence & sequenced_bits) | (~word / kHasSequence & unsequenced_bits);
    word |= (word / kIpv6 & forced_bits & ~(word / kFull)) * (kFull | kExpanded);
    std::memcpy(formats + first_index, &word, sizeof word);
  }
  for (std::size_t first_index = 0; first_index < count; first_index += 8) {
    std::uint64_t word = 0;
    std::memcpy(&word, formats + first_index, sizeof word);
    for (word &= kFull * kEachByte; word != 0; word &= word - 1) {
      end = write_details(*requests[first_index + std::countr_zero(word) / 8], end);
    }
  }
  *end = {};
  return end + (end - formats) % 2;
}

std::optional<RequestColumns> read_request_columns(ByteReader& reader, std::size_t count) {
  const auto ids = reader.read_array<FlowId>(count);
  const auto format_words = reader.read_array<std::uint64_t>((count + 7) / 8);
  std::size_t sequence_count = 0;
  std::size_t detail_size = 0;
  for (const std::uint64_t formats : format_words) {
    sequence_count += std::popcount(formats & kHasSequence * kEachByte);
    detail_size += get_detail_sizes(formats) * kEachByte >> 56U;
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
