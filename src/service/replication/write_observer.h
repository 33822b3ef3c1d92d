#pragma once

#include "service/partition/partition.h"

namespace flowring {

/// Sees each write of an owner, before `value` replaces that of `slot`. Backfills, merges and a
/// replica's writes are not reported. It must not change any table.
class WriteObserver {
 public:
  /// `is_new_record` is true if `value` does not derive from a record that `slot` holds.
  virtual void observe_write(const PartitionHeader& header, bool is_ipv6, const Slot& slot,
                             const RecordValue& value, bool is_new_record, TimePoint now) = 0;

 protected:
  ~WriteObserver() = default;
};

}  // namespace flowring
