// Prints the encodings that no structure describes, one "SCOPE NAME = VALUE" line each. Its debug
// information has the structures of the included headers. See check_layouts.py.

#include <fmt/format.h>

#include <numeric>

#include "cluster/address_scan_messages.h"
#include "cluster/cluster_state.h"
#include "cluster/flow_log_messages.h"
#include "cluster/inspection_messages.h"
#include "cluster/partition_step.h"
#include "conntrack/loaded_record.h"
#include "controller/admin/cluster_event.h"
#include "packet/flow_hasher.h"
#include "packet/request_columns.h"
#include "service/limits/limit_messages.h"
#include "service/replication/peer_messages.h"
#include "transport/relay/relay_link.h"
#include "transport/shared_memory/handshake.h"
#include "transport/shared_memory/shared_memory_link.h"
#include "transport/udp/frame.h"
#include "transport/udp/reliable_link.h"
#include "wire/client_messages.h"
#include "wire/request_runs.h"
#include "wire/session_fences.h"

namespace flowring {

// Puts the values of their constants in the debug information.
template struct FlowKey<Ipv4Address>;
template struct FlowKey<Ipv6Address>;

namespace {

constexpr ClusterKey kKey{{1, 2, 3}};

void print_sample(std::string_view name, ByteSpan bytes) {
  const std::span digits(reinterpret_cast<const std::uint8_t*>(bytes.data()), bytes.size());
  fmt::print("{} = {:02x}\n", name, fmt::join(digits, ""));
}

void print_transport_samples() {
  print_sample("transport sample.link_hello", to_bytes(make_hello(kKey, 1, 2)));
  print_sample("transport sample.address_node_id",
               to_bytes(compute_address_node_id(kKey, {"", "192.0.2.1", 7000})));
  const FrameHeader header{.sender = 1, .receiver = 2, .sender_epoch = 3, .frame_number = 4};
  std::array<std::byte, kFrameOverhead + 8> frame{};
  FrameCipher({kKey}, header).encrypt_frame(header, frame);
  print_sample("transport sample.authenticated_frame", frame);
  FrameCipher({.secret = kKey, .encrypts_links = true}, header).encrypt_frame(header, frame);
  print_sample("transport sample.encrypted_frame", frame);
  fmt::print("transport sample.admin_token = {}\n", derive_admin_token(kKey));
}

/// Covers the flow ids too, and so the partition of each connection.
template <typename Address>
void print_requests(std::string_view name) {
  Descriptor<Address> data{{}, {}, 40000, 443, 7, ip_protocol::kTcp, PacketKind::kData, 1000, 0};
  std::iota(data.source_address.begin(), data.source_address.end(), 100);
  std::iota(data.destination_address.begin(), data.destination_address.end(), 1);
  Descriptor<Address> syn = data;
  syn.kind = PacketKind::kTcpSyn;
  syn.sequence = 0;
  const std::array descriptors{data, syn};
  std::array<StoredRequest<Address>, 2> stored{};
  FlowHasher(derive_hash_key(kKey)).make_requests<Address>(descriptors, stored.data());
  const std::array<const ShortRequest*, 2> requests{&stored.front(), &stored.back()};
  alignas(64) std::array<std::byte, kMaxMessageSize> columns{};
  print_sample(name, ByteSpan(columns.data(), write_request_columns(requests, {}, columns.data())));
}

void print_protocol_samples() {
  print_requests<Ipv4Address>("protocol sample.ipv4_requests");
  print_requests<Ipv6Address>("protocol sample.ipv6_requests");
  ClusterView view{Duration(1), Duration(2), {{3, {"host", "192.0.2.1", 7000}}}, 4};
  view.protocol_version = kFirstProtocolVersion;
  print_sample("protocol sample.cluster_view", encode_cluster_view(view));
  for (const SettingDescription& setting : describe_settings({}, kMinProtocolVersion)) {
    fmt::print("min_protocol setting {}\n", setting.name);
  }
  for (const SettingDescription& setting : describe_settings({})) {
    fmt::print("protocol setting {}\n", setting.name);
  }
}

}  // namespace
}  // namespace flowring

int main() {
  using namespace flowring;
  fmt::print("versions {} {} {}\n", kTransportVersion, kMinProtocolVersion, kMaxProtocolVersion);
  print_transport_samples();
  print_protocol_samples();
}
