#include "service/active_policy.h"

#include "base/background_thread.h"

namespace flowring {

void ActivePolicy::handle_state_change() {
  rules_.timeouts = &state_.get_settings().timeouts;

  const VersionedPolicy& active = state_.get_active_policy();
  if (active.version != active_version_) {
    active_ = active.version == staged_version_
                  ? staged_change_.get()
                  : PolicyChange{compile_policy(*active.text), nullptr};
    rules_.policy = active_.policy.get();
    rules_.retention_filter =
        staged_base_version_ == active_version_ ? active_.retention_filter.get() : nullptr;
    active_version_ = active.version;
    compiled_version_ = std::max(compiled_version_, active_version_);
    established_rule_index_ = rules_.policy->get_established_rule_index().value_or(kNoRule);
    rule_hit_counts_.assign(rules_.policy->get_rule_count() + 1, 0);
    advance_generation();
  }

  const VersionedPolicy& staged = state_.get_staged_policy();
  if (staged.version > std::max(staged_version_, active_version_)) {
    start_compilation(staged);
  }
}

void ActivePolicy::start_compilation(const VersionedPolicy& policy) {
  staged_version_ = policy.version;
  staged_base_version_ = active_version_;
  // Constant, because libstdc++ would move from it again after a failed start of a thread.
  const auto compile_change = [previous_text = state_.get_active_policy().text, text = policy.text,
                               polling_thread_id = std::this_thread::get_id()] {
    if (std::this_thread::get_id() != polling_thread_id) {
      move_thread_to_background();
    }
    return previous_text ? compile_policy_change(*previous_text, *text)
                         : PolicyChange{compile_policy(*text), nullptr};
  };
  // If no thread can start, the activation compiles. A host's cards would otherwise exit together.
  staged_change_ = std::async(
      uses_background_threads_ ? std::launch::async | std::launch::deferred : std::launch::deferred,
      compile_change);
}

bool ActivePolicy::poll_compilation() {
  if (!is_compiling() || staged_change_.wait_for(Duration::zero()) == std::future_status::timeout) {
    return false;
  }
  compiled_version_ = staged_version_;
  return true;
}

// A record has 8 bits for its generation. Each activation clears it in 1 of 254 partitions, so no
// record keeps a generation until the number is used again, 255 activations later.
void ActivePolicy::advance_generation() {
  constexpr std::uint32_t kGenerationCount = 255;
  constexpr std::uint32_t kClearingPeriod = kGenerationCount - 1;
  ++activation_count_;
  rules_.previous_policy_generation = rules_.policy_generation;
  rules_.policy_generation = static_cast<std::uint8_t>(1 + activation_count_ % kGenerationCount);
  for (auto id = static_cast<PartitionId>(activation_count_ % kClearingPeriod);
       id < store_.get_partition_count(); id += kClearingPeriod) {
    if (const Partition* partition = store_.find_partition(id)) {
      partition->copy.visit_entries(
          [](const auto& /*table*/, auto& slot) { slot.value.policy_generation = 0; });
    }
  }
}

}  // namespace flowring
