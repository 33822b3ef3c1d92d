#pragma once

#include "conntrack/tracker.h"
#include "service/datapath/held_requests.h"
#include "service/partition/partition.h"

namespace flowring {

/// A request on its way through the stages of the RequestExecutor.
template <typename Address>
struct alignas(16) StagedRequest {
  Request<Address> request;
  RequestOrigin origin;
  /// nullptr if the card has no live copy.
  Partition* partition;
  /// That of `partition`, if there is one.
  PartitionHeader* header;
  /// The result of find_slot(), until the next insertion into its table.
  Slot* slot;
  /// Otherwise it is a short IPv6 request without an entry, and only the flags of its key are
  /// valid.
  bool has_key;
  /// It has its key, and the card is the complete owner for the request's ring version, holds no
  /// request of the partition, and has a replica and its leases. Otherwise the executor checks each
  /// of these.
  bool is_authorized;
  /// It has waited, so it precedes all requests that still do.
  bool was_held;

  // Set by the executor.
  /// Of the entry in `slot`, or 0.
  DevicePathId record_path_id;
  Decision decision;
};

}  // namespace flowring
