#pragma once

#include <vector>

#include <boost/container/static_vector.hpp>

#include "wire/message.h"

namespace flowring {

/// One card's entries of one partition, named by (partition, holder, created_version).
struct Copy {
  NodeId holder = kNoNode;
  RingVersion created_version = 0;
  /// The log has marked it complete. The copies of a new cluster start empty and complete.
  bool is_complete = false;

  bool operator==(const Copy&) const = default;
};

struct RetiredCopy {
  Copy copy;
  RingVersion retired_version = 0;
  /// Its holder was the owner, or the old owner of an open transfer, so its leases must expire.
  bool was_owner = false;

  bool operator==(const RetiredCopy&) const = default;
};

/// Where one partition's copies are. It holds all that a card needs to derive its duties by
/// comparison with its own state, so a snapshot can replace any number of log entries.
struct Assignment {
  /// The ring version of the first assignment, or of the last transfer or repair. 0: unassigned.
  RingVersion term = 0;
  /// The term before `term`.
  RingVersion previous_term = 0;
  /// The ring version of the last repair; 0 if there was none.
  RingVersion repair_version = 0;
  /// The old owner while a transfer is open, otherwise kNoNode.
  NodeId transfer_source = kNoNode;
  Copy owner;
  /// Empty only if the owner is the last reachable service card, which then opens no connection.
  /// The entry that gives it a replica again counts as a repair.
  boost::container::static_vector<Copy, 2> replicas;
  std::vector<RetiredCopy> retired_copies;
  /// A copy that was complete when it stopped taking writes. It is kept while all live copies are
  /// on one other host. `holder` is kNoNode if there is none.
  Copy backup = {};
  /// A rollback has counted the partition as lost, and its recovery has not ended yet.
  bool is_rolled_back = false;

  bool operator==(const Assignment&) const = default;
};

}  // namespace flowring
