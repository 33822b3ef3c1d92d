#include "transport/link.h"

#include <fmt/core.h>
#include <poll.h>

#include <algorithm>
#include <cstdio>

namespace flowring {

void wait_until_readable(std::array<int, 2> descriptors, Duration timeout) {
  using namespace std::chrono_literals;
  const timespec duration{timeout / 1s, timeout % 1s / 1ns};
  std::array<pollfd, 2> requests{{{descriptors[0], POLLIN, 0}, {descriptors[1], POLLIN, 0}}};
  ::ppoll(requests.data(), requests.size(), &duration, nullptr);
}

std::map<std::string, std::uint64_t> TransportCounters::to_map() const {
  return {
      {"messages_sent", messages_sent},
      {"messages_received", messages_received},
      {"sends_blocked", sends_blocked},
      {"links_reset", links_reset},
      {"sleeps", sleeps},
      {"shared_memory_notifications", shared_memory_notifications},
      {"shared_memory_open_errors", shared_memory_open_errors},
      {"shared_memory_rejected_handshakes", shared_memory_rejected_handshakes},
      {"udp_datagrams_sent", udp_datagrams_sent},
      {"udp_datagrams_received", udp_datagrams_received},
      {"udp_bytes_sent", udp_bytes_sent},
      {"udp_send_errors", udp_send_errors},
      {"udp_retransmissions", udp_retransmissions},
      {"udp_dropped_malformed", udp_dropped_malformed},
      {"udp_dropped_wrong_version", udp_dropped_wrong_version},
      {"udp_dropped_wrong_receiver", udp_dropped_wrong_receiver},
      {"udp_dropped_forged", udp_dropped_forged},
      {"udp_dropped_replayed", udp_dropped_replayed},
      {"udp_dropped_closed_link", udp_dropped_closed_link},
      {"relay_frames_sent", relay_frames_sent},
      {"relay_frames_dropped", relay_frames_dropped},
      {"relay_resynchronizations", relay_resynchronizations},
  };
}

void LinkContext::log_warning(Warning kind, const std::string& text) {
  TimePoint& next_time = next_warning_times[kind];
  if (now < next_time) {
    return;
  }
  next_time = now + std::chrono::seconds(10);
  if (config.log_warning) {
    config.log_warning(text);
  } else {
    // fmt::print() would throw if the write failed.
    std::fputs(fmt::format("flowring: warning: {}\n", text).c_str(), stderr);
  }
}

void LinkContext::log_version_mismatch(const std::string& source, std::uint16_t version) {
  log_warning(Warning::kVersion,
              fmt::format("{} uses transport version {}, but this process uses version {}; "
                          "run the same Flowring release on both",
                          source, version, kTransportVersion));
}

bool LinkContext::has_pending_event(NodeId peer) const {
  return std::any_of(pending_events.begin(), pending_events.end(),
                     [peer](const PeerEvent& event) { return event.peer == peer; });
}

bool LinkContext::has_pending_reset(NodeId peer) const {
  return std::ranges::any_of(pending_events, [peer](const PeerEvent& event) {
    return event.peer == peer && event.kind == PeerEvent::Kind::kReset;
  });
}

}  // namespace flowring
