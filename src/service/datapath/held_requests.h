#pragma once

#include <algorithm>
#include <optional>
#include <utility>
#include <variant>
#include <vector>

#include <boost/unordered/unordered_flat_map.hpp>

#include "packet/flow_key.h"
#include "service/datapath/reply_writer.h"

namespace flowring {

/// What a request needs, beyond its packet, to be run and answered.
struct RequestOrigin {
  ReplyTarget target;
  RingVersion ring_version = 0;
  TimePoint arrival_time;
  DevicePathId device_path_id = 0;
  /// Of a re-sent packet that has waited for its next write: its verdict (rule 18).
  std::optional<Verdict> earlier_verdict;
  /// to_tick_ms() of when a client submitted the packet, at the earliest.
  std::uint32_t submission_ms = 0;
  /// Of a re-sent packet: to_tick_ms() of its first attempt, at the earliest.
  std::uint32_t first_send_ms = 0;
  /// Of a fragment request: how long its interface card had it before `arrival_time`, at least.
  std::uint16_t interface_wait_ms = 0;
  /// See PacketNumbers.
  std::uint64_t packet_number = 0;
};

struct HeldRequest {
  RequestOrigin origin;
  std::variant<Ipv4Request, Ipv6Request> request;
  /// It has been answered, and only keeps its position.
  bool is_cancelled = false;
};

/// Requests that cannot run yet, grouped by what they wait for and in arrival order within a group.
class HeldRequests {
 public:
  void add_request(std::uint32_t group, const HeldRequest& request) {
    groups_[group].push_back(request);
    ++request_count_;
  }

  bool has_group(std::uint32_t group) const { return groups_.contains(group); }
  std::size_t get_request_count() const { return request_count_; }

  /// Returns nullptr if the group is empty.
  const RequestOrigin* find_oldest_origin(std::uint32_t group) const {
    const auto found = groups_.find(group);
    return found == groups_.end() ? nullptr : &found->second.front().origin;
  }

  /// Requires has_group().
  FlowId get_oldest_id(std::uint32_t group) const {
    return std::visit([](const auto& request) { return request.id; },
                      groups_.at(group).front().request);
  }

  /// Moves the requests of `group` to the end of `output`.
  void extract_group(std::uint32_t group, std::vector<HeldRequest>& output) {
    if (const auto found = groups_.find(group); found != groups_.end()) {
      request_count_ -= found->second.size();
      if (output.empty()) {
        output = std::move(found->second);  // Saves an allocation.
      } else {
        output.insert(output.end(), found->second.begin(), found->second.end());
      }
      groups_.erase(found);
    }
  }

  /// Cancels the requests of `link`, and returns their targets.
  std::vector<ReplyTarget> cancel_requests(ReplyLink link) {
    std::vector<ReplyTarget> targets;
    for (auto& [group, requests] : groups_) {
      for (HeldRequest& held : requests) {
        if (held.origin.target.link == link && !std::exchange(held.is_cancelled, true)) {
          targets.push_back(held.origin.target);
        }
      }
    }
    return targets;
  }

  /// Call for each new request that only a pass can extract. The next step then takes two more, so
  /// that the requests leave faster than they arrive, however long the duty cycles are.
  void record_arrival() { step_size_ += 2; }

  /// Makes the next pass over the groups start as soon as the current one ends.
  void schedule_pass() { next_pass_time_ = TimePoint::min(); }
  TimePoint get_next_step_time(TimePoint now) const {
    if (request_count_ == 0) {
      return TimePoint::max();
    }
    return unvisited_groups_.empty() ? std::max(next_pass_time_, now) : now;
  }

  /// Continues a pass, one of which starts every `interval`, by a bounded step. Extracts the groups
  /// for which `can_progress(group, oldest_origin)` is true.
  template <typename Predicate>
  std::vector<HeldRequest> extract_ready_groups(Duration interval, TimePoint now,
                                                Predicate&& can_progress) {
    const std::size_t step_size = std::exchange(step_size_, kMinStepSize);
    std::vector<HeldRequest> requests;
    if (now < get_next_step_time(now)) {
      return requests;
    }
    if (unvisited_groups_.empty()) {
      next_pass_time_ = now + interval;
      for (const auto& group : groups_) {
        unvisited_groups_.push_back(group.first);
      }
    }
    for (std::size_t count = 0; count + requests.size() < step_size && !unvisited_groups_.empty();
         ++count, unvisited_groups_.pop_back()) {
      const RequestOrigin* oldest = find_oldest_origin(unvisited_groups_.back());
      if (oldest != nullptr && can_progress(unvisited_groups_.back(), *oldest)) {
        extract_group(unvisited_groups_.back(), requests);
      }
    }
    return requests;
  }

 private:
  /// About 20 us, like a step of background work. See journal/decisions/failover-headroom.md.
  static constexpr std::size_t kMinStepSize = 128;

  boost::unordered_flat_map<std::uint32_t, std::vector<HeldRequest>> groups_;
  std::size_t request_count_ = 0;
  std::size_t step_size_ = kMinStepSize;
  std::vector<std::uint32_t> unvisited_groups_;
  TimePoint next_pass_time_ = TimePoint::min();
};

}  // namespace flowring
