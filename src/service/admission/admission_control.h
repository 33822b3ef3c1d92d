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

namespace flowring {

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
        source_sample_(std::move(read_random_source)) {}

  /// Derives the cluster's capacity, of which the quota is a share. Call it when members change.
  /// `record_limit` is that of this card.
  void update_capacity(std::span<const Member> members, std::uint32_t partition_count,
                       std::uint64_t record_limit, TimePoint now);

  /// Returns why `request` must not create an unconfirmed record, or counts it as admitted.
  template <typename Address>
  std::optional<Reason> admit_connection(const Request<Address>& request,
                                         const Occupancy& occupancy, TimePoint now) {
    const Limit limit = compute_limit(occupancy, now);
    unchecked_count_ = 0;
    if (is_source_over_limit(request, occupancy, now)) [[unlikely]] {
      return Reason::kTableFull;
    }
    const int weight = get_sample_weight(request.id.get_hash());
    if (weight == 0 && limit.address_count > 0 && now >= full_check_end_time_ &&
        !is_nearly_full(occupancy)) [[likely]] {
      grant_unchecked_connections(occupancy, now);
      return check_network_share(request);
    }
    decay_counts(now);
    if (check_heavy_addresses(request, limit, now) &&
        !(request.is_resent() && has_room_for_resent_packets(occupancy))) {
      full_check_end_time_ = now + kFullCheckDuration;
      if (limit.reason == Reason::kOverload) {
        backlog_.record_refusal(now);
      }
      return limit.reason;
    }
    for (const Limit attempt_limit : compute_attempt_limits(occupancy, request.is_resent())) {
      if (check_held_attempts(request, attempt_limit, occupancy, now)) {
        return attempt_limit.reason;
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
      for (const Scope scope : kScopes) {
        sketch_.add_count(
            sketch_.hash_key(make_sketch_key(request.key, before.is_origin_reversed(), scope)),
            -weight - weight / kCreditDivisor, has_ample_room_);
      }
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
  std::optional<Reason> check_network_share(const Request<Address>& request) {
    return request.is_resent() || backlog_.admit_creation() ? std::nullopt
                                                            : std::optional(Reason::kOverload);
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
  /// Returns true if a scope of `request` satisfies `is_heavy`, and caches the first that does.
  template <typename Address, typename Predicate>
  bool check_addresses(const Request<Address>& request, Reason reason, TimePoint now,
                       Predicate is_heavy) {
    const auto check_address = [&](Scope scope) {
      const SketchKey address = make_sketch_key(request.key, request.is_reversed(), scope);
      if (!is_heavy(address)) {
        return false;
      }
      heavy_addresses_.add_address(address, reason, now);
      return true;
    };
    return std::ranges::any_of(kScopes, check_address);
  }
  /// Returns true if the recent unconfirmed connections of an address have reached `limit`.
  template <typename Address>
  bool check_heavy_addresses(const Request<Address>& request, Limit limit, TimePoint now) {
    return limit.address_count <= 0 ||
           check_addresses(request, limit.reason, now, [&](const SketchKey& address) {
             return sketch_.has_reached_count(sketch_.hash_key(address), limit.address_count);
           });
  }
  /// As check_heavy_addresses(), for the records that were never confirmed, of any age. The
  /// sketch reacts at once, but its counts decay long before some records expire.
  template <typename Address>
  bool check_held_attempts(const Request<Address>& request, Limit limit, const Occupancy& occupancy,
                           TimePoint now) {
    const auto record_count = static_cast<double>(occupancy.owned_record_count);
    const bool includes_resets = limit.reason != Reason::kUnconfirmedQuota;
    return limit.address_count != INT64_MAX &&
           check_addresses(request, limit.reason, now, [&](const SketchKey& address) {
             return source_sample_.estimate_attempt_share(address, includes_resets, now) *
                        record_count >=
                    std::max(static_cast<double>(limit.address_count), 1.0);
           });
  }
  bool has_room_for_resent_packets(const Occupancy& occupancy) const {
    return get_quota_room(occupancy) > quota_ / kResentRoomDivisor;
  }
  std::int64_t get_quota_room(const Occupancy& occupancy) const {
    return quota_ + inherited_count_ - occupancy.unconfirmed_count;
  }
  /// Also sets `sample_period_`, `suspect_count_` and `has_ample_room_`.
  Limit compute_limit(const Occupancy& occupancy, TimePoint now);
  /// Returns the limits of the quota and of the table for check_held_attempts(), the lower first.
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
  HeavyAddressCache heavy_addresses_;
  SourceSample source_sample_;
};

}  // namespace flowring
