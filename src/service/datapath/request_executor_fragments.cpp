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
  const FragmentTable::Key key{partition.get_id(), request.id};
  using enum FragmentTable::Attempt;
  FragmentTable::Attempt attempt = kFirst;
  if (request.is_resent()) {
    // Rule 15: a later owner must have the fence, or the earlier attempt could join a datagram
    // there.
    write_fragment_tombstone(partition, request.id, nullptr, now);
    const EarlierAttempts attempts = find_attempts(partition, request.id, origin, now);
    if (attempts.verdict) {
      send_fragment_reply(key, origin, *attempts.verdict);
      return kDeferredReply;
    }
    const bool may_have_result = attempts.has_flow_result || attempts.is_indeterminate ||
                                 now - std::chrono::milliseconds(attempts.max_age_ms) <= loss_time_;
    attempt = may_have_result ? kResentAfterResult : kResent;
  }
  fragments_.add_request(key, *fragment_request, origin, attempt, now);
  return kDeferredReply;
}

/// Results and fences travel with writes. The tombstone is in the IPv4 table, whose entries need no
/// KeyRemainder.
void RequestExecutor::write_fragment_tombstone(Partition& partition, const FlowId& id,
                                               const WriteResult* result, TimePoint now) {
  if (!partition.get_remote_copies().empty()) {
    replicator_.write_entry(partition.get_header(), false, store_.find_slot(id, false), id, nullptr,
                            PartitionStore::make_tombstone(), 0, now, result, false);
  } else if (result != nullptr) {
    store_.get_result_log().add_result(partition.get_header().results,
                                       {get_flow_tag(id), to_tick_ms(now), *result},
                                       to_tick_ms(now));
  }
}

/// Any reply but a redirect waits for all writes of the partition (rule 5).
void RequestExecutor::send_fragment_reply(const FragmentTable::Key& key,
                                          const RequestOrigin& origin, Verdict reply) {
  const Partition* partition = store_.find_partition(key.partition);
  if (reply >= kDeferredReply || partition == nullptr ||
      !output_commit_.defer_verdict(partition->get_header(), origin.target, origin.ring_version,
                                    partition->get_last_write_number(), reply)) {
    replies_.add_deferred_reply(origin.target, reply);
  }
}

// The decision can change a record long before its verdict is published. This result tells a later
// owner that the datagram's re-sent fragments are no orphans.
void RequestExecutor::log_datagram_completion(const FragmentTable::Key& key, TimePoint now) {
  // No request has this number, since those of an ingress start below 2^63.
  const WriteResult result{UINT64_MAX, make_verdict(Action::kTimeout, Reason::kUnavailable)};
  write_fragment_tombstone(store_.get_live_partition(key.partition), key.id, &result, now);
}

// No verdict leaves before the last result is replicated, because a fragment whose reply is lost is
// sent again alone.
void RequestExecutor::commit_fragment_results(const FragmentTable::Key& key,
                                              std::span<const FragmentTable::Reply> replies,
                                              TimePoint now) {
  for (const auto& [origin, verdict] : replies) {
    const WriteResult result{origin.packet_number, verdict};
    write_fragment_tombstone(store_.get_live_partition(key.partition), key.id, &result, now);
  }
  for (const auto& [origin, verdict] : replies) {
    send_fragment_reply(key, origin, verdict);
  }
}

bool RequestExecutor::distinguishes_paths(bool is_ipv6, DevicePathId left,
                                          DevicePathId right) const {
  const TrackerRules& rules = policy_.get_rules();
  return left != right && rules.policy->distinguishes_paths(is_ipv6, rules.get_device_path(left),
                                                            rules.get_device_path(right));
}

void RequestExecutor::redirect_fragments(std::span<const PartitionRange> ranges, TimePoint now) {
  if (const std::uint64_t count = state_.get_lost_partition_count();
      std::exchange(lost_partition_count_, count) != count) {
    loss_time_ = now;
  }
  for (const PartitionRange& range : ranges) {
    fragments_.redirect_datagrams(range, state_);
  }
}

}  // namespace flowring
