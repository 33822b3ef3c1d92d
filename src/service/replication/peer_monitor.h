#pragma once

#include "service/replication/peer_table.h"

namespace flowring {

/// Reports the service cards whose grants or acknowledgements are overdue.
class PeerMonitor {
 public:
  PeerMonitor(MemberAgent& agent, PeerTable& peers) : agent_(agent), peers_(peers) {}

  /// Returns the latest time for the next call.
  TimePoint detect_overdue_peers(TimePoint now);

 private:
  void record_silent_tick(ServicePeer& peer, TimePoint now);

  MemberAgent& agent_;
  PeerTable& peers_;
  SilenceTimer silence_timer_;
};

}  // namespace flowring
