#pragma once

#include "controller/admin/event_history.h"
#include "controller/log/chunk_keeper.h"
#include "controller/log/cluster_start.h"
#include "controller/membership/membership.h"
#include "controller/membership/peer_record_table.h"
#include "controller/placement/rebalancer.h"

namespace flowring {

/// The parts of a controller that admin commands use.
struct ControllerContext {
  const ControllerConfig& config;
  const ClusterState& state;
  const PeerRecordTable& peers;
  const Membership& membership;
  const Rebalancer& rebalancer;
  const EventHistory& event_history;
  ChunkKeeper& chunk_keeper;
  StoreSession& store;
  const StartGuard& start_guard;
  const SecondClusterDetector& second_cluster_detector;

  bool is_started() const { return start_guard.is_started(); }
};

}  // namespace flowring
