#pragma once

#include "controller/failure/report_verifier.h"
#include "controller/failure/slow_card_monitor.h"
#include "controller/failure/suspicions.h"

namespace flowring {

/// A **part** is a host with under half of the service cards, or else a single card.
bool is_host_a_part(const ClusterState& state, const std::string& host);

/// Returns the cards to fail over for slowness: one slow card and the backlogged cards of its part.
///
/// Returns none if the whole cluster is backlogged or lacks CPU time, if another part stays
/// suspected for slowness, or if a partition would be left without a complete copy.
Suspicions select_slow_part(const ClusterState& state, const SlowCardMonitor& monitor,
                            const ReportVerifier& verifier, TimePoint now);

/// Returns the service cards of one end of a path that is too narrow for their writes, unless
/// another part is suspected for slowness or they hold a last complete copy.
Suspicions select_slow_path_end(const ClusterState& state, const SlowCardMonitor& monitor,
                                TimePoint now);

}  // namespace flowring
