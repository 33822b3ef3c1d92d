#pragma once

#include <string_view>
#include <vector>

#include <boost/unordered/unordered_flat_map.hpp>

#include "base/clock.h"
#include "base/fifo.h"
#include "flowring/packet_result.h"
#include "frames/frame_builder.h"

namespace flowring::frames {

/// Turns what a firewall forwards into results for the generator's VerdictChecker. An allowed frame
/// must arrive once, unchanged, on the other device, and after the earlier frames of its flow. A
/// denied frame must never arrive. Performs no I/O. Not thread-safe.
class FrameChecker {
 public:
  /// An allowed frame that has not arrived after this long has the verdict `timeout`.
  static constexpr std::chrono::seconds kLossTimeout{5};

  /// Unless `has_policy`, denied frames must arrive like the others.
  explicit FrameChecker(bool has_policy = true) : has_policy_(has_policy) {}

  /// Returns the frame to send into `device_index`, which is valid until the next call.
  template <typename Address>
  ByteSpan add_frame(const Descriptor<Address>& descriptor, std::size_t device_index,
                     PacketResult expected_result);

  /// Takes a frame that left the firewall through `device_index`. Returns what is wrong with it, or
  /// an empty string. A wrong frame also adds a result that no packet expects.
  std::string_view check_frame(ByteSpan bytes, std::size_t device_index);

  /// Call at least once a second.
  void expire_frames(TimePoint now);

  /// The caller removes the results that it has used.
  Fifo<ResultGroup>& get_results() { return results_; }

 private:
  struct alignas(64) Slot {
    TestFrame frame;
    /// The index of this slot, and above it the low bits of its use count.
    std::uint32_t tag;
    PacketResult expected_result;
    std::uint64_t flow_hash;
    /// Among all frames of this checker.
    std::uint64_t sequence_number;
    std::uint32_t age_s;
    std::uint8_t device_index;
    bool is_pending;
  };

  struct Flow {
    std::uint64_t pending_count = 0;
    /// The greatest that has arrived.
    std::uint64_t sequence_number = 0;
  };

  std::string_view find_error(ByteSpan bytes, std::uint32_t tag, std::size_t device_index);
  /// Returns false if a later frame of the slot's flow was released before.
  bool release_slot(Slot& slot, Verdict verdict);
  void add_result(PacketResult result);

  bool has_policy_;
  std::vector<Slot> slots_;
  std::vector<std::uint32_t> free_tags_;
  /// The flows with pending frames, by hash.
  boost::unordered_flat_map<std::uint64_t, Flow> flows_;
  std::uint64_t sequence_number_ = 0;
  TestFrame denied_frame_{};
  TimePoint next_expiry_time_;
  Fifo<ResultGroup> results_;
};

}  // namespace flowring::frames
