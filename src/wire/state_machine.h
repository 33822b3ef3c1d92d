#pragma once

#include <span>

#include "base/clock.h"
#include "wire/message.h"

namespace flowring {

struct PeerEvent {
  enum class Kind : std::uint8_t {
    kDiscovered,  ///< `peer` answered MessageSink::discover_peer() for `address`.
    kExited,      ///< The process is certainly dead. Silence never causes this event.
    kReset,       ///< The peer removed the link, so messages were lost. Sending opens a new one.
  };

  Kind kind{};
  NodeId peer = kNoNode;
  NodeAddress address;
};

/// A protocol participant that performs no I/O and writes to the MessageSink given to its
/// constructor. Not thread-safe.
///
/// One duty cycle receives messages, then reads the clock, then calls handle_messages() if any
/// arrived, handle_peer_event() for each event, and process_timeouts(); then it transmits.
class StateMachine {
 public:
  virtual ~StateMachine() = default;

  virtual void handle_messages(std::span<const InboundMessage> messages, TimePoint now) = 0;
  virtual void handle_peer_event(const PeerEvent& event, TimePoint now) = 0;

  /// Runs due timers and a bounded step of background work, and retries blocked output.
  /// Returns the latest time for the next call; a time not after `now` means that work remains.
  virtual TimePoint process_timeouts(TimePoint now) = 0;
};

}  // namespace flowring
