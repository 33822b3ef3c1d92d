#include "in_process_cluster.h"

#include "base/fifo.h"
#include "interface/interface_card.h"

namespace flowring {
namespace {

/// A node's port is its id.
NodeAddress make_address(NodeId node_id) {
  return {"local", "192.0.2.1", static_cast<std::uint16_t>(node_id)};
}

/// Charges background tasks their nominal cost, which makes a run repeatable.
class NominalCpuMeter final : public CpuMeter {
 public:
  Duration measure_cycle_time(TimePoint now) const override {
    constexpr Duration kMessageTime = std::chrono::microseconds(30);
    task_time_ = std::exchange(cycle_start_time_, now) == now ? task_time_ : Duration{};
    return kMessageTime + task_time_;
  }
  void record_visited_entries(std::uint32_t entry_count) override {
    task_time_ += std::chrono::microseconds(2) + entry_count * get_entry_cost();
  }

 private:
  mutable TimePoint cycle_start_time_;
  mutable Duration task_time_{};
};

}  // namespace

class InProcessCluster::Node final : public MessageSink {
 public:
  Node(InProcessCluster& cluster, NodeId node_id) : node_id(node_id), cluster_(cluster) {}

  void run_cycle(TimePoint now) {
    const auto* bytes = reinterpret_cast<const std::byte*>(words_.get_values().data());
    for (InboundMessage& message : messages_) {
      message.bytes = {bytes, message.bytes.size()};
      bytes += count_words(message.bytes.size()) * sizeof(std::uint64_t);
    }
    if (!messages_.empty()) {
      state_machine->handle_messages(messages_, now);
    }
    messages_.clear();
    words_.clear();
    for (const PeerEvent& event : std::exchange(events_, {})) {
      state_machine->handle_peer_event(event, now);
    }
    state_machine->process_timeouts(now);
  }

  void add_peer(NodeId /*peer*/, const NodeAddress& /*address*/) override {}
  void remove_peer(NodeId /*peer*/) override {}
  void discover_peer(const NodeAddress& address) override {
    events_.push_back({PeerEvent::Kind::kDiscovered, address.port, address});
  }
  bool send_message(NodeId peer, Channel channel, std::initializer_list<ByteSpan> parts) override {
    Node& receiver = *cluster_.nodes_[peer - 1];
    std::size_t size = 0;
    for (const ByteSpan part : parts) {
      size += part.size();
    }
    auto* output = reinterpret_cast<std::byte*>(receiver.words_.extend_back(count_words(size)));
    receiver.messages_.push_back({node_id, channel, {output, size}});
    for (const ByteSpan part : parts) {
      output = std::copy_n(part.data(), part.size(), output);
    }
    return true;
  }

  const NodeId node_id;
  std::unique_ptr<StateMachine> state_machine;

 private:
  static std::size_t count_words(std::size_t byte_count) { return (byte_count + 7) / 8; }

  InProcessCluster& cluster_;
  /// The input of the next cycle. Until then, only the sizes of the messages are valid.
  Fifo<std::uint64_t> words_;
  std::vector<InboundMessage> messages_;
  std::vector<PeerEvent> events_;
};

InProcessCluster::InProcessCluster(const InProcessConfig& config) : config_(config) {
  const HashKey hash_key{7};
  ControllerConfig controller;
  controller.member = add_member(MemberRole::kController);
  controller.initial_service_card_count = config.service_card_count;
  controller.partition_count = config.partition_count;
  controller.initial_policy_text = config.policy_text;
  controller.initial_settings.unconfirmed_quota_percent = 100;
  Controller::Listener& listener = *this;
  controller_ = &start_node<Controller>(controller, *nodes_.back(), listener);
  while (service_cards_.size() < config.service_card_count) {
    ServiceCardConfig card{add_member(MemberRole::kServiceCard), hash_key, config.uses_arena};
    card.cpu_meter = std::make_shared<NominalCpuMeter>();
    service_cards_.push_back(&start_node<ServiceCard>(card, *nodes_.back()));
  }
  for (std::uint32_t index = 0; index < config.interface_card_count; ++index) {
    const InterfaceCardConfig card{add_member(MemberRole::kInterfaceCard), hash_key};
    start_node<InterfaceCard>(card, *nodes_.back());
  }
  const ClientCoreConfig client{{make_address(nodes_.back()->node_id)}};
  client_ = &start_node<ClientCore>(client, add_node());
  while (!client_->is_fully_connected() ||
         client_->get_ingress_count() < config.interface_card_count) {
    run_cycles();
  }
}

InProcessCluster::~InProcessCluster() = default;

InProcessCluster::Node& InProcessCluster::add_node() {
  return *nodes_.emplace_back(std::make_unique<Node>(*this, nodes_.size() + 1));
}

/// Gives the last node its state machine.
template <typename Machine, typename... Arguments>
Machine& InProcessCluster::start_node(Arguments&&... arguments) {
  nodes_.back()->state_machine = std::make_unique<Machine>(std::forward<Arguments>(arguments)...);
  return static_cast<Machine&>(*nodes_.back()->state_machine);
}

MemberConfig InProcessCluster::add_member(MemberRole role) {
  MemberConfig member;
  member.node_id = add_node().node_id;
  member.card_id = member.pid = static_cast<CardId>(member.node_id);
  member.role = role;
  member.address = make_address(member.node_id);
  member.record_limit = config_.record_limit;
  member.controller_addresses = {make_address(1)};
  return member;
}

Duration InProcessCluster::run_cycles() {
  now_ += config_.cycle_period;
  for (; !controller_actions_.empty(); controller_actions_.pop_front()) {
    controller_actions_.front()();
  }
  nodes_.front()->run_cycle(now_);
  const TimePoint start_time = Clock::now();
  run_service_cards();
  const Duration service_time = Clock::now() - start_time;
  for (const auto& node : std::span(nodes_).subspan(1 + service_cards_.size())) {
    node->run_cycle(now_);
  }
  return service_time;
}

// It has a symbol, so that a profiler can select it.
[[gnu::noinline]] void InProcessCluster::run_service_cards() {
  for (const auto& node : std::span(nodes_).subspan(1, service_cards_.size())) {
    node->run_cycle(now_);
  }
}

std::uint64_t InProcessCluster::sum_statistic(const std::string& name) const {
  std::uint64_t sum = 0;
  for (const ServiceCard* card : service_cards_) {
    CardStatistics statistics = card->get_statistics();
    sum += statistics.counters[name] + statistics.gauges[name];
  }
  return sum;
}

void InProcessCluster::start_store_request(StoreRequest request) {
  controller_actions_.emplace_back(
      [this, request] { controller_->handle_store_result(store_.execute_request(request), now_); });
}

void InProcessCluster::start_plan_task(PlanTask task) {
  controller_actions_.emplace_back([this, task] { controller_->handle_plan_result(task(), now_); });
}

}  // namespace flowring
