#include "service/active_policy.h"

#include "base/background_thread.h"
#include "policy/policy.h"

namespace flowring {

void ActivePolicy::handle_state_change() {
  rules_.timeouts = &state_.get_settings().timeouts;

  const VersionedPolicy& active = state_.get_active_policy();
  if (active.version != active_version_) {
    policy_ =
        active.version == staged_version_ ? staged_policy_.get() : compile_policy(*active.text);
    active_version_ = active.version;
    compiled_version_ = std::max(compiled_version_, active_version_);
    rules_.policy = policy_.get();
    established_rule_index_ = policy_->get_established_rule_index().value_or(kNoRule);
    rule_hit_counts_.assign(policy_->get_rule_count() + 1, 0);
    advance_generation();
  }

  const VersionedPolicy& staged = state_.get_staged_policy();
  if (staged.version > std::max(staged_version_, active_version_)) {
    start_compilation(staged);
  }
}

void ActivePolicy::start_compilation(const VersionedPolicy& policy) {
  staged_version_ = policy.version;
  staged_policy_ = std::async(uses_background_threads_ ? std::launch::async : std::launch::deferred,
                              [text = policy.text, is_new_thread = uses_background_threads_] {
                                if (is_new_thread) {
                                  move_thread_to_background();
                                }
                                return compile_policy(*text);
                              });
}

bool ActivePolicy::poll_compilation() {
  if (!is_compiling() || staged_policy_.wait_for(Duration::zero()) == std::future_status::timeout) {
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
