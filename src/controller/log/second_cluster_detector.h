#pragma once

#include <map>
#include <set>
#include <string>

#include "cluster/control.pb.h"
#include "controller/controller.h"

namespace flowring {

/// Finds service cards that seek this controller, but hold another table than its log describes.
/// That follows an operator's wrong assertion that they had stopped.
class SecondClusterDetector {
 public:
  /// The references must outlive the detector.
  SecondClusterDetector(const ClusterState& state, Controller::Listener& listener)
      : state_(state), listener_(listener) {}

  /// Records that a service card of another cluster, on `host`, seeks its controller at this
  /// address. Ignores an empty `host`.
  void record_foreign_card(const std::string& host, TimePoint now);
  /// Returns true if `message` must be ignored, because its sender belongs to an earlier start
  /// whose table may still exist. The service cards of that start then count as another cluster's.
  bool intercept_earlier_start(NodeId sender, const proto::ControlMessage& message, TimePoint now);
  /// Returns the hosts of those cards that were heard recently.
  std::set<std::string> list_foreign_hosts(TimePoint now) const;

 private:
  const ClusterState& state_;
  Controller::Listener& listener_;
  /// By host, the time of the last heartbeat.
  std::map<std::string, TimePoint> foreign_card_times_;
  /// The first and the last message of an earlier start, since the last pause between them.
  TimePoint first_earlier_message_time_;
  TimePoint last_earlier_message_time_ = TimePoint::min();
  /// The earlier generations whose tables have outlived a later start.
  std::set<std::uint64_t> surviving_generations_;
};

}  // namespace flowring
