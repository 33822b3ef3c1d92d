#pragma once

#include <map>

#include "base/clock.h"
#include "cluster/member.h"
#include "transport/file_descriptor.h"

namespace flowring {

/// Finds proof that a member's process has exited, without any process on its host. Never blocks.
class ExitProber {
 public:
  explicit ExitProber(std::string local_host) : local_host_(std::move(local_host)) {}

  /// Returns true if the local host has no process with the member's pid, or once the member's host
  /// has reported its UDP port as closed. Call it repeatedly: it sends the probes.
  bool poll_exit(const Member& member, TimePoint now);

 private:
  struct Probe {
    FileDescriptor socket;
    TimePoint send_time = TimePoint::min();
    bool is_refused = false;
  };

  std::string local_host_;
  std::map<NodeId, Probe> probes_;
};

}  // namespace flowring
