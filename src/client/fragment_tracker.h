#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <span>
#include <vector>

#include "base/clock.h"
#include "base/device_path.h"
#include "base/fifo.h"
#include "packet/fragment_assembler.h"
#include "packet/fragment_request.h"

namespace flowring {

/// With the input group, a datagram that crosses the firewall twice counts as two.
DatagramDigest compute_datagram_digest(const DatagramKey& key, std::uint32_t input_group);

/// Holds the fragments of a datagram until it is complete, and gives them one verdict. Free of I/O;
/// not thread-safe.
///
/// A datagram that completes in this client's input is decided like an unfragmented packet, at the
/// position of the fragment that completes it. One that is incomplete after kHoldTime may have
/// fragments at other clients, so its headers are *shared* with the datagram's owner:
///
///   1. Each fragment is a kAdd request, which the owner holds.
///   2. Once the owner has all of them, it answers the first fragment's request.
///   3. That fragment's client decides the datagram, and sends the verdict as kPublish.
///   4. The owner answers all requests with the verdict.
///
/// If a shared datagram then completes here, the client decides it as usual and withdraws its
/// requests. See journal/decisions/fragment-reassembly.md.
class FragmentTracker {
 public:
  /// It only saves requests: no verdict of a datagram at one client depends on it.
  static constexpr Duration kHoldTime = std::chrono::milliseconds(2);
  /// Beyond this many fragments of incomplete datagrams, the oldest are refused. Orphans thus leave
  /// most of the client's batches to other packets, and displace no recent fragment.
  static constexpr std::size_t kMaxWaitingCount = std::size_t{1} << 15U;
  /// A re-sent request can reach the owner after its withdrawal, which is therefore repeated.
  static constexpr Duration kWithdrawalInterval = std::chrono::milliseconds(5);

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

  /// `first_part_id` must be random, so that the FragmentRequest::part_id of clients differ.
  FragmentTracker(Listener& listener, std::uint64_t first_part_id)
      : listener_(listener), first_part_id_(first_part_id) {}

  void add_fragment(const Origin& origin, const AnyPacketSteps& fragment, std::uint64_t packet_id,
                    TimePoint now);
  /// See Client::get_completed_fragment_ids().
  std::span<const std::uint64_t> get_completed_packet_ids() const { return completed_packet_ids_; }
  void handle_verdict(std::uint64_t request_id, Verdict verdict, TimePoint now);

  /// Returns the latest time for the next call.
  TimePoint process_timeouts(TimePoint now);

  /// Returns the number of fragments without a result.
  std::size_t get_pending_count() const { return pending_count_; }

 private:
  /// Only the owner knows whether the policy distinguishes two device paths.
  using LocalKey = std::pair<DatagramKey, std::uint16_t>;

  /// The low bits of a request id: the offset of a kAdd request, or one of the others.
  enum RequestTag : std::uint32_t { kDecisionTag = 1U << 16U, kPublishTag, kWithdrawTag, kNoTag };
  static constexpr unsigned kTagBitCount = 17;

  struct Fragment {
    std::uint32_t offset;
    std::uint64_t packet_id;
  };

  struct Datagram {
    enum class State : std::uint8_t {
      /// It takes further fragments.
      kOpen,
      /// It has ended in this client, and all its fragments get `verdict`.
      kEndedLocally,
      /// Each fragment gets the reply of the owner.
      kLeftToOwner,
    };

    Datagram(const DatagramKey& key, const Origin& origin)
        : key(key), origin(origin), assembler(key) {}

    LocalKey get_local_key() const { return {key, origin.device_path_index}; }

    DatagramKey key;
    /// Of its earliest fragment, for all requests to the owner.
    Origin origin;
    /// The ingress of its first fragment, which orders the datagram in its connection.
    std::size_t first_ingress_index = 0;
    FragmentAssembler assembler;
    /// In submission order, with repeated ones. By offset in the state kLeftToOwner.
    boost::container::small_vector<Fragment, 3> fragments;
    /// Set when it is shared.
    std::optional<DatagramDigest> digest;
    State state = State::kOpen;
    Verdict verdict{};
    /// The kAdd requests without a reply.
    std::uint32_t shared_count = 0;
    /// It awaits the reply of kDecisionTag or kPublishTag.
    bool is_being_decided = false;
    bool is_withdrawn = false;
  };

  /// By serial number, and so by age.
  using Datagrams = std::map<std::uint64_t, Datagram>;
  using Entry = Datagrams::value_type;

  struct Timer {
    std::uint64_t serial_number;
    TimePoint due_time;
  };

  void share_datagram(Entry& entry, TimePoint now);
  void submit_request(Entry& entry, std::uint32_t tag, FragmentRequest request);
  void share_fragment(Entry& entry, const FragmentHeader& header);
  void publish_verdict(Entry& entry, FragmentRequest::Type type, Verdict verdict);
  void submit_decision(Entry& entry, const AnyPacketSteps& steps);
  /// Leaves the state kOpen.
  void close_datagram(Datagram& datagram, Datagram::State state);
  void end_locally(Entry& entry, Verdict verdict);
  void start_withdrawal(Entry& entry);
  void evict_oldest_datagram();
  void handle_owner_reply(Entry& entry, std::uint32_t offset, Verdict reply);
  void add_results(std::span<const Fragment> fragments, Verdict verdict);
  /// Answers the fragments at `offset` of a datagram in the state kLeftToOwner.
  void add_results(const Datagram& datagram, std::uint32_t offset, Verdict verdict);
  /// Erases a closed datagram that awaits no reply.
  void erase_if_finished(Entry& entry);
  /// Calls `handle_timer(entry)` for the due timers of the datagrams that still exist. Returns the
  /// due time of the first one that remains.
  template <typename Callback>
  TimePoint run_timers(Fifo<Timer>& timers, TimePoint now, const Callback& handle_timer);

  Listener& listener_;
  std::uint64_t first_part_id_;
  Datagrams datagrams_;
  std::map<LocalKey, Entry*> open_datagrams_;
  /// Of the withdrawn datagrams that the owner may still hold. The next datagram with such a key
  /// is not shared yet, because it would join them.
  std::multiset<DatagramKey> withdrawn_keys_;
  Fifo<Timer> hold_timers_;
  Fifo<Timer> withdrawal_timers_;
  std::vector<std::uint64_t> completed_packet_ids_;
  std::uint64_t next_serial_number_ = 0;
  /// No open datagram has a lower one.
  std::uint64_t min_open_serial_number_ = 0;
  std::size_t pending_count_ = 0;
  /// The fragments of the open datagrams.
  std::size_t waiting_count_ = 0;
};

}  // namespace flowring
