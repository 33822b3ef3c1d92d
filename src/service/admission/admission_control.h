#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>
#include <span>

#include "cluster/member.h"
#include "conntrack/tracker.h"
#include "service/admission/address_sketch.h"
#include "service/admission/backlog_monitor.h"
#include "service/admission/heavy_address_cache.h"
#include "service/admission/source_sample.h"
#include "service/admission/syn_challenger.h"

namespace flowring {

inline constexpr Verdict kAdmitted = make_verdict(Action::kAccept, Reason::kNew);

/// What a card holds when it decides on a new connection.
struct Occupancy {
  std::uint32_t owned_partition_count = 0;
  /// In the owned partitions.
  std::int64_t unconfirmed_count = 0;
  /// Owned and replica records together.
  std::uint64_t free_record_count = 0;
  /// The creations that the connection's replica, if it is answering, has yet to acknowledge.
  std::uint32_t replica_backlog = 0;
  std::int64_t owned_record_count = 0;
};

/// Decides which new connections an owner refuses when it is short of room or time: first those
/// whose source, service or destination has many connections that were never confirmed, and those
/// whose source holds much of a nearly full table. It evicts nothing, and uses neither the sketch
/// nor the sample while room and time are ample. Not thread-safe. See docs/overload.md.
class AdmissionControl {
 public:
  /// `settings` and `backlog` must outlive the object.
  AdmissionControl(const HashKey& hash_key, const Settings& settings, BacklogMonitor& backlog,
                   SourceSample::SourceReader read_random_source)
      : settings_(settings),
        backlog_(backlog),
        sketch_(hash_key),
        challenger_(hash_key, settings),
        source_sample_(std::move(read_random_source)) {}

  /// Derives the cluster's capacity, of which the quota is a share. Call it when members change.
  /// `record_limit` is that of this card.
  void update_capacity(std::span<const Member> members, std::uint32_t partition_count,
                       std::uint64_t record_limit, TimePoint now);

  /// Returns kAdmitted, and counts the connection, if `request` may create an unconfirmed record.
  /// Otherwise returns a refusal or a challenge. Requires that the policy accepts `request`.
  template <typename Address>
  Verdict admit_connection(const Request<Address>& request, const Occupancy& occupancy,
                           TimePoint now) {
    if (const std::optional<Verdict> verdict = check_cached_syn(request, now)) [[unlikely]] {
      return *verdict;
    }
    const Limit limit = compute_limit(occupancy, now);
    unchecked_count_ = 0;
    if (is_source_over_limit(request, occupancy, now)) [[unlikely]] {
      return make_verdict(Action::kRefused, Reason::kTableFull);
    }
    const int weight = get_sample_weight(request.id.get_hash());
    if (weight == 0 && limit.address_count > 0 && now >= full_check_end_time_ &&
        !is_nearly_full(occupancy)) [[likely]] {
      grant_unchecked_connections(occupancy, now);
      return check_network_share(request);
    }
    decay_counts(now);
    const bool is_exempt = request.is_resent() && has_room_for_resent_packets(occupancy);
    if (limit.address_count <= 0 && !is_exempt) {
      record_limit_refusal(limit.reason, now);
      return make_verdict(Action::kRefused, limit.reason);
    }
    if (const auto refusal = find_refusal(request, is_exempt ? Limit{} : limit, occupancy, now)) {
      const bool can_prove_source = refusal->scope != Scope::kSource && !request.is_resent() &&
                                    request.get_kind() == PacketKind::kTcpSyn;
      const Verdict verdict = can_prove_source
                                  ? check_proof(request, limit, refusal->reason, occupancy, now)
                                  : make_verdict(Action::kRefused, refusal->reason);
      if (verdict != kAdmitted) {
        return verdict;
      }
    }
    // Only admitted connections are counted. A refused one can never be confirmed, so counting it
    // would keep a popular address heavy forever after one refusal. The network's share comes
    // later, so that a flood becomes heavy at once and leaves that share to the others.
    if (weight != 0) {
      count_connection(request, weight);
    }
    return check_network_share(request);
  }

  /// Returns true if a connection needs no admit_connection(), because an earlier one of this duty
  /// cycle has found room for it too. See Occupancy for `replica_backlog`.
  bool admit_unchecked(FlowHash hash, std::uint32_t replica_backlog, TimePoint now) {
    backlog_.record_replica_backlog(replica_backlog);
    return now == unchecked_time_ && --unchecked_count_ >= 0 && get_sample_weight(hash) == 0 &&
           replica_backlog < kMaxReplicaBacklog && !backlog_.is_creation_limited();
  }

  /// Starts loading the counters of `request`, if it is in the sample.
  template <typename Address>
  void prefetch_counts(const Request<Address>& request) const {
    if (get_sample_weight(request.id.get_hash()) != 0) [[unlikely]] {
      sketch_.prefetch_counters(request.key, request.is_reversed());
    }
  }

  /// Call it when `request` changes a live record from `before` to `after`.
  template <typename Address>
  void record_transition(const Request<Address>& request, const RecordValue& before,
                         const RecordValue& after, TimePoint now) {
    if (!is_confirmation(before.state, after.state)) {
      return;
    }
    backlog_.record_confirmation();
    if (const int weight = get_sample_weight(request.id.get_hash()); weight != 0) {
      decay_counts(now);
      credit_confirmation(request, before.is_origin_reversed(), -weight - weight / kCreditDivisor,
                          now);
    }
  }

  /// As record_transition(), without the key. Returns false, and records nothing, if it needs that.
  bool record_unsampled_transition(FlowHash hash, bool is_confirmed) {
    if (get_sample_weight(hash) != 0 && is_confirmed) [[unlikely]] {
      return false;
    }
    backlog_.record_confirmation(is_confirmed);
    return true;
  }

  const HeavyAddressCache& get_heavy_addresses() const { return heavy_addresses_; }
  SynChallenger& get_challenger() { return challenger_; }

  /// Returns how many unconfirmed records the owner of `partition_count` partitions may hold.
  std::int64_t get_quota(std::uint32_t partition_count) const;

 private:
  // Fractions of the quota. The room is the number of connections that can still be admitted.
  /// Below this room, the sketch counts every connection.
  static constexpr std::int64_t kCountingRoomDivisor = 2;
  /// Below this room, heavy addresses are refused.
  static constexpr std::int64_t kReservedRoomDivisor = 8;
  /// Below this room, that includes their re-sent packets.
  static constexpr std::int64_t kResentRoomDivisor = 32;
  /// Below this room, a retransmission is no proof: a flood that repeats its SYNs keeps its
  /// records.
  static constexpr std::int64_t kRetransmissionRoomDivisor = 16;
  /// A table with less room than the capacity over this divisor is nearly full.
  static constexpr std::int64_t kNearlyFullDivisor = 16;
  static constexpr Duration kFullCheckDuration = std::chrono::seconds(1);
  /// This many confirmations offset one more connection. A popular server then stays light despite
  /// packet loss and, with ample room, through the burst that follows a stall of up to 0.5 s.
  static constexpr double kCreditDivisor = 8;
  /// Bounds the stream to a replica that answers but cannot keep up, at 8 MiB of creations.
  static constexpr std::uint32_t kMaxReplicaBacklog = 1U << 17U;

  /// A connection is refused for `reason` if an endpoint's count has reached `address_count`.
  struct Limit {
    std::int64_t address_count = INT64_MAX;
    Reason reason = Reason::kOverload;
  };

  struct Refusal {
    Scope scope;
    Reason reason;
  };

  /// Half of the free records are for the replicas of other cards' connections.
  static std::int64_t get_table_room(const Occupancy& occupancy) {
    return static_cast<std::int64_t>((occupancy.free_record_count + 1) / 2);
  }
  /// Returns how many more records the card can own before it is nearly full.
  std::int64_t get_ordinary_room(const Occupancy& occupancy) const {
    return std::min(get_table_room(occupancy) - capacity_ / kNearlyFullDivisor,
                    capacity_ - occupancy.owned_record_count);
  }
  /// Records beyond the capacity take the room that a failover needs.
  bool is_nearly_full(const Occupancy& occupancy) const {
    return occupancy.owned_record_count >= capacity_ ||
           get_table_room(occupancy) < capacity_ / kNearlyFullDivisor;
  }
  /// A re-sent packet cannot be refused, only timed out (rule 14), so it is admitted if it fits.
  template <typename Address>
  bool is_source_over_limit(const Request<Address>& request, const Occupancy& occupancy,
                            TimePoint now) {
    return is_nearly_full(occupancy) && !request.is_resent() &&
           check_held_records(make_sketch_key(request.key, request.is_reversed(), Scope::kSource),
                              occupancy, now);
  }
  /// A re-sent packet is exempt for the same reason.
  template <typename Address>
  Verdict check_network_share(const Request<Address>& request) {
    return request.is_resent() || backlog_.admit_creation()
               ? kAdmitted
               : make_verdict(Action::kRefused, Reason::kOverload);
  }
  /// Counts the connections after the present one that cannot take the room below any threshold.
  void grant_unchecked_connections(const Occupancy& occupancy, TimePoint now) {
    unchecked_time_ = now;
    unchecked_count_ = std::min({std::min(get_quota_room(occupancy), get_table_room(occupancy)) -
                                     quota_ / kCountingRoomDivisor,
                                 get_ordinary_room(occupancy)}) -
                       1;
  }
  /// Returns true if `source` holds too many records for the remaining room.
  bool check_held_records(const SketchKey& source, const Occupancy& occupancy, TimePoint now);
  /// A flood is admitted as fast as its counts decay, so they decay slowly while time is short.
  void decay_counts(TimePoint now) {
    sketch_.decay_counts(has_ample_room_ && now < full_check_end_time_, now);
  }
  /// Returns how many connections the one with `hash` represents in the sketch.
  int get_sample_weight(FlowHash hash) const {
    return (hash & (sample_period_ - 1)) == 0 ? static_cast<int>(sample_period_) : 0;
  }
  template <typename Address>
  void count_connection(const Request<Address>& request, int weight) {
    for (const Scope scope : kScopes) {
      const auto indexes =
          sketch_.hash_key(make_sketch_key(request.key, request.is_reversed(), scope));
      const bool is_suspect = sketch_.has_reached_count(indexes, suspect_count_);
      sketch_.add_count(indexes, weight, has_ample_room_);
      if (is_suspect) {
        return;
      }
    }
  }
  /// Returns the key of the connections to one address that were admitted with `proof`. The proofs
  /// follow the last Scope.
  template <typename Address>
  static SketchKey make_proof_key(const FlowKey<Address>& key, bool is_reversed, SynProof proof) {
    SketchKey address = make_sketch_key(key, is_reversed, kScopes.back());
    address.domain += static_cast<std::uint64_t>(proof);
    return address;
  }
  template <typename Address>
  [[gnu::noinline]] void credit_confirmation(const Request<Address>& request, bool is_reversed,
                                             double count, TimePoint now) {
    for (const Scope scope : kScopes) {
      sketch_.add_count(sketch_.hash_key(make_sketch_key(request.key, is_reversed, scope)), count,
                        has_ample_room_);
    }
    if (challenger_.is_active(now) && request.key.protocol == ip_protocol::kTcp) {
      if (const SynProof proof = challenger_.find_admission(request.id, now);
          proof != SynProof::kNone) {
        sketch_.add_count(sketch_.hash_key(make_proof_key(request.key, is_reversed, proof)), count,
                          has_ample_room_);
      }
    }
  }
  /// Returns the first scope of `request` that is heavy, and caches it.
  template <typename Address>
  std::optional<Refusal> find_refusal(const Request<Address>& request, Limit limit,
                                      const Occupancy& occupancy, TimePoint now) {
    const std::array attempt_limits = compute_attempt_limits(occupancy, request.is_resent());
    for (const Scope scope : kScopes) {
      const SketchKey address = make_sketch_key(request.key, request.is_reversed(), scope);
      if (const std::optional<Reason> reason =
              check_address(address, limit, attempt_limits, occupancy, now)) {
        heavy_addresses_.add_address(address, *reason, now);
        return Refusal{scope, *reason};
      }
    }
    return std::nullopt;
  }
  std::optional<Reason> check_address(const SketchKey& address, Limit limit,
                                      std::span<const Limit> attempt_limits,
                                      const Occupancy& occupancy, TimePoint now);
  /// Decides a SYN whose destination is heavy for `reason`. Those with each kind of proof have the
  /// allowance of a further address, so a flood that imitates one kind leaves the other usable.
  template <typename Address>
  Verdict check_proof(const Request<Address>& request, Limit limit, Reason reason,
                      const Occupancy& occupancy, TimePoint now) {
    challenger_.activate_challenges(
        record_limit_, static_cast<double>(owned_partition_count_) / partition_count_, now);
    const SynProof proof = challenger_.examine_syn(request.id, now);
    if (proof != SynProof::kNone) {
      const SketchKey key = make_proof_key(request.key, request.is_reversed(), proof);
      if (count_proof(key, proof, get_sample_weight(request.id.get_hash()), limit, occupancy)) {
        challenger_.record_admission(request.id, proof, now);
        return kAdmitted;
      }
      heavy_addresses_.add_address(key, reason, now);
    }
    return challenger_.refuse_syn(proof, reason, now);
  }
  /// Returns the result of check_proof() if the cache shows that it is a refusal or a challenge.
  template <typename Address>
  std::optional<Verdict> check_cached_syn(const Request<Address>& request, TimePoint now) {
    const std::optional<Reason> reason = heavy_addresses_.get_reason(now);
    if (!reason || request.get_kind() != PacketKind::kTcpSyn || !challenger_.is_active(now) ||
        heavy_addresses_.find_heavy_scope(request).value_or(Scope::kSource) == Scope::kSource) {
      return std::nullopt;
    }
    const SynProof proof = challenger_.examine_syn(request.id, now);
    if (proof != SynProof::kNone &&
        !heavy_addresses_.has_address(make_proof_key(request.key, request.is_reversed(), proof))) {
      return std::nullopt;
    }
    return challenger_.refuse_syn(proof, *reason, now);
  }
  /// Adds `weight` to the count of `key`. Returns false instead if it has used its allowance.
  bool count_proof(const SketchKey& key, SynProof proof, int weight, Limit limit,
                   const Occupancy& occupancy);
  void record_limit_refusal(Reason reason, TimePoint now);
  bool has_room_for_retransmissions(const Occupancy& occupancy) const;
  bool has_room_for_resent_packets(const Occupancy& occupancy) const {
    return get_quota_room(occupancy) > quota_ / kResentRoomDivisor;
  }
  std::int64_t get_quota_room(const Occupancy& occupancy) const {
    return quota_ + inherited_count_ - occupancy.unconfirmed_count;
  }
  /// Also sets `sample_period_`, `suspect_count_` and `has_ample_room_`.
  Limit compute_limit(const Occupancy& occupancy, TimePoint now);
  /// Returns the limits of the quota and of the table for the records that an address holds and
  /// that were never confirmed, the lower first.
  std::array<Limit, 2> compute_attempt_limits(const Occupancy& occupancy, bool is_resent) const;
  /// Returns how many more connections fit, both now and after another card's failure.
  double compute_failover_room(const Occupancy& occupancy) const;
  /// Returns this card's share of the cluster's capacity if it owns `partition_count` partitions.
  double compute_capacity(std::uint32_t partition_count) const;
  void reduce_capacity(TimePoint now);
  void update_quota_if_due(const Occupancy& occupancy, TimePoint now);
  void update_overload_heavy_count(TimePoint now);

  const Settings& settings_;
  BacklogMonitor& backlog_;
  /// The sketch counts one connection in this many: a power of two, or 0 for none.
  std::uint32_t sample_period_ = 0;
  /// See kScopes.
  std::int64_t suspect_count_ = 0;
  bool has_ample_room_ = true;
  /// For admit_unchecked().
  std::int64_t unchecked_count_ = 0;
  TimePoint unchecked_time_;
  /// Shortly after a refusal, the connections outside the sample are checked too.
  TimePoint full_check_end_time_ = TimePoint::min();
  /// Connections per partition. After a card is removed it falls slowly to the target, so that the
  /// records admitted under the old quota expire before they can exceed the new one.
  double partition_capacity_ = 0;
  double target_partition_capacity_ = 0;
  TimePoint capacity_update_time_;
  std::uint64_t record_limit_ = 0;
  std::uint32_t partition_count_ = 0;
  double mean_partition_count_ = 0;
  /// What each owned partition adds to the target of `overload_heavy_count_`.
  double partition_heavy_count_ = 0;
  /// Of `owned_partition_count_` partitions.
  std::int64_t capacity_ = 0;
  std::int64_t quota_ = 0;
  TimePoint next_quota_update_time_ = TimePoint::min();
  double overload_heavy_count_ = 0;
  /// `overload_heavy_count_` without its lower bounds.
  double rising_heavy_count_ = 0;
  std::uint32_t overload_sample_period_ = 1;
  TimePoint heavy_count_update_time_ = TimePoint::max();
  /// Unconfirmed records that arrived with partitions or under a higher quota, and do not count
  /// against this one.
  std::int64_t inherited_count_ = 0;
  std::uint32_t owned_partition_count_ = 0;
  AddressSketch sketch_;
  SynChallenger challenger_;
  HeavyAddressCache heavy_addresses_;
  SourceSample source_sample_;
};

}  // namespace flowring
