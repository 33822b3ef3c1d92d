#include "service/policy/active_policy.h"

#include <functional>

#include "base/background_thread.h"
#include "table/probe_kernels.h"

namespace flowring {
namespace {

using namespace std::chrono_literals;

constexpr Duration kCompilationPollInterval = 1ms;
/// A card that yields forfeits its time slice, so a thread of similar weight takes most of its
/// core.
constexpr int kCompilationNiceIncrement = 15;
/// Under any policy, a packet that revalidates a record misses the cache for its key. With more
/// owned records, that saturates a loaded card. See journal/decisions/large-table.md.
constexpr std::uint64_t kMaxRecordCountWithoutPrevalidation = 2'000'000;

/// Makes the service cards of a host compile one after another, because each compilation takes a
/// core. See journal/decisions/policy-reload.md.
Duration compute_compilation_delay(CardId card_id, const ClusterState& state) {
  constexpr int kMaxSequenceLength = 48;
  constexpr Duration kCompilationTimePerByte = 100ns;
  // Compiling a chunk takes about 1 ms, and indexing a large set as long as compiling the largest
  // small one.
  constexpr std::size_t kTextBytesPerChunk = 10'000;
  const Member* self = state.find_card(card_id);
  const auto rank = std::ranges::count_if(state.get_members(), [&](const Member& member) {
    return self != nullptr && member.role == MemberRole::kServiceCard && member.is_reachable() &&
           member.card_id < card_id && member.address.host == self->address.host;
  });
  std::size_t byte_count = state.get_staged_policy().text->size();
  for (const StoredSet& set : state.get_staged_policy().sets) {
    byte_count += std::min(set.chunks.size(), kMaxCompiledChunkCount) * kTextBytesPerChunk;
  }
  return rank % kMaxSequenceLength * static_cast<std::int64_t>(byte_count) *
         kCompilationTimePerByte;
}

bool is_running(const std::future<PolicyChange>& compilation) {
  return compilation.valid() &&
         compilation.wait_for(Duration::zero()) == std::future_status::timeout;
}

}  // namespace

void ActivePolicy::handle_state_change(TimePoint now) {
  timeouts_ = state_.get_settings().timeouts;
  timeouts_.grace_ms = state_.get_settings().max_hold / std::chrono::milliseconds(1);
  timeout_history_.record_timeouts(timeouts_, state_.get_version(), to_tick_ms(now));
  if (state_.get_active_policy().version != rules_.policy_version) {
    activate_policy(state_.get_active_policy());
  }
  update_path_sides();
  const VersionedPolicy& staged = state_.get_staged_policy();
  if (staged.version > (staged_ ? staged_->source.version : rules_.policy_version)) {
    replace_staged_policy(staged, now + compute_compilation_delay(card_id_, state_));
  } else if (staged.version == 0 && staged_) {
    discard_staged_policy();
  }
}

void ActivePolicy::discard_staged_policy() {
  if (staged_) {
    abandoned_compilations_.push_back(std::move(staged_->compilation));
  }
  std::erase_if(abandoned_compilations_, std::not_fn(is_running));
  staged_.reset();
}

void ActivePolicy::replace_staged_policy(const VersionedPolicy& policy,
                                         TimePoint compilation_start_time) {
  discard_staged_policy();
  staged_ = StagedPolicy{policy, compilation_start_time};
}

// The controller does not wait for the compilation of a new or a suspected card.
void ActivePolicy::activate_policy(const VersionedPolicy& policy) {
  if (!staged_ || staged_->source.version != policy.version || is_running(staged_->compilation)) {
    replace_staged_policy(policy, {});
  }
  if (!staged_->change.policy) {
    staged_->change = staged_->compilation.valid()
                          ? staged_->compilation.get()
                          : compile_policy_change(active_, *policy.text,
                                                  chunk_cache_.resolve_sets(policy.sets).value());
  }
  active_ = std::move(staged_->change);
  if (staged_->rules) {
    rules_ = *staged_->rules;
  } else {
    rules_ = make_next_rules(active_);
    rules_.policy_generation = allocate_generations(*active_.policy);
  }
  rules_.has_sides = active_.policy->has_sides();
  staged_.reset();
  rules_.policy_version = policy.version;
  established_rule_index_ = rules_.policy->get_established_rule_index().value_or(kNoRule);
  if (std::exchange(load_version_, policy.load_version) != policy.load_version) {
    rule_hit_counts_.clear();
  }
  rule_hit_counts_.resize(rules_.policy->get_rule_count() + 1);
}

TimePoint ActivePolicy::advance_compilation(TimePoint now) {
  if (now < staged_->compilation_start_time) {
    return staged_->compilation_start_time;
  }
  if (!staged_->compilation.valid() && chunk_cache_.has_chunks(staged_->source.sets)) {
    start_compilation();
  }
  if (!staged_->compilation.valid() || is_running(staged_->compilation)) {
    return now + kCompilationPollInterval;
  }
  finish_compilation();
  return now;
}

void ActivePolicy::start_compilation() {
  // Constant, because libstdc++ would move from it again after a failed start of a thread.
  const auto compile_change = [previous = active_, text = staged_->source.text,
                               sets = chunk_cache_.resolve_sets(staged_->source.sets).value(),
                               polling_thread_id = std::this_thread::get_id()] {
    if (std::this_thread::get_id() != polling_thread_id) {
      move_thread_to_background(kCompilationNiceIncrement);
    }
    return compile_policy_change(previous, *text, sets);
  };
  // If no thread can start, the polling thread compiles. A host's cards would otherwise all exit.
  staged_->compilation = std::async(
      uses_background_threads_ ? std::launch::async | std::launch::deferred : std::launch::deferred,
      compile_change);
}

void ActivePolicy::finish_compilation() {
  staged_->change = staged_->compilation.get();
  TrackerRules rules = make_next_rules(staged_->change);
  staged_->is_revalidation_fast = is_revalidation_fast(rules, rules_.policy_generation);
  const bool has_few_records = std::uint64_t{entry_scale_} * store_.get_owned_counts().live_count <=
                               kMaxRecordCountWithoutPrevalidation;
  // allocate_generation() permits no generation for a policy that replaces another staged one.
  staged_->is_ready = (staged_->is_revalidation_fast && has_few_records) ||
                      rules_.staged_policy_generation != TrackerRules::kNoGeneration;
  if (!staged_->is_ready) {
    rules.policy_generation = allocate_generations(*rules.policy);
    rules_.staged_policy_generation = rules.policy_generation;
    rules_.staged_policy_filters_established = rules.policy->filters_established();
    staged_->rules = rules;
  }
}

/// The result has yet to get its `policy_generation`.
TrackerRules ActivePolicy::make_next_rules(const PolicyChange& change) const {
  return {.policy = change.policy.get(),
          .timeouts = &timeouts_,
          .timeout_history = &timeout_history_,
          .retention_filter = change.retention_filter.get(),
          .retains_matches = change.retains_matches,
          .previous_policy_generation = rules_.policy_generation,
          .device_paths = &state_.get_device_paths(),
          .has_previous_sides = rules_.has_sides};
}

void ActivePolicy::update_path_sides() {
  if (rules_.has_sides) {
    path_sides_.fill(SteadyFilter::kUnknownSide);
    std::ranges::transform(state_.get_device_paths(), path_sides_.begin(),
                           [&](const DevicePath& path) { return rules_.policy->get_side(path); });
  }
}

std::uint8_t ActivePolicy::allocate_generations(const Policy& policy) {
  std::uint8_t generation = allocate_generation();
  if (policy.has_sides()) {
    while (generation > UINT8_MAX - 2) {
      generation = allocate_generation();
    }
    allocate_generation();
    allocate_generation();
  }
  return generation;
}

// A record has 8 bits for its generation, so a number is used again 255 calls later. Records get
// it at most until the second next policy has its generations, which is within 12 of those calls.
// Each call clears the generation in 1 of 240 partitions, so by then no record has it.
std::uint8_t ActivePolicy::allocate_generation() {
  constexpr std::uint32_t kGenerationCount = 255;
  constexpr std::uint32_t kClearingPeriod = 240;
  ++generation_count_;
  for (auto id = static_cast<PartitionId>(generation_count_ % kClearingPeriod);
       id < store_.get_partition_count(); id += kClearingPeriod) {
    if (const Partition* partition = store_.find_partition(id)) {
      partition->get_copy().visit_entries(
          [](const auto& /*table*/, auto& slot) { slot.value.policy_generation = 0; });
    }
  }
  return static_cast<std::uint8_t>(1 + generation_count_ % kGenerationCount);
}

}  // namespace flowring
