#include "steering/router_driver.h"

#include <algorithm>
#include <utility>

namespace flowring {
namespace {

/// A slow card is silent too, but only for each of its long duty cycles.
bool is_silent_throughout(const Backlog& backlog, const PeerLiveness& liveness,
                          const Settings& settings) {
  const Duration silent_time = Duration(settings.suspicion_timeout) *
                               liveness.get_silent_tick_count() / SilenceTimer::kTicksPerTimeout;
  return liveness.is_overdue(2) && silent_time >= backlog.duration;
}

}  // namespace

bool RouterDriver::handle_service_message(const InboundMessage& message, TimePoint now) {
  const auto& header = *reinterpret_cast<const MessageHeader*>(message.bytes.data());
  if (header.type == MessageType::kReplies || header.type == MessageType::kDeferredReplies) {
    return router_.handle_replies(message, now - router_.get_omitted_time());
  }
  if (header.type == MessageType::kFenceNotice && header.fence_number != 0) {
    router_.confirm_fence_notice(message.sender, header.fence_number);
  }
  return header.type == MessageType::kFenceNotice;
}

void RouterDriver::handle_peer_event(const PeerEvent& event, TimePoint now) {
  agent_.handle_peer_event(event, now);
  if (event.kind == PeerEvent::Kind::kReset) {
    router_.reset_link(event.peer);
  }
}

void RouterDriver::handle_state_change(const StateChange& change) {
  const ClusterState& state = agent_.get_state();
  router_.set_max_hold(state.get_settings().max_hold);
  router_.apply_assignments(
      state.get_version(), state.get_partition_count(), change.partitions,
      [&](PartitionId partition) -> const Assignment& { return state.get_assignment(partition); });
  if (change.has_member_change) {
    reachable_service_card_count_ = count_reachable_service_cards(state.get_members());
    has_member_change_ = true;
  }
  has_state_change_ = true;
}

/// Runs after the input of a duty cycle, in which a card's last replies can follow its removal.
void RouterDriver::release_unreachable_cards() {
  const ClusterState& state = agent_.get_state();
  router_.abandon_former_holders(
      [&](NodeId node_id) { return state.is_reachable(node_id); },
      [&](PartitionId partition) -> const Assignment& { return state.get_assignment(partition); });
  if (std::exchange(has_member_change_, false)) {
    router_.remove_links([&](NodeId node_id) { return state.find_member(node_id) == nullptr; });
  }
}

bool RouterDriver::monitor_links(TimePoint now) {
  if (std::exchange(has_state_change_, false) && agent_.is_joined()) [[unlikely]] {
    release_unreachable_cards();
  }
  const Settings& settings = agent_.get_state().get_settings();
  const TimePoint router_time = now - router_.get_omitted_time();
  const bool is_tick = silence_timer_.consume_tick(now, settings.suspicion_timeout);
  if (is_tick) {
    const bool is_embedded = is_embedded_card(agent_.get_config().card_id);
    const Duration gap = now - std::min(now, tick_time_);
    tick_time_ = router_.get_pending_count() != 0 ? now : TimePoint::max();
    std::vector<NodeId> overdue_cards;
    for (auto count = is_embedded ? polling_interval_.count_ticks(gap, settings.suspicion_timeout)
                                  : 1;
         count > 0; --count) {
      overdue_cards = router_.process_tick(router_time);
    }
    for (const NodeId service_card : overdue_cards) {
      agent_.report_overdue(service_card, now);
    }
    if (agent_.is_seeking_leader() && is_embedded) {
      std::erase_if(unreported_cards_,
                    [&](NodeId card) { return router_.probe_card(card, router_time); });
      unreported_cards_.insert(overdue_cards.begin(), overdue_cards.end());
    } else {
      unreported_cards_.clear();
    }
  }
  if (now >= slow_link_monitor_.get_next_sample_time()) {
    std::vector<Backlog> backlogs = slow_link_monitor_.take_sample(
        [&](Duration wait) { return router_.list_delayed_cards(router_time - wait); },
        reachable_service_card_count_, settings, now);
    // A slow application must not count as the cluster's one slow part. Nor must a service card
    // to which its link is cut; the overdue report covers a silent one.
    if (const MemberConfig& self = agent_.get_config(); is_embedded_card(self.card_id)) {
      std::erase_if(backlogs, [&](const Backlog& backlog) {
        return backlog.node == self.node_id ||
               is_silent_throughout(backlog, router_.get_liveness(backlog.node), settings);
      });
    }
    agent_.report_backlogs(backlogs);
  }
  return is_tick;
}

TimePoint RouterDriver::flush_output(TimePoint now, std::size_t max_link_count) {
  const Duration omitted_time = router_.get_omitted_time();
  router_.expire_packets(now - omitted_time);
  const TimePoint next_time =
      router_.send_requests(now - omitted_time, max_link_count)
          ? std::min(silence_timer_.get_next_tick_time(), slow_link_monitor_.get_next_sample_time())
          : now;
  return std::min(router_.flush_verdicts(now - omitted_time), next_time - omitted_time) +
         omitted_time;
}

}  // namespace flowring
