#include "traffic/replay/capture_decoder.h"

#include <fmt/core.h>

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <cmath>
#include <cstring>

namespace flowring {
namespace {

constexpr std::uint32_t kPcapMicrosecondMagic = 0xA1B2C3D4;
constexpr std::uint32_t kPcapNanosecondMagic = 0xA1B23C4D;
constexpr std::size_t kPcapFileHeaderLength = 24;
constexpr std::size_t kPcapRecordHeaderLength = 16;

constexpr std::uint32_t kSectionBlock = 0x0A0D0D0A;
constexpr std::uint32_t kInterfaceBlock = 1;
constexpr std::uint32_t kObsoletePacketBlock = 2;
constexpr std::uint32_t kSimplePacketBlock = 3;
constexpr std::uint32_t kEnhancedPacketBlock = 6;
constexpr std::uint32_t kByteOrderMagic = 0x1A2B3C4D;
constexpr std::size_t kMaxInterfaceCount = 65536;

[[noreturn, gnu::cold]] void throw_short_block(std::size_t available_length,
                                               std::size_t required_length) {
  throw CaptureError(fmt::format("the block has {} bytes of content, but its fields require {}",
                                 available_length, required_length));
}

ByteSpan get_field(ByteSpan bytes, std::size_t offset, std::size_t length) {
  if (offset + length > bytes.size()) {
    throw_short_block(bytes.size(), offset + length);
  }
  return bytes.subspan(offset, length);
}

bool is_pcap_magic(std::uint32_t magic) {
  return magic == kPcapMicrosecondMagic || magic == kPcapNanosecondMagic;
}

}  // namespace

template <typename Integer>
Integer CaptureDecoder::read_integer(ByteSpan bytes, std::size_t offset) const {
  Integer value = 0;
  std::memcpy(&value, get_field(bytes, offset, sizeof value).data(), sizeof value);
  return is_big_endian_ ? boost::endian::big_to_native(value) : value;
}

void CaptureDecoder::detect_format(ByteSpan prefix) {
  constexpr std::uint32_t kGzipMagic = 0x1F8B;
  const auto magic = read_integer<std::uint32_t>(prefix, 0);
  const std::uint32_t big_endian_magic = boost::endian::big_to_native(magic);
  if (magic == kSectionBlock) {
    format_ = Format::kPcapng;
  } else if (is_pcap_magic(magic) || is_pcap_magic(big_endian_magic)) {
    format_ = Format::kPcap;
    is_big_endian_ = is_pcap_magic(big_endian_magic);
  } else if (big_endian_magic >> 16U == kGzipMagic) {
    throw CaptureError("the file is compressed with gzip; use `zcat FILE | flowring replay -`");
  } else {
    throw CaptureError(fmt::format("not a pcap or pcapng file: magic={:08x}", big_endian_magic));
  }
}

std::size_t CaptureDecoder::read_block_length(ByteSpan prefix) {
  if (format_ == Format::kUnknown) {
    detect_format(prefix);
  }
  std::size_t length = kPcapFileHeaderLength;
  if (format_ == Format::kPcapng) {
    if (read_integer<std::uint32_t>(prefix, 0) == kSectionBlock) {
      is_big_endian_ = read_integer<std::uint8_t>(prefix, 8) == kByteOrderMagic >> 24U;
    }
    length = read_integer<std::uint32_t>(prefix, 4);
  } else if (!interfaces_.empty()) {
    length = kPcapRecordHeaderLength + read_integer<std::uint32_t>(prefix, 8);
  }
  if (length < kMinBlockLength || length > kMaxBlockLength) {
    throw CaptureError(fmt::format("corrupt capture: block_length={} must be from {} to {}", length,
                                   kMinBlockLength, kMaxBlockLength));
  }
  return length;
}

const CaptureRecord* CaptureDecoder::decode_block(ByteSpan block) {
  return format_ == Format::kPcap ? decode_pcap_block(block) : decode_pcapng_block(block);
}

const CaptureRecord* CaptureDecoder::decode_pcap_block(ByteSpan block) {
  if (interfaces_.empty()) {
    // The high bits of the link type field describe the frame check sequence.
    interfaces_.push_back(
        {.link_type = read_integer<std::uint32_t>(block, 20) & UINT16_MAX,
         .tick_s = read_integer<std::uint32_t>(block, 0) == kPcapNanosecondMagic ? 1e-9 : 1e-6});
    return nullptr;
  }
  const Interface& interface = get_interface(0);
  record_.timestamp_s = read_integer<std::uint32_t>(block, 0) +
                        read_integer<std::uint32_t>(block, 4) * interface.tick_s;
  return store_frame(interface, block.subspan(kPcapRecordHeaderLength),
                     read_integer<std::uint32_t>(block, 12));
}

const CaptureRecord* CaptureDecoder::decode_pcapng_block(ByteSpan block) {
  const auto trailing_length = read_integer<std::uint32_t>(block, block.size() - 4);
  if (trailing_length != block.size()) {
    throw CaptureError(
        fmt::format("corrupt capture: block_length={} differs from trailing_length={}",
                    block.size(), trailing_length));
  }
  const ByteSpan body = block.subspan(8, block.size() - kMinBlockLength);
  switch (read_integer<std::uint32_t>(block, 0)) {
    case kSectionBlock: {
      const auto magic = read_integer<std::uint32_t>(body, 0);
      const auto major_version = read_integer<std::uint16_t>(body, 4);
      if (magic != kByteOrderMagic || major_version != 1) {
        throw CaptureError(fmt::format("unsupported pcapng section: magic={:08x}, major_version={}",
                                       magic, major_version));
      }
      interfaces_.clear();
      return nullptr;
    }
    case kInterfaceBlock:
      if (interfaces_.size() == kMaxInterfaceCount) {
        throw CaptureError(
            fmt::format("a section has more than {} interfaces", kMaxInterfaceCount));
      }
      interfaces_.push_back(decode_interface(body));
      return nullptr;
    case kEnhancedPacketBlock:
      return decode_timed_packet(read_integer<std::uint32_t>(body, 0), body);
    case kObsoletePacketBlock:
      return decode_timed_packet(read_integer<std::uint16_t>(body, 0), body);
    case kSimplePacketBlock:
      return decode_simple_packet(body);
    default:
      return nullptr;
  }
}

CaptureDecoder::Interface CaptureDecoder::decode_interface(ByteSpan body) const {
  constexpr std::uint16_t kEndOption = 0;
  constexpr std::uint16_t kResolutionOption = 9;
  constexpr std::uint16_t kOffsetOption = 14;
  Interface interface = {read_integer<std::uint16_t>(body, 0),
                         read_integer<std::uint32_t>(body, 4)};
  for (std::size_t offset = 8; offset + 4 <= body.size();) {
    const auto code = read_integer<std::uint16_t>(body, offset);
    if (code == kEndOption) {
      break;
    }
    const ByteSpan value =
        get_field(body, offset + 4, read_integer<std::uint16_t>(body, offset + 2));
    if (code == kResolutionOption) {
      const int exponent = read_integer<std::uint8_t>(value, 0);
      interface.tick_s = exponent < 128 ? std::pow(10.0, -exponent) : std::pow(2.0, 128 - exponent);
    } else if (code == kOffsetOption) {
      interface.offset_s = static_cast<double>(read_integer<std::int64_t>(value, 0));
    }
    offset += 4 + (value.size() + 3) / 4 * 4;
  }
  return interface;
}

const CaptureRecord* CaptureDecoder::decode_timed_packet(std::uint32_t interface_id,
                                                         ByteSpan body) {
  const Interface& interface = get_interface(interface_id);
  const std::uint64_t tick_count = std::uint64_t{read_integer<std::uint32_t>(body, 4)} << 32U |
                                   read_integer<std::uint32_t>(body, 8);
  record_.timestamp_s = interface.offset_s + static_cast<double>(tick_count) * interface.tick_s;
  return store_frame(interface, get_field(body, 20, read_integer<std::uint32_t>(body, 12)),
                     read_integer<std::uint32_t>(body, 16));
}

/// A simple packet block has no timestamp, so the previous packet's remains.
const CaptureRecord* CaptureDecoder::decode_simple_packet(ByteSpan body) {
  const Interface& interface = get_interface(0);
  const auto original_length = read_integer<std::uint32_t>(body, 0);
  const std::uint32_t captured_length = interface.snapshot_length == 0
                                            ? original_length
                                            : std::min(original_length, interface.snapshot_length);
  return store_frame(interface, get_field(body, 4, captured_length), original_length);
}

const CaptureRecord* CaptureDecoder::store_frame(const Interface& interface, ByteSpan bytes,
                                                 std::uint32_t original_length) {
  record_.frame.link_type = interface.link_type;
  record_.frame.bytes = bytes;
  record_.frame.original_length = original_length;
  return &record_;
}

const CaptureDecoder::Interface& CaptureDecoder::get_interface(std::uint32_t interface_id) const {
  if (interface_id >= interfaces_.size()) {
    throw CaptureError(fmt::format("corrupt capture: interface_id={} is undefined", interface_id));
  }
  const Interface& interface = interfaces_[interface_id];
  if (!interface.is_supported) {
    throw CaptureError(
        fmt::format("link_type={} is unsupported; use Ethernet, Linux cooked, raw IP or loopback",
                    interface.link_type));
  }
  return interface;
}

}  // namespace flowring
