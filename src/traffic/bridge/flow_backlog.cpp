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
         (awaits_other_datagram(frame) && frame.memory_size <= free_bytes_ &&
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
    schedule_flow(hash, flow);
  }
  return true;
}

void FlowBacklog::schedule_flow(FlowHash hash, const Flow& flow) {
  if (const WaitingFrame& frame = flow.frames.front(); frame.is_later_fragment) {
    fragment_order_.push_back(hash);
    ++partial_datagram_counts_[frame.source_hash];
  } else {
    retry_order_.push_back(hash);
  }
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
  const std::size_t max_refusal_count = std::min(kMaxRefusalCount, order.get_size());
  std::size_t finished_count = 0;
  for (std::size_t refusal_count = 0; !order.is_empty() && refusal_count < max_refusal_count &&
                                      finished_count < kMaxTransmitCount;) {
    const FlowHash hash = order.get_values().front();
    order.pop_front(1);
    Flow& flow = flows_.at(hash);
    if (const WaitingFrame& frame = flow.frames.front();
        frame.is_later_fragment && --partial_datagram_counts_.at(frame.source_hash) == 0) {
      partial_datagram_counts_.erase(frame.source_hash);
    }
    const auto has_turn = [&] {
      return !flow.frames.empty() && finished_count < kMaxTransmitCount &&
             (&order == &retry_order_ || flow.frames.front().is_later_fragment);
    };
    while (has_turn() && (flow.is_congested || !awaits_other_datagram(flow.frames.front())) &&
           send_frame(flow.frames.front().buffer, !flow.is_congested)) {
      free_bytes_ += flow.frames.front().memory_size;
      flow.frames.pop_front();
      ++finished_count;
    }
    refusal_count += has_turn() ? 1 : 0;
    if (flow.frames.empty()) {
      flows_.erase(hash);
    } else {
      schedule_flow(hash, flow);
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
