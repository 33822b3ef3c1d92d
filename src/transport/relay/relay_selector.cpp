#include "transport/relay/relay_selector.h"

#include <utility>

#include <boost/container_hash/hash.hpp>

#include "transport/relay/relay_link.h"

namespace flowring {
namespace {

/// The nodes of a host notice a relay's return one after another, so their reports differ that
/// long.
constexpr Duration kPeerFailureTimeout = std::chrono::milliseconds(100);

}  // namespace

RelaySelector::RelaySelector(const SocketAddress& local_address,
                             const SocketAddress& remote_address, std::uint32_t relay_count)
    : relay_count_(relay_count),
      preferred_index_((boost::hash_value(make_address_key(local_address)) +
                        boost::hash_value(make_address_key(remote_address))) %
                       relay_count) {}

void RelaySelector::set_counterpart_state(std::uint32_t index, bool is_down, bool is_slow) {
  slow_counterparts_ = (slow_counterparts_ & ~(1U << index)) | (is_slow ? 1U << index : 0U);
  down_counterparts_ = (down_counterparts_ & ~(1U << index)) | (is_down ? 1U << index : 0U);
}

bool RelaySelector::update_peer_failures(RelayMask failed_relays, TimePoint now) {
  const RelayMask old_failures = peer_failures_;
  const bool is_outdated = now - peer_failure_time_ >= kPeerFailureTimeout;
  peer_failures_ = failed_relays | (is_outdated ? 0 : old_failures);
  if (failed_relays == peer_failures_) {
    peer_failure_time_ = now;
  }
  return std::exchange(latest_peer_failures_, failed_relays) != failed_relays ||
         peer_failures_ != old_failures;
}

std::uint32_t RelaySelector::select_relay(RelayMask closed_relays) const {
  const RelayMask failed_relays = get_failed_relays(closed_relays);
  const RelayMask down_relays = closed_relays | down_counterparts_;
  // While every relay is excluded, disregard the weakest evidence.
  for (const int excluded_relays :
       {failed_relays | peer_failures_, down_relays | peer_failures_,
        down_relays | latest_peer_failures_, int{down_relays}, int{closed_relays}}) {
    for (std::uint32_t step = 0; step < relay_count_; ++step) {
      const std::uint32_t index = (preferred_index_ + step) % relay_count_;
      if ((excluded_relays >> index & 1U) == 0) {
        return index;
      }
    }
  }
  return preferred_index_;
}

}  // namespace flowring
