#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "traffic/replay/capture_decoder.h"

namespace flowring {

/// Streams the packets of a pcap or pcapng file or pipe in bounded memory. Not thread-safe.
/// Every failure is a CaptureError that names the capture and the position.
class CaptureReader {
 public:
  /// The path `-` means standard input.
  explicit CaptureReader(const std::filesystem::path& path);
  ~CaptureReader();
  CaptureReader(const CaptureReader&) = delete;
  CaptureReader& operator=(const CaptureReader&) = delete;

  /// Returns the next packet, which is valid until the next call. Returns nullptr at the
  /// end of the capture, and instead of blocking when a pipe is empty.
  const CaptureRecord* read_record();

  bool is_at_end() const { return is_at_end_; }

 private:
  const CaptureRecord* decode_record();
  /// Returns false if fewer than `length` unread bytes are available now.
  bool fill_buffer(std::size_t length);

  std::string name_;
  int file_descriptor_;
  CaptureDecoder decoder_;
  std::vector<std::byte> buffer_;
  ByteSpan unread_bytes_;
  std::uint64_t offset_ = 0;
  std::uint64_t packet_count_ = 0;
  bool is_at_end_ = false;
};

}  // namespace flowring
