#pragma once

#include <algorithm>
#include <compare>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include <boost/unordered/unordered_flat_map.hpp>

#include "base/clock.h"
#include "base/device_path.h"
#include "base/fifo.h"
#include "client/fragment_set.h"
#include "packet/fragment_change.h"
#include "packet/packet_steps.h"

namespace flowring {

/// Gives all fragments of a datagram the verdict of the first. Free of I/O; not thread-safe.
///
/// Fragments are grouped into datagrams in submission order, as in reassembly: once a datagram is
/// complete, its identifier starts another. One that is complete within kHoldTime needs only the
/// verdict of its first fragment. If its checksum is to be verified, that fragment is *deferred*
/// until the datagram is complete, kHoldTime ends, or its connection has another packet.
///
/// Otherwise the missing fragments may be at other clients, and the datagram is *shared*: its
/// verdict passes from each *run* of adjacent fragments to the next through a fragment record,
/// whose key includes the offset at which they meet.
///
///   1. The run that ends at the offset writes the record (kFragmentVerdict).
///   2. The run that begins there reads it, or waits for it on the owner (kLaterFragment).
///   3. That run deletes its verdict (kDeleteFragmentRecord), so the next datagram finds none.
///
/// Writes and deletions carry a nonce, so each takes effect once even if it is sent again.
/// A fragment that overlaps another client's therefore finds no record, and is an orphan.
/// So is one from a device that the policy distinguishes from the writer's. A run that follows a
/// pending run of this client takes that run's verdict, in place of step 2. Firewalls in series
/// share their records, and each gets its own verdict back: see FragmentHistory::keeps_verdict().
/// See journal/fragments.md.
class FragmentTracker {
 public:
  /// How long the fragments of an incomplete datagram wait for the others to reach this client.
  static constexpr Duration kHoldTime = std::chrono::milliseconds(2);
  /// The limit on fragments that are remembered after their results.
  static constexpr std::size_t kMaxRememberedCount = std::size_t{1} << 16U;
  /// Beyond this many fragments of datagrams that wait for a record, the oldest waits end. Orphans
  /// thus leave most of the client's batches to other packets, and displace no early fragment.
  static constexpr std::size_t kMaxWaitingCount = std::size_t{1} << 15U;
  /// Beyond this many pending fragments, no further one waits for an older datagram.
  static constexpr std::size_t kMaxReusingCount = 2 * kMaxWaitingCount;
  /// A run that still waits for its record after this time may begin with duplicates, so each of
  /// its fragments then reads its own record. A record within a run is otherwise an older one.
  static constexpr Duration kSplitDelay = std::chrono::milliseconds(20);
  /// How long a datagram waits for an older one with its identifier that lacks a fragment. It is
  /// below the fragment timeout, since the older one may be waiting for a record of this one.
  static constexpr Duration kMaxReuseDelay = std::chrono::milliseconds(250);
  static constexpr Duration kDeletionRetryInterval = std::chrono::milliseconds(50);

  /// Where a fragment arrived.
  struct Origin {
    std::size_t ingress_index = 0;
    std::uint16_t device_path_index = 0;
    /// Of that path's input device.
    std::uint32_t input_group = kNoDeviceGroup;
  };

  class Listener {
   public:
    /// The listener passes the verdict to handle_verdict(), but not from within this call.
    virtual void submit_fragment_request(const Origin& origin, const AnyPacketSteps& steps,
                                         std::uint64_t request_id) = 0;
    virtual void add_fragment_result(std::uint64_t packet_id, Verdict verdict) = 0;

   protected:
    ~Listener() = default;
  };

  /// `nonce_seed` must be random, so that the nonces of different clients differ.
  FragmentTracker(Listener& listener, std::uint64_t nonce_seed)
      : listener_(listener), last_nonce_(nonce_seed % FragmentChange::kMaxNonce) {}

  /// Requires `steps.is_fragment()`.
  template <typename Address>
  void add_fragment(const Origin& origin, const PacketSteps<Address>& steps,
                    std::uint64_t packet_id);
  /// Call before any other packet is submitted, with its first step. Keeps its connection's order.
  template <typename Address>
  void submit_deferred_fragments(std::span<const Descriptor<Address>> descriptors) {
    for (std::size_t index = 0; !deferred_datagrams_.empty() && index < descriptors.size();
         ++index) {
      submit_deferred_fragment(hash_connection(descriptors[index]));
    }
  }
  /// See Client::get_preceding_fragment_id().
  std::optional<std::uint64_t> get_preceding_packet_id() const { return preceding_packet_id_; }
  void handle_verdict(std::uint64_t request_id, Verdict verdict);

  /// Returns the latest time for the next call.
  TimePoint process_timeouts(TimePoint now, Duration max_hold);

  /// Returns the number of unfinished fragments and cancellations. Each has at most one outstanding
  /// request.
  std::size_t get_pending_count() const { return pending_count_ + cancellation_count_; }
  std::size_t get_datagram_count() const { return datagrams_.size(); }

 private:
  struct DatagramKey {
    std::uint32_t datagram_id;
    std::uint16_t zone;
    bool is_ipv6;
    std::uint16_t device_path_index;
    std::uint32_t input_group;
    /// An IPv4 address is padded with zeros.
    Ipv6Address source_address;
    Ipv6Address destination_address;

    auto operator<=>(const DatagramKey&) const = default;  // NOLINT(modernize-use-nullptr)
  };

  /// Sorts the datagrams of one key by age.
  struct DatagramId {
    DatagramKey key;
    std::uint64_t serial_number;

    auto operator<=>(const DatagramId&) const = default;  // NOLINT(modernize-use-nullptr)
  };

  /// Empty if the fragment has its result, and remains only for its fragment record.
  using PendingPacketId = std::optional<std::uint64_t>;

  struct HeldFragment {
    FragmentExtent extent;
    PendingPacketId packet_id;
    std::size_t ingress_index;
  };

  struct Run {
    /// A run performs some of these, in this order. kFollow awaits the preceding run's verdict.
    /// kPeek is a non-blocking read, for the case that the preceding run is a duplicate.
    enum class Step : std::uint8_t { kStart, kProbe, kPeek, kFollow, kRead, kDelete, kWrite };

    bool is_awaiting_record() const { return step == Step::kRead && !has_verdict; }

    FragmentExtent extent;
    std::size_t ingress_index;
    std::vector<HeldFragment> fragments{};
    Verdict verdict{};
    bool has_verdict = false;
    Step step = Step::kStart;
    std::uint32_t probe_offset = 0;
    /// The preceding run may have been a duplicate, so this one reads its own record, without a
    /// second wait.
    bool follows_orphan = false;
    /// Of its first kRead.
    TimePoint read_time = TimePoint::max();
    /// Set by the first deletion that fails.
    TimePoint deletion_deadline = TimePoint::max();
  };
  /// By the offset at which they begin.
  using Runs = std::multimap<std::uint32_t, Run>;

  struct DeferredFragment {
    Origin origin;
    AnyPacketSteps steps;
    std::size_t connection_hash;
  };

  /// A write of a fragment record. No write has offset 0.
  struct RecordWrite {
    std::uint32_t offset = 0;
    std::uint32_t nonce = 0;
  };

  struct Datagram {
    static constexpr Verdict kNoFirstVerdict = make_verdict(Action::kRefused, Reason::kUnavailable);

    bool is_idle() const { return held_fragments.empty() && runs.empty(); }

    FragmentSet fragments;
    /// The fragments that are not yet in a run.
    std::vector<HeldFragment> held_fragments;
    Runs runs;
    /// The descriptors of the first fragment, which tell its duplicate from another datagram's.
    std::vector<std::byte> first_descriptors;
    Verdict first_verdict = kNoFirstVerdict;
    /// The offset of the record to which this client alone has passed `first_verdict`, or 0. A
    /// datagram inherits these three values if it may be a late duplicate of its predecessor.
    std::uint32_t record_offset = 0;
    /// The latest write at `record_offset`.
    RecordWrite last_write;
    /// The predecessor's `last_write`, if this datagram began with a fragment that would have
    /// completed the predecessor with a bad checksum.
    RecordWrite ignored_write;
    /// The last write before the latest first fragment, also a predecessor's. It may be unread.
    std::optional<RecordWrite> superseded_write;
    /// The first fragment, until it is submitted. It counts as undecided.
    std::unique_ptr<DeferredFragment> deferred_fragment;
    /// The time of the last poll before its first fragment.
    TimePoint first_fragment_time;
    /// After this time, no duplicate of a later fragment gets `first_verdict`.
    TimePoint verdict_expiry_time;
    /// The end of the held fragments that arrived in order from a held first fragment, or 0.
    std::uint32_t held_prefix_end = 0;
    /// The first of those.
    PendingPacketId held_prefix_packet_id;
    /// Set from the end of the hold time until the held fragments start their runs.
    std::optional<TimePoint> hold_end_time;
    /// The held fragments that were examined during the wait for an older datagram.
    std::size_t visited_count = 0;
    /// Its unfinished fragments, and its entries in `blocking_reads_`.
    std::size_t pending_count = 0;
    std::size_t blocking_read_count = 0;
    bool has_split_timer = false;
    bool is_first_undecided = false;
    bool is_shared = false;
    bool has_finished_run = false;
    /// A run has had no verdict from this client, so the fragments may be of several datagrams.
    bool has_read_record = false;
    /// The last fragment has got the verdict since the latest fragment arrived.
    bool has_passed_last = false;
    bool is_invalid = false;
    /// Further fragments with this key belong to another datagram.
    bool is_closed = false;
  };

  struct HoldTimer {
    DatagramId datagram_id;
    TimePoint due_time;
  };

  struct SharedFragments {
    DatagramId datagram_id;
    TimePoint time;
    std::size_t count;
  };

  using DatagramIterator = std::map<DatagramId, Datagram>::iterator;

  /// The run has no request meanwhile, so nothing else ends it.
  struct RetryTimer {
    DatagramIterator datagram;
    Runs::iterator run;
    TimePoint due_time;
  };

  struct Requester {
    DatagramIterator datagram;
    /// Empty for the steps of a first fragment.
    std::optional<Runs::iterator> run;
  };

  /// Equal for both directions. A collision only ends a deferral early.
  template <typename Address>
  static std::size_t hash_connection(const Descriptor<Address>& descriptor);
  void submit_deferred_fragment(std::size_t connection_hash);
  void submit_first_fragment(DatagramIterator iterator, const Origin& origin,
                             const AnyPacketSteps& steps);
  DatagramIterator select_datagram(const DatagramKey& key, const FragmentHeader& header,
                                   std::span<const std::byte> descriptors);
  /// Returns false if `fragment` neither repeats nor continues a run.
  bool add_to_run(DatagramIterator iterator, const HeldFragment& fragment, bool is_repeated);
  /// Answers or starts the held fragments that need not wait, and erases a finished datagram.
  void update_datagram(DatagramIterator iterator);
  void update_held_fragments(DatagramIterator iterator);
  bool awaits_older_datagram(DatagramIterator iterator, Duration delay) const;
  void add_result(PendingPacketId& packet_id, Verdict verdict);
  /// Adds to the counts of `datagram`, and to the totals.
  void update_counts(Datagram& datagram, std::ptrdiff_t pending_change, int read_change = 0);
  void cancel_oldest_reads();
  /// Requires that the datagram's last fragment has its verdict.
  void delete_obsolete_verdicts(DatagramIterator iterator, std::size_t ingress_index);
  /// Submits a request whose verdict has no effect.
  void submit_cancellation(const DatagramKey& key, std::size_t ingress_index, std::uint32_t offset,
                           PacketKind kind, std::uint32_t sequence);
  void start_split_timer(DatagramIterator iterator);
  void split_waiting_runs(DatagramIterator iterator);
  Duration get_reuse_delay() const { return std::min(max_hold_ / 4, kMaxReuseDelay); }
  /// Updates a datagram whose hold time has ended, and starts a reuse timer if it still waits.
  void check_waiting_datagram(const DatagramId& id);
  void remember_fragments(const DatagramId& id, std::size_t count);
  void start_runs(DatagramIterator iterator);
  /// Returns nullptr if no run ends at `offset`.
  static Run* find_preceding_run(Datagram& datagram, std::uint32_t offset);
  void submit_step(DatagramIterator iterator, Runs::iterator run_iterator, Run::Step step,
                   PacketKind kind, std::uint32_t offset);
  /// Submits the next request of the run, or answers its fragments.
  void advance_run(DatagramIterator iterator, Runs::iterator run_iterator);
  void finish_run(DatagramIterator iterator, Runs::iterator run_iterator);
  /// Returns false if the run's deletion must be repeated.
  bool apply_step_verdict(DatagramIterator iterator, Run& run, Verdict verdict) const;
  bool awaits_newer_datagram(DatagramIterator iterator, const Run& run) const;
  static AnyPacketSteps make_record_request(const DatagramKey& key, std::uint32_t offset,
                                            PacketKind kind, std::uint32_t sequence);

  Listener& listener_;
  std::uint32_t last_nonce_;
  std::map<DatagramId, Datagram> datagrams_;
  /// By the `connection_hash` of their deferred fragments.
  boost::unordered_flat_map<std::size_t, DatagramIterator> deferred_datagrams_;
  /// By request id.
  boost::unordered_flat_map<std::uint64_t, Requester> requesters_;
  /// The ids of the reads that may wait on their service card, and have not been cancelled.
  std::set<std::uint64_t> blocking_reads_;
  /// The datagrams whose hold timer starts at the next process_timeouts().
  std::vector<DatagramId> unstarted_timers_;
  Fifo<HoldTimer> hold_timers_;
  Fifo<HoldTimer> reuse_timers_;
  Fifo<HoldTimer> split_timers_;
  Fifo<RetryTimer> retry_timers_;
  Fifo<SharedFragments> shared_fragments_;
  /// The sum of the counts in `shared_fragments_`.
  std::size_t remembered_count_ = 0;
  std::size_t pending_count_ = 0;
  /// The pending fragments of the datagrams that have a blocking read.
  std::size_t waiting_count_ = 0;
  std::size_t cancellation_count_ = 0;
  std::optional<std::uint64_t> preceding_packet_id_;
  /// The arguments of the last process_timeouts().
  TimePoint now_;
  Duration max_hold_{};
  /// Numbers datagrams and requests.
  std::uint64_t next_serial_number_ = 0;
};

}  // namespace flowring
