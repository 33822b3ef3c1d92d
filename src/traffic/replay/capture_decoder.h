#pragma once

#include <cstdint>
#include <stdexcept>
#include <vector>

#include "base/bytes.h"
#include "packet/packet_parser.h"

namespace flowring {

/// The capture cannot be read, is truncated, or is not valid pcap or pcapng.
class CaptureError : public std::runtime_error {
 public:
  using runtime_error::runtime_error;
};

struct CaptureRecord {
  CapturedFrame frame;
  double timestamp_s = 0;
};

/// Decodes the blocks of a pcap or pcapng stream, without I/O. A pcap file header or record counts
/// as a block. libpcap cannot do this job: it rejects pcapng files whose interfaces differ in link
/// type or snapshot length.
class CaptureDecoder {
 public:
  static constexpr std::size_t kMinBlockLength = 12;
  static constexpr std::size_t kMaxBlockLength = std::size_t{16} << 20U;

  /// Returns the length of the next block, given at least its first kMinBlockLength bytes.
  /// Throws CaptureError.
  std::size_t read_block_length(ByteSpan prefix);

  /// Returns the packet in `block`, valid until the next call, or nullptr. Throws CaptureError.
  const CaptureRecord* decode_block(ByteSpan block);

 private:
  enum class Format : std::uint8_t { kUnknown, kPcap, kPcapng };

  struct Interface {
    std::uint32_t link_type = 0;
    std::uint32_t snapshot_length = 0;
    double tick_s = 1e-6;
    double offset_s = 0;
    bool is_supported = is_supported_link_type(link_type);
  };

  template <typename Integer>
  Integer read_integer(ByteSpan bytes, std::size_t offset) const;
  void detect_format(ByteSpan prefix);
  const CaptureRecord* decode_pcap_block(ByteSpan block);
  const CaptureRecord* decode_pcapng_block(ByteSpan block);
  Interface decode_interface(ByteSpan body) const;
  const CaptureRecord* decode_timed_packet(std::uint32_t interface_id, ByteSpan body);
  const CaptureRecord* decode_simple_packet(ByteSpan body);
  const CaptureRecord* store_frame(const Interface& interface, ByteSpan bytes,
                                   std::uint32_t original_length);
  const Interface& get_interface(std::uint32_t interface_id) const;

  Format format_ = Format::kUnknown;
  bool is_big_endian_ = false;
  std::vector<Interface> interfaces_;
  CaptureRecord record_;
};

}  // namespace flowring
