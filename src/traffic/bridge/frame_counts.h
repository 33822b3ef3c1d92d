#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <map>
#include <string>
#include <string_view>

namespace flowring::bridge {

/// What became of a received frame.
enum class Outcome : std::uint8_t {
  kForwarded,
  kDropped,     ///< By the policy, or as malformed.
  kRejected,    ///< Dropped by `reject`, and answered.
  kChallenged,  ///< A SYN that is refused, and answered.
  kRefused,
  kTimeout,
  kNotIp,
  kBufferFull,
  kSocketOverflow,  ///< The kernel or the device discarded it because no thread read in time.
  kUnsupported,  ///< It is too long, or has a kind of offload that a packet socket cannot express.
  kTransmitError,  ///< It was accepted, but the device is down or congested, or its MTU is smaller.
};

inline constexpr std::array<std::string_view, 11> kOutcomeNames = {
    "forwarded", "dropped",     "rejected",        "challenged",  "refused",       "timeout",
    "not_ip",    "buffer_full", "socket_overflow", "unsupported", "transmit_error"};

/// One thread adds counts, and any thread may read them.
class FrameCounts {
 public:
  void add_count(Outcome outcome, std::uint64_t count = 1) {
    std::atomic<std::uint64_t>& total = counts_[static_cast<std::size_t>(outcome)];
    total.store(total.load(std::memory_order_relaxed) + count, std::memory_order_relaxed);
  }

  /// The keys of `totals` are kOutcomeNames.
  void add_to_totals(std::map<std::string, std::uint64_t>& totals) const {
    for (std::size_t index = 0; index < counts_.size(); ++index) {
      totals[std::string(kOutcomeNames[index])] += counts_[index].load(std::memory_order_relaxed);
    }
  }

 private:
  std::array<std::atomic<std::uint64_t>, kOutcomeNames.size()> counts_{};
};

}  // namespace flowring::bridge
