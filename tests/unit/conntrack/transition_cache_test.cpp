#include "conntrack/transition_cache.h"

#include <gtest/gtest.h>

#include <random>

#include "conntrack/timeout_history.h"
#include "unit/conntrack/tracker_fixture.h"

namespace flowring {
namespace {

auto to_bytes(const RecordValue& value) {
  return std::bit_cast<std::array<std::uint8_t, 16>>(value);
}

class TransitionCacheTest : public TrackerFixture<Ipv6Address> {
 protected:
  TrackerRules get_rules() const {
    TrackerRules rules = tracker_.get_rules();
    rules.timeout_history = &history_;
    return rules;
  }

  /// Returns false if the cache leaves the request to decide_packet().
  bool expect_equal_decision(const Ipv6Request& request, const RecordValue& value,
                             DevicePathIds path_ids = {}) {
    const TrackerRules rules = get_rules();
    const std::uint32_t now_ms = tracker_.now_ms;
    if (now_ms - value.last_seen_ms >= TransitionCache::compute_idle_limit_ms(rules, value.state)) {
      return false;
    }
    const Transition transition =
        cache_.find_transition(value, request.key.flags, request.sequence, rules, now_ms);
    if (transition.update.change == RecordChange::kNone) {
      return false;
    }
    Decision expected = decide_packet(request, &value, rules, now_ms, path_ids);
    log_ignored_reset(request, expected);
    EXPECT_EQ(
        to_bytes(transition.compute_value(value, request.is_reversed(), request.sequence, now_ms)),
        to_bytes(expected.value));
    EXPECT_EQ(transition.update.change, expected.change);
    EXPECT_EQ(transition.update.keeps_state, !has_state_change(value, expected.value));
    EXPECT_EQ(expected.verdict, make_verdict(Action::kAccept, Reason::kEstablished));
    EXPECT_EQ(expected.rule_index, rules.policy->get_established_rule_index());
    EXPECT_EQ(expected.device_path_id, path_ids.record);
    EXPECT_FALSE(expected.has_expired);
    return true;
  }

  bool is_cached(bool is_from_client, PacketKind kind, std::uint32_t sequence) {
    const Ipv6Descriptor packet = make_packet(is_from_client, kind, sequence);
    const bool result = expect_equal_decision(tracker_.hasher.make_request(packet), get_record());
    send_packet(packet);
    return result;
  }

  /// Returns a number near one of the powers of two at which comparisons change, or any other.
  std::uint32_t draw_distance() {
    const std::uint32_t base = std::array{0U,
                                          0U,
                                          1U << 16U,
                                          1U << 29U,
                                          1U << 30U,
                                          1U << 31U,
                                          1U << random_() % 32,
                                          draw_number()}[random_() % 8];
    return base + std::array{0U, 0U, 1U, -1U}[random_() % 4];
  }
  std::uint32_t draw_number() { return static_cast<std::uint32_t>(random_()); }

  TimeoutHistory history_;
  TransitionCache cache_;
  std::mt19937 random_{1};
};

TEST_F(TransitionCacheTest, decides_each_segment_of_an_ordinary_connection) {
  send_from_client(PacketKind::kTcpSyn);
  EXPECT_TRUE(is_cached(false, PacketKind::kTcpSynAck, kClientSequence));
  EXPECT_TRUE(is_cached(true, PacketKind::kData, kServerSequence));
  advance_time(3600);
  EXPECT_TRUE(is_cached(false, PacketKind::kData, kClientSequence + 100));
  EXPECT_TRUE(is_cached(true, PacketKind::kTcpFin, kServerSequence));
  EXPECT_TRUE(is_cached(false, PacketKind::kTcpFin, kClientSequence + 101));
  EXPECT_TRUE(is_cached(true, PacketKind::kData, kServerSequence + 1));
  EXPECT_TRUE(is_cached(true, PacketKind::kTcpRst, kClientSequence + 101));
}

TEST_F(TransitionCacheTest, decides_nothing_if_the_policy_filters_established_packets) {
  complete_handshake();
  tracker_.load_policy(make_chain_text("tcp dport 23 drop\nct state established accept\n"));
  EXPECT_EQ(TransitionCache::compute_idle_limit_ms(get_rules(), RecordState::kEstablished), 0);
}

// The numbers vary while the flags stay, so most lookups find the transition of other numbers.
TEST_F(TransitionCacheTest, equals_decide_packet_for_any_flags_numbers_ports_and_devices) {
  constexpr std::array kKinds = {PacketKind::kData,          PacketKind::kTcpSyn,
                                 PacketKind::kTcpSynAck,     PacketKind::kTcpFin,
                                 PacketKind::kTcpRst,        PacketKind::kTcpRstAck,
                                 PacketKind::kRelatedLookup, PacketKind::kTcpRstAtSegmentEnd};
  tracker_.device_paths.push_back(kUnnamedDevicePath);
  tracker_.timeouts.port_overrides = {{ip_protocol::kTcp, 443, 6000}};
  int cached_count = 0;
  for (int case_index = 0; case_index < 20'000 && !HasFailure(); ++case_index) {
    RecordValue value = RecordValue::from_words(0, 0, draw_number() & draw_number() & 0xFFFFFF,
                                                get_rules().policy_generation);
    value.state = static_cast<RecordState>(static_cast<int>(RecordState::kSynSent) + random_() % 9);
    value.shared_flags |= random_() % 2 == 0 ? RecordValue::kReplySeenFlag : 0;
    value.local_flags |= random_() & tcp_flags::kAckCurrentPair;
    Ipv6Request request = tracker_.hasher.make_request(
        make_packet(random_() % 2 == 0, kKinds[random_() % kKinds.size()]));
    for (int index = 0; index < 100; ++index) {
      value.max_ack = {draw_distance(), draw_distance()};
      value.last_seen_ms =
          tracker_.now_ms - std::array{0U, 1U, 2999U, 3000U, draw_number() % 12'000}[random_() % 5];
      request.sequence = value.max_ack[random_() % 2] + draw_distance();
      request.key.low_port = request.key.high_port = random_() % 2 == 0 ? 443 : 80;
      const DevicePathIds path_ids{static_cast<DevicePathId>(random_() % 2), 0};
      cached_count += static_cast<int>(expect_equal_decision(request, value, path_ids));
    }
  }
  EXPECT_GT(cached_count, 300'000);
}

TEST_F(TransitionCacheTest, values_and_results_from_words_have_the_layout_of_their_fields) {
  const RecordValue value{{1, 2}, 3, RecordState::kFinWait, 1, 0x0A, 0x13, 7};
  EXPECT_EQ(to_bytes(RecordValue::from_words(2ULL << 32U | 1, 3, value.get_state_word(), 7)),
            to_bytes(value));
  RecordValue expected = value;
  expected.set_dirty(true);
  expected.set_saved_state(true);
  RecordValue stored{};
  stored.assign_dirty(value, true);
  EXPECT_EQ(to_bytes(stored), to_bytes(expected));

  TrackerRules rules = get_rules();
  rules.policy_version = 0x7654321;
  for (unsigned bit = 0; bit < 4; ++bit) {
    const WriteResult result =
        WriteFlags(rules, bit == 0)
            .make_result(9, kIndeterminateVerdict, value, 5, bit % 2 == 1, bit == 3, bit == 2);
    EXPECT_EQ(result.packet_number, 9);
    EXPECT_EQ(result.verdict, kIndeterminateVerdict);
    EXPECT_EQ(result.get_previous_value().get_state_word(), value.get_state_word());
    EXPECT_EQ(result.previous_max_ack, value.max_ack);
    EXPECT_EQ(result.previous_device_path_id, 5);
    EXPECT_EQ(result.follows_refusal, bit == 0);
    EXPECT_EQ(result.checked_ack_mask, (std::array{0, 2, 0, 1}).at(bit));
    EXPECT_EQ(result.is_deletion, bit == 2);
    EXPECT_EQ(result.filters_established, 0);
    EXPECT_EQ(result.drops_invalid_packets, 1);
    EXPECT_TRUE(has_present_policy(result, rules));
  }
}

}  // namespace
}  // namespace flowring
