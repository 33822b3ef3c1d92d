#include "simulation/checks/refusal_monitor.h"

#include <bit>

#include "cluster/reports.h"
#include "wire/client_messages.h"
#include "wire/request_messages.h"

#include "support/request_decoder.h"

namespace flowring::simulation {
namespace {

bool has_time_in_range(const std::set<TimePoint>& times, TimePoint begin, TimePoint end) {
  const auto found = times.lower_bound(begin);
  return found != times.end() && *found < end;
}

}  // namespace

void RefusalMonitor::observe_message(std::uint16_t sender_port, std::uint16_t receiver_port,
                                     ByteSpan message, TimePoint now) {
  const auto observe_verdict = [&](std::uint32_t batch_id, std::size_t index, Verdict verdict) {
    if (!is_failure(verdict) && verdict != kLateReply) {
      return;
    }
    refusal_times_.insert(now);
    const auto batch = batches_.find({receiver_port, sender_port, batch_id});
    if (batch != batches_.end() && batch->second.contains(index)) {
      refusal_times_by_class_[batch->second.at(index)].insert(now);
    }
  };
  ByteReader reader(message);
  const MessageType type = ByteReader(message).read_value<MessageHeader>()->type;
  if (type == MessageType::kRequests) {
    const RequestsHeader& header = *reader.read_value<RequestsHeader>();
    const BatchKey key{sender_port, receiver_port, header.batch_id};
    batches_.erase(key);
    for (const Lookup& request : decode_requests(header, reader)) {
      if (const auto found = flow_indexes_.find(request.id->words); found != flow_indexes_.end()) {
        batches_[key][request.tag] = {
            found->second,
            static_cast<PacketKind>(request.flags & FlowKey<Ipv4Address>::kKindMask)};
      }
    }
  } else if (type == MessageType::kClientPackets) {
    visit_client_batches(message, [&](const ClientHeader& header, auto descriptors) {
      const BatchKey key{sender_port, receiver_port, header.batch_id};
      batches_.erase(key);
      for (std::size_t index = 0; index < descriptors.size(); ++index) {
        if (descriptors[index].zone < flow_indexes_.size()) {
          const auto flags = static_cast<unsigned>(descriptors[index].kind);
          batches_[key][index] = {descriptors[index].zone,
                                  static_cast<PacketKind>(flags & FlowKey<Ipv4Address>::kKindMask)};
        }
      }
    });
  } else if (type == MessageType::kReplies || type == MessageType::kDeferredReplies) {
    const RepliesHeader& header = *reader.read_value<RepliesHeader>();
    for (const DeferredReply& reply : reader.read_array<DeferredReply>(header.deferred_count)) {
      observe_verdict(reply.batch_id, reply.index, reply.verdict);
    }
    const std::span verdicts = reader.read_array<Verdict>(header.count);
    for (std::size_t index = 0; index < verdicts.size(); ++index) {
      observe_verdict(header.batch_id, index, verdicts[index]);
    }
  } else if (type == MessageType::kClientVerdicts) {
    const SessionHeader& header = *reader.read_value<SessionHeader>();
    for (const VerdictGroup& group : reader.read_array<VerdictGroup>(header.count)) {
      for (std::uint64_t mask = group.packet_mask; mask != 0; mask &= mask - 1) {
        observe_verdict(group.batch_id, std::countr_zero(mask), group.verdict);
      }
    }
  }
}

bool RefusalMonitor::has_refusal(TimePoint begin, TimePoint end) const {
  return has_time_in_range(refusal_times_, begin, end);
}

bool RefusalMonitor::has_own_refusal(const Flow& flow, const Operation& operation) const {
  const auto found = refusal_times_by_class_.find({flow.index, operation.packet.kind});
  return found != refusal_times_by_class_.end() &&
         has_time_in_range(found->second, operation.start_time, operation.resend_time);
}

}  // namespace flowring::simulation
