#pragma once

#include <span>

#include "client/packet_batch.h"

namespace flowring {

/// What takes the batches of an ingress: a standalone interface card, or the embedded one.
class IngressSession {
 public:
  /// Takes the first few of `batch_indexes`, sets their `session`, and returns their count. It is 0
  /// if there is no room, or the first batch's device path has no id. A batch's index is its id.
  /// `polling_time` is on the clock of their submission.
  virtual std::size_t send_batches(std::span<const std::uint32_t> batch_indexes,
                                   std::span<PacketBatch> batches, Duration polling_time,
                                   TimePoint now) = 0;

  /// Notes that a sent batch got its last verdict, or was rejected.
  virtual void end_batch() = 0;

 protected:
  ~IngressSession() = default;
};

}  // namespace flowring
