#pragma once

#include <map>
#include <string>

#include "cluster/member.h"

namespace flowring {

/// The reason for each member.
using Suspicions = std::map<NodeId, std::string>;

/// A back-off ends when the card stays unsuspected for this multiple of the initial one.
inline constexpr int kBackoffResetFactor = 20;

/// Starts the Member::failure_reason of a card that was failed over for slowness.
inline constexpr std::string_view kSlownessReasonPrefix = "packets kept waiting";

/// Starts that of a card at one end of a failed link.
inline constexpr std::string_view kFailedLinkReasonPrefix = "it answers probes, but";

inline bool is_suspected_for_slowness(const Member& member) {
  return member.failure_reason.starts_with(kSlownessReasonPrefix);
}

}  // namespace flowring
