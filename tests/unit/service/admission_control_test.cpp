#include "service/admission/admission_control.h"

#include <gmock/gmock.h>

#include <deque>
#include <functional>
#include <random>

namespace flowring {
namespace {

using namespace std::chrono_literals;

constexpr std::uint32_t kOwnedPartitionCount = 64;
constexpr std::uint64_t kRecordLimit = 200'000;
/// Of one card: a quarter of what three hold.
constexpr int kCapacity = static_cast<int>(kRecordLimit * 0.75 / (2 * kRecordLimitHeadroom));
constexpr std::uint64_t kResolverPrefix = 53;
constexpr std::uint64_t kScannerPrefix = 7;

/// One of four equal cards, in simulated time. Each millisecond brings 5 legitimate connections,
/// 2 of them to one resolver, which are confirmed after 20 ms.
class AdmissionControlTest : public testing::Test {
 protected:
  using Flood = std::function<Ipv6Request()>;

  AdmissionControlTest() { set_card_count(4); }

  void set_card_count(CardId card_count) {
    members_.clear();
    partition_count_ = card_count * kOwnedPartitionCount;
    for (CardId id = 1; id <= card_count; ++id) {
      members_.push_back({.card_id = id, .address = {}, .record_limit = kRecordLimit});
    }
    update_capacity();
  }

  void update_capacity() {
    admission_.update_capacity(members_, partition_count_, members_[0].record_limit, now_);
  }
  void remove_record_limits() {
    for (Member& member : members_) {
      member.record_limit = free_record_count_ = 1'000'000'000;
    }
    update_capacity();
  }
  std::int64_t get_quota() const { return admission_.get_quota(kOwnedPartitionCount); }

  /// The interface identifiers are random.
  Ipv6Request make_request(std::uint64_t source_prefix, std::uint64_t destination_prefix,
                           std::uint16_t destination_port = 0) {
    Ipv6Descriptor descriptor{};
    descriptor.protocol = ip_protocol::kTcp;
    descriptor.destination_port = destination_port;
    descriptor.source_address = std::bit_cast<Ipv6Address>(std::array{source_prefix, random_()});
    descriptor.destination_address =
        std::bit_cast<Ipv6Address>(std::array{destination_prefix, random_()});
    return hasher_.make_request(descriptor);
  }

  Occupancy get_occupancy() const {
    const std::int64_t count =
        std::ssize(flood_expiry_times_) + std::ssize(handshakes_) + std::ssize(unanswered_queries_);
    return {owned_partition_count_, count, free_record_count_ - 2 * (count + held_sources_.size()),
            replica_backlog_, count + std::ssize(held_sources_)};
  }

  std::optional<Reason> admit_connection(const Ipv6Request& request) {
    max_unconfirmed_count_ = std::max(max_unconfirmed_count_, get_occupancy().unconfirmed_count);
    if (admission_.admit_unchecked(request.id.get_hash(), replica_backlog_, now_)) {
      ++unchecked_count_;
      return std::nullopt;
    }
    const Verdict verdict = admission_.admit_connection(request, get_occupancy(), now_);
    return verdict == kAdmitted ? std::nullopt : std::optional(get_reason(verdict));
  }

  void run_traffic(Duration duration, int flood_count_per_ms, const Flood& flood) {
    for (const TimePoint end = now_ + duration; now_ < end; now_ += 1ms) {
      backlog_.record_cycle(queue_length_, 1, now_ + settings_.max_hold, now_);
      backlog_.advance_time(now_);
      remove_due_records();
      for (int index = 0; index < flood_count_per_ms; ++index) {
        const Ipv6Request request = flood();
        if (const std::optional<Reason> reason = admit_connection(request)) {
          ++flood_refusal_counts_[*reason];
        } else {
          flood_expiry_times_.push_back(now_ + flood_timeout_);
          flood_requests_.push_back(request);
        }
      }
      for (int index = 0; index < legitimate_count_per_ms_; ++index) {
        open_connection(index < 2 ? kResolverPrefix : random_());
      }
    }
  }

  void open_connection(std::uint64_t destination_prefix) {
    const Ipv6Request request = make_request(random_(), destination_prefix);
    if (admit_connection(request)) {
      ++legitimate_refusal_count_;
    } else if (loss_percent_ != 0 && random_() % 100 < loss_percent_) {
      unanswered_queries_.emplace_back(now_ + 10s, request);
    } else {
      handshakes_.emplace_back(now_ + 20ms, request);
    }
  }

  void remove_due_records() {
    while (!flood_expiry_times_.empty() && flood_expiry_times_.front() <= now_) {
      flood_expiry_times_.pop_front();
    }
    while (flood_requests_.size() > flood_expiry_times_.size()) {
      flood_requests_.pop_front();
    }
    while (!unanswered_queries_.empty() && unanswered_queries_.front().first <= now_) {
      unanswered_queries_.pop_front();
    }
    for (; !handshakes_.empty() && handshakes_.front().first <= now_; handshakes_.pop_front()) {
      const Ipv6Request& request = handshakes_.front().second;
      const std::uint8_t flags = request.is_reversed() ? RecordValue::kOriginReversedFlag : 0;
      admission_.record_transition(request,
                                   RecordValue{{}, 0, RecordState::kUnreplied, 0, flags, 0, 0},
                                   RecordValue{{}, 0, RecordState::kReplied, 0, flags, 0, 0}, now_);
    }
  }

  /// Opens connections that are confirmed at once and never end. Returns how many were admitted.
  int hold_connections(int count, const std::function<std::uint64_t()>& get_source_prefix) {
    const std::size_t initial_count = held_sources_.size();
    for (int index = 0; index < count; ++index, now_ += 50us) {
      const Ipv6Request request = make_request(get_source_prefix(), random_());
      if (!admit_connection(request)) {
        held_sources_.push_back(
            make_sketch_key(request.key, request.is_reversed(), Scope::kSource));
        handshakes_.emplace_back(now_, request);
        remove_due_records();
      }
    }
    return static_cast<int>(held_sources_.size() - initial_count);
  }

  /// Finds none of the records that a test has added to `flood_expiry_times_` itself.
  std::optional<SampledRecord> read_random_source() {
    ++source_read_count_;
    const auto make_attempt = [](const Ipv6Request& request) {
      return make_sampled_record(request.key, request.is_reversed(), SampledState::kUnconfirmed);
    };
    std::size_t index = random_() % std::max<std::uint64_t>(get_occupancy().owned_record_count, 1);
    if (index < held_sources_.size()) {
      SampledRecord record = held_record_;
      record.keys.front() = held_sources_[index];
      return record;
    }
    index -= held_sources_.size();
    for (const auto* queue : {&handshakes_, &unanswered_queries_}) {
      if (index < queue->size()) {
        return make_attempt((*queue)[index].second);
      }
      index -= queue->size();
    }
    return index < flood_requests_.size() ? std::optional(make_attempt(flood_requests_[index]))
                                          : std::nullopt;
  }

  Flood make_spoofed_flood(std::uint64_t destination_count) {
    return [this, destination_count] {
      return make_request(random_(), 1000 + random_() % destination_count);
    };
  }

  /// The scanner's records do not expire.
  void run_scan(Duration duration, int count_per_ms) {
    flood_timeout_ = 1h;
    run_traffic(duration, count_per_ms, [this] { return make_request(kScannerPrefix, random_()); });
  }

  void expect_fair_quota(const Flood& flood) {
    run_traffic(30s, 20, flood);
    EXPECT_LE(legitimate_refusal_count_, 30 * 5000 / 1000);
    EXPECT_GT(flood_refusal_counts_[Reason::kUnconfirmedQuota], 400'000);
    EXPECT_GT(max_unconfirmed_count_, get_quota() * 85 / 100);
    EXPECT_LE(max_unconfirmed_count_, get_quota());
    RecordProperty("legitimate_refusal_count", legitimate_refusal_count_);
  }

  Settings settings_;
  BacklogMonitor backlog_{settings_};
  AdmissionControl admission_{HashKey{1}, settings_, backlog_,
                              [this] { return read_random_source(); }};
  FlowHasher hasher_{HashKey{1}};
  std::vector<Member> members_;
  std::mt19937_64 random_{1};
  TimePoint now_{1h};
  int legitimate_count_per_ms_ = 5;
  Duration flood_timeout_ = 10s;
  std::uint32_t partition_count_ = 0;
  std::uint32_t owned_partition_count_ = kOwnedPartitionCount;
  std::uint64_t free_record_count_ = kRecordLimit;
  std::uint32_t queue_length_ = 10;
  std::uint32_t replica_backlog_ = 0;
  std::deque<TimePoint> flood_expiry_times_;
  std::deque<std::pair<TimePoint, Ipv6Request>> handshakes_;
  std::deque<Ipv6Request> flood_requests_;
  std::uint64_t loss_percent_ = 0;
  std::deque<std::pair<TimePoint, Ipv6Request>> unanswered_queries_;
  std::map<Reason, int> flood_refusal_counts_;
  std::vector<SketchKey> held_sources_;
  /// Gives the destination of every held connection.
  SampledRecord held_record_;
  int source_read_count_ = 0;
  int legitimate_refusal_count_ = 0;
  std::int64_t max_unconfirmed_count_ = 0;
  std::int64_t unchecked_count_ = 0;
};

TEST_F(AdmissionControlTest, unchecked_connections_of_one_cycle_use_only_the_ample_room) {
  legitimate_count_per_ms_ = 0;
  run_traffic(1ms, static_cast<int>(2 * get_quota()), make_spoofed_flood(1));
  EXPECT_NEAR(unchecked_count_, get_quota() / 2.0, 2);
  EXPECT_LT(std::ssize(flood_expiry_times_), get_quota());
}

TEST_F(AdmissionControlTest, flood_within_ample_room_and_time_is_admitted) {
  run_traffic(30s, 1, make_spoofed_flood(1));
  EXPECT_TRUE(flood_refusal_counts_.empty());
  EXPECT_EQ(legitimate_refusal_count_, 0);
}

TEST_F(AdmissionControlTest, quota_refuses_a_flood_to_one_destination) {
  expect_fair_quota(make_spoofed_flood(1));
}

TEST_F(AdmissionControlTest, quota_refuses_a_flood_to_many_destinations) {
  expect_fair_quota(make_spoofed_flood(64));
}

TEST_F(AdmissionControlTest, flood_whose_records_expire_late_leaves_the_reserved_room) {
  flood_timeout_ = 40s;
  expect_fair_quota(make_spoofed_flood(64));
}

TEST_F(AdmissionControlTest, quota_refuses_few_sources_that_scan_destinations) {
  expect_fair_quota([&] { return make_request(random_() % 16, random_()); });
}

TEST_F(AdmissionControlTest, flood_that_spoofs_the_resolver_does_not_block_queries_to_it) {
  expect_fair_quota([&] { return make_request(kResolverPrefix, random_()); });
}

/// The parameter is the queue length: with the higher one, time is short before room is.
class RefusalScopeTest : public AdmissionControlTest, public testing::WithParamInterface<int> {
 protected:
  void expect_only_flood_refusals(const Flood& flood) {
    queue_length_ = GetParam();
    flood_timeout_ = 30s;
    run_traffic(20s, 20, flood);
    EXPECT_LT(std::ssize(flood_expiry_times_), get_quota() * 9 / 10);
    EXPECT_EQ(legitimate_refusal_count_, 0);
  }
};
INSTANTIATE_TEST_SUITE_P(queue_length, RefusalScopeTest, testing::Values(10, 2000));

TEST_P(RefusalScopeTest, port_scan_of_one_source_spares_the_resolver) {
  expect_only_flood_refusals(
      [&] { return make_request(kScannerPrefix, kResolverPrefix, random_()); });
}

TEST_P(RefusalScopeTest, unanswered_queries_of_few_sources_spare_the_resolver) {
  expect_only_flood_refusals([&] { return make_request(random_() % 4, kResolverPrefix); });
}

TEST_P(RefusalScopeTest, spoofed_flood_to_another_port_spares_the_resolver) {
  expect_only_flood_refusals([&] { return make_request(random_(), kResolverPrefix, 443); });
}

TEST_P(RefusalScopeTest, spoofed_flood_to_all_ports_of_one_address_is_refused) {
  expect_only_flood_refusals([&] { return make_request(random_(), 1000, random_()); });
}

TEST_F(AdmissionControlTest, flood_without_a_heavy_address_stops_at_the_quota) {
  run_traffic(15s, 20, [&] { return make_request(random_(), random_()); });
  EXPECT_LE(max_unconfirmed_count_, get_quota());
  EXPECT_GT(max_unconfirmed_count_, get_quota() * 99 / 100);
}

TEST_F(AdmissionControlTest, flood_leaves_the_last_room_of_a_nearly_full_table) {
  free_record_count_ = 10'000;
  run_traffic(15s, 20, make_spoofed_flood(4));
  EXPECT_GT(flood_refusal_counts_[Reason::kTableFull], 250'000);
  EXPECT_EQ(legitimate_refusal_count_, 0);
}

TEST_F(AdmissionControlTest, empty_table_of_a_survivor_of_many_failures_is_not_nearly_full) {
  set_card_count(100);
  for (Member& member : std::span(members_).subspan(2)) {
    member.state = MemberState::kDead;
  }
  update_capacity();
  owned_partition_count_ = partition_count_ / 2;
  EXPECT_EQ(hold_connections(kCapacity, [] { return 1; }), kCapacity);
  EXPECT_LT(admission_.get_quota(owned_partition_count_), kRecordLimit / 2);
}

TEST_F(AdmissionControlTest, flooded_destination_is_admitted_after_the_flood_expires) {
  run_traffic(5s, 20, make_spoofed_flood(1));
  EXPECT_EQ(admit_connection(make_request(1, 1000)), Reason::kUnconfirmedQuota);
  run_traffic(10s, 0, {});
  EXPECT_EQ(admit_connection(make_request(1, 1000)), std::nullopt);
}

TEST_F(AdmissionControlTest, resent_packet_to_a_heavy_destination_is_admitted_within_the_quota) {
  run_traffic(5s, 20, make_spoofed_flood(1));
  Ipv6Request request = make_request(1, 1000);
  request.key.flags |= FlowKey<Ipv6Address>::kResentFlag;
  EXPECT_EQ(admit_connection(request), std::nullopt);
  flood_expiry_times_.resize(get_quota());
  EXPECT_EQ(admit_connection(request), Reason::kUnconfirmedQuota);
}

TEST_F(AdmissionControlTest, cache_matches_only_first_attempts_to_open_a_refused_destination) {
  run_traffic(5s, 20, make_spoofed_flood(1));
  const HeavyAddressCache& cache = admission_.get_heavy_addresses();
  const auto matches_packet = [&](Ipv6Request request, PacketKind kind, std::uint8_t flags = 0) {
    request.key.flags |= static_cast<std::uint8_t>(kind) | flags;
    return cache.find_heavy_scope(request).has_value();
  };
  EXPECT_EQ(cache.get_reason(now_ - 1ms), Reason::kUnconfirmedQuota);
  EXPECT_TRUE(matches_packet(make_request(1, 1000), PacketKind::kTcpSyn));
  EXPECT_FALSE(matches_packet(make_request(1000, 1), PacketKind::kTcpSyn));
  EXPECT_FALSE(matches_packet(make_request(1, 1000), PacketKind::kData));
  EXPECT_FALSE(matches_packet(make_request(1, 1000), PacketKind::kTcpSyn,
                              FlowKey<Ipv6Address>::kResentFlag));
  EXPECT_EQ(cache.get_reason(now_ + 10ms), std::nullopt);
}

TEST_F(AdmissionControlTest, resent_flood_leaves_room_for_other_connections) {
  run_traffic(2s, 20, make_spoofed_flood(16));
  run_traffic(1s, 20, [&] {
    Ipv6Request request = make_spoofed_flood(16)();
    request.key.flags |= FlowKey<Ipv6Address>::kResentFlag;
    return request;
  });
  run_traffic(10s, 20, make_spoofed_flood(16));
  EXPECT_EQ(legitimate_refusal_count_, 0);
  EXPECT_GT(max_unconfirmed_count_, get_quota() * 95 / 100);
}

TEST_F(AdmissionControlTest, inherited_flood_records_leave_room_for_other_connections) {
  owned_partition_count_ = kOwnedPartitionCount / 2;
  run_traffic(100ms, 20, make_spoofed_flood(16));
  owned_partition_count_ = kOwnedPartitionCount;
  flood_expiry_times_.resize(get_quota() * 5 / 4, now_ + 10s);
  run_traffic(11s, 20, make_spoofed_flood(16));
  EXPECT_LE(max_unconfirmed_count_, get_quota() * 11 / 8);
  max_unconfirmed_count_ = 0;
  run_traffic(10s, 20, make_spoofed_flood(16));
  EXPECT_LE(max_unconfirmed_count_, get_quota());
  EXPECT_EQ(legitimate_refusal_count_, 0);
}

TEST_F(AdmissionControlTest, inherited_records_are_exempt_up_to_one_quota_until_they_are_deleted) {
  flood_expiry_times_.resize(2 * get_quota());
  EXPECT_EQ(admit_connection(make_request(1, 2)), Reason::kUnconfirmedQuota);
  flood_expiry_times_.resize(get_quota());
  EXPECT_EQ(admit_connection(make_request(1, 2)), std::nullopt);
  now_ += 1h;
  EXPECT_EQ(admit_connection(make_request(1, 2)), std::nullopt);
  flood_expiry_times_.resize(get_quota() * 3 / 4);
  EXPECT_EQ(admit_connection(make_request(1, 2)), std::nullopt);
  flood_expiry_times_.resize(get_quota());
  EXPECT_EQ(admit_connection(make_request(1, 2)), Reason::kUnconfirmedQuota);
}

TEST_F(AdmissionControlTest, scan_does_not_make_a_resolver_with_packet_loss_heavy) {
  // The records of the answered queries last for 10 s, like those of the others.
  const Ipv6Request query = make_request(1, kResolverPrefix);
  held_record_ = make_sampled_record(query.key, query.is_reversed(), SampledState::kConfirmed);
  hold_connections(19'600, std::ref(random_));
  loss_percent_ = 2;
  run_scan(60s, 20);
  EXPECT_EQ(legitimate_refusal_count_, 0);
}

TEST_F(AdmissionControlTest, resolver_recovers_from_an_outage_during_a_scan) {
  run_scan(5s, 20);
  loss_percent_ = 50;
  run_scan(500ms, 20);
  loss_percent_ = 0;
  run_scan(11s, 20);
  legitimate_refusal_count_ = 0;
  run_scan(5s, 20);
  EXPECT_EQ(legitimate_refusal_count_, 0);
}

TEST_F(AdmissionControlTest, scanner_gains_no_reserved_room_by_confirming_other_connections) {
  for (int step = 0; step < 20'000; ++step) {
    run_scan(1ms, 2);
    handshakes_.insert(handshakes_.begin(), 2, {now_, make_request(kScannerPrefix, 1)});
  }
  EXPECT_LT(std::ssize(flood_expiry_times_), get_quota() * 9 / 10);
  EXPECT_EQ(legitimate_refusal_count_, 0);
}

TEST_F(AdmissionControlTest, scanner_gains_no_reserved_room_over_time) {
  run_scan(5s, 20);
  loss_percent_ = 1;
  run_scan(10min, 1);
  EXPECT_LT(std::ssize(flood_expiry_times_), get_quota() * 88 / 100);
  EXPECT_EQ(legitimate_refusal_count_, 0);
}

TEST_F(AdmissionControlTest, reserved_room_survives_a_card_removal_after_a_scan) {
  run_scan(5s, 20);
  members_.pop_back();
  update_capacity();
  run_scan(2min, 1);
  EXPECT_EQ(legitimate_refusal_count_, 0);
}

TEST_F(AdmissionControlTest, lowered_quota_applies_as_the_records_of_a_flood_expire) {
  run_traffic(5s, 20, make_spoofed_flood(1));
  settings_.unconfirmed_quota_percent = 20;
  run_traffic(11s, 20, make_spoofed_flood(1));
  EXPECT_EQ(legitimate_refusal_count_, 0);
  EXPECT_LE(get_occupancy().unconfirmed_count, get_quota());
}

TEST_F(AdmissionControlTest, flood_on_a_loaded_table_leaves_the_room_for_a_failover) {
  hold_connections(kCapacity * 9 / 10, std::ref(random_));
  run_traffic(8s, 20, make_spoofed_flood(1));
  EXPECT_LT(get_occupancy().owned_record_count, 1.02 * kCapacity);
  EXPECT_EQ(legitimate_refusal_count_, 0);
}

TEST_F(AdmissionControlTest, standing_queue_refuses_only_heavy_addresses) {
  queue_length_ = 2000;
  run_traffic(5s, 20, make_spoofed_flood(1));
  EXPECT_GT(flood_refusal_counts_[Reason::kOverload], 85'000);
  EXPECT_EQ(legitimate_refusal_count_, 0);
}

TEST_F(AdmissionControlTest, busy_card_admits_little_of_a_lasting_flood_and_recovers_after_it) {
  queue_length_ = 2000;
  run_traffic(12s, 20, make_spoofed_flood(1));
  EXPECT_LT(flood_expiry_times_.size(), 200 * (flood_timeout_ / 1s));
  run_traffic(2s, 0, {});
  for (int index = 0; index < 100; ++index) {
    EXPECT_EQ(admit_connection(make_request(1, 1000)), std::nullopt);
  }
}

TEST_F(AdmissionControlTest, busy_card_admits_a_flood_in_proportion_to_its_partitions) {
  queue_length_ = 2000;
  flood_timeout_ = 3s;
  remove_record_limits();
  run_traffic(8s, 320, make_spoofed_flood(16));
  const auto full_count = static_cast<double>(flood_expiry_times_.size());
  owned_partition_count_ = kOwnedPartitionCount / 8;
  run_traffic(8s, 40, make_spoofed_flood(16));
  EXPECT_NEAR(flood_expiry_times_.size(), full_count / 8, full_count / 32);
  owned_partition_count_ = kOwnedPartitionCount;
  run_traffic(3s, 320, make_spoofed_flood(16));
  EXPECT_NEAR(flood_expiry_times_.size(), full_count, full_count / 4);
}

TEST_F(AdmissionControlTest, busy_card_of_low_weight_in_a_large_cluster_admits_only_its_share) {
  set_card_count(48);
  queue_length_ = 2000;
  remove_record_limits();
  const auto count_records_per_partition = [&](std::uint32_t partition_count) {
    owned_partition_count_ = partition_count;
    now_ += 1min;
    run_traffic(1s, 0, {});
    run_traffic(5s, static_cast<int>(5 * partition_count), make_spoofed_flood(64));
    return static_cast<double>(flood_expiry_times_.size()) / partition_count;
  };
  legitimate_count_per_ms_ = 0;
  EXPECT_NEAR(count_records_per_partition(6) / count_records_per_partition(64), 1, 0.15);
}

TEST_F(AdmissionControlTest, card_that_shrinks_early_in_a_flood_keeps_only_its_share_of_the_burst) {
  queue_length_ = 2000;
  run_traffic(1s, 0, {});
  run_traffic(50ms, 20, make_spoofed_flood(1));
  const std::size_t early_count = flood_expiry_times_.size();
  owned_partition_count_ = kOwnedPartitionCount / 8;
  backlog_.record_refusal(now_);
  run_traffic(100ms, 20, make_spoofed_flood(1));
  EXPECT_LT(flood_expiry_times_.size() - early_count, 2048 / 8);
}

TEST_F(AdmissionControlTest, small_card_that_joins_during_a_flood_starts_from_its_share) {
  backlog_.record_peer_refusal(UINT8_MAX, now_);
  owned_partition_count_ = kOwnedPartitionCount / 8;
  run_traffic(50ms, 20, make_spoofed_flood(1));
  EXPECT_LE(flood_expiry_times_.size(), 128 / 8 + 1);
}

TEST_F(AdmissionControlTest, initial_count_of_a_joining_card_is_deducted_from_its_rate) {
  queue_length_ = 2000;
  legitimate_count_per_ms_ = 0;
  flood_timeout_ = 3s;
  remove_record_limits();
  backlog_.record_peer_refusal(UINT8_MAX, now_);
  owned_partition_count_ = kOwnedPartitionCount / 8;
  run_traffic(2900ms, 40, make_spoofed_flood(16));
  const auto early_count = static_cast<double>(flood_expiry_times_.size());
  run_traffic(10s, 40, make_spoofed_flood(16));
  EXPECT_LT(early_count, 1.05 * static_cast<double>(flood_expiry_times_.size()));
}

TEST_F(AdmissionControlTest, quota_of_a_card_of_low_weight_is_its_share) {
  EXPECT_NEAR(admission_.get_quota(2), get_quota() / 32.0, 1);
}

class HeavySourceTest : public AdmissionControlTest, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(source_count, HeavySourceTest, testing::Values(1, 16, 256));

TEST_P(HeavySourceTest, sources_get_the_capacity_but_not_the_room_for_a_failover) {
  EXPECT_THAT(hold_connections(152'000, [&] { return random_() % GetParam(); }),
              testing::AllOf(testing::Ge(kCapacity), testing::Lt(1.1 * kCapacity)));
  EXPECT_EQ(hold_connections(2000, [&] { return 1000 + random_() % 200; }), 2000);
}

TEST_F(AdmissionControlTest, no_record_is_read_until_the_table_is_nearly_full) {
  EXPECT_EQ(hold_connections(kCapacity, [] { return 1; }), kCapacity);
  EXPECT_EQ(source_read_count_, 0);
  EXPECT_EQ(hold_connections(100'000, [] { return 1; }), 0);
  EXPECT_LT(source_read_count_, 10'000);
}

TEST_F(AdmissionControlTest, refusals_follow_records_that_move_or_expire) {
  hold_connections(2 * kCapacity, [] { return 1; });
  std::ranges::for_each(held_sources_, [](SketchKey& source) { source.prefix = 2; });
  EXPECT_LT(hold_connections(100'000, [] { return 2; }), 1000);
  EXPECT_EQ(hold_connections(20, [] { return 1; }), 20);
}

TEST_F(AdmissionControlTest, card_with_few_free_records_refuses_its_heavy_source) {
  free_record_count_ = 50'000;
  hold_connections(kCapacity, [] { return 1; });
  EXPECT_EQ(hold_connections(20, [] { return 2; }), 20);
}

TEST_F(AdmissionControlTest, card_that_joins_during_a_flood_admits_no_initial_burst) {
  BacklogMonitor replica(settings_);
  for (int time_ms = 0; time_ms < 3300; ++time_ms) {
    replica.record_cycle(2000, 1, now_ + settings_.max_hold, now_);
    replica.record_refusal(now_);
    replica.advance_time(now_);
    if (time_ms < 300) {
      now_ += 1ms;
    } else {
      backlog_.record_peer_refusal(replica.get_refusal_state(), now_);
      run_traffic(1ms, 20, make_spoofed_flood(1));
    }
  }
  EXPECT_LT(flood_expiry_times_.size(), 3 * 250);
  EXPECT_EQ(legitimate_refusal_count_, 0);
}

TEST_F(AdmissionControlTest, burst_after_a_stall_does_not_make_a_popular_server_heavy) {
  queue_length_ = 2000;
  const auto send_queries = [&](int query_count) {
    for (int index = 0; index < query_count; ++index) {
      open_connection(kResolverPrefix);
    }
  };
  for (int time_ms = 0; time_ms < 8000; ++time_ms) {
    send_queries(20);
    run_traffic(1ms, 0, {});
  }
  now_ += 300ms;
  send_queries(300 * 20);
  EXPECT_EQ(legitimate_refusal_count_, 0);
  run_traffic(1s, 100, [&] { return make_request(random_(), kResolverPrefix); });
  EXPECT_GT(flood_refusal_counts_[Reason::kOverload], 80'000);
}

TEST_F(AdmissionControlTest, refused_flood_is_not_admitted_again_until_the_card_is_nearly_idle) {
  queue_length_ = 2000;
  run_traffic(1s, 20, make_spoofed_flood(1));
  queue_length_ = 30;
  run_traffic(20s, 20, make_spoofed_flood(1));
  EXPECT_GT(flood_refusal_counts_[Reason::kOverload], 21 * 20'000 * 9 / 10);
  queue_length_ = 4;
  run_traffic(6s, 1, make_spoofed_flood(1));
  EXPECT_EQ(backlog_.get_level(), OverloadLevel::kNone);
}

TEST_F(AdmissionControlTest, millions_of_distinct_addresses_make_none_heavy) {
  remove_record_limits();
  queue_length_ = 2000;
  run_traffic(2s, 4000, [&] { return make_request(random_(), random_()); });
  EXPECT_EQ(flood_refusal_counts_[Reason::kOverload], 0);
  EXPECT_EQ(legitimate_refusal_count_, 0);
}

TEST_F(AdmissionControlTest, distinct_addresses_stay_below_the_threshold_of_a_large_cluster) {
  set_card_count(1000);
  remove_record_limits();
  queue_length_ = 2000;
  run_traffic(4s, 2000, [&] { return make_request(random_(), random_()); });
  EXPECT_EQ(flood_refusal_counts_[Reason::kOverload], 0);
  EXPECT_EQ(legitimate_refusal_count_, 0);
}

TEST_F(AdmissionControlTest, initial_burst_of_a_flood_is_divided_among_the_cards) {
  set_card_count(48);
  queue_length_ = 2000;
  run_traffic(1s, 0, {});
  run_traffic(100ms, 1600, make_spoofed_flood(16));
  EXPECT_NEAR(flood_expiry_times_.size() * 48 / 16.0, 16384, 2048);
  EXPECT_EQ(legitimate_refusal_count_, 0);
}

TEST_F(AdmissionControlTest, replica_backlog_refuses_heavy_addresses_and_then_all) {
  replica_backlog_ = 5000;
  run_traffic(5s, 20, make_spoofed_flood(1));
  EXPECT_GT(flood_refusal_counts_[Reason::kOverload], 85'000);
  EXPECT_EQ(legitimate_refusal_count_, 0);
  replica_backlog_ = 200'000;
  EXPECT_EQ(admit_connection(make_request(1, 2)), Reason::kOverload);
}

TEST_F(AdmissionControlTest, quota_survives_a_failure_and_falls_slowly_after_a_removal) {
  const std::int64_t quota = get_quota();
  members_.back().state = MemberState::kDead;
  update_capacity();
  run_traffic(10s, 0, {});
  EXPECT_EQ(get_quota(), quota);
  members_.pop_back();
  update_capacity();
  run_traffic(10s, 0, {});
  EXPECT_GT(get_quota(), quota * 9 / 10);
  run_traffic(90s, 0, {});
  EXPECT_NEAR(get_quota(), quota * 2 / 3.0, 1);
}

}  // namespace
}  // namespace flowring
