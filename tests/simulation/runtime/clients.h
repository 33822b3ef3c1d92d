#pragma once

#include "packet/flow_hasher.h"
#include "packet/packet_parser.h"
#include "simulation/checks/history.h"
#include "simulation/checks/refusal_monitor.h"
#include "simulation/checks/transit_monitor.h"
#include "simulation/runtime/cluster.h"

namespace flowring::simulation {

class ClientProcess;

/// Submits packets through the production ClientCore, and records the history of each flow.
class Clients {
 public:
  static constexpr std::uint32_t kIngressesPerClient = Operation::kIngressesPerClient;
  /// The zones from this one belong to no Flow.
  static constexpr std::uint16_t kUnrecordedZone = 0xF000;

  explicit Clients(Cluster& cluster);
  ~Clients();

  /// Sets the flow's `index` and `partition`. The reference stays valid.
  Flow& add_flow(Flow flow);
  /// Returns the index of the new operation. Its client must have connected.
  std::uint32_t submit_packet(Flow& flow, const Packet& packet, std::uint32_t ingress_id);
  /// As submit_packet(), for a packet that enters no history.
  void submit_unrecorded_packet(const ParsedPacket& packet, std::uint32_t ingress_id,
                                std::function<void(Verdict)> handle_verdict);
  static std::variant<Ipv4Descriptor, Ipv6Descriptor> make_descriptor(const Flow& flow,
                                                                      const Packet& packet);

  /// Gives `path` to the client's later packets, which wait until it is registered.
  void select_device_path(std::size_t client_index, const DevicePath& path);

  void enable_replies(std::size_t client_index);

  std::deque<Flow>& get_flows() { return flows_; }
  Process& get_process(std::size_t client_index) const;
  bool is_steering(std::size_t client_index) const;
  /// Runs the duty cycles of one Client::poll() in a paused client, which can advance time.
  void poll_client(std::size_t client_index);
  /// Also requires that each embedded card steers.
  bool is_connected() const;
  std::size_t get_pending_count() const { return pending_count_; }

  /// Calls `visit(const Request<Address>&)` with the key and hash of `flow`.
  template <typename Visitor>
  auto visit_request(const Flow& flow, const Visitor& visit) const {
    return std::visit([&](const auto& value) { return visit(hasher_.make_request(value)); },
                      make_descriptor(flow, flow.make_lookup()));
  }

  /// Runs when an operation has its verdict.
  std::function<void(const Flow&, const Operation&)> observe_result;
  RefusalMonitor refusal_monitor;

 private:
  void record_result(std::uint64_t packet_id, Verdict verdict);
  void find_resent_packets(ByteSpan message);
  void record_attempt(std::uint16_t flow_index, std::uint8_t flags, bool is_from_client);

  Environment& environment_;
  FlowHasher hasher_;
  std::uint32_t partition_count_;
  std::vector<std::unique_ptr<ClientProcess>> processes_;
  std::deque<Flow> flows_;
  TransitMonitor transit_monitor_;
  std::size_t pending_count_ = 0;
  /// By the packet ids of submit_unrecorded_packet().
  std::map<std::uint64_t, std::function<void(Verdict)>> verdict_handlers_;
  std::uint64_t next_unrecorded_id_ = std::uint64_t{kUnrecordedZone} << 32U;
};

}  // namespace flowring::simulation
