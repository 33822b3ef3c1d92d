#pragma once

#include <array>
#include <set>
#include <tuple>
#include <vector>

#include "service/datapath/held_requests.h"

namespace flowring {

/// Rule 16: the short IPv6 requests that found no entry, until any message brings their key. Of
/// their `key`, only the flags are valid.
class UnkeyedRequests {
 public:
  void add_request(const Ipv6Request& request, const RequestOrigin& origin) {
    requests_.add_request(request.id.get_hash(), {origin, request});
    ++filter_counts_[get_filter_index(request.id)];
  }

  std::size_t get_request_count() const { return requests_.get_request_count(); }
  bool may_have_requests(const FlowId& id) const {
    return get_request_count() != 0 && filter_counts_[get_filter_index(id)] != 0 &&
           has_group(id.get_hash());
  }

  /// Removes the requests of `id`, and returns them with `key`, in arrival order.
  std::vector<HeldRequest> take_requests(const FlowId& id, FlowKey<Ipv6Address> key) {
    std::vector<HeldRequest> requests;
    requests_.extract_group(id.get_hash(), requests);
    put_back_requests(requests, [&](const HeldRequest& held) { return get_id(held) != id; });
    for (HeldRequest& held : requests) {
      auto& request = std::get<Ipv6Request>(held.request);
      key.flags = request.key.flags;
      request.key = key;
    }
    return requests;
  }

  /// Removes and returns a bounded number of the requests for which `is_late(hash, origin)` is
  /// true, and the later ones of the same hash and interface card, which would overtake them.
  /// A pass starts every `interval`, and after schedule_pass().
  template <typename Predicate>
  std::vector<HeldRequest> take_late_requests(Duration interval, TimePoint now,
                                              const Predicate& is_late) {
    std::vector<HeldRequest> requests = requests_.extract_ready_groups(interval, now, is_late);
    std::set<std::tuple<FlowHash, std::uint16_t, std::uint16_t>> late_senders;
    put_back_requests(requests, [&](const HeldRequest& held) {
      const ReplyLink link = held.origin.target.link;
      const std::tuple sender(get_id(held).get_hash(), link.index, link.generation);
      if (is_late(get_id(held).get_hash(), held.origin)) {
        late_senders.insert(sender);
      }
      return !late_senders.contains(sender);
    });
    return requests;
  }
  void schedule_pass() { requests_.schedule_pass(); }
  TimePoint get_next_step_time(TimePoint now) const { return requests_.get_next_step_time(now); }

  std::vector<ReplyTarget> cancel_requests(ReplyLink link) {
    return requests_.cancel_requests(link);
  }

 private:
  static constexpr std::size_t kFilterSize = 1024;

  static std::size_t get_filter_index(const FlowId& id) { return id.get_hash() % kFilterSize; }
  [[gnu::noinline]] bool has_group(FlowHash hash) const { return requests_.has_group(hash); }
  static const FlowId& get_id(const HeldRequest& held) {
    return std::get<Ipv6Request>(held.request).id;
  }

  template <typename Predicate>
  void put_back_requests(std::vector<HeldRequest>& requests, const Predicate& keeps_waiting) {
    std::erase_if(requests, [&](const HeldRequest& held) {
      const bool is_kept = keeps_waiting(held);
      if (is_kept) {
        requests_.add_request(get_id(held).get_hash(), held);
      } else {
        --filter_counts_[get_filter_index(get_id(held))];
      }
      return is_kept;
    });
  }

  /// Grouped by hash.
  HeldRequests requests_;
  /// The number of requests with each get_filter_index(). A busy card always has some, and each
  /// write would otherwise search them.
  std::array<std::uint32_t, kFilterSize> filter_counts_{};
};

}  // namespace flowring
