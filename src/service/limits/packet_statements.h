#pragma once

#include <algorithm>
#include <span>

#include "base/fifo.h"
#include "service/limits/active_limits.h"

namespace flowring {

struct TrackedSubscriber;

struct ReachedLimit {
  LimitKey key;
  SubscriberId subscriber;
  const ActiveLimit* limit;
  /// Set by Limiter::find_exceeded_limit().
  TrackedSubscriber* tracked;
  bool is_exceeded;
};

/// Collects the limits and logs that one packet reaches. It changes no other state, so a decision
/// may be discarded. No limit is exceeded until mark_exceeded() names it.
class PacketStatements final : public StatementHandler {
 public:
  /// Call before a packet is decided for the first time.
  void start_packet(const ActiveLimits& limits) {
    limits_ = limits.get_limits().data();
    exceeded_limits_.clear();
    clear_statements();
  }
  /// The packet must then be decided again.
  void mark_exceeded(const ActiveLimit& limit) {
    exceeded_limits_.push_back(&limit);
    clear_statements();
  }

  bool is_empty() const { return reached_limits_.is_empty() && log_indexes_.is_empty(); }
  std::span<const ReachedLimit> get_reached_limits() const { return reached_limits_.get_values(); }
  std::span<ReachedLimit> get_reached_limits() { return reached_limits_.get_values(); }
  /// Indexes of Policy::get_logs().
  std::span<const std::uint32_t> get_log_indexes() const { return log_indexes_.get_values(); }

  bool is_limit_exceeded(std::uint32_t limit_index, LimitKey key) override {
    const ActiveLimit& limit = limits_[limit_index];
    const bool is_exceeded = !exceeded_limits_.is_empty() &&
                             std::ranges::count(exceeded_limits_.get_values(), &limit) != 0;
    ::new (reached_limits_.extend_back(1))
        ReachedLimit{key, limit.hash_subscriber(key), &limit, nullptr, is_exceeded};
    return is_exceeded;
  }
  void log_packet(std::uint32_t log_index) override { log_indexes_.push_back(log_index); }

 private:
  void clear_statements() {
    reached_limits_.clear();
    log_indexes_.clear();
  }

  const ActiveLimit* limits_ = nullptr;
  Fifo<ReachedLimit> reached_limits_;
  Fifo<const ActiveLimit*> exceeded_limits_;
  Fifo<std::uint32_t> log_indexes_;
};

}  // namespace flowring
