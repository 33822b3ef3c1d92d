#pragma once

#include "simulation/checks/log_monitor.h"
#include "simulation/runtime/clients.h"

namespace flowring::simulation {

/// What a schedule of faults may cost, beyond what every run must guarantee.
struct Expectations {
  /// Returns true if a packet that was pending from `begin` to `end` may be refused or time out.
  bool allows_failure(TimePoint begin, TimePoint end) const {
    return allows_unavailability || double_failures.has_overlap(begin, end);
  }

  /// Promise 4: false if at most one card is down at a time.
  bool allows_unavailability = true;
  bool allows_full_table = false;
  /// Promise 3.
  Duration max_delay = Duration::max();
  /// Fragment requests have no effect of their own, and may always be sent again.
  bool allows_resends = true;
  /// From the log entry that makes one fault a failure of two domains, until its recovery.
  Periods double_failures = {};
};

/// A cluster with its clients and all checks. Each method throws Violation when one fails.
class Simulation {
 public:
  /// Advances time until the cluster serves.
  Simulation(Environment& environment, const ClusterConfig& config);

  /// Requires that all faults have ended. Waits until no repair, move or command is left.
  void wait_until_recovered();
  void wait_for_results();
  /// Requires that faults and traffic have ended. Checks convergence, that every flow is served,
  /// that everything expires, and then the whole history.
  void finish_run();

  Environment& environment;
  Cluster cluster;
  LogMonitor monitor{cluster};
  Clients clients{cluster};
  Expectations expectations;

 private:
  void wait_until_no_defect(std::string (*find_defect)(const Cluster&), Duration timeout);
  void check_result(const Flow& flow, const Operation& operation);
  void check_record_is_saved(const Flow& flow, const Operation& operation);
  void forbid_late_suspicions();
  void check_histories();
  void count_probes();
};

}  // namespace flowring::simulation
