#pragma once

#include <cstdint>
#include <deque>
#include <list>
#include <map>
#include <optional>
#include <vector>

#include "base/clock.h"
#include "packet/fragment_assembler.h"

namespace flowring {

/// Groups the fragments of a capture in capture order, so that a datagram is submitted as one
/// packet however long the packets between its fragments take. Free of I/O; not thread-safe.
///
/// The fragments of a datagram that stays incomplete become *orphans*. The caller submits those as
/// they are, because another client may have the rest.
class DatagramCollector {
 public:
  /// How long a datagram waits while the next packet is not yet due or available.
  static constexpr Duration kMaxIdleTime = std::chrono::milliseconds(500);
  /// In capture time, as `net.ipv4.ipfrag_time`.
  static constexpr double kMaxAgeSeconds = 30;
  /// In packets. Their lines of output wait for the datagram.
  static constexpr std::uint64_t kMaxDistance = std::uint64_t{1} << 22U;
  static constexpr std::size_t kMaxFragmentCount = std::size_t{1} << 17U;

  /// A point in a replay.
  struct Position {
    std::uint64_t packet_index = 0;
    double timestamp_s = 0;
    /// The total time for which the replay has had no packet to read.
    Duration idle_time{};
  };

  struct Fragment {
    std::uint64_t packet_index;
    AnyPacketSteps steps;
  };

  /// The packets that one fragment has ended.
  struct Result {
    std::vector<std::uint64_t> packet_indexes;
    /// Their complete datagram. Without one, they are malformed.
    std::optional<AnyPacketSteps> steps;
  };

  /// `position` is that of `fragment`.
  Result add_fragment(const AnyPacketSteps& fragment, const Position& position);

  /// Makes orphans of the datagrams that have reached a limit.
  void expire_datagrams(const Position& position);
  /// Call at the end of the capture.
  void expire_all_datagrams();

  /// The caller removes the orphans that it has submitted.
  std::deque<Fragment>& get_orphans() { return orphans_; }
  bool is_empty() const { return datagrams_.empty() && orphans_.empty(); }

 private:
  struct Datagram {
    DatagramKey key;
    Position start_position;
    FragmentAssembler assembler{key};
    std::vector<Fragment> fragments{};
  };

  std::vector<Fragment> take_fragments(std::list<Datagram>::iterator datagram);
  void expire_oldest_datagram();

  /// Oldest first.
  std::list<Datagram> datagrams_;
  std::map<DatagramKey, std::list<Datagram>::iterator> datagrams_by_key_;
  std::size_t fragment_count_ = 0;
  std::deque<Fragment> orphans_;
};

}  // namespace flowring
