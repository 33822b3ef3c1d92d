#include "traffic/replay/capture_reader.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <poll.h>
#include <unistd.h>

#include <cstring>
#include <system_error>

namespace flowring {
namespace {

/// Small enough that the parser finds the bytes in the L2 cache.
constexpr std::size_t kReadLength = std::size_t{256} << 10U;

std::string get_error_message() { return std::generic_category().message(errno); }

}  // namespace

CaptureReader::CaptureReader(const std::filesystem::path& path)
    : name_(path == "-" ? "standard input" : path.string()),
      file_descriptor_(path == "-" ? fcntl(STDIN_FILENO, F_DUPFD_CLOEXEC, 0)
                                   : open(path.c_str(), O_RDONLY | O_CLOEXEC)) {
  if (file_descriptor_ < 0) {
    throw CaptureError(fmt::format("cannot open {}: {}", name_, get_error_message()));
  }
  buffer_.resize(kReadLength);
  unread_bytes_ = ByteSpan(buffer_).first(0);
}

CaptureReader::~CaptureReader() { close(file_descriptor_); }

const CaptureRecord* CaptureReader::read_record() {
  try {
    return decode_record();
  } catch (const CaptureError& error) {
    is_at_end_ = true;
    throw CaptureError(fmt::format("{}: {} (at byte offset {}, after {} packets)", name_,
                                   error.what(), offset_, packet_count_));
  }
}

const CaptureRecord* CaptureReader::decode_record() {
  const auto has_bytes = [&](std::size_t length) {
    return unread_bytes_.size() >= length || fill_buffer(length);
  };
  while (!is_at_end_ && has_bytes(CaptureDecoder::kMinBlockLength)) {
    const std::size_t block_length = decoder_.read_block_length(unread_bytes_);
    if (!has_bytes(block_length)) {
      break;
    }
    const CaptureRecord* record = decoder_.decode_block(unread_bytes_.first(block_length));
    unread_bytes_ = unread_bytes_.subspan(block_length);
    offset_ += block_length;
    if (record != nullptr) {
      ++packet_count_;
      return record;
    }
  }
  return nullptr;
}

bool CaptureReader::fill_buffer(std::size_t length) {
  std::size_t size = unread_bytes_.size();
  std::memmove(buffer_.data(), unread_bytes_.data(), size);
  buffer_.resize(std::max(buffer_.size(), length));
  pollfd request = {file_descriptor_, POLLIN, 0};
  while (size < length && !is_at_end_ && poll(&request, 1, 0) > 0) {
    const ssize_t byte_count = read(file_descriptor_, &buffer_[size], buffer_.size() - size);
    if (byte_count < 0) {
      throw CaptureError(fmt::format("cannot read: {}", get_error_message()));
    }
    size += static_cast<std::size_t>(byte_count);
    is_at_end_ = byte_count == 0;
  }
  unread_bytes_ = ByteSpan(buffer_).first(size);
  if (is_at_end_ && size > 0) {
    throw CaptureError(fmt::format(
        "the capture is truncated: its last block has {} of at least {} bytes", size, length));
  }
  if (is_at_end_ && offset_ == 0) {
    throw CaptureError("not a pcap or pcapng file: it is empty");
  }
  return size >= length;
}

}  // namespace flowring
