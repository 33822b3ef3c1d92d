#pragma once

#include <map>
#include <set>
#include <tuple>
#include <vector>

#include "base/bytes.h"
#include "packet/flow_key.h"
#include "simulation/checks/history.h"

namespace flowring::simulation {

/// Notes when a card sends a refusal, a timeout or the rejection of a late batch, and for which
/// packet, also if no client gets it.
class RefusalMonitor {
 public:
  void add_flow(const FlowId& id, std::uint16_t flow_index) {
    flow_indexes_[id.words] = flow_index;
  }
  void observe_message(std::uint16_t sender_port, std::uint16_t receiver_port, ByteSpan message,
                       TimePoint now);

  /// Returns true if any packet was refused from `begin` until before `end`.
  bool has_refusal(TimePoint begin, TimePoint end) const;
  /// Returns true if `operation` was refused before its last attempt. No message names an
  /// operation, so a concurrent packet of the same flow and kind counts too.
  bool has_own_refusal(const Flow& flow, const Operation& operation) const;

 private:
  /// A flow's index and a kind.
  using PacketClass = std::pair<std::uint16_t, PacketKind>;
  /// The ports of the sender and the receiver, and the batch's id.
  using BatchKey = std::tuple<std::uint16_t, std::uint16_t, std::uint32_t>;

  std::map<decltype(FlowId::words), std::uint16_t> flow_indexes_;
  /// The packets of known flows, by their index in the batch.
  std::map<BatchKey, std::map<std::size_t, PacketClass>> batches_;
  std::set<TimePoint> refusal_times_;
  std::map<PacketClass, std::set<TimePoint>> refusal_times_by_class_;
};

}  // namespace flowring::simulation
