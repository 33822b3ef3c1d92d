#include "wire/protocol_version.h"

#include <fmt/core.h>

namespace flowring {

ProtocolRange get_supported_protocols() { return {kMinProtocolVersion, kMaxProtocolVersion}; }

std::string to_string(ProtocolRange range) {
  return range.min == range.max ? std::to_string(range.max)
                                : fmt::format("{} to {}", range.min, range.max);
}

std::string format_protocol_mismatch(ProtocolVersion active_version, ProtocolRange range) {
  return fmt::format("the cluster has protocol version {}, but this release supports only {}: {}",
                     active_version, to_string(range),
                     active_version > range.max
                         ? "install the cluster's release, since its upgrade was finalized"
                         : "first upgrade the cluster to each release in between, and run "
                           "`flowring upgrade finalize` after each");
}

}  // namespace flowring
