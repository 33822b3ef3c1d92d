#pragma once

#include <set>

#include "cluster/member_agent.h"
#include "cluster/slow_link_monitor.h"
#include "steering/packet_router.h"
#include "steering/polling_interval.h"
#include "wire/silence_timer.h"

namespace flowring {

/// Connects a PacketRouter to the MemberAgent of a standalone or embedded interface card: gives it
/// the log, the link events and the time, and reports the service cards that it waits for.
/// Each `now` is the process's time, which it converts to the router's. Not thread-safe.
class RouterDriver {
 public:
  /// The references must outlive the driver.
  RouterDriver(MemberAgent& agent, PacketRouter& router) : agent_(agent), router_(router) {}

  /// See MemberAgent::admit_message().
  bool admit_message(const InboundMessage& message, TimePoint now) {
    if (agent_.admit_message(message, now)) [[likely]] {
      return true;
    }
    router_.record_activity(message.sender);
    return false;
  }

  /// Handles an admitted message of a service card. Close the sessions of a kFenceNotice first.
  /// Returns false if `message` is malformed or of another type.
  bool handle_service_message(const InboundMessage& message, TimePoint now);
  void handle_peer_event(const PeerEvent& event, TimePoint now);
  void handle_state_change(const StateChange& change);

  SlowLinkMonitor& get_slow_link_monitor() { return slow_link_monitor_; }

  /// Stops waiting for unreachable service cards, and reports overdue and slow ones. Returns
  /// whether a SilenceTimer tick was due.
  bool monitor_links(TimePoint now);
  /// Returns whether a service card has been overdue since the leader fell silent, and has not
  /// answered a probe since. Only an embedded card tracks that.
  bool has_unreported_failure() const { return !unreported_cards_.empty(); }

  /// Sends requests to about `max_link_count` service cards at most, and passes verdicts on.
  /// Returns the latest time for the next duty cycle, which applies only while packets are pending.
  TimePoint flush_output(TimePoint now, std::size_t max_link_count = SIZE_MAX);

 private:
  void release_unreachable_cards();

  MemberAgent& agent_;
  PacketRouter& router_;
  SilenceTimer silence_timer_;
  /// Of the last tick, if packets were pending then.
  TimePoint tick_time_ = TimePoint::max();
  PollingInterval polling_interval_;
  SlowLinkMonitor slow_link_monitor_{agent_.get_config().node_id};
  std::size_t reachable_service_card_count_ = 0;
  std::set<NodeId> unreported_cards_;
  /// Since the last release_unreachable_cards().
  bool has_state_change_ = false;
  bool has_member_change_ = false;
};

}  // namespace flowring
