#pragma once

#include "wire/message.h"

namespace flowring::simulation {

/// The CPU time of each operation of a cluster member. With the defaults, cycles take no time.
struct CpuCosts {
  Duration compute_input_cost(ByteSpan bytes) const;
  Duration compute_output_cost(ByteSpan bytes) const;

  Duration cycle{};
  /// Sending or receiving any message.
  Duration message{};
  /// An interface card's work for one packet of a client.
  Duration steering{};
  /// A service card's lookup for one request.
  Duration lookup{};
  /// Its further work for a request that is held or waits for a replica, with its write.
  Duration deferral{};
  /// Applying one write or copied record.
  Duration stream_item{};
  /// A background task's work for one entry, which includes sending it.
  Duration table_entry{};
  /// A cycle reads no further data message once it has this many bytes.
  std::size_t cycle_byte_budget = SIZE_MAX;
  /// A record counts as this many in the controller's limits on moves, and in a card's on copies.
  std::uint32_t record_scale = 1;
};

}  // namespace flowring::simulation
