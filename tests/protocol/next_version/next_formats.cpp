#include "next_formats.h"

#include <algorithm>
#include <atomic>
#include <cstdio>
#include <cstring>
#include <set>

namespace flowring::next_version {
namespace {

constexpr ProtocolVersion kVersion = kMaxProtocolVersion;
constexpr MessageType kBigEndianStreamData{250};

std::atomic<RingVersion> first_ring_version = UINT32_MAX;

void reverse_words(std::span<std::byte> message) {
  for (std::size_t offset = sizeof(MessageHeader); offset + 8 <= message.size(); offset += 8) {
    std::ranges::reverse(message.subspan(offset, 8));
  }
}

/// The test reads these lines to see when each format was in use.
void log_first_use(const char* format_name) {
  static std::set<const char*> logged_names;
  if (logged_names.insert(format_name).second) {
    std::fprintf(stderr, "received big-endian %s\n", format_name);
  }
}

}  // namespace

void record_state(const ClusterState& state) {
  RingVersion version = state.get_version();
  if (state.get_protocol_version() == kVersion && version < first_ring_version) {
    while (version > 1 && state.get_protocol_version_at(version - 1) == kVersion) {
      --version;
    }
    first_ring_version = version;
  }
}

std::vector<std::byte> encode_message(std::initializer_list<ByteSpan> parts) {
  MessageHeader header;
  if (parts.begin()->size() < sizeof header) {
    return {};
  }
  std::memcpy(&header, parts.begin()->data(), sizeof header);
  if (header.ring_version < first_ring_version ||
      (header.type != MessageType::kRequests && header.type != MessageType::kStreamData)) {
    return {};
  }
  std::vector<std::byte> message = concatenate_bytes(parts);
  reverse_words(message);
  if (header.type == MessageType::kStreamData) {
    reinterpret_cast<MessageHeader*>(message.data())->type = kBigEndianStreamData;
  }
  return message;
}

void decode_message(ByteSpan message, const ClusterState& state) {
  const std::span bytes(const_cast<std::byte*>(message.data()), message.size());
  auto& header = *reinterpret_cast<MessageHeader*>(bytes.data());
  if (header.type == kBigEndianStreamData) {
    header.type = MessageType::kStreamData;
    reverse_words(bytes);
    log_first_use("records");
  } else if (header.type == MessageType::kRequests &&
             state.get_protocol_version_at(header.ring_version) == kVersion) {
    reverse_words(bytes);
    log_first_use("requests");
  }
}

}  // namespace flowring::next_version
