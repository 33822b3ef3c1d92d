#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "cli/launcher/cpu_layout.h"
#include "cluster/settings.h"
#include "wire/message.h"

namespace flowring {

struct EtcdMember {
  std::string ip_address;
  std::uint16_t client_port = 0;
  std::uint16_t peer_port = 0;
};

/// What `up` or `join` decided, and later commands on this host need.
struct HostState {
  /// The transport version of the release that started the processes.
  std::uint16_t wire_version = kTransportVersion;
  /// `port` is the first port to allocate, or 0 for a random one.
  NodeAddress address;
  /// See MemberConfig.
  std::string failure_domain;
  std::string transport;
  std::uint32_t mtu = 0;
  /// 0 if the cluster has no relays.
  std::uint16_t relay_port = 0;
  std::uint32_t relay_count = 1;
  /// False if another directory with the same IP address runs the relays.
  bool runs_relays = true;
  std::uint32_t relay_datagram_rate = 0;
  CpuLayout cpu_layout;
  /// Of a service card of weight 1.
  std::uint64_t record_limit = 0;
  std::uint64_t start_generation = 0;
  std::vector<NodeAddress> controllers;
  bool is_supervised = false;
  /// `init` has fixed the store, and the default address.
  bool is_initialized = false;
  bool uses_etcd = false;
  /// The store of the last successful start, which counts until `start_generation` has started.
  bool previously_used_etcd = false;
  /// The directory's earlier host name, if its cards have exited and had another name or address.
  /// It is cleared when the new cards have joined.
  std::string stopped_host;
  /// They never change, because the data directories of etcd record them.
  std::vector<EtcdMember> etcd_members;
};

/// The cards of an `up` or `join`, from then until they have joined the cluster.
struct PendingStart {
  CardCounts counts;
  double weight = 1;
  /// The values to which this host raises the cluster's timeouts.
  SettingValues min_timeouts = {};
  /// The host takes the first host's options, also those of a repeated `up`.
  bool is_join = false;
  /// The options of `join` that override those, or "" and 0.
  std::string transport = {};
  std::uint32_t mtu = 0;
};

}  // namespace flowring
