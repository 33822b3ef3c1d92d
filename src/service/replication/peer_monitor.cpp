#include "service/replication/peer_monitor.h"

namespace flowring {

TimePoint PeerMonitor::detect_overdue_peers(TimePoint now) {
  if (peers_.may_await_reply() &&
      silence_timer_.consume_tick(now, agent_.get_state().get_settings().suspicion_timeout)) {
    peers_.visit_awaited_peers([&](ServicePeer& peer) { record_silent_tick(peer, now); });
  }
  return peers_.may_await_reply() ? silence_timer_.get_next_tick_time() : TimePoint::max();
}

void PeerMonitor::record_silent_tick(ServicePeer& peer, TimePoint now) {
  const Settings& settings = agent_.get_state().get_settings();
  peer.liveness.record_silent_tick();
  if (!peer.stream.is_drained()) {
    peer.stream_liveness.record_silent_tick();
  }
  const Duration stream_silence = peer.stream_liveness.get_silent_tick_count() *
                                  settings.suspicion_timeout / SilenceTimer::kTicksPerTimeout;
  if (peer.liveness.is_overdue() ||
      stream_silence > settings.suspicion_timeout + settings.max_stall) {
    agent_.report_overdue(peer.node_id, now);
  } else if (peer.liveness.is_overdue(4)) {
    peers_.request_lease(peer, now);  // A grant shows that the peer is only busy.
  }
}

}  // namespace flowring
