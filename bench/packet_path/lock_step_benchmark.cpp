// Times a generator worker and an interface card with real shared memory links between cores.
//
// The worker, the interface card and 48 echoing service cards each have a pinned thread, and the
// threads start each duty cycle together. No idle polling is timed, and the median cycle is
// reported, so the figures are usable on a busy machine.

#include <sched.h>

#include <atomic>
#include <deque>
#include <set>
#include <thread>

#include <fmt/core.h>

#include "client/client_core.h"
#include "interface/client_sessions.h"
#include "steering/packet_router.h"
#include "support/request_decoder.h"
#include "traffic/generator/packet.h"
#include "traffic/generator/worker.h"
#include "transport/duty_cycle.h"
#include "transport/file_descriptor.h"

namespace flowring::generator {
namespace {

constexpr std::size_t kServiceCardCount = 48;
/// A service card answers in one of this many cycles, so a batch's verdicts arrive in parts.
constexpr std::size_t kReplyPeriod = 6;

constexpr std::uint64_t kThreadCount = 3;
std::atomic<std::uint64_t> arrival_count = 0;
std::atomic<bool> is_finished = false;

/// A spinning barrier. Returns false once the benchmark has ended.
[[gnu::noinline]] bool wait_for_cycle() {
  const std::uint64_t target_count = (arrival_count++ / kThreadCount + 1) * kThreadCount;
  while (arrival_count < target_count && !is_finished) {
  }
  return !is_finished;
}

void pin_thread(int cpu) {
  cpu_set_t cpu_set{};
  CPU_SET(cpu, &cpu_set);
  check_system_call(sched_setaffinity(0, sizeof cpu_set, &cpu_set), "sched_setaffinity");
}

struct Node {
  NodeId node_id = generate_node_id();
  Transport transport{
      {.node_id = node_id, .address = {"local", "127.0.0.1", 0}, .cluster_key = kKey}};
  static inline const ClusterKey kKey = generate_cluster_key();
};

/// Without a table, they recognize first packets only while the worker opens its connections.
class ServiceCards {
 public:
  void run_cycle() {
    // With their clock stopped, the 48 transports poll no sockets and keep pace with the others.
    now_ = is_opening ? Clock::now() : now_;
    for (std::size_t index = ++cycle_count_ % kReplyPeriod; index < nodes.size();
         index += kReplyPeriod) {
      Transport& transport = nodes[index].transport;
      for (const InboundMessage& message : transport.receive_input(now_).messages) {
        answer_requests(message, transport);
      }
      transport.transmit_output(now_);
    }
  }

  std::deque<Node> nodes{kServiceCardCount};
  std::atomic<bool> is_opening = true;

 private:
  void answer_requests(const InboundMessage& message, Transport& transport) {
    ByteReader reader(message.bytes);
    const RequestsHeader& header = *reader.read_value<RequestsHeader>();
    verdicts_.clear();
    if (is_opening) {
      for (const Lookup& request : decode_requests(header, reader)) {
        const bool is_first = known_ids_.insert(request.id->words).second;
        verdicts_.push_back(is_first ? make_verdict(Action::kAccept, Reason::kNew)
                                     : kEstablishedVerdict);
      }
    }
    verdicts_.resize(header.count, kEstablishedVerdict);
    const RepliesHeader reply{
        {MessageType::kReplies}, header.batch_id, static_cast<std::uint16_t>(verdicts_.size())};
    transport.send_message(message.sender, Channel::kData,
                           {to_bytes(reply), std::as_bytes(std::span(verdicts_))});
  }

  std::size_t cycle_count_ = 0;
  TimePoint now_;
  std::vector<Verdict> verdicts_;
  std::set<decltype(FlowId::words)> known_ids_;
};

/// An InterfaceCard without its MemberAgent.
class RoutingCard final : public StateMachine {
 public:
  explicit RoutingCard(const std::deque<Node>& service_cards) {
    std::vector<Assignment> assignments;
    for (const Node& card : service_cards) {
      node.transport.add_peer(card.node_id, card.transport.get_address());
      assignments.emplace_back().owner.holder = card.node_id;
    }
    const ClusterView view{std::chrono::seconds(5),
                           std::chrono::seconds(10),
                           {{node.node_id, node.transport.get_address()}}};
    router_.set_max_hold(view.max_hold);
    router_.apply_assignments(1, kPartitionCount, {{{0, kPartitionCount}}},
                              [&](PartitionId partition) -> const Assignment& {
                                return assignments[partition / 8 % assignments.size()];
                              });
    sessions_.publish_view(view, 1);
  }

  void run_cycle() {
    const TimePoint start_time = Clock::now();
    duty_cycle_.run_once();
    cycle_durations.push_back(Clock::now() - start_time);
  }

  void handle_messages(std::span<const InboundMessage> messages, TimePoint now) override {
    for (const InboundMessage& message : messages) {
      if (ByteReader(message.bytes).read_value<MessageHeader>()->type == MessageType::kReplies) {
        router_.handle_replies(message, now);
      } else {
        handle_client_message(message, now);
      }
    }
  }
  void handle_peer_event(const PeerEvent& /*event*/, TimePoint /*now*/) override {}
  TimePoint process_timeouts(TimePoint now) override {
    router_.expire_packets(now);
    router_.send_requests(now);
    router_.flush_verdicts(now);
    sessions_.send_output(now);
    return TimePoint::max();
  }

  Node node;
  std::vector<Duration> cycle_durations;

 private:
  void handle_client_message(const InboundMessage& message, TimePoint now) {
    const auto route_batch = [&](const ClientHeader& batch, auto descriptors) {
      router_.route_packets(descriptors, sessions_.admit_batch(message.sender, batch, now).value(),
                            batch, now);
    };
    const ClientHeader& header = *ByteReader(message.bytes).read_value<ClientHeader>();
    if (header.header.type == MessageType::kClientHello) {
      sessions_.open_session(message.sender, header.session_id, now);
    } else {
      visit_client_batches(message.bytes, route_batch);
    }
  }

  ClientSessions sessions_{node.transport};
  PacketRouter router_{HashKey{1}, std::size_t{1} << 22U, node.transport, sessions_};
  DutyCycle duty_cycle_{node.transport, *this, {}};
};

class LockStepEnvironment final : public Environment {
 public:
  LockStepEnvironment(const NodeAddress& card_address, ServiceCards& service_cards)
      : service_cards_(service_cards), client_({{card_address}}, node_.transport) {}

  TimePoint get_time() override { return Clock::now(); }
  double get_cpu_seconds() override { return 0; }
  std::size_t get_ingress_count() override { return 2; }
  std::size_t submit(std::size_t ingress_index, std::span<const Ipv4Descriptor> descriptors,
                     std::uint64_t first_packet_id) override {
    return client_.submit(ingress_index, descriptors, first_packet_id, get_time());
  }
  std::size_t submit(std::size_t ingress_index, std::span<const Ipv6Descriptor> descriptors,
                     std::uint64_t first_packet_id) override {
    return client_.submit(ingress_index, descriptors, first_packet_id, get_time());
  }

  std::size_t receive_results(std::span<ResultGroup> groups, Duration /*max_wait*/) override {
    duty_cycle_.run_once();
    if (load_start_) {
      cycle_durations.push_back(Clock::now() - cycle_start_);
    }
    wait_for_cycle();
    cycle_start_ = Clock::now();
    return client_.take_result_groups(groups);
  }

  std::optional<TimePoint> poll_load_start() override {
    service_cards_.is_opening = false;
    load_start_ = load_start_.value_or(Clock::now());
    return load_start_;
  }
  bool is_stop_requested() override { return false; }
  void publish_progress(Phase /*phase*/, const Counters& /*totals*/) override {}
  void report_wrong_verdict(std::string_view /*description*/) override {}
  void write_history(std::string_view /*lines*/) override {}

  std::vector<Duration> cycle_durations;

 private:
  ServiceCards& service_cards_;
  Node node_;
  ClientCore client_;
  DutyCycle duty_cycle_{node_.transport, client_, {}};
  TimePoint cycle_start_;
  std::optional<TimePoint> load_start_;
};

template <typename Participant>
std::jthread start_thread(Participant& participant, int cpu) {
  return std::jthread([=, &participant] {
    pin_thread(cpu);
    while (wait_for_cycle()) {
      participant.run_cycle();
    }
  });
}

double compute_median_ns(std::span<Duration> durations) {
  std::sort(durations.begin(), durations.end());
  return static_cast<double>(durations[durations.size() / 2].count());
}

void run_benchmark(int first_cpu, std::uint32_t burst_size) {
  ServiceCards service_cards;
  RoutingCard card(service_cards.nodes);
  LockStepEnvironment environment(card.node.transport.get_address(), service_cards);
  const auto card_thread = start_thread(card, first_cpu + 1);
  const auto service_thread = start_thread(service_cards, first_cpu + 2);
  pin_thread(first_cpu);

  GeneratorOptions options;
  options.connection_count = 20'000;
  options.burst_size = burst_size;
  options.packet_rate = kMaxRate;
  options.connection_rate = 0;
  options.udp_timeout_s = options.tcp_timeout_s = 1e12;
  options.duration_s = 0.4;
  options.worker_count = 1;
  run_worker(options, 0, environment, *std::make_unique<Statistics>());
  is_finished = true;

  const std::size_t cycle_count = environment.cycle_durations.size();
  fmt::print("cycle_count={} worker_ns={:.1f} interface_card_ns={:.1f}\n", cycle_count,
             compute_median_ns(environment.cycle_durations) / burst_size,
             compute_median_ns(std::span(card.cycle_durations).last(cycle_count)) / burst_size);
}

}  // namespace
}  // namespace flowring::generator

int main(int argument_count, char** arguments) {
  if (argument_count != 3) {
    fmt::print(stderr,
               "usage: lock_step_benchmark FIRST_OF_3_CPUS PACKETS_PER_CYCLE (1 to 2048)\n");
    return 2;
  }
  flowring::generator::run_benchmark(std::stoi(arguments[1]), std::stoul(arguments[2]));
}
