#pragma once

#include <deque>

#include "client/client_core.h"
#include "simulation/runtime/cluster.h"

namespace flowring::simulation {

/// One packet of a SubscriberClient.
struct SubscriberPacket {
  bool has_action(Action action) const { return verdict && get_action(*verdict) == action; }

  /// Selects the source: the address 10.0.0.0 plus this, or a /64.
  std::uint32_t subscriber = 0;
  /// Selects the destination, and the rest of an IPv6 source.
  std::uint32_t flow = 0;
  PacketKind kind = PacketKind::kTcpSyn;
  bool is_reply = false;
  bool is_udp = false;
  bool is_ipv6 = false;
  /// By default it follows from `flow`.
  std::optional<std::uint32_t> ingress_index = {};

  TimePoint submit_time = {};
  TimePoint verdict_time = TimePoint::max();
  std::optional<Verdict> verdict = {};
};

/// Sends the packets of many flows of few addresses through the production ClientCore, and keeps
/// them with their verdicts.
class SubscriberClient final : public Process {
 public:
  explicit SubscriberClient(Cluster& cluster);

  /// The result stays valid.
  const SubscriberPacket& submit_packet(const SubscriberPacket& packet);
  /// Submits `count` packets like `packet`, each of a new flow, evenly or as a Poisson process.
  void start_flows(const SubscriberPacket& packet, std::uint32_t count, double flows_per_second,
                   bool is_even = false);
  /// Advances time until all flows have started and every packet has its verdict.
  void wait_for_verdicts();

  /// In the order of their submission.
  std::vector<SubscriberPacket> list_packets(std::uint32_t subscriber) const;

 private:
  StateMachine& get_state_machine() override { return core_; }
  void finish_cycle() override;

  ClientCore core_;
  /// By packet id.
  std::deque<SubscriberPacket> packets_;
  std::uint64_t unfinished_count_ = 0;
  std::uint32_t next_flow_ = 1U << 20U;
};

}  // namespace flowring::simulation
