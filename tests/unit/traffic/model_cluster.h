#pragma once

#include <functional>
#include <map>
#include <random>
#include <string>
#include <unordered_map>
#include <vector>

#include "conntrack/tracker.h"
#include "packet/flow_hasher.h"
#include "policy/policy.h"
#include "traffic/generator/environment.h"

namespace flowring::generator {

/// Runs a worker against the real tracker and the example policy, in simulated time. Each packet
/// has its own random delay, so packets are reordered more than by any real cluster.
class ModelCluster final : public Environment {
 public:
  struct Record {
    RecordValue value;
    bool is_ipv6;
    std::uint8_t protocol;
    bool is_dns;
    /// For each direction, one bit for each ingress that it has used.
    std::array<std::uint32_t, 2> ingress_masks;
  };

  TimePoint get_time() override { return now; }
  double get_cpu_seconds() override { return 0; }
  std::size_t get_ingress_count() override { return ingress_count; }
  std::size_t submit(std::size_t ingress_index, std::span<const Ipv4Descriptor> descriptors,
                     std::uint64_t first_packet_id) override {
    return schedule_packets(ingress_index, descriptors, first_packet_id);
  }
  std::size_t submit(std::size_t ingress_index, std::span<const Ipv6Descriptor> descriptors,
                     std::uint64_t first_packet_id) override {
    return schedule_packets(ingress_index, descriptors, first_packet_id);
  }

  std::size_t receive_results(std::span<ResultGroup> output, Duration max_wait) override {
    const TimePoint next_event = events_.empty() ? TimePoint::max() : events_.begin()->first;
    now = std::max(now + kPollDuration, std::min(now + max_wait, next_event));
    results.clear();
    while (!events_.empty() && events_.begin()->first <= now &&
           results.size() + 1 < output.size()) {
      events_.extract(events_.begin()).mapped()();
    }
    std::size_t group_count = 0;
    for (const auto& [packet_id, verdict] : results) {
      const ResultGroup added{packet_id / 32 * 32, std::uint64_t{1} << packet_id % 32, verdict};
      const auto groups = output.first(group_count);
      const auto match = std::find_if(groups.begin(), groups.end(), [&](const ResultGroup& group) {
        return group.first_packet_id == added.first_packet_id && group.verdict == added.verdict &&
               (group.packet_mask & added.packet_mask) == 0;
      });
      if (match == groups.end()) {
        output[group_count++] = added;
      } else {
        match->packet_mask |= added.packet_mask;
      }
    }
    return group_count;
  }

  std::optional<TimePoint> poll_load_start() override {
    if (!load_start) {
      load_start = now;
      handle_load_start();
    }
    return load_start;
  }
  bool is_stop_requested() override { return now >= stop_time; }
  void publish_progress(Phase /*phase*/, const Counters& /*totals*/) override {}
  void report_wrong_verdict(std::string_view description) override { messages += description; }
  void write_history(std::string_view lines) override { history += lines; }

  void schedule_event(Duration delay, std::function<void()> event) {
    events_.emplace(now + delay, std::move(event));
  }

  static constexpr Duration kPollDuration{200};

  // Behavior, for tests to replace.
  std::size_t ingress_count = 4;
  std::size_t max_submit_count = SIZE_MAX;
  TimePoint stop_time = TimePoint::max();
  Timeouts timeouts;
  /// The fraction of packets that are applied twice, as after a failover.
  double resend_probability = 0;
  std::function<Duration()> draw_delay = [this] { return Duration(random() % 200'000); };
  /// A returned verdict replaces the packet's decision, and the packet has no effect.
  std::function<std::optional<Verdict>(bool has_record)> intercept_packet = [](bool) {
    return std::nullopt;
  };
  std::function<void(PacketResult)> deliver_result = [this](PacketResult result) {
    results.push_back(result);
  };
  std::function<void()> handle_load_start = [] {};

  // State, for tests to inspect.
  std::mt19937_64 random{1};
  TimePoint now{std::chrono::hours(1)};
  std::optional<TimePoint> load_start;
  std::unordered_map<std::string, Record> records;
  std::vector<PacketResult> results;
  std::uint64_t packet_count = 0;
  std::uint64_t ipv6_packet_count = 0;
  std::uint32_t max_idle_ms = 0;
  std::string messages;
  std::string history;

 private:
  template <typename Address>
  std::size_t schedule_packets(std::size_t ingress_index,
                               std::span<const Descriptor<Address>> descriptors,
                               std::uint64_t packet_id) {
    descriptors = descriptors.first(std::min(descriptors.size(), max_submit_count));
    for (const Descriptor<Address>& descriptor : descriptors) {
      const Request<Address> request = hasher_.make_request(descriptor);
      schedule_event(draw_delay(), [=, this] {
        deliver_result({packet_id, decide_request(request, ingress_index)});
      });
      if (std::bernoulli_distribution(resend_probability)(random)) {
        schedule_event(draw_delay(), [=, this] { decide_request(request, ingress_index); });
      }
      ++packet_id;
    }
    packet_count += descriptors.size();
    ipv6_packet_count += std::is_same_v<Address, Ipv6Address> ? descriptors.size() : 0;
    return descriptors.size();
  }

  template <typename Address>
  Verdict decide_request(const Request<Address>& request, std::size_t ingress_index) {
    const std::string key(reinterpret_cast<const char*>(&request.key),
                          offsetof(FlowKey<Address>, flags));
    auto entry = records.find(key);
    const bool has_record = entry != records.end();
    if (const std::optional<Verdict> verdict = intercept_packet(has_record)) {
      return *verdict;
    }
    const Decision decision = decide_packet(request, has_record ? &entry->second.value : nullptr,
                                            {policy_.get(), &timeouts}, to_tick_ms(now));
    if (decision.change == RecordChange::kDelete) {
      records.erase(entry);
    } else if (decision.change != RecordChange::kNone) {
      const Record initial = {decision.value,
                              std::is_same_v<Address, Ipv6Address>,
                              request.key.protocol,
                              request.key.low_port == 53 || request.key.high_port == 53,
                              {}};
      Record& record = records.try_emplace(key, initial).first->second;
      max_idle_ms = std::max(max_idle_ms, to_tick_ms(now) - record.value.last_seen_ms);
      record.value = decision.value;
      record.ingress_masks[request.is_reversed() ? 1 : 0] |= 1U << ingress_index;
    }
    return decision.verdict;
  }

  FlowHasher hasher_{HashKey{}};
  std::shared_ptr<const Policy> policy_ = compile_policy(get_example_policy_text());
  std::multimap<TimePoint, std::function<void()>> events_;
};

}  // namespace flowring::generator
