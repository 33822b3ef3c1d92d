#pragma once

#include "base/bytes.h"

namespace flowring {

/// Where an exporter's records go. Call it from one thread at a time.
class RecordOutput {
 public:
  virtual ~RecordOutput() = default;

  /// Returns once a crash of this host would lose none of `records`, which are FlowRecord values.
  /// If it throws std::runtime_error, any of them may have been written.
  virtual void write_records(ByteSpan records) = 0;
};

}  // namespace flowring
