#pragma once

#include <algorithm>
#include <deque>
#include <map>
#include <utility>
#include <variant>
#include <vector>

#include "packet/flow_key.h"
#include "service/reply_writer.h"

namespace flowring {

/// What a request needs, beyond its packet, to be run and answered.
struct RequestOrigin {
  ReplyTarget target;
  RingVersion ring_version = 0;
  TimePoint arrival_time;
};

struct HeldRequest {
  RequestOrigin origin;
  std::variant<Ipv4Request, Ipv6Request> request;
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

  std::vector<HeldRequest> extract_group(std::uint32_t group) {
    auto node = groups_.extract(group);
    if (node.empty()) {
      return {};
    }
    request_count_ -= node.mapped().size();
    return std::move(node.mapped());
  }

  /// Returns the groups for which `is_selected(group, oldest_request_origin)` is true.
  template <typename Predicate>
  std::vector<std::uint32_t> find_groups(Predicate&& is_selected) const {
    std::vector<std::uint32_t> selected_groups;
    for (const auto& [group, requests] : groups_) {
      if (is_selected(group, requests.front().origin)) {
        selected_groups.push_back(group);
      }
    }
    return selected_groups;
  }

 private:
  std::map<std::uint32_t, std::vector<HeldRequest>> groups_;
  std::size_t request_count_ = 0;
};

}  // namespace flowring
