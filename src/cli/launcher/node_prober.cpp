#include "cli/launcher/node_prober.h"

namespace flowring {
namespace {

using namespace std::chrono_literals;

constexpr Duration kReplyTimeout = 1s;
constexpr Duration kDiscoveryInterval = 250ms;

}  // namespace

NodeProber::NodeProber(const std::filesystem::path& key_path, const HostState& state)
    : transport_({.node_id = generate_node_id(),
                  .address = {.host = state.address.host, .ip_address = state.address.ip_address},
                  .cluster_key = load_identity_key(key_path),
                  .key_file = key_path,
                  .uses_shared_memory = state.transport == "auto",
                  .mtu = state.mtu}) {}

std::map<NodeId, RingVersion> NodeProber::probe_nodes(const std::vector<NodeAddress>& addresses,
                                                      const std::set<NodeId>& stopping_nodes) {
  probe_.mutable_probe()->mutable_stopping_nodes()->Assign(stopping_nodes.begin(),
                                                           stopping_nodes.end());
  std::map<NodeId, RingVersion> versions;
  TimePoint discovery_time = Clock::now();
  const TimePoint deadline = discovery_time + kReplyTimeout;
  while (versions.size() < addresses.size() && Clock::now() < deadline) {
    if (Clock::now() >= discovery_time) {
      for (const NodeAddress& address : addresses) transport_.discover_peer(address);
      discovery_time += kDiscoveryInterval;
    }
    run_cycle(discovery_time, [&](NodeId sender, const proto::ControlMessage& message) {
      versions[sender] = message.ring_version();
      const auto& nodes = message.probe_reply().stopping_nodes();
      announced_nodes_.insert(nodes.begin(), nodes.end());
    });
  }
  return versions;
}

ClusterState NodeProber::fetch_state(NodeId node) {
  proto::ControlMessage request;
  request.mutable_log_request();
  channel_.send_message(node, request);
  ClusterState state;
  const TimePoint deadline = Clock::now() + kReplyTimeout;
  while (state.get_version() == 0 && Clock::now() < deadline) {
    run_cycle(deadline, [&](NodeId /*sender*/, const proto::ControlMessage& message) {
      const proto::LogData& data = message.log_data();
      if (!data.snapshot().empty()) state.apply_snapshot(data.snapshot());
      for (const std::string& entry : data.entries()) state.apply_entry(entry);
    });
  }
  return state;
}

void NodeProber::run_cycle(TimePoint deadline, const MessageHandler& handle_message) {
  const Transport::Input input = transport_.receive_input(Clock::now());
  for (const InboundMessage& segment : input.messages) {
    if (const auto message = channel_.receive_segment(segment)) {
      handle_message(segment.sender, *message);
    }
  }
  for (const PeerEvent& event : input.events) {
    if (event.kind == PeerEvent::Kind::kDiscovered) channel_.send_message(event.peer, probe_);
  }
  const TimePoint retry_time = channel_.process_timeouts(Clock::now());
  transport_.transmit_output(Clock::now());
  if (input.messages.empty() && input.events.empty()) {
    transport_.wait_until(std::min(deadline, retry_time));
  }
}

}  // namespace flowring
