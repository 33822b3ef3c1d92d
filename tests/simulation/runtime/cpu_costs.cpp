#include "simulation/runtime/cpu_costs.h"

#include "service/replication/peer_messages.h"
#include "wire/client_messages.h"
#include "wire/request_messages.h"

namespace flowring::simulation {
namespace {

MessageType get_type(ByteSpan bytes) { return ByteReader(bytes).read_value<MessageHeader>()->type; }

}  // namespace

Duration CpuCosts::compute_input_cost(ByteSpan bytes) const {
  constexpr std::ptrdiff_t kNominalItemSize = 40;
  Duration cost = message;
  if (get_type(bytes) == MessageType::kStreamData) {
    cost += stream_item * std::ssize(bytes.subspan(sizeof(StreamHeader))) / kNominalItemSize;
  }
  if (get_type(bytes) == MessageType::kClientPackets) {
    visit_client_batches(bytes, [&](const ClientHeader& header, auto /*descriptors*/) {
      cost += steering * header.count;
    });
  }
  return cost;
}

Duration CpuCosts::compute_output_cost(ByteSpan bytes) const {
  Duration cost = message;
  if (get_type(bytes) == MessageType::kReplies ||
      get_type(bytes) == MessageType::kDeferredReplies) {
    const auto* header = ByteReader(bytes).read_value<RepliesHeader>();
    cost += lookup * header->count + deferral * header->deferred_count;
  }
  return cost;
}

}  // namespace flowring::simulation
