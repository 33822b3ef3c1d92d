#pragma once

#include <algorithm>
#include <map>
#include <vector>

#include "base/clock.h"
#include "wire/node.h"

namespace flowring::simulation {

/// The periods in which a condition held. The last one may still be open.
class Periods {
 public:
  bool is_open() const { return !periods_.empty() && periods_.back().end == TimePoint::max(); }

  void set_condition(bool is_true, TimePoint now) {
    if (is_true && !is_open()) {
      periods_.push_back({now, TimePoint::max()});
    } else if (!is_true && is_open()) {
      periods_.back().end = now;
    }
  }

  /// Returns the end of the last period that began by `time`, or TimePoint::min().
  TimePoint find_last_end(TimePoint time) const {
    const auto found = std::find_if(periods_.rbegin(), periods_.rend(),
                                    [&](const Period& period) { return period.begin <= time; });
    return found == periods_.rend() ? TimePoint::min() : found->end;
  }

  bool has_overlap(TimePoint begin, TimePoint end) const { return find_last_end(end) >= begin; }
  /// Returns true if the condition was false at some time between `begin` and `end`.
  bool has_gap(TimePoint begin, TimePoint end) const {
    return std::max(begin, find_last_end(begin)) < end;
  }

 private:
  struct Period {
    TimePoint begin;
    TimePoint end;
  };

  std::vector<Period> periods_;
};

/// When the protocol's documented exceptions applied to a partition. Each period lasts until the
/// log again shows only complete copies, at least two, and no open transfer.
struct PartitionTimeline {
  /// While each card is the assigned owner.
  std::map<NodeId, Periods> owners;
  /// From a repair or a transfer: the expiry sweep may miss the partition.
  Periods handoffs;
  /// From a repair: an idle timer may restart, and an acknowledgement number may be lost.
  Periods repairs;
  /// From a repair that left the owner incomplete: a retired copy may revoke saved numbers.
  Periods merges;
  /// From a repair that left no replica: a packet may be answered from one copy.
  Periods single_copy;
  /// From a declared loss: a record may disappear.
  Periods losses;
  /// From a rollback: every idle timer restarts, and any acknowledgement number may be lost.
  Periods rollbacks;
  /// While a backup or a retired copy exists, even if the live copies are complete.
  Periods old_copies;
  /// From a restoration of such a copy: a change since `old_copies` began may be undone.
  Periods restorations;
};

/// When some card may have applied each decision to new connections to one port. Both are possible
/// from the activation of a policy until the command that loaded it completes.
struct PolicyTimeline {
  PolicyTimeline() { permissions.set_condition(true, {}); }

  Periods permissions;
  Periods denials;
};

}  // namespace flowring::simulation
