#include "conntrack/result_index.h"

#include <algorithm>

namespace flowring {
namespace {

/// A request's wait saturates a little later.
constexpr std::uint32_t kMaxWaitMs = 60'000;
/// The client and each card round a wait down to milliseconds.
constexpr std::uint32_t kRoundingMs = 4;
/// A wait comes from readings of other clocks, which can be 10 s old and drift by 1%.
constexpr std::uint32_t kMaxDriftMs = 128;
/// Two packets count as those of one ingress within this distance, which is 2^26 batches. Those of
/// two clients' ingresses do with a probability of 2^-31, about that of equal flow tags.
constexpr std::uint64_t kMaxPacketDistance = std::uint64_t{1} << 32U;
/// An index follows the writes of its partition only for so long, which bounds its size.
constexpr std::uint32_t kIndexLifetimeMs = 500;

bool have_same_ingress(std::uint64_t left_number, std::uint64_t right_number) {
  return std::max(left_number, right_number) - std::min(left_number, right_number) <
         kMaxPacketDistance;
}

}  // namespace

EarlierAttempts ResultIndex::find_attempts(const ResultChain& chain, const Query& query,
                                           std::uint32_t now_ms) {
  const auto [partition, flow_tag, packet_number, wait_ms] = query;
  const bool is_saturated = wait_ms >= kMaxWaitMs;
  const auto covers_attempt = [&](std::optional<std::uint32_t> gap_end_ms) {
    return gap_end_ms && (is_saturated || now_ms - *gap_end_ms <= query.wait_ms + kRoundingMs);
  };
  EarlierAttempts attempts;
  attempts.max_age_ms = is_saturated ? UINT32_MAX : wait_ms + wait_ms / 64 + kRoundingMs;
  attempts.is_indeterminate = covers_attempt(chain.gap_end_ms);
  const std::uint32_t max_age_ms = wait_ms + kMaxDriftMs;
  if (chain.position == 0 || (now_ms - chain.time_ms > max_age_ms && !is_saturated)) {
    return attempts;
  }

  const PartitionIndex& index = update_index(chain, partition, max_age_ms, now_ms);
  attempts.is_indeterminate |= covers_attempt(index.chain.gap_end_ms);
  attempts.has_flow_result = index.last_nodes.contains(flow_tag);
  const auto found = index.nodes.lower_bound({flow_tag, packet_number});
  if (found == index.nodes.end() || found->first.first != flow_tag ||
      !have_same_ingress(found->first.second, packet_number)) {
    return attempts;
  }
  if (found->first.second == packet_number) {
    attempts.verdict = found->second.logged.result.verdict;
    return attempts;
  }
  attempts.later_writes.push_back(found->second.logged.result);
  for (const Node* node = found->second.previous;
       node != nullptr && attempts.later_writes.size() < kMaxLaterWriteCount;
       node = node->previous) {
    const WriteResult& write = node->logged.result;
    // Expiry and a policy delete a record without a result, so its last state is unknown.
    const bool precedes_lost_state =
        write.is_deletion == 0 && !attempts.later_writes.back().get_previous_value().is_live();
    if (have_same_ingress(write.packet_number, packet_number) || precedes_lost_state ||
        now_ms - node->logged.time_ms > max_age_ms) {
      break;
    }
    attempts.later_writes.push_back(write);
  }
  return attempts;
}

bool ResultIndex::has_concurrent_reset(PartitionId partition,
                                       const Acknowledgement& acknowledgement,
                                       std::uint64_t packet_number, std::uint32_t max_age_ms,
                                       std::uint32_t now_ms) const {
  const auto index = indexes_.find(partition);
  if (index == indexes_.end()) {
    return false;
  }
  const auto found = index->second.resets.find(acknowledgement);
  return found != index->second.resets.end() &&
         std::ranges::any_of(found->second, [&](const LoggedResult* reset) {
           return !have_same_ingress(reset->result.packet_number, packet_number) &&
                  now_ms - reset->time_ms <= max_age_ms;
         });
}

void ResultIndex::PartitionIndex::add_reset(const LoggedResult& logged) {
  const WriteResult& result = logged.result;
  const std::size_t ack_index = result.checked_ack_mask >> 1U;
  std::vector<const LoggedResult*>& last_resets =
      resets[{logged.flow_tag, ack_index != 0, result.previous_max_ack[ack_index]}];
  std::erase_if(last_resets, [&](const LoggedResult* reset) {
    return have_same_ingress(reset->result.packet_number, result.packet_number);
  });
  last_resets.push_back(&logged);
}

/// The result has the results of the last `max_age_ms`.
const ResultIndex::PartitionIndex& ResultIndex::update_index(const ResultChain& chain,
                                                             PartitionId partition,
                                                             std::uint32_t max_age_ms,
                                                             std::uint32_t now_ms) {
  const auto [position, is_new] = indexes_.try_emplace(partition);
  PartitionIndex& index = position->second;
  ResultLog::Range range;
  if (is_new) {
    creations_.push_back({partition, now_ms});
  } else if (now_ms - index.start_ms >= max_age_ms) {
    range = log_.read_results(chain, index.chain.position, UINT32_MAX, now_ms);
  }
  // The chain of another copy of the partition lacks the indexed position.
  if (!range.reaches_position) {
    // The margin serves older packets of other interface cards.
    const std::uint32_t indexed_age_ms = max_age_ms + max_age_ms / 4;
    range = log_.read_results(chain, 0, indexed_age_ms, now_ms);
    index = {};
    index.start_ms = now_ms - indexed_age_ms;
    if (range.gap_age_ms) {
      index.chain.add_gap(*range.gap_age_ms, now_ms);
    }
  }
  for (const LoggedResult& logged : range.results) {
    const Node*& last_node = index.last_nodes[logged.flow_tag];
    last_node =
        &index.nodes
             .try_emplace({logged.flow_tag, logged.result.packet_number}, Node{logged, last_node})
             .first->second;
    if (logged.result.checked_ack_mask != 0) {
      index.add_reset(last_node->logged);
    }
  }
  index.chain.position = chain.position;
  return index;
}

void ResultIndex::discard_first_indexes(std::uint32_t now_ms) {
  constexpr std::size_t kStepSize = 256;
  for (std::size_t node_count = 0;
       node_count < kStepSize && !creations_.is_empty() &&
       now_ms - creations_.get_values().front().time_ms > kIndexLifetimeMs;
       creations_.pop_front(1)) {
    const auto found = indexes_.find(creations_.get_values().front().partition);
    node_count += 1 + found->second.nodes.size();
    indexes_.erase(found);
  }
}

}  // namespace flowring
