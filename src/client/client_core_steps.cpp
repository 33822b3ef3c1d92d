// The part of ClientCore for packets that wait for their connection, or take several steps.

#include <algorithm>

#include "client/client_core.h"

namespace flowring {

[[gnu::noinline]] void ClientCore::start_steps(const MultiStepPacket& packet) {
  const auto classify_packet = [&]<typename Address>(const PacketSteps<Address>& steps) {
    StoredRequest<Address> request;
    hasher_.make_requests(std::span(&steps.get_descriptor(), 1), &request);
    return ConnectionSequencer::classify_request(request, steps.get_descriptor().protocol,
                                                 packet.attributes.ingress_index,
                                                 is_pickup_enabled());
  };
  start_steps(packet, std::visit(classify_packet, packet.steps));
}

[[gnu::noinline]] void ClientCore::start_steps(const MultiStepPacket& packet,
                                               ConnectionSequencer::Access access) {
  const std::uint64_t step_key = next_step_key_++;
  MultiStepPacket& stored_packet = multi_step_packets_.try_emplace(step_key, packet).first->second;
  stored_packet.connection_key = access.key;
  if (sequencer_.try_start_packet(access)) {
    append_step(step_key, stored_packet);
  } else if (!sequencer_.enqueue_packet(access, step_key, polling_time_)) {
    // The caller may be `fragments_`, which is not reentrant.
    stored_packet.connection_key = ConnectionSequencer::kNoConnection;
    step_results_.push_back({step_key, make_verdict(Action::kRefused, Reason::kOverload)});
  }
}

void ClientCore::finish_steps(std::uint64_t step_key, Verdict verdict) {
  const auto position = multi_step_packets_.find(step_key);
  const std::uint64_t packet_id = position->second.packet_id;
  const bool is_fragment_request = position->second.is_fragment_request;
  multi_step_packets_.erase(position);
  if (is_fragment_request) {
    fragments_.handle_verdict(packet_id, verdict);
  } else {
    add_result_group({packet_id, 1, verdict});
  }
}

void ClientCore::expire_waiting_packets() {
  const ClusterView& view = directory_.get_view();
  for (const std::uint64_t step_key :
       sequencer_.take_expired_packets(polling_time_, view.max_hold)) {
    finish_steps(step_key, make_verdict(Action::kRefused, Reason::kUnavailable));
  }
  sequencer_.release_overdue_payloads(polling_time_ - view.suspicion_timeout / 4);
}

void ClientCore::advance_steps() {
  for (const PacketResult& result : step_results_) {
    MultiStepPacket& packet = multi_step_packets_.at(result.packet_id);
    const auto apply_verdict = [&](auto& steps) { return steps.apply_verdict(result.verdict); };
    if (const std::optional<Verdict> verdict = std::visit(apply_verdict, packet.steps)) {
      sequencer_.finish_packet(packet.connection_key, *verdict);
      finish_steps(result.packet_id, *verdict);
    } else {
      append_step(result.packet_id, packet);
    }
  }
  step_results_.clear();
  // Only the packets of one millisecond share a batch. Step keys are in submission order.
  std::vector<ConnectionSequencer::ReleasedPacket> packets = sequencer_.take_released_packets();
  std::ranges::sort(packets, {}, &ConnectionSequencer::ReleasedPacket::id);
  for (const auto& [step_key, is_single_attempt] : packets) {
    MultiStepPacket& packet = multi_step_packets_.at(step_key);
    packet.attributes.is_single_attempt = is_single_attempt;
    append_step(step_key, packet);
  }
}

}  // namespace flowring
