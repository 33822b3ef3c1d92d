#include "simulation/runtime/clients.h"

#include "base/check.h"
#include "client/client_core.h"
#include "packet/ip_protocol.h"
#include "wire/client_messages.h"
#include "wire/request_messages.h"

#include "support/request_decoder.h"

namespace flowring::simulation {

class ClientProcess final : public Process {
 public:
  using ResultHandler = std::function<void(const PacketResult&)>;

  ClientProcess(Cluster& cluster, std::uint32_t port,
                const std::vector<NodeAddress>& seed_addresses, ResultHandler handle_result)
      : Process(cluster.network, fmt::format("client {}", port), cluster.make_address(port)),
        is_embedded(cluster.make_embedded_config(*this).has_value()),
        core({.seed_addresses = seed_addresses,
              .embedded_card = cluster.make_embedded_config(*this),
              .nonce_seed = port},
             *this),
        handle_result_(std::move(handle_result)) {}

  const bool is_embedded;
  ClientCore core;

 private:
  StateMachine& get_state_machine() override { return core; }

  void finish_cycle() override {
    PacketResult result{};
    while (core.take_results({&result, 1}) != 0) {
      handle_result_(result);
    }
  }

  ResultHandler handle_result_;
};

Clients::Clients(Cluster& cluster)
    : environment_(cluster.environment),
      hasher_(cluster.hash_key),
      partition_count_(cluster.config.partition_count) {
  // The seeds include the addresses of interface cards that may be added later.
  constexpr std::uint32_t kSeedCount = 8;
  std::vector<NodeAddress> seed_addresses;
  for (std::uint32_t index = 0; index < kSeedCount; ++index) {
    seed_addresses.push_back(cluster.make_address(kFirstInterfaceCardId + index));
  }
  for (std::uint32_t index = 0; index < cluster.config.client_count; ++index) {
    processes_.push_back(std::make_unique<ClientProcess>(
        cluster, kFirstClientPort + index, seed_addresses,
        [this](const PacketResult& result) { record_result(result.packet_id, result.verdict); }));
  }
  cluster.network.observe_message = [this](const Process& sender, const Process& receiver,
                                           ByteSpan message) {
    find_resent_packets(message);
    refusal_monitor.observe_message(sender.address.port, receiver.address.port, message,
                                    environment_.get_time());
  };
  cluster.network.observe_attempt = [this](NodeId sender, NodeId receiver,
                                           std::initializer_list<ByteSpan> parts, bool is_sent) {
    transit_monitor_.observe_attempt(sender, receiver, parts, is_sent, environment_.get_time());
  };
}

Clients::~Clients() = default;

Process& Clients::get_process(std::size_t client_index) const { return *processes_[client_index]; }

bool Clients::is_steering(std::size_t client_index) const {
  return processes_[client_index]->core.is_steering();
}

void Clients::poll_client(std::size_t client_index) {
  auto& process = *processes_[client_index];
  do {
    process.run_single_cycle();
  } while (process.core.consume_peer_event());
  while (environment_.get_time() < process.core.get_min_poll_end_time()) {
    environment_.run_for(1ms);
    process.run_single_cycle();
  }
}

bool Clients::is_connected() const {
  return std::all_of(processes_.begin(), processes_.end(), [](const auto& process) {
    return process->core.is_connected() && process->core.is_fully_connected() &&
           process->core.is_steering() == process->is_embedded;
  });
}

std::variant<Ipv4Descriptor, Ipv6Descriptor> Clients::make_descriptor(const Flow& flow,
                                                                      const Packet& packet) {
  const auto fill_descriptor = [&](auto descriptor) {
    descriptor.source_address.fill(packet.is_from_server ? 20 : 10);
    descriptor.destination_address.fill(packet.is_from_server ? 10 : 20);
    // The client is the low endpoint of only half of the flows.
    if (flow.index % 2 != 0) {
      std::swap(descriptor.source_address, descriptor.destination_address);
    }
    descriptor.source_port = descriptor.destination_port = flow.port;
    descriptor.zone = flow.index;
    descriptor.protocol = flow.type == FlowType::kTcp ? ip_protocol::kTcp : ip_protocol::kUdp;
    descriptor.kind = packet.kind;
    descriptor.sequence = packet.sequence;
    return std::variant<Ipv4Descriptor, Ipv6Descriptor>(descriptor);
  };
  return flow.is_ipv6 ? fill_descriptor(Ipv6Descriptor{}) : fill_descriptor(Ipv4Descriptor{});
}

Flow& Clients::add_flow(Flow flow) {
  FLOWRING_CHECK(flows_.size() < kUnrecordedZone);
  flow.index = static_cast<std::uint16_t>(flows_.size());
  const FlowId id = visit_request(flow, [](const auto& request) { return request.id; });
  flow.partition = get_partition(id.get_hash(), partition_count_);
  refusal_monitor.add_flow(id, flow.index);
  transit_monitor_.add_flow(id, flows_.emplace_back(std::move(flow)));
  return flows_.back();
}

std::uint32_t Clients::submit_packet(Flow& flow, const Packet& packet, std::uint32_t ingress_id) {
  const auto operation_index = static_cast<std::uint32_t>(flow.operations.size());
  flow.operations.push_back({packet, ingress_id, environment_.get_time()});
  flow.pending_indexes.push_back(operation_index);
  ++pending_count_;

  ClientProcess& client = *processes_[ingress_id / kIngressesPerClient];
  const std::uint64_t packet_id = std::uint64_t{flow.index} << 32U | operation_index;
  client.post_action([this, &client, &flow, operation_index, ingress_id, packet_id,
                      any_descriptor = make_descriptor(flow, packet)](TimePoint now) {
    Operation& operation = flow.operations[operation_index];
    operation.submission_delay = environment_.get_time() - operation.start_time;
    const auto submit_descriptor = [&](const auto& descriptor) {
      FLOWRING_CHECK(client.core.submit(ingress_id % kIngressesPerClient, std::span(&descriptor, 1),
                                        packet_id, now) == 1);
    };
    std::visit(submit_descriptor, any_descriptor);
  });
  return operation_index;
}

void Clients::submit_unrecorded_packet(const ParsedPacket& packet, std::uint32_t ingress_id,
                                       std::function<void(Verdict)> handle_verdict) {
  const std::uint64_t packet_id = next_unrecorded_id_++;
  verdict_handlers_.emplace(packet_id, std::move(handle_verdict));
  ++pending_count_;
  ClientProcess& client = *processes_[ingress_id / kIngressesPerClient];
  client.post_action([&client, ingress_id, packet_id, packet](TimePoint now) {
    FLOWRING_CHECK(client.core.submit(ingress_id % kIngressesPerClient, packet, packet_id, now));
  });
}

void Clients::select_device_path(std::size_t client_index, const DevicePath& path) {
  ClientProcess& client = *processes_[client_index];
  client.post_action([&client, path](TimePoint) {
    client.core.select_device_path(client.core.add_device_path(path));
  });
}

void Clients::enable_replies(std::size_t client_index) {
  processes_[client_index]->core.enable_replies();
}

void Clients::record_result(std::uint64_t packet_id, Verdict verdict) {
  if (packet_id >> 32U == kUnrecordedZone) {
    const auto handler = verdict_handlers_.extract(packet_id);
    if (handler.empty()) {
      throw Violation("second result for packet_id={}", packet_id);
    }
    --pending_count_;
    handler.mapped()(verdict);
    return;
  }
  Flow& flow = flows_.at(packet_id >> 32U);
  const auto operation_index = static_cast<std::uint32_t>(packet_id);
  Operation& operation = flow.operations.at(operation_index);
  if (std::erase(flow.pending_indexes, operation_index) == 0) {
    throw Violation("second result: {}", format_operation(flow, operation));
  }
  --pending_count_;
  operation.end_time = environment_.get_time();
  operation.verdict = verdict;
  if (environment_.trace_level > 0) {
    environment_.write_trace("{}", format_operation(flow, operation));
  }
  observe_result(flow, operation);
}

void Clients::find_resent_packets(ByteSpan message) {
  ByteReader reader(message);
  const MessageType type = ByteReader(message).read_value<MessageHeader>()->type;
  if (type == MessageType::kRequests) {
    for (const Lookup& request : decode_requests(*reader.read_value<RequestsHeader>(), reader)) {
      if (request.is_resent()) {
        record_attempt(
            request.is_ipv6
                ? hasher_.restore_key<Ipv6Address>(*request.id, request.find_remainder()).zone
                : hasher_.restore_key<Ipv4Address>(*request.id, nullptr).zone,
            request.flags, false);
      }
    }
  } else if (type == MessageType::kRemainders) {
    environment_.count_probe("remainder_sent");
  } else if (type == MessageType::kClientPackets) {
    visit_client_batches(message, [&](const ClientHeader& /*header*/, auto descriptors) {
      for (const auto& descriptor : descriptors) {
        record_attempt(descriptor.zone, static_cast<std::uint8_t>(descriptor.kind), true);
      }
    });
  }
}

/// A request does not name its packet, so this marks all pending packets of the flow and kind.
void Clients::record_attempt(std::uint16_t flow_index, std::uint8_t flags, bool is_from_client) {
  using Key = FlowKey<Ipv4Address>;
  if ((flags & Key::kResentFlag) == 0) {
    return;
  }
  if (static_cast<PacketKind>(flags & Key::kKindMask) == PacketKind::kFragmentRequest) {
    environment_.count_probe("resent_fragment_request");
    return;
  }
  if (flow_index >= kUnrecordedZone) {
    return;
  }
  environment_.count_probe(is_from_client ? "resend_by_client" : "resend_to_service_card");
  Flow& flow = flows_.at(flow_index);
  for (const std::uint32_t index : flow.pending_indexes) {
    Operation& operation = flow.operations[index];
    if (operation.packet.kind == static_cast<PacketKind>(flags & Key::kKindMask)) {
      operation.is_resent = true;
      operation.resend_time = environment_.get_time();
      operation.is_resent_by_client = operation.is_resent_by_client || is_from_client;
    }
  }
}

}  // namespace flowring::simulation
