#pragma once

#include "cluster/slow_link_monitor.h"
#include "service/replication/merge_detour.h"
#include "service/replication/peer_table.h"

namespace flowring {

/// Reports the service cards whose grants or acknowledgements are overdue or slow.
class PeerMonitor {
 public:
  PeerMonitor(MemberAgent& agent, PeerTable& peers, MergeDetour& detour)
      : agent_(agent), peers_(peers), detour_(detour) {}

  /// Returns the latest time for the next call.
  TimePoint detect_overdue_peers(TimePoint now);

 private:
  void report_slow_replicas(TimePoint now);
  void record_silent_tick(ServicePeer& peer, TimePoint now);

  MemberAgent& agent_;
  PeerTable& peers_;
  MergeDetour& detour_;
  SilenceTimer silence_timer_;
  SlowLinkMonitor slow_link_monitor_{agent_.get_config().node_id};
};

}  // namespace flowring
