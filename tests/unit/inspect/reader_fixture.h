#pragma once

#include <gmock/gmock.h>

#include <set>

#include "inspect/event_follower.h"
#include "inspect/table_scan.h"
#include "simulation/simulation.h"

namespace flowring::simulation {

/// The simulator identifies a flow by its zone.
using FlowIndexes = std::multiset<std::uint16_t>;

template <typename Reader>
class ReaderProcess final : public Process {
 public:
  template <typename... Arguments>
  ReaderProcess(Cluster& cluster, std::uint32_t port, Arguments&... arguments)
      : Process(cluster.network, "reader", cluster.make_address(port)),
        reader(arguments...,
               {cluster.make_address(kFirstInterfaceCardId),
                cluster.make_address(kFirstInterfaceCardId + 1)},
               *this) {}

  Reader reader;

 private:
  StateMachine& get_state_machine() override { return reader; }
};

/// A simulated cluster of production cards, with readers.
class ReaderFixture {
 public:
  explicit ReaderFixture(const ClusterConfig& config = {.settings = {}}, std::uint64_t seed = 1)
      : environment(seed), simulation(environment, config) {}

  /// Opens unreplied UDP flows of both families.
  FlowIndexes open_flows(std::size_t flow_count, std::uint16_t port = 443) {
    FlowIndexes indexes;
    while (indexes.size() < flow_count) {
      Flow& flow = simulation.clients.add_flow({FlowType::kUdp, indexes.size() % 3 == 0, port});
      simulation.clients.submit_packet(flow, {}, 0);
      indexes.insert(flow.index);
    }
    simulation.wait_for_results();
    return indexes;
  }

  /// Delays writes and backfills, but not leases.
  void cut_replication() {
    cluster.network.add_cut([](const Process& sender, const Process& receiver, Channel channel) {
      return std::max(sender.address.port, receiver.address.port) < kFirstInterfaceCardId &&
             channel == Channel::kData;
    });
  }

  template <typename Reader, typename... Arguments>
  ReaderProcess<Reader>& start_reader(Arguments&&... arguments) {
    const auto port = static_cast<std::uint32_t>(5000 + readers_.size());
    readers_.push_back(std::make_unique<ReaderProcess<Reader>>(cluster, port, arguments...));
    return static_cast<ReaderProcess<Reader>&>(*readers_.back());
  }

  Environment environment;
  Simulation simulation;
  Cluster& cluster = simulation.cluster;

 private:
  std::vector<std::unique_ptr<Process>> readers_;
};

inline void isolate_from_members(Cluster& cluster, CardId card_id) {
  const Process* card = &cluster.get_member(card_id);
  cluster.network.add_cut([card](const Process& sender, const Process& receiver, Channel) {
    return (&sender == card || &receiver == card) && sender.name != "reader" &&
           receiver.name != "reader";
  });
}

inline void inject_random_fault(ReaderFixture& fixture) {
  Cluster& cluster = fixture.cluster;
  const CardId card_id = fixture.environment.random.draw_integer(1, 4);
  MemberProcess& card = cluster.get_member(card_id);
  const std::vector<std::function<void()>> faults = {
      [&] { card.crash_process(false); },
      [&] { card.crash_process(true); },
      [&] { card.pause_process(true); },
      [&] { cluster.add_member(MemberRole::kServiceCard); },
      [&] {
        cluster.submit_command(RemoveCardsCommand{{card_id}, ""});
      },
  };
  fixture.environment.random.draw_element(faults)();
}

/// Pauses the owner of partition 0, and crashes its successor. Returns the paused card.
inline MemberProcess& leave_incomplete_owner(ReaderFixture& fixture) {
  Cluster& cluster = fixture.cluster;
  const Assignment assignment = cluster.get_state().get_assignment(0);
  fixture.cut_replication();
  cluster.get_process(assignment.owner.holder).pause_process();
  EXPECT_TRUE(fixture.environment.run_until(
      [&] { return cluster.get_state().get_assignment(0).owner != assignment.owner; }, 5s));
  cluster.get_process(assignment.replicas[0].holder).crash_process(true);
  fixture.environment.run_for(50ms);
  cluster.network.remove_all_cuts();
  return cluster.get_process(assignment.owner.holder);
}

}  // namespace flowring::simulation
