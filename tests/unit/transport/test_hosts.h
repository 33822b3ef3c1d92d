#pragma once

#include <mutex>

#include "transport/relay/host_relay.h"
#include "unit/transport/test_node.h"

namespace flowring {

/// Two hosts with loopback addresses, each with `relay_count` relays.
struct TestHosts {
  explicit TestHosts(std::uint32_t count = 1) : relay_count(count), relays(2 * count) {
    for (int attempt_count = 1;; ++attempt_count) {
      try {
        relay_port = Transport(make_test_config(false)).get_address().port;
        for (std::uint32_t index = 0; index < relays.size(); ++index) {
          start_relay(index % 2, index / 2);
        }
        return;
      } catch (const std::system_error&) {  // Another test has one of the ports.
        if (attempt_count == 10) {
          throw;
        }
      }
    }
  }

  TransportConfig make_config(std::uint32_t host_index) const {
    TransportConfig config = make_test_config(true);
    config.address.ip_address = config.address.host = "127.0.0." + std::to_string(host_index + 2);
    config.relay_port = relay_port;
    config.relay_count = relay_count;
    return config;
  }

  std::optional<HostRelay>& get_relay(std::uint32_t host_index, std::uint32_t relay_index = 0) {
    return relays[2 * relay_index + host_index];
  }

  void start_relay(std::uint32_t host_index, std::uint32_t relay_index = 0) {
    get_relay(host_index, relay_index)
        .emplace(make_config(host_index), relay_index, kDefaultRelayDatagramRate);
  }

  /// Thread-safe.
  void run_relays() {
    const std::scoped_lock lock(mutex);
    for (std::optional<HostRelay>& relay : relays) {
      if (relay && &relay != paused_relay) {
        relay->run_once(Clock::now());
      }
    }
  }

  std::mutex mutex;
  std::uint16_t relay_port = 0;
  std::uint32_t relay_count;
  std::vector<std::optional<HostRelay>> relays;
  const std::optional<HostRelay>* paused_relay = nullptr;
};

}  // namespace flowring
