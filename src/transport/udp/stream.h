#pragma once

#include <bitset>
#include <boost/container/vector.hpp>
#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "base/clock.h"
#include "transport/link.h"

// One direction of one channel of a UDP link, without I/O.
//
// A stream is a sequence of records: a 64-bit size, the message, and padding to 8 bytes. It is cut
// into numbered segments regardless of record boundaries. Sequence numbers and stream offsets are
// modulo 2^32.

namespace flowring {

/// Close to the wraparound, so that every link and test crosses it.
inline constexpr std::uint32_t kInitialStreamPosition = 0xFFFFFF00;
/// The limit on a sender's unacknowledged bytes, and on a receiver's undelivered bytes.
inline constexpr std::uint32_t kStreamWindowSize = 512 * 1024;
inline constexpr std::uint32_t kMaxOutstandingSegmentCount = 1024;
/// The size of the parts in which a segment crosses a path that drops large datagrams. With all
/// headers, a part fits an IPv6 packet of 1,200 bytes.
inline constexpr std::size_t kSegmentPartSize = 1024;

/// Compares two counters modulo 2^32.
constexpr bool is_serial_before(std::uint32_t left, std::uint32_t right) {
  return static_cast<std::int32_t>(left - right) < 0;
}

struct SegmentAcknowledgement {
  /// Every earlier segment has arrived.
  std::uint32_t next_sequence = 0;
  /// The stream offset up to which the receiver has room.
  std::uint32_t offset_limit = 0;
};

constexpr std::size_t count_parts(std::size_t segment_size) {
  return (segment_size + kSegmentPartSize - 1) / kSegmentPartSize;
}

/// Precedes the bytes of a part.
struct SegmentPartHeader {
  std::uint16_t segment_size = 0;
  /// The part starts at `part_index * kSegmentPartSize`.
  std::uint16_t part_index = 0;
};

/// Bit `i` says that segment `next_sequence + i` has arrived.
using SelectiveAcknowledgement = std::bitset<kMaxOutstandingSegmentCount>;

/// A contiguous FIFO of bytes that grows on demand. Only append() moves or overwrites bytes.
class ByteQueue {
 public:
  ByteSpan get_bytes() const { return ByteSpan(bytes_.data(), bytes_.size()).subspan(begin_); }
  std::size_t get_size() const { return bytes_.size() - begin_; }
  /// Adds `size` uninitialized bytes and returns their address.
  std::byte* append(std::size_t size);
  /// Adds `header`, `parts` and zeros up to a multiple of 8 bytes. Returns what follows `header`.
  ByteSpan append_padded(ByteSpan header, MessageParts parts);
  void remove_prefix(std::size_t size) { begin_ += size; }

 private:
  boost::container::vector<std::byte> bytes_;
  std::size_t begin_ = 0;
};

class SendStream {
 public:
  struct Transmission {
    std::uint32_t sequence = 0;
    ByteSpan payload;  ///< Valid until the next append_message().
    bool is_retransmission = false;
  };

  struct LossReport {
    /// The highest frame number among the segments just declared lost, or 0.
    std::uint64_t lost_frame_number = 0;
    /// The earliest send time of an overtaken segment that is too recent to be declared lost.
    std::optional<TimePoint> overtaken_send_time;
  };

  /// Returns false, and queues nothing, if the stream is full.
  bool append_message(MessageParts parts);

  /// Returns whether take_segment() has a lost segment, or a new one that the receiver can take.
  bool has_sendable_segment() const { return lost_count_ > 0 || get_sendable_size() > 0; }
  Transmission take_segment(std::size_t max_size, std::uint64_t frame_number, TimePoint now);

  /// Returns the number of newly acknowledged bytes. `selective` may be nullptr.
  std::size_t apply_acknowledgement(const SegmentAcknowledgement& acknowledgement,
                                    const SelectiveAcknowledgement* selective);

  /// Declares lost the unacknowledged segments that were sent before frame `received_frame_number`
  /// and not after `latest_send_time`.
  LossReport detect_losses(std::uint64_t received_frame_number, TimePoint latest_send_time);

  /// Declares that the transmission of segment `sequence` continues until `frame_number`.
  void set_last_frame_number(std::uint32_t sequence, std::uint64_t frame_number) {
    segments_[sequence - first_sequence_].frame_number = frame_number;
  }

  std::size_t get_unsent_size() const {
    return buffer_.get_size() - (sent_offset_ - acknowledged_offset_);
  }
  bool has_lost_segment() const { return lost_count_ > 0; }
  /// Returns how often the first unacknowledged segment was lost since one of at least its size was
  /// acknowledged.
  int get_first_segment_loss_count() const { return first_segment_loss_count_; }
  /// Returns whether every queued byte has been acknowledged.
  bool is_empty() const { return buffer_.get_size() == 0; }
  std::size_t get_in_flight_size() const { return in_flight_size_; }

 private:
  enum class SegmentState : std::uint8_t { kInFlight, kLost, kAcknowledged };

  struct Segment {
    std::uint32_t offset = 0;
    std::uint32_t size = 0;
    std::uint64_t frame_number = 0;  ///< Of the latest transmission.
    TimePoint send_time{};
    SegmentState state = SegmentState::kInFlight;
    bool is_retransmitted = false;
  };

  std::size_t get_sendable_size() const;
  std::size_t acknowledge_segment(Segment& segment);

  ByteQueue buffer_;              ///< Starts at `acknowledged_offset_`.
  std::deque<Segment> segments_;  ///< Starts at `first_sequence_`.
  std::uint32_t first_sequence_ = kInitialStreamPosition;
  std::uint32_t acknowledged_offset_ = kInitialStreamPosition;
  std::uint32_t sent_offset_ = kInitialStreamPosition;
  std::uint32_t offset_limit_ = kInitialStreamPosition + kStreamWindowSize;
  std::size_t in_flight_size_ = 0;
  std::size_t lost_count_ = 0;
  int first_segment_loss_count_ = 0;
};

class ReceiveStream {
 public:
  /// Ignores a duplicate, and a segment outside the window. Invalidates the messages read so far.
  void insert_segment(std::uint32_t sequence, ByteSpan payload);
  /// Returns the segment once all its parts have arrived. Ignores a part that is outside the window
  /// or does not match `header`.
  std::vector<std::byte> assemble_segment(std::uint32_t sequence, SegmentPartHeader header,
                                          ByteSpan part);

  bool is_empty() const { return buffer_.get_size() == 0; }
  bool has_message() const;
  std::uint64_t get_next_message_size() const;
  /// Returns the next message, 8-byte aligned. Requires has_message().
  ByteSpan read_message();
  /// Returns whether the next record has an invalid size, so that the stream cannot continue.
  bool is_corrupt() const { return get_next_message_size() > kMaxLinkMessageSize; }

  bool has_gap() const { return !early_segments_.empty(); }
  SegmentAcknowledgement get_acknowledgement() const {
    return {next_sequence_, read_offset_ + kStreamWindowSize};
  }
  SelectiveAcknowledgement get_selective_acknowledgement() const;

 private:
  struct PartialSegment {
    std::vector<std::byte> bytes;
    std::bitset<count_parts(UINT16_MAX)> has_part;
  };

  void append_segment(ByteSpan payload);

  ByteQueue buffer_;  ///< Starts at `read_offset_`.
  std::map<std::uint32_t, std::vector<std::byte>> early_segments_;
  std::size_t early_size_ = 0;
  std::map<std::uint32_t, PartialSegment> partial_segments_;
  std::uint32_t next_sequence_ = kInitialStreamPosition;
  std::uint32_t read_offset_ = kInitialStreamPosition;
};

}  // namespace flowring
