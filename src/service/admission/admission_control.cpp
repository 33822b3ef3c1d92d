#include "service/admission/admission_control.h"

#include <cmath>
#include <map>
#include <utility>

namespace flowring {
namespace {

constexpr double kRecordsPerConnection = 2 * kRecordLimitHeadroom;
/// The room for a failover ends at this multiple of the capacity. The rest of the record limit is
/// for the replicas that host separation adds.
constexpr double kOwnedRecordHeadroom = 1.12;
static_assert(kOwnedRecordHeadroom <= kRecordLimitHeadroom);
constexpr double kCapacityReductionPerSecond = 0.005;
constexpr Duration kQuotaUpdateInterval = std::chrono::milliseconds(1);
/// A few simultaneous handshakes must not exhaust the quota of a joining or draining card. A bound
/// that grew with the cluster would let a card of low weight hold more than its share of a flood.
constexpr double kMinQuota = 512;

/// An address is heavy once its count reaches the room over this divisor. The threshold falls with
/// the room, so any number of heavy addresses leave some of it to the others.
constexpr std::int64_t kHeavyRoomDivisor = 16;
/// The same for the attempts that it holds. Confirmations offset none of those, so it may have
/// more.
constexpr std::int64_t kAttemptRoomDivisor = 4;
/// A scope is suspect from this fraction of the count that makes it heavy.
constexpr std::int64_t kSuspectDivisor = 8;
constexpr std::int64_t kMinSuspectCount = 2;

/// While the card is falling behind, an address is heavy from this count in the whole cluster. A
/// flood is admitted up to it at once, so it must not grow with the number of cards.
constexpr double kClusterOverloadHeavyCount = 16384;
/// The range of the share of that count for a card with the mean number of partitions.
constexpr double kMinMeanOverloadHeavyCount = 256;
constexpr double kMaxMeanOverloadHeavyCount = 2048;
/// The sampling noise of other addresses stays below the sketch's mean count over this divisor.
constexpr std::int64_t kSamplingNoiseDivisor = 4;
/// A card that gains the mean number of partitions during a flood starts from this count.
constexpr double kInitialOverloadHeavyCount = 128;
/// However small a card or its room, an address with fewer connections or records is not heavy for
/// lack of time or for what it holds.
constexpr double kMinHeavyCount = 16;
/// A high count needs only a sample, which spares a saturated card most of the sketch's cost.
constexpr std::uint32_t kMaxOverloadSamplePeriod = 16;

/// Returns the connections that the cluster holds without its largest card. A dead card counts
/// while it is listed, so a failure does not change the quota.
double compute_cluster_capacity(std::span<const Member> members) {
  std::map<CardId, std::uint64_t> record_limits;
  for (const Member& member : members) {
    if (member.role == MemberRole::kServiceCard) {
      record_limits[member.card_id] = member.record_limit;
    }
  }
  double total_limit = 0;
  double max_limit = 0;
  for (const auto& [card_id, record_limit] : record_limits) {
    total_limit += static_cast<double>(record_limit);
    max_limit = std::max(max_limit, static_cast<double>(record_limit));
  }
  return (total_limit - max_limit) / kRecordsPerConnection;
}

}  // namespace

void AdmissionControl::update_capacity(std::span<const Member> members,
                                       std::uint32_t partition_count, std::uint64_t record_limit,
                                       TimePoint now) {
  reduce_capacity(now);
  record_limit_ = record_limit;
  partition_count_ = partition_count;
  const auto card_count = std::ranges::count_if(members, [](const Member& member) {
    return member.role == MemberRole::kServiceCard && member.state != MemberState::kDead;
  });
  const double card_share = 1 / std::max(static_cast<double>(card_count), 1.0);
  mean_partition_count_ = partition_count * card_share;
  partition_heavy_count_ = std::clamp(kClusterOverloadHeavyCount * card_share,
                                      kMinMeanOverloadHeavyCount, kMaxMeanOverloadHeavyCount) /
                           mean_partition_count_;
  target_partition_capacity_ = compute_cluster_capacity(members) / partition_count;
  partition_capacity_ = std::max(partition_capacity_, target_partition_capacity_);
  next_quota_update_time_ = TimePoint::min();
}

void AdmissionControl::reduce_capacity(TimePoint now) {
  const double elapsed_s = to_seconds(now - std::exchange(capacity_update_time_, now));
  partition_capacity_ =
      std::max(target_partition_capacity_,
               partition_capacity_ * (1 - kCapacityReductionPerSecond * elapsed_s));
}

// A survivor of many failures, or a card whose weight is high for its record limit, owns partitions
// for more connections than it can hold. Reserves for that many would take its whole table.
double AdmissionControl::compute_capacity(std::uint32_t partition_count) const {
  return std::min(partition_capacity_ * partition_count, static_cast<double>(record_limit_));
}

std::int64_t AdmissionControl::get_quota(std::uint32_t partition_count) const {
  const double fraction = settings_.unconfirmed_quota_percent * 0.01;
  const double min_quota =
      std::min(kMinQuota, fraction * partition_capacity_ * mean_partition_count_);
  return static_cast<std::int64_t>(
      std::ceil(std::max(fraction * compute_capacity(partition_count), min_quota)));
}

// A repair restarts the idle timers of a flood that repeats its tuples (rule 9), so the repaired
// partitions come to hold more than their share of it. The card that they return to would refuse
// every connection until they expire. So a change of ownership restores the reserved room, by at
// most one quota, and a reduction of the quota preserves it. compute_limit() takes both back as the
// records are deleted, which no timeout bounds: a flood can keep its records alive.
void AdmissionControl::update_quota_if_due(const Occupancy& occupancy, TimePoint now) {
  if (now < next_quota_update_time_ && occupancy.owned_partition_count == owned_partition_count_)
      [[likely]] {
    return;
  }
  next_quota_update_time_ = now + kQuotaUpdateInterval;
  reduce_capacity(now);
  capacity_ = static_cast<std::int64_t>(compute_capacity(occupancy.owned_partition_count));
  const std::int64_t previous_quota =
      std::exchange(quota_, get_quota(occupancy.owned_partition_count));
  if (occupancy.owned_partition_count != owned_partition_count_) {
    owned_partition_count_ = occupancy.owned_partition_count;
    inherited_count_ = std::max(inherited_count_, quota_);
  } else {
    inherited_count_ += std::max<std::int64_t>(previous_quota - quota_, 0);
  }
  update_overload_heavy_count(now);
}

// Every partition must admit equally much of a flood, or the cards' records become uneven. A
// partition that moves during a flood has had its initial part. So the threshold then rises as
// slowly as the counts decay, and only the rate of admission changes. It falls at once, with the
// counts. The initial count is not added to the rise: the card admits no more until that passes it.
void AdmissionControl::update_overload_heavy_count(TimePoint now) {
  const double target_count =
      std::max(partition_heavy_count_ * owned_partition_count_, kMinHeavyCount);
  if (target_count < overload_heavy_count_) {
    sketch_.scale_counts(target_count / overload_heavy_count_);
  }
  const Duration elapsed = now - std::min(std::exchange(heavy_count_update_time_, now), now);
  const double fraction =
      backlog_.is_flood_refused(now)
          ? std::min(to_seconds(elapsed) / to_seconds(AddressSketch::kSlowTimeConstant), 1.0)
          : 1.0;
  rising_heavy_count_ =
      std::min(std::lerp(rising_heavy_count_, target_count, fraction), target_count);
  overload_heavy_count_ =
      std::max({rising_heavy_count_,
                kInitialOverloadHeavyCount * owned_partition_count_ / mean_partition_count_,
                kMinHeavyCount});
  // A small card takes about as many samples as the others, so its share is no more random.
  const double size_factor = std::min(2 * owned_partition_count_ / mean_partition_count_, 1.0);
  overload_sample_period_ = std::bit_floor(static_cast<std::uint32_t>(std::clamp(
      kMaxOverloadSamplePeriod * size_factor, 1.0, overload_heavy_count_ / kMinHeavyCount)));
}

double AdmissionControl::compute_failover_room(const Occupancy& occupancy) const {
  return std::min(kOwnedRecordHeadroom * static_cast<double>(capacity_) -
                      static_cast<double>(occupancy.owned_record_count),
                  static_cast<double>(get_table_room(occupancy)));
}

std::array<AdmissionControl::Limit, 2> AdmissionControl::compute_attempt_limits(
    const Occupancy& occupancy, bool is_resent) const {
  Limit table_limit;
  if (is_nearly_full(occupancy) && !is_resent) {
    table_limit = {static_cast<std::int64_t>(std::max(
                       compute_failover_room(occupancy) / kAttemptRoomDivisor, kMinHeavyCount)),
                   Reason::kTableFull};
  }
  Limit quota_limit;
  const std::int64_t quota_room = get_quota_room(occupancy);
  if (quota_room * kReservedRoomDivisor <= quota_ &&
      !(is_resent && has_room_for_resent_packets(occupancy))) {
    quota_limit = {quota_room / kAttemptRoomDivisor, Reason::kUnconfirmedQuota};
  }
  return quota_limit.address_count < table_limit.address_count
             ? std::array{quota_limit, table_limit}
             : std::array{table_limit, quota_limit};
}

void AdmissionControl::record_limit_refusal(Reason reason, TimePoint now) {
  full_check_end_time_ = now + kFullCheckDuration;
  if (reason == Reason::kOverload) {
    backlog_.record_refusal(now);
  }
}

// The sketch reacts at once, but its counts decay long before some records expire.
std::optional<Reason> AdmissionControl::check_address(const SketchKey& address, Limit limit,
                                                      std::span<const Limit> attempt_limits,
                                                      const Occupancy& occupancy, TimePoint now) {
  if (sketch_.has_reached_count(sketch_.hash_key(address), limit.address_count)) {
    record_limit_refusal(limit.reason, now);
    return limit.reason;
  }
  for (const auto [max_count, reason] : attempt_limits) {
    const bool includes_resets = reason != Reason::kUnconfirmedQuota;
    if (max_count != INT64_MAX &&
        source_sample_.estimate_attempt_share(address, includes_resets, now) *
                static_cast<double>(occupancy.owned_record_count) >=
            std::max(static_cast<double>(max_count), 1.0)) {
      return reason;
    }
  }
  return std::nullopt;
}

bool AdmissionControl::count_proof(const SketchKey& key, SynProof proof, int weight, Limit limit,
                                   const Occupancy& occupancy) {
  const std::int64_t max_count = limit.address_count != INT64_MAX
                                     ? limit.address_count
                                     : static_cast<std::int64_t>(overload_heavy_count_);
  const AddressSketch::CounterIndexes indexes = sketch_.hash_key(key);
  if (sketch_.has_reached_count(indexes, max_count) ||
      (proof == SynProof::kRetransmission && !has_room_for_retransmissions(occupancy))) {
    return false;
  }
  sketch_.add_count(indexes, weight, has_ample_room_);
  return true;
}

bool AdmissionControl::has_room_for_retransmissions(const Occupancy& occupancy) const {
  return get_quota_room(occupancy) > quota_ / kRetransmissionRoomDivisor &&
         (!is_nearly_full(occupancy) ||
          compute_failover_room(occupancy) > static_cast<double>(capacity_) / kNearlyFullDivisor);
}

bool AdmissionControl::check_held_records(const SketchKey& source, const Occupancy& occupancy,
                                          TimePoint now) {
  const auto record_count = static_cast<double>(occupancy.owned_record_count);
  return source_sample_.estimate_share(source, now) * record_count >=
         std::max(compute_failover_room(occupancy) / kHeavyRoomDivisor, kMinHeavyCount);
}

AdmissionControl::Limit AdmissionControl::compute_limit(const Occupancy& occupancy, TimePoint now) {
  update_quota_if_due(occupancy, now);
  const std::int64_t excess = occupancy.unconfirmed_count - quota_ + quota_ / kReservedRoomDivisor;
  inherited_count_ = std::clamp<std::int64_t>(excess, 0, inherited_count_);
  backlog_.record_replica_backlog(occupancy.replica_backlog);
  Limit limit;
  sample_period_ = 0;
  if (const OverloadLevel level = backlog_.get_level(); level != OverloadLevel::kNone) {
    const bool refuses_all =
        level == OverloadLevel::kRefuseAll || occupancy.replica_backlog >= kMaxReplicaBacklog;
    limit.address_count = refuses_all ? 0
                                      : static_cast<std::int64_t>(overload_heavy_count_) +
                                            sketch_.get_mean_count() / kSamplingNoiseDivisor;
    sample_period_ = overload_sample_period_;
    suspect_count_ = std::max(limit.address_count / kSuspectDivisor, kMinSuspectCount);
  }

  const std::int64_t quota_room = get_quota_room(occupancy);
  const std::int64_t room = std::min(quota_room, get_table_room(occupancy));
  has_ample_room_ = room * kCountingRoomDivisor > quota_;
  if (has_ample_room_) [[likely]] {
    if (sample_period_ == 0 && is_nearly_full(occupancy)) [[unlikely]] {
      sample_period_ = overload_sample_period_;  // For check_proof().
    }
    return limit;
  }
  sample_period_ = 1;
  if (room * kReservedRoomDivisor <= quota_) {
    const std::int64_t room_share = (room + kHeavyRoomDivisor - 1) / kHeavyRoomDivisor;
    if (room_share < limit.address_count) {
      limit = {room_share, room == quota_room ? Reason::kUnconfirmedQuota : Reason::kTableFull};
    }
  }
  const std::int64_t max_heavy_count = quota_ / kReservedRoomDivisor / kHeavyRoomDivisor;
  suspect_count_ =
      std::max(std::min(limit.address_count, max_heavy_count) / kSuspectDivisor, kMinSuspectCount);
  return limit;
}

}  // namespace flowring
