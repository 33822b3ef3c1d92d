#pragma once

#include "base/clock.h"
#include "traffic/generator/packet.h"
#include "traffic/generator/session_window.h"

namespace flowring::generator {

/// Sends one packet on every open session of one protocol in each pass. A pass is spread evenly
/// over 45% of the idle timeout. Ranks only decrease, so no session waits longer than one pass.
class KeepaliveSweep {
 public:
  KeepaliveSweep(bool is_tcp, double timeout_s, TimePoint now)
      : is_tcp_(is_tcp), passes_per_ns_(1e-9 / (kPassFraction * timeout_s)), pass_start_(now) {}

  /// Appends the packets that are due, as far as they fit.
  void append_due_packets(const SessionWindow& sessions, TimePoint now, PacketBatch& batch) {
    const double progress = static_cast<double>((now - pass_start_).count()) * passes_per_ns_;
    const auto due_rank =
        static_cast<std::uint32_t>(std::min(progress, 1.0) * sessions.get_session_count());
    const std::uint32_t end = std::min(sessions.get_index(due_rank), sessions.get_open_end());
    for (cursor_ = sessions.skip_retired(cursor_); cursor_ < end && !batch.is_full();
         cursor_ = sessions.skip_retired(cursor_ + 1)) {
      if (is_tcp_session(cursor_) == is_tcp_ && !sessions.is_failed(cursor_)) {
        batch.append_control_packet({cursor_, ConnectionClass::kSession, Step::kKeepalive});
      }
    }
    if (progress >= 1) {
      has_exceeded_idle_limit_ |= progress * kPassFraction > 0.5;
      if (cursor_ >= end) {
        cursor_ = 0;
        pass_start_ = now;
      }
    }
  }

  /// Returns whether a pass has taken more than half the timeout.
  bool has_exceeded_idle_limit() const { return has_exceeded_idle_limit_; }

 private:
  static constexpr double kPassFraction = 0.45;

  bool is_tcp_;
  double passes_per_ns_;
  TimePoint pass_start_;
  std::uint32_t cursor_ = 0;
  bool has_exceeded_idle_limit_ = false;
};

}  // namespace flowring::generator
