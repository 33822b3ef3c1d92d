#pragma once

#include <deque>
#include <future>

#include "traffic/bridge/bridge_report.h"
#include "traffic/bridge/forwarder.h"

namespace flowring::bridge {

/// Runs a Forwarder on each thread of a back end. Not thread-safe.
class ForwarderPool {
 public:
  /// Both arguments must outlive the pool. Throws if no interface card answers.
  ForwarderPool(const BridgeOptions& options, Backend& backend);
  ~ForwarderPool() { is_stopped_ = true; }

  void start_threads();
  bool has_failed() const;
  /// Rethrows the exception of a failed thread.
  void stop_threads();

  /// Returns why a thread gets no verdicts, or an empty string.
  std::string get_outage_reason() const;
  /// Returns `report` with the totals since the start.
  BridgeReport add_statistics(BridgeReport report);

 private:
  const BridgeOptions& options_;
  Backend& backend_;
  TimePoint start_time_ = Clock::now();
  std::deque<Forwarder> forwarders_;
  std::atomic<bool> is_stopped_ = false;
  /// Last, because destroying a future waits for its thread.
  std::vector<std::future<void>> threads_;
};

}  // namespace flowring::bridge
