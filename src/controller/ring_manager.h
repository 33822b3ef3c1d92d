#pragma once

#include <optional>
#include <vector>

#include "cluster/entry_builder.h"
#include "controller/controller.h"

namespace flowring {

/// The result of a PlanTask.
struct RingPlan {
  std::uint64_t input_hash = 0;
  std::vector<Token> tokens;
};

/// Runs the planner in the background when the service cards or their weights change, and commits
/// its tokens. The log records a hash of the planner's input, so any leader knows if they are
/// stale.
///
/// A single dead card keeps its tokens until the next run, so that its new incarnation gets the
/// same partitions back.
class RingManager {
 public:
  /// The references must outlive the manager.
  RingManager(const ClusterState& state, Controller::Listener& listener)
      : state_(state), listener_(listener) {}

  bool has_stale_tokens();
  /// Adds new tokens to the entry if they are needed and ready, or starts planning them.
  void update_tokens(EntryBuilder& builder, TimePoint now);

  /// Returns a ring for the start of a cluster, or nullptr while one is being planned. It may have
  /// been planned for the `cards` of an earlier call.
  PlanResult take_initial_plan(std::vector<RingCard> cards, const Settings& settings,
                               std::uint32_t partition_count);

  void handle_plan_result(PlanResult result);

 private:
  void start_planning(std::vector<RingCard> cards, std::vector<Token> tokens,
                      const Settings& settings, std::uint32_t partition_count);
  void update_inputs();

  const ClusterState& state_;
  Controller::Listener& listener_;
  bool is_planning_ = false;
  PlanResult plan_;

  // Derived from the state at `input_version_`.
  RingVersion input_version_ = 0;
  std::vector<RingCard> active_cards_;
  std::uint64_t input_hash_ = 0;
  bool has_stale_tokens_ = false;
  /// When update_tokens() first saw `input_hash_`.
  std::optional<TimePoint> input_change_time_;
};

}  // namespace flowring
