#pragma once

#include <map>
#include <string>

#include "cluster/member.h"

namespace flowring {

struct Suspicion {
  SuspicionCause cause = SuspicionCause::kUnspecified;
  /// Becomes Member::failure_reason.
  std::string reason;
};

using Suspicions = std::map<NodeId, Suspicion>;

/// A back-off ends when the card stays unsuspected for this multiple of the initial one.
inline constexpr int kBackoffResetFactor = 20;

inline bool is_suspected_for_slowness(const Member& member) {
  return member.is_suspected_for(SuspicionCause::kSlowness);
}

}  // namespace flowring
