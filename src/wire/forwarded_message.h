#pragma once

#include "wire/message.h"

namespace flowring {

/// Starts a kForwarded message, on Channel::kData. A controller passes it from one service card to
/// another, and may lose it.
struct ForwardedHeader {
  MessageHeader header;
  /// The receiver on the way to the controller, and the sender afterwards.
  NodeId peer = kNoNode;
};

}  // namespace flowring
