#pragma once

#include <cstdint>
#include <span>
#include <utility>
#include <vector>

#include "service/datapath/connection_sampler.h"
#include "service/datapath/fenced_cards.h"
#include "service/datapath/request_executor.h"
#include "service/datapath/short_path.h"
#include "table/lookup_batch.h"
#include "wire/request_runs.h"

namespace flowring {

/// The packet path of a service card: looks up the requests of a duty cycle together, answers
/// those of steady records itself, and passes the others to the ShortPath or the
/// RequestExecutor, in groups. See journal/decisions/write-path.md.
class BatchProcessor {
 public:
  BatchProcessor(const Settings& settings, PartitionStore& store, PeerTable& peers,
                 ShortPath& short_path, RequestExecutor& executor, ReplyWriter& replies,
                 ActivePolicy& policy, BacklogMonitor& backlog, ConnectionSampler& sampler,
                 AdmissionControl& admission, FencedCards& fenced_cards)
      : settings_(settings),
        store_(store),
        peers_(peers),
        short_path_(short_path),
        executor_(executor),
        replies_(replies),
        policy_(policy),
        backlog_(backlog),
        sampler_(sampler),
        admission_(admission),
        fenced_cards_(fenced_cards) {}

  /// Adds a kRequests message, which must stay valid until process_batches(). Returns false if it
  /// is malformed.
  bool add_batch(const InboundMessage& message, TimePoint now);

  /// Answers the added batches. `latest_term` is at least the term of every owned partition.
  void process_batches(RingVersion latest_term, TimePoint now);

 private:
  /// The lookups whose cache misses overlap in a stage after the steady one.
  static constexpr std::size_t kGroupSize = 32;

  struct Batch {
    NodeId interface_card;
    const RequestsHeader* header;
    RequestColumns requests;
    /// The range of its requests in `verdicts_`.
    std::uint32_t first_index;
    std::uint32_t end_index;
    /// That of its first request, if it is counted and names no devices.
    RequestOrigin origin;
    RequestRuns runs;
    /// By request, without alignment, or nullptr.
    const std::byte* extensions;

    std::uint32_t get_request_count() const { return end_index - first_index; }
    /// Returns the origin of `lookup`, as that of a counted packet.
    RequestOrigin get_origin(const Lookup& lookup) const;
  };

  /// A part of a group, in order.
  struct LookupList {
    std::span<const Lookup* const> get_lookups() const { return {lookups.data(), count}; }

    std::array<const Lookup*, kGroupSize> lookups;
    std::size_t count;
  };

  /// The misses of one family in a group of lookups.
  template <typename Address>
  struct MissList : LookupList {
    struct alignas(16) Miss {
      Request<Address> request;
      Decision decision;
      /// Otherwise `request` and `decision` are invalid.
      bool takes_short_path;
    };

    std::array<Miss, kGroupSize> misses;
    std::array<PacketStatements, kGroupSize> statements;
  };

  // The stages, in order.
  void add_lookups(const Batch& batch, RingVersion latest_term);
  void record_sides(const Batch& batch);
  void run_lookups(const Batch& first_batch, TimePoint now);
  void answer_steady_lookups(TimePoint now);
  bool promote_record(const Lookup& lookup, TimePoint now);
  void revalidate_lookups();
  void refuse_flood_lookups(TimePoint now);
  void prefetch_group(std::span<const Lookup> lookups);
  template <bool kHasStatements, typename Address>
  [[gnu::flatten]] void execute_misses(MissList<Address>& list, const Batch* batch, TimePoint now);
  void execute_hits(const Batch* batch, TimePoint now);

  template <typename Function>
  void execute_list(const LookupList& list, const Batch* batch, TimePoint now,
                    const Function& try_short_path);
  template <typename Address>
  Verdict execute_request(const Lookup& lookup, const Batch& batch, TimePoint now);
  Lookup repeat_lookup(Lookup lookup) const;
  template <typename Visitor>
  void visit_groups(const Visitor& visit) const;
  static const Batch* find_batch(const Batch* batch, const Lookup& lookup);
  std::span<Verdict> get_verdicts(const Batch& batch) {
    return std::span(verdicts_).subspan(batch.first_index, batch.get_request_count());
  }

  const Settings& settings_;
  PartitionStore& store_;
  PeerTable& peers_;
  ShortPath& short_path_;
  RequestExecutor& executor_;
  ReplyWriter& replies_;
  ActivePolicy& policy_;
  BacklogMonitor& backlog_;
  ConnectionSampler& sampler_;
  AdmissionControl& admission_;
  FencedCards& fenced_cards_;

  Fifo<Batch> batches_;
  std::uint32_t request_count_ = 0;
  LookupBatch lookups_;
  /// A request of this cycle may be older than the term of its partition (rule 12).
  bool has_old_batch_ = false;
  /// PartitionStore::get_view_version() of the lookups. Since then, only requests have run, which
  /// erase no entry.
  std::uint64_t view_version_ = 0;
  LookupList hits_;
  MissList<Ipv4Address> ipv4_misses_;
  MissList<Ipv6Address> ipv6_misses_;
  std::vector<Verdict> verdicts_;
  /// Only under a policy with sides: ActivePolicy::get_side() of each request, by its index in
  /// `lookups_` and by its tag.
  std::array<std::uint8_t, kMaxLookupCount> lookup_sides_{};
  std::vector<std::uint8_t> tag_sides_;
};

}  // namespace flowring
