#pragma once

#include <array>
#include <cstdint>
#include <future>
#include <optional>
#include <vector>

#include "cluster/chunk_cache.h"
#include "cluster/pickup_timer.h"
#include "conntrack/timeout_history.h"
#include "conntrack/tracker.h"
#include "policy/policy.h"
#include "service/partition/partition_store.h"

namespace flowring {

/// The compiled form of the log's active policy, with its rule hit counts. Compiles the staged
/// policy ahead of its activation. Only the polling thread calls its methods.
class ActivePolicy {
 public:
  /// `entry_scale` is that of the ServiceCardConfig.
  ActivePolicy(const ClusterState& state, const ChunkCache& chunk_cache, PartitionStore& store,
               CardId card_id, bool uses_background_threads, std::uint32_t entry_scale = 1)
      : state_(state),
        chunk_cache_(chunk_cache),
        store_(store),
        card_id_(card_id),
        uses_background_threads_(uses_background_threads),
        entry_scale_(entry_scale) {}

  /// Call after every change of the cluster state. Requires the active policy's chunks.
  void handle_state_change(TimePoint now);

  void drop_old_timeouts(TimePoint now) { timeout_history_.drop_old_periods(to_tick_ms(now)); }

  /// Starts or ends mid-stream pickup. Returns the latest time for the next call.
  TimePoint poll_pickup(TimePoint now) {
    const TimePoint end_time = pickup_timer_.update_end_time(state_.get_settings(), now);
    rules_.is_pickup_enabled = now < end_time;
    return rules_.is_pickup_enabled ? end_time : TimePoint::max();
  }

  /// Starts or finishes the compilation of the staged policy. Returns the latest time for the next
  /// call.
  TimePoint poll_compilation(TimePoint now) {
    return staged_ && !staged_->change.policy ? advance_compilation(now) : TimePoint::max();
  }
  /// Returns the version of the newest policy whose activation would delay no packet.
  RingVersion get_ready_version() const {
    return staged_ && staged_->is_ready ? staged_->source.version : rules_.policy_version;
  }

  /// The reference stays valid, and follows each activation.
  const TrackerRules& get_rules() const { return rules_; }
  /// Returns the rules of a staged policy that is too slow, or has too many records, for each
  /// record's next packet to evaluate, or nullptr. It is ready once the caller has revalidated the
  /// records under them.
  const TrackerRules* find_prevalidation_rules() const {
    return staged_ && staged_->rules && !staged_->is_ready ? &*staged_->rules : nullptr;
  }
  /// Returns true if it is only the number of records that requires such a prevalidation.
  bool has_fast_prevalidation() const {
    return find_prevalidation_rules() != nullptr && staged_->is_revalidation_fast;
  }
  /// Requires that find_prevalidation_rules() is not nullptr.
  void finish_prevalidation() { staged_->is_ready = true; }

  /// Requires get_rules().has_sides. Returns Policy::get_side(), or SteadyFilter::kUnknownSide for
  /// a path that this card's log does not have yet.
  std::uint8_t get_side(DevicePathId id) const {
    return path_sides_[std::min<std::size_t>(id, kMaxDevicePathId + 1)];
  }

  /// Ignores kNoRule.
  void count_rule_hits(std::uint32_t rule_index, std::uint64_t count = 1) {
    if (rule_index != kNoRule) {
      rule_hit_counts_[rule_index] += count;
    }
  }
  std::uint32_t get_established_rule_index() const { return established_rule_index_; }
  const std::vector<std::uint64_t>& get_rule_hit_counts() const { return rule_hit_counts_; }

 private:
  struct StagedPolicy {
    VersionedPolicy source;
    TimePoint compilation_start_time;
    std::future<PolicyChange> compilation = {};
    PolicyChange change = {};
    /// Present if records may have its generation before the activation.
    std::optional<TrackerRules> rules = {};
    bool is_revalidation_fast = false;
    bool is_ready = false;
  };

  void discard_staged_policy();
  void replace_staged_policy(const VersionedPolicy& policy, TimePoint compilation_start_time);
  void activate_policy(const VersionedPolicy& policy);
  TimePoint advance_compilation(TimePoint now);
  void start_compilation();
  void finish_compilation();
  TrackerRules make_next_rules(const PolicyChange& change) const;
  void update_path_sides();
  /// Also allocates the side generations of `policy`.
  std::uint8_t allocate_generations(const Policy& policy);
  std::uint8_t allocate_generation();

  const ClusterState& state_;
  const ChunkCache& chunk_cache_;
  PartitionStore& store_;
  CardId card_id_;
  bool uses_background_threads_;
  std::uint32_t entry_scale_;
  TrackerRules rules_;
  PickupTimer pickup_timer_;
  Timeouts timeouts_;
  TimeoutHistory timeout_history_;
  std::uint32_t established_rule_index_ = kNoRule;
  PolicyChange active_;
  std::array<std::uint8_t, kMaxDevicePathId + 2> path_sides_{};
  /// Of the policy to which `rule_hit_counts_` belong.
  RingVersion load_version_ = 0;
  std::vector<std::uint64_t> rule_hit_counts_;
  std::optional<StagedPolicy> staged_;
  /// The destructor of a future waits for its thread, which a busy core can starve for seconds.
  std::vector<std::future<PolicyChange>> abandoned_compilations_;
  std::uint64_t generation_count_ = 0;
};

}  // namespace flowring
