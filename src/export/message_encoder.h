#pragma once

#include <functional>
#include <string_view>

#include "base/bytes.h"

namespace flowring {

/// Turns records into the messages of one format. Not thread-safe.
class MessageEncoder {
 public:
  /// Its argument is valid only during the call.
  using Sender = std::function<void(std::string_view message)>;

  virtual ~MessageEncoder() = default;

  /// Makes the next message the first of a new connection to the collector.
  virtual void restart_session() {}
  /// Requires are_valid_flow_records(). On return, `send` has had all of `records`.
  virtual void encode_records(ByteSpan records, const Sender& send) = 0;
};

}  // namespace flowring
