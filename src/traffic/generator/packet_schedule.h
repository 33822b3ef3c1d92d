#pragma once

#include <algorithm>
#include <cstdint>

#include "base/clock.h"
#include "traffic/generator/options.h"

namespace flowring::generator {

/// The due times of a stream's packets: evenly spaced at a fixed rate, whatever has been sent, or
/// always "now" at kMaxRate.
class PacketSchedule {
 public:
  PacketSchedule() = default;

  /// `offset`, from 0 to 1, delays the schedule by a fraction of the packet interval, so that the
  /// packets of equal streams are not due at the same instants.
  PacketSchedule(double packet_rate, TimePoint start, double offset)
      : is_closed_loop_(packet_rate == kMaxRate),
        packets_per_ns_(packet_rate * 1e-9),
        interval_ns_(packet_rate > kMinRate ? 1e9 / packet_rate : 1e9 / kMinRate),
        start_(start),
        position_(offset) {}

  bool is_closed_loop() const { return is_closed_loop_; }

  /// Returns the number of unsent packets that are due.
  std::uint64_t get_due_count(TimePoint now) const {
    if (is_closed_loop_) {
      return UINT64_MAX;
    }
    const double due_position = static_cast<double>((now - start_).count()) * packets_per_ns_;
    return due_position > position_ ? static_cast<std::uint64_t>(due_position - position_) + 1 : 0;
  }

  /// Returns the due time of the unsent packet at `offset`, or `limit` if that is earlier.
  TimePoint get_due_time(std::uint32_t offset, TimePoint limit) const {
    const double due_ns = (position_ + offset) * interval_ns_;
    return is_closed_loop_ || due_ns >= static_cast<double>((limit - start_).count())
               ? limit
               : start_ + Duration(static_cast<Duration::rep>(due_ns));
  }

  /// Packets that are sent before they are due postpone the following ones.
  void record_sent_packets(std::uint32_t packet_count) { position_ += packet_count; }

 private:
  static constexpr double kMinRate = 1e-12;

  bool is_closed_loop_ = true;
  double packets_per_ns_ = 0;
  double interval_ns_ = 0;
  TimePoint start_;
  double position_ = 0;
};

}  // namespace flowring::generator
