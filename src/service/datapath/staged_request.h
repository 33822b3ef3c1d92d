#pragma once

#include "conntrack/tracker.h"
#include "service/datapath/held_requests.h"
#include "service/partition/partition.h"

namespace flowring {

/// A request on its way through the stages of the RequestExecutor.
template <typename Address>
struct StagedRequest {
  Request<Address> request;
  RequestOrigin origin;
  /// Receives a verdict or a redirect, which the caller sends, or kDeferredReply, or
  /// kRemainderNeededReply.
  Verdict* reply;
  /// nullptr if the card has no live copy.
  Partition* partition;
  /// The result of find_slot(), until the next insertion into its table.
  Slot* slot;
  /// Otherwise it is a short IPv6 request without an entry, and only the flags of its key are
  /// valid.
  bool has_key;
  /// At its lookup, the card was the complete owner for the request's ring version, held no request
  /// of the partition, and had a replica and its leases. Otherwise the executor checks each of
  /// these.
  bool is_authorized;
  /// It has waited, so it precedes all requests that still do.
  bool was_held;

  // Set by the executor.
  /// The view of its table and the value of `slot` from which `decision` follows.
  TableView decided_view;
  RecordValue decided_value;
  Decision decision;
};

}  // namespace flowring
