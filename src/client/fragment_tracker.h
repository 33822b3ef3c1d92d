#pragma once

#include <compare>
#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include <boost/unordered/unordered_flat_map.hpp>

#include "base/clock.h"
#include "base/fifo.h"
#include "client/fragment_set.h"
#include "packet/fragment_change.h"
#include "packet/packet_steps.h"

namespace flowring {

/// Gives all fragments of a datagram the verdict of the first. Free of I/O; not thread-safe.
///
/// Fragments are grouped into datagrams in submission order, as in reassembly: once a datagram is
/// complete, its identifier starts another. One that is complete within kHoldTime needs only the
/// verdict of its first fragment.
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
/// See journal/fragments.md.
class FragmentTracker {
 public:
  /// How long the fragments of an incomplete datagram wait for the others to reach this client.
  static constexpr Duration kHoldTime = std::chrono::milliseconds(2);
  /// The limit on fragments that are remembered after their results.
  static constexpr std::size_t kMaxRememberedCount = std::size_t{1} << 16U;

  class Listener {
   public:
    /// The listener passes the verdict to handle_verdict(), but not from within this call.
    virtual void submit_fragment_request(std::size_t ingress_index, const AnyPacketSteps& steps,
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
  void add_fragment(std::size_t ingress_index, const PacketSteps<Address>& steps,
                    std::uint64_t packet_id);
  void handle_verdict(std::uint64_t request_id, Verdict verdict);

  /// Returns the latest time for the next call.
  TimePoint process_timeouts(TimePoint now, Duration max_hold);

  /// Returns the number of fragments without a result. Each has at most one outstanding request.
  std::size_t get_pending_count() const { return pending_count_; }
  std::size_t get_datagram_count() const { return datagrams_.size(); }

 private:
  struct DatagramKey {
    std::uint32_t datagram_id;
    std::uint16_t zone;
    bool is_ipv6;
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

  struct HeldFragment {
    FragmentExtent extent;
    std::uint64_t packet_id;
    std::size_t ingress_index;
  };

  struct Run {
    /// A run performs some of these, in this order.
    enum class Step : std::uint8_t { kStart, kProbe, kRead, kDelete, kWrite };

    FragmentExtent extent;
    std::size_t ingress_index;
    std::vector<std::uint64_t> packet_ids;
    Verdict verdict;
    bool has_verdict;
    Step step = Step::kStart;
    std::uint32_t probe_offset = 0;
  };
  /// By the offset at which they begin.
  using Runs = std::multimap<std::uint32_t, Run>;

  struct Datagram {
    bool is_idle() const { return held_fragments.empty() && runs.empty(); }

    FragmentSet fragments;
    /// The fragments that are not yet in a run.
    std::vector<HeldFragment> held_fragments;
    Runs runs;
    /// The descriptors of the first fragment, which tell its duplicate from another datagram's.
    std::vector<std::byte> first_descriptors;
    Verdict first_verdict{};
    std::size_t undecided_first_count = 0;
    /// The offset of the record to which this client alone has passed `first_verdict`, or 0. A
    /// datagram inherits both values if it may be a late duplicate of its predecessor.
    std::uint32_t record_offset = 0;
    bool is_shared = false;
    bool is_invalid = false;
    /// Further fragments with this key belong to another datagram.
    bool is_closed = false;
  };

  struct HoldTimer {
    DatagramId datagram_id;
    TimePoint start_time;
    TimePoint due_time;
  };

  struct SharedFragments {
    DatagramId datagram_id;
    TimePoint time;
    std::size_t count;
  };

  using DatagramIterator = std::map<DatagramId, Datagram>::iterator;

  struct Requester {
    DatagramIterator datagram;
    /// Empty for the steps of a first fragment.
    std::optional<Runs::iterator> run;
  };

  DatagramIterator select_datagram(const DatagramKey& key, const FragmentExtent& extent,
                                   std::span<const std::byte> descriptors);
  /// Answers the held fragments if they need no fragment record, and erases a finished datagram.
  void update_datagram(DatagramIterator iterator);
  void process_hold_timer(const HoldTimer& timer, TimePoint now, Duration max_hold);
  void start_runs(DatagramIterator iterator);
  /// Submits the next request of the run, or answers its fragments.
  void advance_run(DatagramIterator iterator, Runs::iterator run_iterator);
  static AnyPacketSteps make_record_request(const DatagramKey& key, std::uint32_t offset,
                                            PacketKind kind, FragmentChange change);

  Listener& listener_;
  std::uint32_t last_nonce_;
  std::map<DatagramId, Datagram> datagrams_;
  /// By request id.
  boost::unordered_flat_map<std::uint64_t, Requester> requesters_;
  /// The datagrams whose hold timer starts at the next process_timeouts().
  std::vector<DatagramId> unstarted_timers_;
  Fifo<HoldTimer> hold_timers_;
  Fifo<SharedFragments> shared_fragments_;
  /// The sum of the counts in `shared_fragments_`.
  std::size_t remembered_count_ = 0;
  std::size_t pending_count_ = 0;
  /// Numbers datagrams and requests.
  std::uint64_t next_serial_number_ = 0;
};

}  // namespace flowring
