#pragma once

#include "base/fifo.h"
#include "service/datapath/held_requests.h"

namespace flowring {

/// The order in which the groups of one HeldRequests were created, for evicting the oldest.
class HeldGroupOrder {
 public:
  /// As HeldRequests::add_request(), which the caller must not use.
  void add_request(HeldRequests& requests, std::uint32_t group, const HeldRequest& request) {
    if (!requests.has_group(group)) {
      entries_.push_back({group, request.origin.arrival_time});
    }
    requests.add_request(group, request);
  }

  /// Moves the oldest groups to the end of `output`, until fewer than `max_count` requests remain.
  void make_room(HeldRequests& requests, std::size_t max_count, std::vector<HeldRequest>& output) {
    for (; !entries_.is_empty(); entries_.pop_front(1)) {
      const Entry entry = entries_.get_values().front();
      const RequestOrigin* origin = requests.find_oldest_origin(entry.group);
      if (origin != nullptr && origin->arrival_time == entry.arrival_time) {
        if (requests.get_request_count() < max_count) {
          return;
        }
        requests.extract_group(entry.group, output);
      }
    }
  }

 private:
  /// Obsolete unless the group's first request has this time.
  struct Entry {
    std::uint32_t group;
    TimePoint arrival_time;
  };

  Fifo<Entry> entries_;
};

}  // namespace flowring
