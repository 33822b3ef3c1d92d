#pragma once

#include "service/partition/partition.h"

namespace flowring {

/// Sees each write of an owner, in which `value` replaces that of `previous`. Backfills, merges
/// and a replica's writes are not reported. It must not change any table.
class WriteObserver {
 public:
  virtual void observe_write(const Partition& partition, const Entry<Ipv4Address>& previous,
                             RecordValue value, TimePoint now) = 0;
  virtual void observe_write(const Partition& partition, const Entry<Ipv6Address>& previous,
                             RecordValue value, TimePoint now) = 0;

 protected:
  ~WriteObserver() = default;
};

}  // namespace flowring
