#pragma once

#include <cstdint>

#include "base/clock.h"

namespace flowring {

/// The CPU time that a task gets while it has work. See journal/decisions/background-scheduler.md.
struct CpuShare {
  /// What it gets even while packets queue, relative to the card's time for messages.
  int guaranteed_percent = 0;
  /// Its limit, in percent of a core, on a card with packets and on one without.
  int limit_percent = 0;
  int idle_limit_percent = limit_percent;
};

namespace cpu_shares {

// Packets wait for these two.
inline constexpr CpuShare kRelease{300, 100};
inline constexpr CpuShare kMerge{100, 50};
/// Until it ends, the packets of the promoted partitions cost a little more.
inline constexpr CpuShare kPromotion{3, 10};
/// The sender and the receiver of a backfill each have this share.
inline constexpr CpuShare kCopy{5, 30};
/// Replaces it for the receiver of planned copies that owns no partition yet. Its share falls to
/// kCopy as it gains its partitions, and at once if their packets queue.
inline constexpr CpuShare kFirstCopy{200, 45};
/// The part of the expiry sweep that its longest pass requires, and the part that shortens a pass.
inline constexpr CpuShare kExpiry{100, 20};
inline constexpr CpuShare kEarlyExpiry{20, 5};
/// Replaces kExpiry after a timeout is lowered, when each deletion takes two writes.
inline constexpr CpuShare kMassExpiry{100, 40};
inline constexpr CpuShare kResizing{20, 5};
/// Replaces kResizing while tables grow into new memory that others could give up. A card never
/// returns that memory.
inline constexpr CpuShare kReclaiming{100, 40};
/// Replaces both near the memory limit. It outpaces the inserts that make tables grow.
inline constexpr CpuShare kUrgentReclaiming{300, 75};
inline constexpr CpuShare kScan{5, 20, 100};
/// Records are lost if the exporter's reads fall behind.
inline constexpr CpuShare kFlowLog{50, 40, 100};
inline constexpr CpuShare kInterimRecords{5, 10};
/// Purges may keep it running all the time. kLateAddressScan replaces it while a request is behind
/// its schedule.
inline constexpr CpuShare kAddressScan{3, 3, 100};
inline constexpr CpuShare kLateAddressScan{20, 20, 100};
/// A policy sweep for which a load waits, and one for which nothing does.
inline constexpr CpuShare kPolicyLoad{5, 5, 33};
inline constexpr CpuShare kRevalidation{5, 2};
/// Replaces kPolicyLoad for a small staged policy, whose classifier evicts nothing from the cache.
inline constexpr CpuShare kFastPrevalidation{5, 15, 33};
/// Subscribers can exceed a `ct count` while they wait for these: the count of their connections,
/// and the reading of a partition that the card has taken over.
inline constexpr CpuShare kLimitCount{50, 30};
inline constexpr CpuShare kLimitTakeover{50, 30, 100};
/// The rebuild of the index of those connections, which must keep up with the new ones.
inline constexpr CpuShare kLimitIndex{30, 20};

}  // namespace cpu_shares

struct TaskDemand {
  /// When the next step may run.
  TimePoint due_time = TimePoint::max();
  const CpuShare* share = nullptr;
  /// When an idle card must wake up for it.
  TimePoint wake_up_time = due_time;
  /// If it is not 0, the task's whole job has this many entries. On a card with packets, the task
  /// then gets no more time than it needs to finish them in about a second.
  std::uint64_t paced_entry_count = 0;
};

/// Reading this many values, without their keys, costs as much as sending one entry.
inline constexpr std::uint32_t kValueReadsPerEntry = 8;

struct StepWork {
  std::uint32_t visited_entry_count = 0;
  /// The entries that other cards will send because of this step. It is charged for storing them.
  std::uint32_t requested_entry_count = 0;
};

/// Work that a BackgroundScheduler runs in short steps between the packets.
class BackgroundTask {
 public:
  /// Called in every duty cycle.
  virtual TaskDemand get_demand(TimePoint now) const = 0;
  /// Visits about `entry_limit` entries. A step without progress must end the demand for `now`.
  virtual StepWork run_step(std::uint32_t entry_limit, TimePoint now) = 0;

 protected:
  ~BackgroundTask() = default;

 private:
  friend class BackgroundScheduler;

  /// Token buckets of CPU time. A step needs a balance of at least 0, and may overdraw it.
  Duration limit_balance_{};
  Duration guaranteed_balance_{};
  TimePoint refill_time_{};
};

}  // namespace flowring
