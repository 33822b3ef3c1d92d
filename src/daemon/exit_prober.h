#pragma once

#include <map>

#include "base/clock.h"
#include "cluster/member.h"
#include "transport/file_descriptor.h"

namespace flowring {

/// Returns a TCP socket that listens at a service card's `address`, and carries no data. While it
/// is open, no ExitProber confirms the card's exit. Returns a closed socket if the port is taken.
FileDescriptor listen_for_exit_probes(const NodeAddress& address);

/// Finds proof that a member's process has exited, without any process on its host. Never blocks.
class ExitProber {
 public:
  explicit ExitProber(std::string local_host) : local_host_(std::move(local_host)) {}

  /// Returns true if the local host has no process with the member's pid, or once the member's host
  /// has itself reported its UDP port as closed, and has then reset a TCP SYN to that port. Only a
  /// firewall on that host that rejects in both ways imitates this. Call it repeatedly: it sends
  /// the probes.
  bool poll_exit(const Member& member, TimePoint now);
  /// Accepts the proof of a command on the member's host.
  void record_exit(const Member& member) { probes_[member.node_id] = {.step = Step::kConfirmed}; }

 private:
  enum class Step : std::uint8_t { kDatagram, kStream, kConfirmed };

  struct Probe {
    FileDescriptor socket{};
    TimePoint send_time = TimePoint::min();
    Step step = Step::kDatagram;
  };

  std::string local_host_;
  std::map<NodeId, Probe> probes_;
};

}  // namespace flowring
