#pragma once

#include <gtest/gtest.h>

#include "conntrack/record.h"
#include "simulation/checks/card_state.h"
#include "simulation/simulation.h"

namespace flowring::simulation {

inline constexpr Packet kSyn{PacketKind::kTcpSyn};
inline constexpr Packet kSynAck{PacketKind::kTcpSynAck, true};
inline constexpr Packet kData{PacketKind::kData};
inline constexpr Packet kFin{PacketKind::kTcpFin};
inline constexpr Packet kReset{PacketKind::kTcpRst};
inline constexpr Packet kLookup{PacketKind::kRelatedLookup};
inline constexpr Packet kDelete{PacketKind::kDeleteRecord};
inline constexpr Verdict kRefused = make_verdict(Action::kRefused, Reason::kUnavailable);
inline constexpr Verdict kTimeout = make_verdict(Action::kTimeout, Reason::kUnavailable);
/// Of established connections under Scenario::make_long_timeout_config().
inline constexpr std::chrono::milliseconds kLongTimeout = 120s;

/// A scripted schedule around one flow, by default of TCP, whose partition starts as (A; B).
///
/// The script takes the controller's place until it calls resume_controller(). Afterwards the
/// fixture ends all faults and applies every check of a random run.
class Scenario : public testing::Test {
 protected:
  /// The first client and interface card, and the second of each.
  static constexpr std::uint32_t kFirstIngress = 0;
  static constexpr std::uint32_t kSecondIngress = Clients::kIngressesPerClient + 1;

  static ClusterConfig make_config() { return {.host_count = 16, .service_card_count = 5}; }
  static ClusterConfig make_long_timeout_config() {
    ClusterConfig config = make_config();
    config.settings.timeouts.tcp_established_ms = kLongTimeout.count();
    return config;
  }

  explicit Scenario(const ClusterConfig& config = make_config(), const Flow& flow = {});
  void TearDown() override;

  // Packets of the flow. An operation is named by its index.
  /// Also lets the packet travel as far as it can.
  std::uint32_t submit_packet(const Packet& packet, std::uint32_t ingress_id = kFirstIngress);
  Verdict wait_for_verdict(std::uint32_t operation);
  Verdict decide_packet(const Packet& packet, std::uint32_t ingress_id = kFirstIngress);
  /// Waits for longer than a lease.
  bool stays_pending(std::uint32_t operation);
  void open_connection();
  /// Returns a further TCP flow of the same partition.
  Flow& add_flow_to_partition();
  const RecordValue& get_record(const ServiceProcess& card);

  // Entries for the flow's partition. Each reaches all cards that are not lagging.
  bool can_commit_step(StepKind kind, const Process& card) const;
  void commit_step(StepKind kind, const Process& card);
  void commit_repair(const Process& failed_card, const Process* new_replica);
  void commit_repair(const Process& failed_card, const Process& new_replica) {
    commit_repair(failed_card, &new_replica);
  }
  /// Also declares `card` dead.
  void crash_and_repair(ServiceProcess& card, const Process& new_replica);
  void commit_entry(const std::function<void(EntryBuilder&)>& add_changes);
  void add_complete_replica(const ServiceProcess& card);
  void withhold_log(const MemberProcess& card) { lagging_cards_.insert(card.node_id); }
  /// The controller first catches up with the log, and then receives the delayed reports.
  void resume_controller();

  // Faults.
  Network::CutId cut_link(const Process& sender, const Process& receiver);
  /// Delays requests, replies, writes and acknowledgements, but not leases or the log.
  Network::CutId cut_data(const Process& sender, const Process& receiver);
  /// Isolates `cards` together with the first client and interface card.
  Network::CutId isolate_with_ingress(const std::vector<const Process*>& cards);

  /// Returns the idle time at which a record expires.
  Duration get_lifetime(std::uint32_t Timeouts::*timeout_ms) const {
    return cluster_.config.settings.timeouts.*timeout_ms * 1ms + cluster_.config.settings.max_hold;
  }
  PartitionRange get_range() const { return {flow_.partition, flow_.partition + 1}; }
  const Assignment& get_assignment() const {
    return cluster_.get_state().get_assignment(flow_.partition);
  }
  bool has_complete_copy(const ServiceProcess& card) const;
  static std::uint64_t count_records(const ServiceProcess& card);

  /// FLOWRING_TRACE in the environment prints the schedule.
  Environment environment_{1, std::getenv("FLOWRING_TRACE") != nullptr ? 2 : 0};
  Simulation simulation_;
  Cluster& cluster_ = simulation_.cluster;
  Network& network_ = cluster_.network;
  Flow& flow_;
  MemberProcess& controller_ = cluster_.get_member(kFirstControllerId);
  MemberProcess& interface_ = cluster_.get_member(kFirstInterfaceCardId);
  ServiceProcess& a_ = get_card(0);
  ServiceProcess& b_ = get_card(1);
  ServiceProcess& c_ = get_card(2);
  ServiceProcess& d_ = get_card(3);
  ServiceProcess& e_ = get_card(4);
  bool expects_loss_ = false;

 private:
  /// Orders the cards as owner, replica, others.
  ServiceProcess& get_card(std::size_t index) const;

  std::set<NodeId> lagging_cards_;
  std::optional<Network::CutId> controller_cut_;
};

}  // namespace flowring::simulation

namespace flowring {

inline void PrintTo(Verdict verdict, std::ostream* stream) {
  *stream << simulation::format_verdict(verdict);
}

}  // namespace flowring
