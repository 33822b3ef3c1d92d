#include "service/replication/peer_monitor.h"

namespace flowring {

TimePoint PeerMonitor::detect_overdue_peers(TimePoint now) {
  if (peers_.may_await_reply() &&
      silence_timer_.consume_tick(now, agent_.get_state().get_settings().suspicion_timeout)) {
    peers_.visit_awaited_peers([&](ServicePeer& peer) { record_silent_tick(peer, now); });
  }
  if (now >= slow_link_monitor_.get_next_sample_time()) {
    report_slow_replicas(now);
  }
  return peers_.may_await_reply() ? std::min(silence_timer_.get_next_tick_time(),
                                             slow_link_monitor_.get_next_sample_time())
                                  : TimePoint::max();
}

/// A card that returns is a replica before it owns a partition, so no interface card waits for it.
void PeerMonitor::report_slow_replicas(TimePoint now) {
  const Settings& settings = agent_.get_state().get_settings();
  const auto list_delayed_peers = [&](Duration wait) {
    std::vector<NodeId> nodes;
    peers_.visit_awaited_peers([&](const ServicePeer& peer) {
      // A write may also wait behind a backfill.
      if (peer.sampled_write_number != 0 && agent_.get_state().is_reachable(peer.node_id) &&
          std::max(peer.replication_lag, now - peer.sampled_write_time) >
              wait + settings.slow_delay) {
        nodes.push_back(peer.node_id);
      }
    });
    return nodes;
  };
  agent_.report_backlogs(slow_link_monitor_.take_sample(
      list_delayed_peers, /*service_card_count=*/SIZE_MAX, settings, now));
}

void PeerMonitor::record_silent_tick(ServicePeer& peer, TimePoint now) {
  const Settings& settings = agent_.get_state().get_settings();
  peer.liveness.record_silent_tick();
  if (!peer.stream.is_drained()) {
    peer.stream_liveness.record_silent_tick();
    if (peer.stream_liveness.get_silent_tick_count() % (SilenceTimer::kTicksPerTimeout / 2) == 0) {
      detour_.repeat_items(peer, now);
    }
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
