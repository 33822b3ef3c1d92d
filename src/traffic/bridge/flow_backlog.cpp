#include "traffic/bridge/flow_backlog.h"

#include <utility>

#include "traffic/bridge/transmit_backlog.h"

namespace flowring::bridge {

bool FlowBacklog::is_congested(FlowHash hash, TimePoint now) const {
  const CongestedFlow& congested = congested_flows_[get_congestion_index(hash)];
  return congested.hash == hash && now < congested.end_time;
}

bool FlowBacklog::must_wait(FlowHash hash, const WaitingFrame& frame) const {
  return flows_.contains(hash) ||
         (sources_.contains(frame.source_hash) && frame.memory_size <= free_bytes_ &&
          !is_congested(hash, frame.time));
}

bool FlowBacklog::add_frame(FlowHash hash, const WaitingFrame& frame) {
  const TimePoint now = frame.time;
  const bool is_first = !flows_.contains(hash);
  if (is_first && is_congested(hash, now)) {
    congested_flows_[get_congestion_index(hash)].end_time = now + kCongestionTimeout;
    return false;
  }
  if (frame.memory_size > free_bytes_) {
    return false;
  }
  if (is_empty()) {
    next_check_time_ = now + kCheckInterval;
    previous_count_ = 0;
  }
  Flow& flow = flows_[hash];
  flow.frames.push_back(frame);
  free_bytes_ -= frame.memory_size;
  if (is_first) {
    flow.was_refused = !sources_.contains(frame.source_hash);
    schedule_flow(hash, flow, 0);
  }
  return true;
}

void FlowBacklog::schedule_flow(FlowHash hash, Flow& flow, std::int64_t distance) {
  if (const WaitingFrame& frame = flow.frames.front(); frame.is_later_fragment) {
    fragment_order_.push_back(hash);
    Source& source = sources_[frame.source_hash];
    flow.position = source.sent_count - distance;
    source.positions.insert(flow.position);
  } else {
    retry_order_.push_back(hash);
  }
}

std::int64_t FlowBacklog::unschedule_flow(const Flow& flow) {
  const WaitingFrame& frame = flow.frames.front();
  if (!frame.is_later_fragment) {
    return 0;
  }
  Source& source = sources_.at(frame.source_hash);
  const std::int64_t distance = source.sent_count - flow.position;
  source.positions.erase(source.positions.find(flow.position));
  if (source.positions.empty()) {
    sources_.erase(frame.source_hash);
  }
  return distance;
}

bool FlowBacklog::awaits_other_datagram(const Flow& flow, std::int64_t distance) const {
  const WaitingFrame& frame = flow.frames.front();
  const auto entry = sources_.find(frame.source_hash);
  if (entry == sources_.end() || flow.is_congested) {
    return false;
  }
  if (flow.was_refused && !frame.is_later_fragment) {
    return true;
  }
  // At the limit only the most distant datagram proceeds, so no distance exceeds the limit.
  const auto& [sent_count, positions] = entry->second;
  const auto oldest = positions.upper_bound(sent_count - kReassemblyDistance);
  return oldest != positions.end() && sent_count - *oldest >= std::max(kMaxDistance, distance + 1);
}

bool FlowBacklog::retry_frame(Flow& flow, const SendFunction& send_frame) {
  const WaitingFrame& frame = flow.frames.front();
  if (!send_frame(frame.buffer, !flow.is_congested)) {
    flow.was_refused = true;
    return false;
  }
  if (const auto entry = sources_.find(frame.source_hash); entry != sources_.end()) {
    ++entry->second.sent_count;
  }
  free_bytes_ += frame.memory_size;
  flow.frames.pop_front();
  return true;
}

bool FlowBacklog::retry_frames(TimePoint now, const SendFunction& send_frame) {
  if (now >= next_check_time_) {
    check_flows(now);
  }
  const std::size_t fragment_count = retry_flows(fragment_order_, send_frame);
  return fragment_count + retry_flows(retry_order_, send_frame) != 0;
}

std::size_t FlowBacklog::retry_flows(Fifo<FlowHash>& order, const SendFunction& send_frame) {
  // A refusal costs as much as a transmission, and must not take the time of other flows.
  constexpr std::size_t kMaxRefusalCount = 4;
  std::size_t finished_count = 0;
  std::size_t refusal_count = 0;
  for (std::size_t turn_count = std::min(order.get_size(), kMaxTransmitCount);
       turn_count != 0 && refusal_count < kMaxRefusalCount && finished_count < kMaxTransmitCount;
       --turn_count) {
    const FlowHash hash = order.get_values().front();
    order.pop_front(1);
    Flow& flow = flows_.at(hash);
    std::int64_t distance = unschedule_flow(flow);
    const auto has_turn = [&] {
      return !flow.frames.empty() && finished_count < kMaxTransmitCount &&
             (&order == &retry_order_ || flow.frames.front().is_later_fragment);
    };
    while (has_turn() && !awaits_other_datagram(flow, distance)) {
      if (!retry_frame(flow, send_frame)) {
        ++refusal_count;
        break;
      }
      distance = 0;
      ++finished_count;
    }
    if (flow.frames.empty()) {
      flows_.erase(hash);
    } else {
      schedule_flow(hash, flow, distance);
    }
  }
  return finished_count;
}

void FlowBacklog::check_flows(TimePoint now) {
  next_check_time_ = now + kCheckInterval;
  std::size_t total_count = 0;
  for (const auto& [hash, flow] : flows_) {
    total_count += flow.is_congested ? 0 : flow.frames.size();
  }
  const bool has_total_shrunk = total_count < std::exchange(previous_count_, 0);
  for (auto& [hash, flow] : flows_) {
    const std::size_t count = flow.frames.size();
    const bool has_shrunk = count < std::exchange(flow.previous_count, count) || has_total_shrunk;
    flow.stalled_check_count = has_shrunk ? 0 : flow.stalled_check_count + 1;
    if (flow.stalled_check_count >= kMaxStalledCheckCount ||
        now - flow.frames.front().time >= kMaxDelay) {
      flow.is_congested = true;
      congested_flows_[get_congestion_index(hash)] = {hash, now + kCongestionTimeout};
    }
    previous_count_ += flow.is_congested ? 0 : count;
  }
}

}  // namespace flowring::bridge
