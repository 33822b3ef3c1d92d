#pragma once

#include <cstdint>

#include "wire/client_messages.h"

namespace flowring {

/// The source of a PacketRouter's packets, which receives their verdicts.
class VerdictSink {
 public:
  virtual ~VerdictSink() = default;

  /// Must not call the router. The statistics include only the packets in `counted_mask`.
  virtual void add_verdicts(std::uint32_t session_index, std::uint32_t batch_id,
                            std::uint64_t packet_mask, Verdict verdict,
                            std::uint64_t counted_mask) = 0;

  /// Returns whether a session with pending packets was closed since the previous call.
  virtual bool consume_abandonment() = 0;
  virtual bool is_closed(std::uint32_t session_index) const = 0;
  /// Returns whether an overload must refuse the packets of other sessions first.
  virtual bool is_within_fair_share(std::uint32_t session_index) const = 0;
};

}  // namespace flowring
