#pragma once

#include <set>

#include "base/bytes.h"
#include "simulation/checks/history.h"

namespace flowring::simulation {

/// Notes when a card sends a refusal, a timeout or the rejection of a late batch, also if no client
/// gets it.
class RefusalMonitor {
 public:
  void observe_message(ByteSpan message, TimePoint now);

  /// Rule 18: returns true if `operation`, which has just timed out, was re-sent with a later
  /// packet of its ingress after a refusal. Its owner then cannot know whether it had run.
  bool explains_timeout(const Flow& flow, const Operation& operation, Duration max_hold) const;

 private:
  std::set<TimePoint> refusal_times_;
};

}  // namespace flowring::simulation
