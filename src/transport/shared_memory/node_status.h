#pragma once

#include <pthread.h>

#include <array>
#include <atomic>
#include <latch>
#include <thread>

#include "transport/file_descriptor.h"
#include "transport/link.h"

namespace flowring {

/// The limit for the shared memory links of one node.
inline constexpr std::uint32_t kMaxLinkCount = 16384;
inline constexpr std::uint32_t kLinksPerDoorbell = 64;

constexpr std::uint64_t get_doorbell_bit(std::uint32_t link_index) {
  return std::uint64_t{1} << link_index % kLinksPerDoorbell;
}

/// The memory that a node shares with all its peers on the host.
struct NodeStatus {
  /// Returns whether the node had a LivenessLock, which its destructor or the kernel has released.
  bool has_exited() const;

  /// Signals `wakeup_event`, the node's eventfd, if the node is sleeping and no other caller has
  /// done so. Returns whether it did. Async-signal-safe.
  bool wake_if_sleeping(const FileDescriptor& wakeup_event);

  /// Announces that `channel` of the node's link with `link_index` has published messages.
  void ring_doorbell(std::uint32_t link_index, Channel channel) {
    doorbells[link_index / kLinksPerDoorbell][to_index(channel)].fetch_or(
        get_doorbell_bit(link_index));
  }

  /// Returns and clears the bits of `doorbells[group_index]`. Only the node itself calls it.
  std::uint64_t take_doorbells(std::size_t group_index, Channel channel) {
    std::atomic<std::uint64_t>& doorbell = doorbells[group_index][to_index(channel)];
    return doorbell.load() == 0 ? 0 : doorbell.exchange(0);
  }

  alignas(128) pthread_mutex_t liveness_mutex;
  /// Constant once a peer has this memory.
  bool has_liveness_lock;
  /// Unique for each sleep; 0 if the node is awake or has been signalled.
  std::atomic<std::uint64_t> sleep_id;
  alignas(128) std::array<std::array<std::atomic<std::uint64_t>, kChannels.size()>,
                          kMaxLinkCount / kLinksPerDoorbell> doorbells;
};

/// Holds NodeStatus::liveness_mutex, a robust mutex, for its own lifetime.
///
/// The kernel releases a killed process's robust mutexes before it frees the process's memory, and
/// closes its sockets only afterwards. A robust mutex belongs to a thread, so a dedicated sleeping
/// thread holds it: the thread that created the transport may exit earlier.
class LivenessLock {
 public:
  explicit LivenessLock(NodeStatus& status);
  ~LivenessLock();

 private:
  std::latch lock_acquired_{1};
  std::latch release_requested_{1};
  std::thread thread_;
};

}  // namespace flowring
