// The part of RequestExecutor that connects the FragmentTable to the result log and the replies.

#include "packet/packet_parser.h"
#include "service/datapath/request_executor.h"

namespace flowring {

[[gnu::noinline]] Verdict RequestExecutor::execute_fragment_request(
    const StagedRequest<Ipv6Address>& staged, TimePoint now) {
  const Ipv6Request& request = staged.request;
  const RequestOrigin& origin = staged.origin;
  const std::optional<FragmentRequest> fragment_request = decode_fragment_request(request);
  if (!fragment_request) {
    return kMalformedVerdict;
  }
  Partition& partition = *staged.partition;
  if (request.is_resent()) {
    if (const std::optional<Verdict> verdict =
            find_attempts(partition, request.id, origin, now).verdict) {
      send_logged_result(partition, origin, *verdict);
      return kDeferredReply;
    }
  }
  fragments_.add_request({partition.get_id(), request.id}, *fragment_request, origin,
                         request.is_resent(), now);
  return kDeferredReply;
}

void RequestExecutor::send_logged_result(const Partition& partition, const RequestOrigin& origin,
                                         Verdict verdict) {
  if (!output_commit_.defer_verdict(partition, origin.target, origin.ring_version,
                                    partition.get_last_write_number(), verdict)) {
    replies_.add_deferred_reply(origin.target, verdict);
  }
}

// A result travels with a write, here that of a tombstone. It is in the IPv4 table, whose entries
// need no KeyRemainder. No verdict leaves before the last result is replicated, because the other
// fragments of the datagram are not sent again.
void RequestExecutor::commit_fragment_results(const FragmentTable::Key& key,
                                              std::span<const FragmentTable::Reply> replies,
                                              TimePoint now) {
  const FlowId& id = key.id;
  Partition& partition = store_.get_live_partition(key.partition);
  for (const auto& [origin, verdict] : replies) {
    const WriteResult result{origin.packet_number, verdict};
    if (partition.get_remote_copies().empty()) {
      store_.get_result_log().add_result(
          partition.get_results(), {get_flow_tag(id), to_tick_ms(now), result}, to_tick_ms(now));
    } else {
      replicator_.write_entry(partition, false, store_.find_slot(id, false), id, nullptr,
                              PartitionStore::make_tombstone(), 0, now, &result, false);
    }
  }
  for (const auto& [origin, verdict] : replies) {
    send_logged_result(partition, origin, verdict);
  }
}

bool RequestExecutor::distinguishes_paths(bool is_ipv6, DevicePathId left,
                                          DevicePathId right) const {
  const TrackerRules& rules = policy_.get_rules();
  return left != right && rules.policy->distinguishes_paths(is_ipv6, rules.get_device_path(left),
                                                            rules.get_device_path(right));
}

void RequestExecutor::redirect_fragments(std::span<const PartitionRange> ranges) {
  for (const PartitionRange& range : ranges) {
    fragments_.redirect_datagrams(range, state_);
  }
}

}  // namespace flowring
