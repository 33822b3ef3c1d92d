#include "simulation/scenarios/scenario.h"

#include "service/partition/partition_store.h"

namespace flowring::simulation {
namespace {

/// Covers about ten hops, and is far shorter than a lease.
constexpr Duration kStepDuration = 1500us;

}  // namespace

Scenario::Scenario(const ClusterConfig& config, const Flow& flow)
    : simulation_(environment_, config), flow_(simulation_.clients.add_flow(flow)) {
  controller_.pause_process();
  controller_cut_ =
      network_.add_cut([this](const Process& sender, const Process& receiver, Channel) {
        return &receiver == &controller_ && &sender != &cluster_.injector;
      });
}

void Scenario::TearDown() {
  resume_controller();
  network_.remove_all_cuts();
  for (const ServiceProcess* card : {&a_, &b_, &c_, &d_, &e_}) {
    if (!cluster_.get_member(card->get_config().card_id).is_alive()) {
      cluster_.start_member(card->get_config().card_id);
    }
  }
  simulation_.finish_run();
  const Periods& losses = simulation_.monitor.get_partition_timeline(flow_.partition).losses;
  EXPECT_EQ(losses.has_overlap({}, environment_.get_time()), expects_loss_);
}

ServiceProcess& Scenario::get_card(std::size_t index) const {
  std::vector<MemberProcess*> cards = cluster_.list_live_members(MemberRole::kServiceCard);
  for (const NodeId holder : {get_assignment().replicas[0].holder, get_assignment().owner.holder}) {
    std::stable_partition(cards.begin(), cards.end(),
                          [&](const MemberProcess* card) { return card->node_id == holder; });
  }
  return static_cast<ServiceProcess&>(*cards.at(index));
}

std::uint32_t Scenario::submit_packet(const Packet& packet, std::uint32_t ingress_id) {
  const std::uint32_t operation = simulation_.clients.submit_packet(flow_, packet, ingress_id);
  environment_.run_for(kStepDuration);
  return operation;
}

Verdict Scenario::wait_for_verdict(std::uint32_t operation) {
  environment_.run_until([&] { return flow_.operations[operation].verdict.has_value(); },
                         4 * cluster_.config.settings.max_hold);
  return flow_.operations[operation].verdict.value();
}

Verdict Scenario::decide_packet(const Packet& packet, std::uint32_t ingress_id) {
  return wait_for_verdict(submit_packet(packet, ingress_id));
}

bool Scenario::stays_pending(std::uint32_t operation) {
  environment_.run_for(2 * cluster_.config.settings.lease_duration);
  return !flow_.operations[operation].verdict;
}

void Scenario::open_connection() {
  EXPECT_EQ(decide_packet(kSyn), kAcceptNew);
  EXPECT_EQ(decide_packet(kSynAck), kAcceptEstablished);
  EXPECT_EQ(decide_packet(kData), kAcceptEstablished);
}

Flow& Scenario::add_flow_to_partition() {
  for (;;) {
    if (Flow& flow = simulation_.clients.add_flow({}); flow.partition == flow_.partition) {
      return flow;
    }
  }
}

bool Scenario::can_commit_step(StepKind kind, const Process& card) const {
  return can_apply_step({kind, get_range(), card.node_id}, get_assignment(),
                        cluster_.get_state().get_member_table());
}

const RecordValue& Scenario::get_record(const ServiceProcess& card) {
  const auto find_value = [&]<typename Address>(const Request<Address>& request) {
    return &card.get_card().get_store().find_slot(request.id, kIsIpv6<Address>).value;
  };
  return *simulation_.clients.visit_request(flow_, find_value);
}

void Scenario::crash_and_repair(ServiceProcess& card, const Process& new_replica) {
  card.crash_process(false);
  commit_entry([&](EntryBuilder& builder) {
    Member member = *builder.get_members().find_member(card.node_id);
    member.state = MemberState::kDead;
    builder.update_member(member);
    builder.add_step({StepKind::kRepair, get_range(), card.node_id, new_replica.node_id});
  });
}

void Scenario::commit_entry(const std::function<void(EntryBuilder&)>& add_changes) {
  cluster_.injector.commit_entry(add_changes);
  for (const MemberProcess* member : cluster_.list_live_members()) {
    if (!lagging_cards_.contains(member->node_id)) {
      cluster_.injector.send_log(*member);
    }
  }
  environment_.run_for(kStepDuration);
}

void Scenario::commit_step(StepKind kind, const Process& card) {
  commit_entry([&](EntryBuilder& builder) { builder.add_step({kind, get_range(), card.node_id}); });
}

/// Suspects `failed_card`, and ends the suspicion of `new_replica`.
void Scenario::commit_repair(const Process& failed_card, const Process* new_replica) {
  commit_entry([&](EntryBuilder& builder) {
    set_suspected(builder, failed_card.node_id, true);
    if (new_replica != nullptr) {
      set_suspected(builder, new_replica->node_id, false);
    }
    builder.add_step({StepKind::kRepair, get_range(), failed_card.node_id,
                      new_replica != nullptr ? new_replica->node_id : kNoNode});
  });
}

void Scenario::add_complete_replica(const ServiceProcess& card) {
  commit_step(StepKind::kAddReplica, card);
  EXPECT_TRUE(environment_.run_until([&] { return has_complete_copy(card); }, 50ms));
  commit_step(StepKind::kMarkComplete, card);
}

void Scenario::resume_controller() {
  if (const auto cut = std::exchange(controller_cut_, std::nullopt)) {
    controller_.resume_process();
    environment_.run_for(100us);
    network_.remove_cut(*cut);
  }
}

Network::CutId Scenario::cut_link(const Process& sender, const Process& receiver) {
  return network_.add_cut([&](const Process& source, const Process& destination, Channel) {
    return &source == &sender && &destination == &receiver;
  });
}

Network::CutId Scenario::cut_data(const Process& sender, const Process& receiver) {
  return network_.add_cut([&](const Process& source, const Process& destination, Channel channel) {
    return &source == &sender && &destination == &receiver && channel == Channel::kData;
  });
}

Network::CutId Scenario::isolate_with_ingress(const std::vector<const Process*>& cards) {
  std::set<const Process*> side(cards.begin(), cards.end());
  side.insert(&interface_);
  side.insert(&simulation_.clients.get_process(0));
  return network_.add_cut([side](const Process& sender, const Process& receiver, Channel) {
    return side.contains(&sender) != side.contains(&receiver);
  });
}

bool Scenario::has_complete_copy(const ServiceProcess& card) const {
  const Partition* partition = card.get_card().get_store().find_partition(flow_.partition);
  return partition != nullptr && partition->is_complete();
}

std::uint64_t Scenario::count_records(const ServiceProcess& card) {
  const CardStatistics statistics = card.get_card().get_statistics();
  return statistics.owned_record_count + statistics.replica_record_count;
}

}  // namespace flowring::simulation
