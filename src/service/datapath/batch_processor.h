#pragma once

#include <cstdint>
#include <span>
#include <utility>
#include <vector>

#include "service/datapath/connection_sampler.h"
#include "service/datapath/fenced_cards.h"
#include "service/datapath/request_executor.h"
#include "table/lookup_batch.h"

namespace flowring {

/// The packet path of a service card: looks up all requests of a duty cycle in one pipeline,
/// answers those of steady records itself, and passes the others to the RequestExecutor.
class BatchProcessor {
 public:
  BatchProcessor(PartitionStore& store, PeerTable& peers, RequestExecutor& executor,
                 ReplyWriter& replies, ActivePolicy& policy, BacklogMonitor& backlog,
                 ConnectionSampler& sampler, const HeavyAddressCache& heavy_addresses,
                 FencedCards& fenced_cards)
      : store_(store),
        peers_(peers),
        executor_(executor),
        replies_(replies),
        policy_(policy),
        backlog_(backlog),
        sampler_(sampler),
        heavy_addresses_(heavy_addresses),
        fenced_cards_(fenced_cards) {}

  /// Adds a kRequests message, which must stay valid until process_batches(). Returns false if it
  /// is malformed.
  bool add_batch(const InboundMessage& message, TimePoint now);

  /// Answers the added batches. `latest_term` is at least the term of every owned partition.
  void process_batches(RingVersion latest_term, TimePoint now);

 private:
  struct Batch {
    NodeId interface_card;
    const RequestsHeader* header;
    RequestColumns requests;
    /// The index of its first request in `verdicts_`.
    std::uint32_t first_index;
    /// By request, or empty.
    std::span<const DevicePathId> device_path_ids = {};

    std::uint32_t get_request_count() const { return header->count; }
  };

  /// A request that the steady path has left to the executor.
  template <typename Address>
  struct KeyedLookup {
    Request<Address> request;
    Slot* slot;
    /// In `verdicts_`.
    std::uint32_t index;
    PeerIndex replica;
    /// Otherwise only the flags of the key are valid.
    bool has_key;
  };
  template <typename Address>
  using KeyedLookups = Fifo<KeyedLookup<Address>>;

  // The stages, in order.
  void add_lookups(const Batch& batch, RingVersion latest_term, TimePoint now);
  void answer_steady_lookups(TimePoint now);
  void revalidate_lookups(TimePoint now);
  void restore_keys();
  template <typename Address>
  void refuse_flood_lookups(KeyedLookups<Address>& lookups, Reason reason, TimePoint now);
  template <typename Address>
  void execute_lookups(KeyedLookups<Address>& keyed_lookups, WriteNumber lookup_write_number,
                       TimePoint now);

  void prefetch_keys(std::size_t first_index) const;
  template <typename Address>
  void restore_key(const Lookup& lookup, KeyedLookups<Address>& output);

  PartitionStore& store_;
  PeerTable& peers_;
  RequestExecutor& executor_;
  ReplyWriter& replies_;
  ActivePolicy& policy_;
  BacklogMonitor& backlog_;
  ConnectionSampler& sampler_;
  const HeavyAddressCache& heavy_addresses_;
  FencedCards& fenced_cards_;

  std::vector<Batch> batches_;
  std::uint32_t request_count_ = 0;
  LookupBatch lookups_;
  KeyedLookups<Ipv4Address> ipv4_lookups_;
  KeyedLookups<Ipv6Address> ipv6_lookups_;
  std::vector<Verdict> verdicts_;
};

}  // namespace flowring
