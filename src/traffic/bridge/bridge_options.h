#pragma once

#include <array>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "flowring/client.h"
#include "traffic/bridge/frame_classifier.h"

namespace flowring::bridge {

struct DpdkOptions {
  /// For each device. The default is one for each thread.
  std::optional<std::size_t> queue_count;
  std::uint32_t mtu = 1500;
  /// Appended to the arguments of rte_eal_init().
  std::vector<std::string> eal_arguments;
};

/// The options of `flowring bridge`; see docs/bridge.md.
struct BridgeOptions {
  std::filesystem::path directory;
  /// If empty, it is made of the names of the host and the devices.
  std::string name;
  /// The inside, then the outside.
  std::array<std::string, 2> device_names;
  /// What `iifgroup` matches. The default policy takes 2 as the outside.
  std::array<std::uint32_t, 2> device_groups = {1, 2};
  /// With packet sockets, for each direction. A DPDK thread serves both.
  std::size_t thread_count = 1;
  /// If not empty, each thread has one of these CPUs to itself, and never sleeps. That saves the
  /// 50 us between polls, but keeps the CPUs busy, so set it only if they are spare. The figures of
  /// journal/decisions/bridge-speed.md use it.
  std::vector<int> cpus;
  /// The limit, for each thread, on frames that await a verdict.
  std::size_t buffer_bytes = 64'000'000;
  /// The most replies a second, for `reject`, to the frames of one queue.
  std::uint64_t reject_rate = 10'000;
  /// Takes a link down while its frames cannot be forwarded. Off because it needs CAP_NET_ADMIN;
  /// set it if the adjacent routers have another path. See journal/decisions/bridge-operation.md.
  bool propagates_link_state = false;
  Steering steering = Steering::kStandalone;
  /// Forwards over ten times as many frames per core. Off because it takes the devices from the
  /// kernel and needs drivers and memory; use it above 250,000 frames/s for each thread. See
  /// journal/decisions/bridge-speed.md.
  bool uses_dpdk = false;
  DpdkOptions dpdk;
  ClassifierOptions classifier;
};

}  // namespace flowring::bridge
