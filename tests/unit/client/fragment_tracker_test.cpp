#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

#include "support/packet_builder.h"
#include "unit/client/fragment_cluster.h"

namespace flowring::test_packets {
namespace {

using namespace std::chrono_literals;
using testing::Each;
using testing::ElementsAre;
using testing::Eq;
using testing::IsEmpty;

constexpr Verdict kAccepted = make_verdict(Action::kAccept, Reason::kNew);
constexpr Verdict kDenied = make_verdict(Action::kDrop, Reason::kPolicy);
constexpr Verdict kOrphan = kOrphanFragmentVerdict;
constexpr Verdict kOverload = make_verdict(Action::kRefused, Reason::kOverload);
constexpr FragmentExtent kFirst = {0, 1480, true};
constexpr FragmentExtent kMiddle = {1480, 2960, true};
constexpr FragmentExtent kLast = {2960, 3000, false};
constexpr FragmentExtent kRemainder = {kFirst.end, kLast.end, false};

template <typename Address>
class FragmentTrackerTest : public testing::Test {
 protected:
  /// `verdict` selects a permitted or a denied port.
  void submit_fragment(FragmentExtent extent, Verdict verdict = kAccepted,
                       std::size_t client_index = 0) {
    fields_.fragment_offset = static_cast<std::uint16_t>(extent.begin);
    fields_.has_more_fragments = extent.has_more_fragments;
    Bytes payload = make_udp_header(7, verdict == kAccepted ? 443 : 23, 3000);
    payload.resize(extent.end - extent.begin);
    cluster_.submit_fragment(parse_bytes(make_ip_packet<Address>(fields_, payload)), client_index);
    datagram_verdicts_.push_back(verdict);
  }

  /// Submits a last fragment with each of `count` further keys.
  void submit_orphans(std::size_t count, std::size_t client_index) {
    const IpFields fields = fields_;
    for (std::size_t index = 0; index < count; ++index, ++orphan_count_) {
      fields_.fragment_id = static_cast<std::uint16_t>(orphan_count_);
      fields_.source_host = static_cast<std::uint8_t>(10 + (orphan_count_ >> 16U));
      submit_fragment(kLast, kOrphan, client_index);
    }
    fields_ = fields;
  }

  void advance_time(Duration duration) { cluster_.advance_time(duration); }
  void wait_for_verdicts() {
    for (int count = 0; std::ranges::count(cluster_.verdicts, std::optional<Verdict>()) != 0;
         ++count) {
      ASSERT_LT(count, 20);
      advance_time(1ms);
    }
  }

  std::vector<Verdict> take_verdicts() {
    datagram_verdicts_.clear();
    return cluster_.take_verdicts();
  }
  void expect_datagram_verdicts() {
    const std::vector<Verdict> expected_verdicts = datagram_verdicts_;
    EXPECT_EQ(take_verdicts(), expected_verdicts);
  }

  /// Sets the input device of the next fragments.
  void select_device(std::string_view name, std::uint32_t group) {
    const DevicePath path{make_device(name, group), {}};
    std::vector<DevicePath>& paths = cluster_.connections.device_paths;
    cluster_.path_index =
        static_cast<std::uint16_t>(std::ranges::find(paths, path) - paths.begin());
    if (cluster_.path_index == paths.size()) {
      paths.push_back(path);
    }
  }

  Verdict draw_verdict() { return random_() % 2 == 0 ? kAccepted : kDenied; }
  std::vector<FragmentExtent> draw_order() {
    std::vector extents = {kFirst, kMiddle, kLast};
    std::shuffle(extents.begin(), extents.end(), random_);
    return extents;
  }

  FragmentCluster cluster_{"udp dport 443 accept"};
  IpFields fields_;
  /// By packet id.
  std::vector<Verdict> datagram_verdicts_;
  std::size_t orphan_count_ = 0;
  std::mt19937 random_{1};
};

using AddressTypes = testing::Types<Ipv4Address, Ipv6Address>;
TYPED_TEST_SUITE(FragmentTrackerTest, AddressTypes);

TYPED_TEST(FragmentTrackerTest, complete_datagram_needs_one_request_and_frees_its_identifier) {
  for (int round = 0; round < 100; ++round) {
    const Verdict verdict = this->draw_verdict();
    for (const FragmentExtent& extent : this->draw_order()) {
      this->submit_fragment(extent, verdict);
    }
    // The request is queued at once, and so keeps its position among the connection's packets.
    ASSERT_EQ(this->cluster_.request_count, round + 1);
  }
  this->expect_datagram_verdicts();
  EXPECT_EQ(this->cluster_.request_count, 100);
}

TYPED_TEST(FragmentTrackerTest, incomplete_datagram_has_no_verdict_and_creates_no_record) {
  for (const std::size_t client_index : {0, 1}) {
    this->submit_fragment(kFirst);
    this->submit_fragment(kMiddle, kAccepted, client_index);
    this->advance_time(this->cluster_.settings.max_hold * 7 / 8);
    EXPECT_THAT(this->cluster_.verdicts, Each(Eq(std::nullopt)));
    EXPECT_THAT(this->take_verdicts(), Each(kOrphan));
    EXPECT_THAT(this->cluster_.connections.records, IsEmpty());
  }
  EXPECT_EQ(this->cluster_.table.get_orphan_count(), 4);
}

TYPED_TEST(FragmentTrackerTest, reused_identifier_is_exact_at_one_client_with_any_spacing) {
  for (int round = 0; round < 2000; ++round) {
    const Verdict verdict = this->draw_verdict();
    for (const FragmentExtent& extent : this->draw_order()) {
      this->submit_fragment(extent, verdict);
      this->cluster_.is_stalled = this->random_() % 3 == 0;
      this->advance_time(this->random_() % 2 * (this->random_() % 8) * 1ms);
    }
  }
  this->cluster_.is_stalled = false;
  this->expect_datagram_verdicts();
}

TYPED_TEST(FragmentTrackerTest, identifier_is_free_at_all_clients_once_its_verdicts_have_arrived) {
  for (int round = 0; round < 1000; ++round) {
    const Verdict verdict = this->draw_verdict();
    for (const FragmentExtent& extent : this->draw_order()) {
      this->advance_time(this->random_() % 2 * (this->random_() % 8) * 1ms);
      this->submit_fragment(extent, verdict, this->random_() % FragmentCluster::kClientCount);
    }
    this->wait_for_verdicts();
  }
  this->expect_datagram_verdicts();
}

TYPED_TEST(FragmentTrackerTest, spread_datagram_takes_two_requests_more_than_it_has_fragments) {
  this->submit_fragment(kLast, kAccepted, 0);
  this->submit_fragment(kMiddle, kAccepted, 1);
  this->submit_fragment(kFirst, kAccepted, 2);
  this->expect_datagram_verdicts();
  EXPECT_EQ(this->cluster_.request_count, 5);
}

// The packets are the same whichever datagram the last fragment belongs to. Linux joins it too.
TYPED_TEST(FragmentTrackerTest, reordered_fragment_joins_an_incomplete_older_datagram_as_in_linux) {
  for (const std::size_t client_index : {0, 1}) {
    this->submit_fragment(kFirst, kAccepted);
    this->advance_time(10ms);
    this->submit_fragment(kRemainder, kDenied, client_index);
    this->advance_time(10ms);
    this->submit_fragment(kFirst, kDenied);
    EXPECT_THAT(this->take_verdicts(), ElementsAre(kAccepted, kAccepted, kOrphan));
  }
}

TYPED_TEST(FragmentTrackerTest, late_duplicate_joins_the_next_datagram_as_in_linux) {
  for (const FragmentExtent& extent : {kFirst, kRemainder, kRemainder}) {
    this->submit_fragment(extent, kAccepted);
  }
  this->advance_time(10ms);
  this->submit_fragment(kFirst, kDenied);
  this->submit_fragment(kRemainder, kDenied);
  EXPECT_THAT(this->take_verdicts(), ElementsAre(kAccepted, kAccepted, kDenied, kDenied, kOrphan));
}

TYPED_TEST(FragmentTrackerTest, rejection_of_a_duplicate_joins_no_datagram_at_the_next_owner) {
  this->submit_fragment(kRemainder, kMalformedVerdict, 1);
  this->advance_time(5ms);
  this->submit_fragment(kFirst, kAccepted, 0);
  while (this->cluster_.request_count < 2) {
    this->advance_time(1ms);
  }
  // Client 0 completes the datagram, and so does the owner, with client 1's duplicate.
  this->submit_fragment(kRemainder, kAccepted, 0);
  this->advance_time(1ms);
  ASSERT_EQ(this->cluster_.table.get_fragment_count(), 2);
  this->cluster_.replace_owner(kMalformedVerdict);
  this->wait_for_verdicts();

  this->submit_fragment(kRemainder, kAccepted, 1);
  this->advance_time(5ms);
  this->submit_fragment(kFirst, kAccepted, 2);
  this->expect_datagram_verdicts();
}

TYPED_TEST(FragmentTrackerTest, duplicate_joins_no_datagram_after_the_orphan_timeout) {
  for (const std::size_t client_index : {0, 1}) {
    this->submit_fragment(kFirst, kAccepted);
    this->submit_fragment(kRemainder, kAccepted);
    this->expect_datagram_verdicts();
    this->submit_fragment(kFirst, kAccepted);
    this->advance_time(this->cluster_.settings.max_hold * 7 / 8 + 10ms);
    this->submit_fragment(kRemainder, kDenied, client_index);
    this->advance_time(10ms);
    this->submit_fragment(kFirst, kDenied);
    EXPECT_THAT(this->take_verdicts(), ElementsAre(kOrphan, kDenied, kDenied));
  }
}

TYPED_TEST(FragmentTrackerTest, request_that_may_have_timed_out_joins_no_later_datagram) {
  this->cluster_.is_stalled = true;
  this->submit_fragment(kFirst, make_verdict(Action::kTimeout, Reason::kUnavailable));
  this->advance_time(this->cluster_.settings.max_hold - 100ms);
  this->cluster_.is_stalled = false;
  this->advance_time(100ms);
  this->submit_fragment(kRemainder, kAccepted, 1);
  this->advance_time(10ms);
  this->submit_fragment(kFirst, kAccepted, 2);
  this->expect_datagram_verdicts();
}

TYPED_TEST(FragmentTrackerTest, request_whose_age_is_overestimated_joins_its_datagram) {
  this->cluster_.age_error = this->cluster_.settings.max_hold;
  this->submit_fragment(kFirst, kAccepted, 0);
  this->submit_fragment(kRemainder, kAccepted, 1);
  this->expect_datagram_verdicts();
}

TYPED_TEST(FragmentTrackerTest, duplicate_gets_the_verdict_until_its_datagram_is_complete) {
  for (const std::size_t client_index : {0, 1}) {
    for (const FragmentExtent& extent : {kFirst, kMiddle, kFirst}) {
      this->submit_fragment(extent);
      this->advance_time(5ms);
    }
    this->submit_fragment(kMiddle, kAccepted, client_index);
    this->submit_fragment(kLast, kAccepted, client_index);
    this->advance_time(10ms);
    this->submit_fragment(kMiddle, kOrphan);
    this->expect_datagram_verdicts();
  }
}

TYPED_TEST(FragmentTrackerTest, second_first_fragment_with_another_port_takes_no_verdict) {
  for (const std::size_t client_index : {0, 1}) {
    this->submit_fragment(kFirst, kAccepted);
    this->advance_time(5ms);
    this->submit_fragment(kFirst, kDenied, client_index);
    this->advance_time(5ms);
    this->submit_fragment(kRemainder, kAccepted, 2);
    EXPECT_THAT(this->take_verdicts(), ElementsAre(kAccepted, kMalformedVerdict, kAccepted));
  }
}

TYPED_TEST(FragmentTrackerTest, two_clients_can_each_get_a_slow_copy_of_one_datagram) {
  for (const FragmentExtent& extent : {kFirst, kRemainder}) {
    this->submit_fragment(extent, kAccepted, 0);
    this->submit_fragment(extent, kAccepted, 1);
    this->advance_time(10ms);
  }
  this->expect_datagram_verdicts();
}

TYPED_TEST(FragmentTrackerTest, overlapping_or_oversized_datagram_is_discarded) {
  const std::vector<std::vector<FragmentExtent>> datagrams = {
      {kFirst, {1472, 3000, false}},
      {kFirst, kLast, {1480, 2968, true}},
      {{0, 32768, true}, {32768, 65536, false}}};
  for (const std::vector<FragmentExtent>& extents : datagrams) {
    for (const std::size_t client_index : {0, 1}) {
      if (kIsIpv6<TypeParam> && extents.back().end > UINT16_MAX) {
        continue;  // The parser drops that fragment.
      }
      for (const FragmentExtent& extent : extents) {
        this->submit_fragment(extent, kAccepted, extent.begin == 0 ? client_index : 0);
        this->advance_time(5ms);
      }
      const std::vector<Verdict> verdicts = this->take_verdicts();
      EXPECT_THAT(verdicts, Each(testing::AnyOf(kMalformedVerdict, kOrphan)));
      EXPECT_EQ(verdicts.back(), kMalformedVerdict);
    }
  }
  EXPECT_THAT(this->cluster_.connections.records, IsEmpty());
}

TYPED_TEST(FragmentTrackerTest, longest_datagram_passes) {
  for (const std::size_t client_index : {0, 1}) {
    this->submit_fragment({0, 32768, true});
    this->submit_fragment({32768, kIsIpv6<TypeParam> ? 65535 : 65515, false}, kAccepted,
                          client_index);
    this->expect_datagram_verdicts();
  }
}

TYPED_TEST(FragmentTrackerTest, other_identifiers_and_directions_do_not_join) {
  this->submit_fragment(kFirst);
  this->fields_.fragment_id = 1;
  this->submit_fragment(kRemainder, kAccepted, 1);
  this->fields_ = {.source_host = 2, .destination_host = 1};
  this->submit_fragment(kRemainder, kAccepted, 1);
  EXPECT_THAT(this->take_verdicts(), Each(kOrphan));
}

TYPED_TEST(FragmentTrackerTest, refusal_of_the_connection_reaches_every_fragment) {
  this->cluster_.refusal = make_verdict(Action::kRefused, Reason::kTableFull);
  for (const std::size_t client_index : {0, 1}) {
    this->submit_fragment(kFirst);
    this->submit_fragment(kRemainder, kAccepted, client_index);
    EXPECT_THAT(this->take_verdicts(), Each(*this->cluster_.refusal));
  }
}

TYPED_TEST(FragmentTrackerTest, denied_device_neither_joins_nor_disturbs_a_datagram) {
  this->cluster_.connections.load_policy(make_chain_text("iifname \"wan\" drop; accept"));
  for (const std::size_t client_index : {0, 1}) {
    this->select_device("lan", 1);
    this->submit_fragment(kFirst);
    this->select_device("wan", 1);
    this->submit_fragment({1472, 3000, false}, kOrphan, client_index);
    this->advance_time(10ms);
    this->select_device("lan", 1);
    this->submit_fragment(kRemainder, kAccepted, client_index);
    this->expect_datagram_verdicts();
  }
}

TYPED_TEST(FragmentTrackerTest, device_that_a_new_policy_denies_takes_no_verdict) {
  this->select_device("wan", 1);
  this->submit_fragment(kMiddle, kMalformedVerdict, 1);
  this->select_device("lan", 1);
  this->submit_fragment(kFirst);
  this->advance_time(10ms);
  this->cluster_.connections.load_policy(make_chain_text("iifname \"wan\" drop; accept"));
  this->select_device("wan", 1);
  this->submit_fragment(kLast, kMalformedVerdict, 1);
  const std::vector<Verdict> verdicts = this->take_verdicts();
  EXPECT_THAT((std::array{get_action(verdicts[0]), get_action(verdicts[2])}), Each(Action::kDrop));
}

TYPED_TEST(FragmentTrackerTest, datagram_can_use_devices_that_the_policy_treats_alike) {
  this->cluster_.connections.load_policy(make_chain_text("iifname \"lan*\" accept"));
  for (const std::size_t client_index : {0, 1}) {
    this->select_device("lan0", 1);
    this->submit_fragment(kFirst);
    this->select_device("lan1", 1);
    this->submit_fragment(kRemainder, kAccepted, client_index);
    this->expect_datagram_verdicts();
  }
}

TYPED_TEST(FragmentTrackerTest, fragments_of_different_device_groups_do_not_join) {
  this->select_device("lan", 1);
  this->submit_fragment(kFirst);
  this->select_device("lan", 2);
  this->submit_fragment(kRemainder);
  EXPECT_THAT(this->take_verdicts(), Each(kOrphan));
}

TYPED_TEST(FragmentTrackerTest, datagram_can_cross_parallel_firewalls_and_then_another) {
  for (const auto& next_indexes : {std::array{2, 2}, {2, 1}, {1, 0}, {0, 0}}) {
    this->submit_fragment(kFirst, kAccepted, 0);
    this->advance_time(5ms);
    this->submit_fragment(kRemainder, kAccepted, 1);
    this->wait_for_verdicts();
    this->submit_fragment(kFirst, kAccepted, next_indexes[0]);
    this->advance_time(5ms);
    this->submit_fragment(kRemainder, kAccepted, next_indexes[1]);
    this->expect_datagram_verdicts();
  }
}

TYPED_TEST(FragmentTrackerTest, only_the_completing_fragment_names_its_datagram) {
  const FragmentTracker& tracker = this->cluster_.get_tracker(0);
  for (const FragmentExtent& extent : {kLast, kFirst, kLast}) {
    this->submit_fragment(extent);
    EXPECT_THAT(tracker.get_completed_packet_ids(), IsEmpty());
    this->advance_time(5ms);
  }
  this->submit_fragment(kMiddle);
  EXPECT_TRUE(std::ranges::equal(tracker.get_completed_packet_ids(), std::array{0U, 1U, 2U, 3U}));
  this->submit_fragment(kMiddle);
  EXPECT_THAT(tracker.get_completed_packet_ids(), IsEmpty());
}

TYPED_TEST(FragmentTrackerTest, only_a_late_call_ends_all_expired_orphans_at_once) {
  FragmentTable& table = this->cluster_.table;
  this->submit_orphans(2000, 0);
  this->advance_time(10ms);
  const TimePoint expiry_time = table.process_timeouts(TimePoint::min());
  table.process_timeouts(expiry_time + 10ms);
  EXPECT_GT(table.get_fragment_count(), 1000);
  table.process_timeouts(expiry_time + 30ms);
  EXPECT_EQ(table.get_fragment_count(), 0);
}

TYPED_TEST(FragmentTrackerTest, orphans_are_limited_at_the_owner_and_keep_out_no_datagram) {
  constexpr std::size_t kLimit = FragmentTable::kMaxFragmentCount;
  this->submit_orphans(kLimit, 2);
  this->advance_time(5ms);
  this->submit_fragment(kRemainder, kAccepted, 0);
  this->advance_time(5ms);
  this->submit_orphans(kLimit / 2, 2);
  this->advance_time(5ms);
  EXPECT_EQ(this->cluster_.table.get_fragment_count(), kLimit);
  this->submit_fragment(kFirst, kAccepted, 1);
  const std::vector<Verdict> verdicts = this->take_verdicts();
  EXPECT_THAT((std::array{verdicts[0], verdicts[kLimit], verdicts.back()}),
              ElementsAre(kOverload, kAccepted, kAccepted));
}

TYPED_TEST(FragmentTrackerTest, orphans_are_limited_at_the_client_and_keep_out_no_datagram) {
  constexpr std::size_t kLimit = FragmentTracker::kMaxWaitingCount;
  this->submit_orphans(100, 0);
  this->advance_time(5ms);
  this->submit_orphans(kLimit, 0);
  this->submit_fragment(kRemainder);
  this->submit_orphans(kLimit / 2, 0);
  this->submit_fragment(kFirst);
  this->advance_time(2ms);
  EXPECT_LE(this->cluster_.get_tracker(0).get_pending_count(), kLimit);
  const std::vector<Verdict> verdicts = this->take_verdicts();
  EXPECT_THAT((std::array{verdicts[0], verdicts[100], verdicts[100 + kLimit], verdicts.back()}),
              ElementsAre(kOverload, kOverload, kAccepted, kAccepted));
}

TYPED_TEST(FragmentTrackerTest, no_sequence_of_fragments_loses_a_result_or_passes_a_denied_port) {
  const std::array extents = {kFirst,
                              kMiddle,
                              kLast,
                              kRemainder,
                              FragmentExtent{8, 1488, true},
                              FragmentExtent{1480, 1480, false}};
  std::vector<bool> are_denied;
  for (int count = 0; count < 20000; ++count) {
    const FragmentExtent extent = extents[this->random_() % (count % 16 == 0 ? 6 : 3)];
    const Verdict verdict = this->draw_verdict();
    this->submit_fragment(extent, verdict, this->random_() % FragmentCluster::kClientCount);
    are_denied.push_back(extent.begin == 0 && verdict == kDenied);
    this->advance_time(this->random_() % 2 * (this->random_() % 5) * 1ms);
  }
  const std::vector<Verdict> verdicts = this->take_verdicts();
  for (std::size_t index = 0; index < verdicts.size(); ++index) {
    ASSERT_LE(get_action(verdicts[index]), Action::kDrop) << "index=" << index;
    ASSERT_FALSE(are_denied[index] && verdicts[index] == kAccepted) << "index=" << index;
  }
  EXPECT_GT(std::ranges::count(verdicts, kAccepted), 1000);
}

}  // namespace
}  // namespace flowring::test_packets
