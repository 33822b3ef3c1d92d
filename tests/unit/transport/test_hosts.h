#pragma once

#include <mutex>

#include "transport/relay/host_relay.h"
#include "unit/transport/test_node.h"

namespace flowring {

/// Two hosts with loopback addresses, each with a relay.
struct TestHosts {
  TestHosts() {
    start_relay(0);
    start_relay(1);
  }

  TransportConfig make_config(int host_index) const {
    TransportConfig config = make_test_config(true);
    config.address.ip_address = config.address.host = "127.0.0." + std::to_string(host_index + 2);
    config.relay_port = relay_port;
    return config;
  }

  void start_relay(int host_index) {
    TransportConfig config = make_config(host_index);
    config.address.port = relay_port;
    relays[host_index].emplace(config, kDefaultRelayDatagramRate);
  }

  /// Thread-safe.
  void run_relays() {
    const std::scoped_lock lock(mutex);
    for (std::optional<HostRelay>& relay : relays) {
      if (relay) {
        relay->run_once(Clock::now());
      }
    }
  }

  std::mutex mutex;
  std::uint16_t relay_port = Transport(make_test_config(false)).get_address().port;
  std::array<std::optional<HostRelay>, 2> relays;
};

}  // namespace flowring
