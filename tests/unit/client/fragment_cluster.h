#pragma once

#include <gtest/gtest.h>

#include <deque>
#include <map>
#include <memory>

#include "client/fragment_tracker.h"
#include "packet/packet_parser.h"
#include "service/datapath/fragment_table.h"
#include "support/map_tracker.h"

namespace flowring {

/// FragmentTrackers, one FragmentTable and a MapTracker, in simulated time.
class FragmentCluster final : private FragmentTable::Listener {
 public:
  static constexpr std::size_t kClientCount = 3;

  explicit FragmentCluster(std::string_view rules) : connections(make_chain_text(rules)) {
    for (std::size_t index = 0; index < kClientCount; ++index) {
      clients_.emplace_back(*this, index);
    }
  }

  void submit_fragment(const ParsedPacket& fragment, std::size_t client_index = 0) {
    const FragmentTracker::Origin origin{0, path_index,
                                         connections.device_paths[path_index].input.group};
    verdicts.emplace_back();
    get_tracker(client_index).add_fragment(origin, fragment.get_steps(), verdicts.size() - 1, now_);
  }

  /// A request takes 1 ms.
  void advance_time(Duration duration) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time;
         now_ += std::chrono::milliseconds(1)) {
      ++connections.now_ms;
      for (std::size_t count = is_stalled ? 0 : requests_.size(); count > 0; --count) {
        const PendingRequest request = requests_.front();
        requests_.pop_front();
        execute_request(request);
      }
      while (!is_stalled && table.process_timeouts(now_) == now_) {
      }
      for (Client& client : clients_) {
        client.tracker.process_timeouts(now_);
      }
    }
  }

  /// Returns all verdicts in submission order, once every datagram has ended.
  std::vector<Verdict> take_verdicts() {
    advance_time(settings.max_hold);
    for (const Client& client : clients_) {
      EXPECT_EQ(client.tracker.get_pending_count(), 0);
    }
    EXPECT_EQ(table.get_fragment_count() + held_requests_.size(), 0);
    std::vector<Verdict> results;
    for (const std::optional<Verdict>& verdict : std::exchange(verdicts, {})) {
      results.push_back(verdict.value_or(kNotIpVerdict));
    }
    return results;
  }

  /// The next owner has no fragments. The requests that this one holds get `verdict`.
  void replace_owner(Verdict verdict) {
    std::destroy_at(&table);
    std::construct_at(&table, settings, static_cast<FragmentTable::Listener&>(*this));
    for (const auto& [batch_id, request] : std::exchange(held_requests_, {})) {
      request.tracker->handle_verdict(request.id, verdict, now_);
    }
  }

  FragmentTracker& get_tracker(std::size_t client_index) { return clients_[client_index].tracker; }

  MapTracker connections;
  Settings settings;
  FragmentTable table{settings, *this};
  /// By packet id.
  std::vector<std::optional<Verdict>> verdicts;
  /// An index of `connections.device_paths`, for the next fragments.
  std::uint16_t path_index = 0;
  std::size_t request_count = 0;
  /// No request runs, as during a failover.
  bool is_stalled = false;
  /// The owner overestimates the age of its next request by this much.
  Duration age_error{};
  /// Replaces the verdict of each connection's request.
  std::optional<Verdict> refusal;

 private:
  struct Client final : FragmentTracker::Listener {
    Client(FragmentCluster& cluster, std::size_t index)
        : cluster(cluster), tracker(*this, index << 32U) {}

    void submit_fragment_request(const FragmentTracker::Origin& origin, const AnyPacketSteps& steps,
                                 std::uint64_t request_id) override {
      cluster.requests_.push_back({&tracker, request_id, steps,
                                   static_cast<DevicePathId>(origin.device_path_index),
                                   cluster.now_});
      ++cluster.request_count;
    }
    void add_fragment_result(std::uint64_t packet_id, Verdict verdict) override {
      FLOWRING_CHECK(!std::exchange(cluster.verdicts.at(packet_id), verdict));
    }

    FragmentCluster& cluster;
    FragmentTracker tracker;
  };

  struct PendingRequest {
    FragmentTracker* tracker;
    std::uint64_t id;
    AnyPacketSteps steps;
    DevicePathId device_path_id;
    TimePoint time;
  };

  void execute_request(const PendingRequest& pending) {
    const auto* steps = std::get_if<Ipv6PacketSteps>(&pending.steps);
    if (steps != nullptr && steps->get_descriptor().kind == PacketKind::kFragmentRequest) {
      const Ipv6Request request = connections.hasher.make_request(steps->get_descriptor());
      const RequestOrigin origin{
          .target = {.link = {}, .batch_id = next_batch_id_++},
          .arrival_time = now_,
          .device_path_id = pending.device_path_id,
          .earlier_verdict = {},
          .submission_ms = to_tick_ms(pending.time - std::exchange(age_error, {}))};
      held_requests_.emplace(origin.target.batch_id, pending);
      table.add_request({0, request.id}, decode_fragment_request(request).value(), origin,
                        FragmentTable::Attempt::kFirst, now_);
      return;
    }
    connections.device_path_id = pending.device_path_id;
    const auto decide_steps = [&](auto remaining_steps) {
      std::optional<Verdict> verdict = refusal;
      while (!verdict) {
        verdict = remaining_steps.apply_verdict(
            connections.apply_descriptor(remaining_steps.get_descriptor()).verdict);
      }
      return *verdict;
    };
    pending.tracker->handle_verdict(pending.id, std::visit(decide_steps, pending.steps), now_);
  }

  void send_fragment_reply(const FragmentTable::Key& /*key*/, const RequestOrigin& origin,
                           Verdict reply) override {
    const ReplyTarget& target = origin.target;
    const PendingRequest request = held_requests_.at(target.batch_id);
    held_requests_.erase(target.batch_id);
    if (reply != kRedirectReply) {
      request.tracker->handle_verdict(request.id, reply, now_);
    } else if (now_ - request.time < settings.max_hold) {
      requests_.push_back(request);
    } else {
      request.tracker->handle_verdict(request.id,
                                      make_verdict(Action::kTimeout, Reason::kUnavailable), now_);
    }
  }
  void log_datagram_completion(const FragmentTable::Key& /*key*/, TimePoint /*now*/) override {}
  void commit_fragment_results(const FragmentTable::Key& key,
                               std::span<const FragmentTable::Reply> replies,
                               TimePoint /*now*/) override {
    for (const auto& [origin, verdict] : replies) {
      send_fragment_reply(key, origin, verdict);
    }
  }
  bool distinguishes_paths(bool is_ipv6, DevicePathId left, DevicePathId right) const override {
    const TrackerRules rules = connections.get_rules();
    return rules.policy->distinguishes_paths(is_ipv6, rules.get_device_path(left),
                                             rules.get_device_path(right));
  }

  std::deque<Client> clients_;
  std::deque<PendingRequest> requests_;
  /// By ReplyTarget::batch_id.
  std::map<std::uint32_t, PendingRequest> held_requests_;
  std::uint32_t next_batch_id_ = 0;
  TimePoint now_;
};

}  // namespace flowring
