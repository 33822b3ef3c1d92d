#pragma once

#include <map>
#include <span>
#include <tuple>
#include <vector>

#include "packet/fragment_request.h"
#include "packet/fragment_set.h"
#include "service/datapath/held_requests.h"

namespace flowring {

/// The owner's side of FragmentTracker: holds the requests of each shared datagram until its first
/// fragment's client has decided it. All its state is unanswered requests, which a failover sends
/// again, so it needs no replica. Free of I/O; not thread-safe.
class FragmentTable {
 public:
  /// Beyond this many fragments of incomplete datagrams, the oldest are refused. Orphans wait
  /// longest, so they cannot keep out a datagram whose fragments are on their way. Complete
  /// datagrams have an equal limit of their own.
  static constexpr std::size_t kMaxFragmentCount = 16384;

  struct Key {
    PartitionId partition;
    FlowId id;

    bool operator<(const Key& other) const {
      return std::tie(partition, id.words) < std::tie(other.partition, other.id.words);
    }
  };

  struct Reply {
    RequestOrigin origin;
    Verdict verdict;
  };

  enum class Attempt : std::uint8_t {
    kFirst,
    /// No datagram with its key has been decided since its first attempt.
    kResent,
    /// An earlier attempt may have completed a datagram that was then decided.
    kResentAfterResult,
  };

  class Listener {
   public:
    virtual void send_fragment_reply(const Key& key, const RequestOrigin& origin,
                                     Verdict reply) = 0;
    /// Logs a result for `key` that belongs to no request. Later replies wait until it is
    /// replicated. It is called only from add_request(), with that request's `key`.
    virtual void log_datagram_completion(const Key& key, TimePoint now) = 0;
    /// Logs the results of one datagram (rule 18), and sends them once all are replicated. It is
    /// called only from add_request(), with that request's `key`.
    virtual void commit_fragment_results(const Key& key, std::span<const Reply> replies,
                                         TimePoint now) = 0;
    /// See Policy::distinguishes_paths().
    virtual bool distinguishes_paths(bool is_ipv6, DevicePathId left, DevicePathId right) const = 0;

   protected:
    ~Listener() = default;
  };

  /// A failure can delay a fragment for as long as any packet, so an incomplete datagram waits for
  /// nearly `max_hold`. The rest lets its verdicts reach the interface cards before their timeouts.
  static Duration get_orphan_timeout(const Settings& settings) {
    return settings.max_hold - settings.max_hold / 8;
  }

  /// Both must outlive the object.
  FragmentTable(const Settings& settings, Listener& listener)
      : settings_(settings), listener_(listener) {}

  /// Takes a request that has no logged result. The listener gets exactly one reply to it.
  void add_request(const Key& key, const FragmentRequest& request, const RequestOrigin& origin,
                   Attempt attempt, TimePoint now);

  /// Redirects the datagrams of the partitions in `range` that have a request from before the
  /// partition's term (rule 12).
  void redirect_datagrams(PartitionRange range, const ClusterState& state);

  /// Ends a bounded number of expired datagrams, and all that are long overdue. Returns the latest
  /// time for the next call.
  TimePoint process_timeouts(TimePoint now);

  std::size_t get_fragment_count() const {
    return incomplete_.fragment_count + complete_.fragment_count;
  }
  std::uint64_t get_orphan_count() const { return orphan_count_; }
  std::uint64_t get_evicted_count() const { return evicted_count_; }

 private:
  struct Fragment {
    FragmentRequest request;
    RequestOrigin origin;
    Attempt attempt;
    /// Its client may have `timeout` from then on, and take the identifier for free.
    TimePoint deadline;
    /// It is no part of the datagram, and is dropped when that ends.
    bool is_ignored = false;
    /// A first fragment whose client is deciding the datagram.
    bool is_answered = false;
  };

  struct Datagram;
  /// One key has an incomplete datagram for each class of device paths, and any number of complete
  /// ones.
  using Datagrams = std::multimap<Key, Datagram>;
  using Position = Datagrams::iterator;

  /// The datagrams of one state.
  struct Queue {
    /// By the start of their timeout. For an incomplete datagram, that is the earliest arrival of
    /// one of its requests at an interface card, so a move does not restart it.
    using Positions = std::multimap<TimePoint, Position>;

    Positions positions;
    std::size_t fragment_count = 0;
  };

  struct Datagram {
    FragmentSet set;
    std::vector<Fragment> fragments{};
    /// The earliest of its fragments. No further one joins it afterwards.
    TimePoint deadline = TimePoint::max();
    Queue::Positions::iterator queue_position{};
    bool is_complete = false;
  };

  Queue& get_queue(const Datagram& datagram) {
    return datagram.is_complete ? complete_ : incomplete_;
  }
  /// Moves `datagram` to `start_time` in `queue`.
  void requeue_datagram(Datagram& datagram, Queue& queue, TimePoint start_time);
  /// Returns false if no datagram has an earlier request of this fragment.
  bool replace_request(const Key& key, const Fragment& fragment, TimePoint now);
  void insert_fragment(const Key& key, Fragment fragment, TimePoint now);
  Position find_or_add_datagram(const Key& key, const Fragment& fragment, TimePoint now);
  void withdraw_part(const Key& key, std::uint64_t part_id, TimePoint now);
  /// Asks for the verdict of a complete datagram, or distributes it.
  void advance_datagram(Position position, TimePoint now);
  /// Erases the datagram, and returns its unanswered fragments.
  std::vector<Fragment> take_fragments(Position position);
  /// Erases the datagram, and gives `reply` to its unanswered fragments.
  void answer_fragments(Position position, Verdict reply);
  /// Ends a datagram without a decision. Returns the number of its fragments that got `verdict`.
  std::size_t abandon_datagram(Position position, Verdict verdict);

  const Settings& settings_;
  Listener& listener_;
  Datagrams datagrams_;
  Queue incomplete_;
  Queue complete_;
  std::uint64_t orphan_count_ = 0;
  std::uint64_t evicted_count_ = 0;
};

}  // namespace flowring
