#pragma once

#include <deque>
#include <map>
#include <unordered_map>

#include "client/fragment_tracker.h"
#include "support/map_tracker.h"

namespace flowring {

/// A FragmentTracker whose requests a MapTracker decides.
class FragmentClient final : private FragmentTracker::Listener {
 public:
  static constexpr Duration kFragmentTimeout = std::chrono::milliseconds(500);
  static constexpr Duration kResendDelay = std::chrono::milliseconds(40);

  explicit FragmentClient(MapTracker& cluster, std::uint64_t nonce_seed = 0)
      : tracker(*this, nonce_seed), cluster_(cluster) {}

  /// Runs the timers, and decides the requests that were submitted at least `delay` ago.
  void poll_cluster(TimePoint now, Duration delay = {}) {
    now_ = now;
    tracker.process_timeouts(now, max_hold);
    for (std::size_t count = requests_.size(); count > 0; --count) {
      PendingRequest request = requests_.front();
      requests_.pop_front();
      const auto decide_step = [&](auto& steps) -> std::optional<Verdict> {
        if (steps.get_descriptor().kind == refused_kind) {
          return make_verdict(Action::kRefused, Reason::kTableFull);
        }
        if (steps.get_descriptor().kind == stalled_kind) {
          return std::nullopt;
        }
        cluster_.device_path_id = request.device_path_id;
        const Decision decision = cluster_.apply_descriptor(steps.get_descriptor());
        if (decision.change == RecordChange::kAwaitFragment &&
            !can_wait(steps.get_descriptor(), request.id)) {
          return make_verdict(Action::kRefused, Reason::kOverload);
        }
        const bool is_waiting = decision.change == RecordChange::kAwaitFragment &&
                                now - request.time < kFragmentTimeout;
        if (PacketKind& kind = steps.get_descriptor().kind; !is_waiting && kind == resent_kind) {
          resent_kind.reset();
          kind = static_cast<PacketKind>(static_cast<unsigned>(kind) |
                                         FlowKey<Ipv4Address>::kResentFlag);
          request.time = now + kResendDelay;
          return std::nullopt;
        }
        return is_waiting ? std::nullopt : steps.apply_verdict(decision.verdict);
      };
      if (const auto verdict =
              now - request.time < delay ? std::nullopt : std::visit(decide_step, request.steps)) {
        tracker.handle_verdict(request.id, *verdict);
      } else {
        requests_.push_back(request);
      }
    }
  }

  FragmentTracker tracker;
  std::map<std::uint64_t, Verdict> results;
  std::size_t request_count = 0;
  Duration max_hold = std::chrono::seconds(1);
  std::optional<PacketKind> refused_kind;
  /// Requests of this kind wait, as for a failover.
  std::optional<PacketKind> stalled_kind;
  /// The next request of this kind is applied, loses its reply, and is re-sent after kResendDelay.
  std::optional<PacketKind> resent_kind;

 private:
  struct PendingRequest {
    AnyPacketSteps steps;
    std::uint64_t id;
    TimePoint time;
    DevicePathId device_path_id;
  };

  /// Call for a read that finds no verdict.
  template <typename Address>
  bool can_wait(const Descriptor<Address>& descriptor, std::uint64_t request_id) {
    std::uint64_t& cancellation_id =
        cancellation_ids_[cluster_.hasher.make_request(descriptor).id.words[0]];
    if (descriptor.sequence == kCancelFragmentReads) {
      cancellation_id = request_id + 1;
    }
    return descriptor.sequence != kNonBlockingFragmentRead && request_id >= cancellation_id;
  }

  void submit_fragment_request(const FragmentTracker::Origin& origin, const AnyPacketSteps& steps,
                               std::uint64_t request_id) override {
    requests_.push_back(
        {steps, request_id, now_, static_cast<DevicePathId>(origin.device_path_index)});
    ++request_count;
  }
  void add_fragment_result(std::uint64_t packet_id, Verdict verdict) override {
    FLOWRING_CHECK(results.emplace(packet_id, verdict).second);
  }

  MapTracker& cluster_;
  std::deque<PendingRequest> requests_;
  /// By record: the reads with lower ids are cancelled.
  std::unordered_map<std::uint64_t, std::uint64_t> cancellation_ids_;
  TimePoint now_;
};

}  // namespace flowring
