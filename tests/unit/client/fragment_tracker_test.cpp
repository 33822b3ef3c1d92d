#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

#include "support/known_issue.h"
#include "support/packet_builder.h"
#include "unit/client/fragment_client.h"

namespace flowring::test_packets {
namespace {

using namespace std::chrono_literals;
using testing::Contains;
using testing::Each;
using testing::ElementsAre;
using testing::Ne;

constexpr Verdict kAccepted = make_verdict(Action::kAccept, Reason::kNew);
constexpr Verdict kDenied = make_verdict(Action::kDrop, Reason::kPolicy);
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
    const ParsedPacket packet = parse_bytes(make_ip_packet<Address>(fields_, payload));
    clients_.at(client_index)
        .tracker.add_fragment({0, path_index_, cluster_.device_paths[path_index_].input.group},
                              std::get<PacketSteps<Address>>(packet), datagram_verdicts_.size());
    datagram_verdicts_.push_back(verdict);
  }

  void advance_time(Duration duration) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += 1ms) {
      ++cluster_.now_ms;
      for (FragmentClient& client : clients_) {
        client.poll_cluster(now_, cluster_delay_);
      }
    }
  }

  /// Returns all verdicts in submission order, once every datagram and record has expired.
  std::vector<Verdict> take_verdicts() {
    advance_time(3s);
    std::vector<Verdict> verdicts(std::exchange(datagram_verdicts_, {}).size(), kNotIpVerdict);
    for (FragmentClient& client : clients_) {
      for (const auto& [packet_id, verdict] : std::exchange(client.results, {})) {
        verdicts.at(packet_id) = verdict;
      }
      EXPECT_EQ(client.tracker.get_pending_count(), 0);
      EXPECT_EQ(client.tracker.get_datagram_count(), 0);
    }
    return verdicts;
  }

  void expect_datagram_verdicts() {
    const std::vector<Verdict> expected_verdicts = datagram_verdicts_;
    EXPECT_EQ(take_verdicts(), expected_verdicts);
  }

  /// Sets the input device of the next fragments.
  void select_device(std::string_view name, std::uint32_t group) {
    const DevicePath path{make_device(name, group), {}};
    std::vector<DevicePath>& paths = cluster_.device_paths;
    path_index_ = static_cast<std::uint16_t>(std::ranges::find(paths, path) - paths.begin());
    if (path_index_ == paths.size()) {
      paths.push_back(path);
    }
  }

  Verdict draw_verdict() { return random_() % 2 == 0 ? kAccepted : kDenied; }
  std::vector<FragmentExtent> draw_order() {
    std::vector extents = {kFirst, kMiddle, kLast};
    std::shuffle(extents.begin(), extents.end(), random_);
    return extents;
  }

  MapTracker cluster_{make_chain_text("udp dport 443 accept")};
  std::array<FragmentClient, 2> clients_{FragmentClient(cluster_),
                                         FragmentClient(cluster_, 1U << 20U)};
  Duration cluster_delay_{};
  IpFields fields_;
  std::uint16_t path_index_ = 0;
  /// By packet id.
  std::vector<Verdict> datagram_verdicts_;
  TimePoint now_;
  std::mt19937 random_{1};
};

using AddressTypes = testing::Types<Ipv4Address, Ipv6Address>;
TYPED_TEST_SUITE(FragmentTrackerTest, AddressTypes);

TYPED_TEST(FragmentTrackerTest, complete_datagram_needs_one_request_and_frees_its_identifier) {
  for (int count = 0; count < 100; ++count) {
    const Verdict verdict = this->draw_verdict();
    for (const FragmentExtent& extent : this->draw_order()) {
      this->submit_fragment(extent, verdict);
    }
  }
  this->expect_datagram_verdicts();
  EXPECT_EQ(this->clients_[0].request_count, 100);
}

TYPED_TEST(FragmentTrackerTest, reused_identifier_is_exact_at_one_client_with_any_spacing) {
  for (int round = 0; round < 300; ++round) {
    this->cluster_delay_ = round % 10 * 1ms;
    for (int count = 0; count < 4; ++count) {
      const Verdict verdict = this->draw_verdict();
      for (const FragmentExtent& extent : this->draw_order()) {
        this->submit_fragment(extent, verdict);
        this->advance_time(this->random_() % 3 * 3ms);
      }
    }
    this->expect_datagram_verdicts();
  }
}

TYPED_TEST(FragmentTrackerTest, reused_identifier_is_exact_across_clients_with_fixed_paths) {
  for (int round = 0; round < 100; ++round) {
    const std::vector<FragmentExtent> extents = this->draw_order();
    const std::array paths = {this->random_() % 2, this->random_() % 2, this->random_() % 2};
    for (int count = 0; count < 6; ++count) {
      const Verdict verdict = this->draw_verdict();
      for (std::size_t index = 0; index < paths.size(); ++index) {
        this->submit_fragment(extents[index], verdict, paths.at(index));
      }
      this->advance_time(20ms);
    }
    this->expect_datagram_verdicts();
  }
}

TYPED_TEST(FragmentTrackerTest, changing_paths_never_give_a_fragment_another_datagrams_verdict) {
  for (int count = 0; count < 500; ++count) {
    const Verdict verdict = this->draw_verdict();
    for (const FragmentExtent& extent : this->draw_order()) {
      this->submit_fragment(extent, verdict, this->random_() % 2);
      this->advance_time(this->random_() % 3 * 3ms);
    }
    this->advance_time(600ms);
  }
  this->expect_datagram_verdicts();
}

TYPED_TEST(FragmentTrackerTest, duplicate_gets_the_verdict_until_its_datagram_is_complete) {
  for (int round = 0; round < 300; ++round) {
    std::vector<FragmentExtent> extents = this->draw_order();
    extents.insert(extents.begin() + 1 + round % 2, FragmentExtent(extents[this->random_() % 2]));
    for (const FragmentExtent& extent : extents) {
      this->submit_fragment(extent);
      this->advance_time(this->random_() % 3 * 5ms);
    }
    this->expect_datagram_verdicts();
  }
}

TYPED_TEST(FragmentTrackerTest, resent_write_does_not_restore_a_deleted_verdict) {
  for (const Verdict verdict : {kAccepted, kDenied, kAccepted}) {
    this->clients_[0].resent_kind = PacketKind::kFragmentVerdict;
    this->submit_fragment(kRemainder, verdict, 1);
    this->advance_time(10ms);
    this->submit_fragment(kFirst, verdict);
    this->advance_time(10ms);
    this->cluster_.fail_over();
    this->advance_time(FragmentClient::kResendDelay);
  }
  this->expect_datagram_verdicts();
}

TYPED_TEST(FragmentTrackerTest, resent_request_does_not_change_the_next_datagrams_verdict) {
  for (const std::size_t client_index : {0, 1}) {
    this->clients_.at(client_index).resent_kind =
        client_index == 0 ? PacketKind::kFragmentVerdict : PacketKind::kDeleteFragmentRecord;
    this->submit_fragment(kFirst, kDenied, 0);
    this->submit_fragment(kRemainder, kDenied, 1);
    this->advance_time(10ms);
    this->submit_fragment(kFirst, kAccepted, 1 - client_index);
    this->advance_time(FragmentClient::kResendDelay);
    this->submit_fragment(kRemainder, kAccepted, 1 - client_index);
    this->expect_datagram_verdicts();
  }
}

TYPED_TEST(FragmentTrackerTest, resent_probe_still_recognizes_a_duplicate) {
  this->clients_[0].resent_kind = PacketKind::kDeleteFragmentRecord;
  this->submit_fragment(kFirst);
  for (const FragmentExtent& extent : {kMiddle, kMiddle, kLast}) {
    this->submit_fragment(extent);
    this->advance_time(2 * FragmentClient::kResendDelay);
  }
  this->expect_datagram_verdicts();
}

TYPED_TEST(FragmentTrackerTest, overlapping_or_oversized_datagram_never_passes_whole) {
  const std::vector<std::vector<FragmentExtent>> datagrams = {
      {kFirst, {1472, 2000, false}},
      {{1472, 2000, false}, kFirst},
      {kFirst, {16, 32, true}},
      {kFirst, kLast, {1480, 2000, false}},
      {kFirst, kLast, {3000, 3008, true}},
      {kFirst, {1480, 1480, true}},
      {kFirst, {1480, 1490, true}},
      {{0, 64000, true}, {64000, 65536, false}}};
  for (const auto& extents : datagrams) {
    for (const auto& [spacing, client_count] : {std::pair(0ms, 1U), {10ms, 1U}, {0ms, 2U}}) {
      for (std::size_t index = 0; index < extents.size(); ++index) {
        this->submit_fragment(extents[index], kAccepted, index % client_count);
        this->advance_time(spacing);
      }
      const std::vector<Verdict> verdicts = this->take_verdicts();
      EXPECT_THAT(verdicts, Contains(Ne(kAccepted))) << "case " << &extents - datagrams.data();
      if (spacing == 0ms && client_count == 1) {
        EXPECT_THAT(verdicts, Each(Ne(kAccepted)));
      }
    }
  }
}

TYPED_TEST(FragmentTrackerTest, overlapping_first_fragments_are_two_datagrams_only_if_apart) {
  for (const Duration spacing : {0ms, 10ms}) {
    this->submit_fragment(kFirst);
    this->advance_time(spacing);
    this->submit_fragment({0, 1488, true}, kDenied);
  }
  EXPECT_THAT(this->take_verdicts(),
              ElementsAre(kMalformedVerdict, kMalformedVerdict, kAccepted, kDenied));
}

TYPED_TEST(FragmentTrackerTest, longest_datagram_passes) {
  const std::uint32_t max_length = sizeof(TypeParam) == 4 ? 65515 : 65535;
  for (const std::uint32_t length : {max_length, max_length + 1}) {
    this->submit_fragment({0, 64000, true});
    this->submit_fragment({64000, length, false});
  }
  EXPECT_THAT(this->take_verdicts(),
              ElementsAre(kAccepted, kAccepted, kMalformedVerdict, kMalformedVerdict));
}

TYPED_TEST(FragmentTrackerTest, lost_fragment_does_not_pass_its_verdict_to_the_next_datagram) {
  for (const Duration spacing : {0ms, 10ms}) {
    this->submit_fragment(kFirst);
    this->advance_time(spacing);
    for (const FragmentExtent& extent : {kFirst, kMiddle, kLast}) {
      this->submit_fragment(extent, kDenied);
      this->advance_time(spacing);
    }
    this->expect_datagram_verdicts();
  }
}

TYPED_TEST(FragmentTrackerTest, other_identifiers_directions_and_offsets_find_no_record) {
  this->submit_fragment(kFirst);
  this->submit_fragment({kMiddle.begin + 8, kMiddle.begin + 16, true}, kAccepted, 1);
  this->submit_fragment({kMiddle.begin + 256, 3000, false}, kAccepted, 1);
  this->fields_ = {.fragment_id = 1};
  this->submit_fragment(kMiddle);
  this->fields_ = {.source_host = 2, .destination_host = 1};
  this->submit_fragment(kMiddle);
  this->datagram_verdicts_.resize(1);
  this->datagram_verdicts_.resize(5, kOrphanFragmentVerdict);
  this->expect_datagram_verdicts();
}

TYPED_TEST(FragmentTrackerTest, accepted_fragment_times_out_if_its_record_is_refused) {
  this->clients_[0].refused_kind = PacketKind::kFragmentVerdict;
  this->submit_fragment(kFirst);
  this->submit_fragment(kFirst, kDenied);
  EXPECT_THAT(this->take_verdicts(),
              ElementsAre(make_verdict(Action::kTimeout, Reason::kTableFull), kDenied));
}

TYPED_TEST(FragmentTrackerTest, incomplete_datagrams_take_bounded_memory) {
  for (std::size_t count = 0; count < FragmentTracker::kMaxRememberedCount + 1000; ++count) {
    this->fields_ = {.source_host = static_cast<std::uint8_t>(count >> 16U),
                     .fragment_id = static_cast<std::uint16_t>(count)};
    this->submit_fragment({0, 8, true});
  }
  this->advance_time(10ms);
  EXPECT_EQ(this->clients_[0].tracker.get_datagram_count(), FragmentTracker::kMaxRememberedCount);
  this->expect_datagram_verdicts();
}

TYPED_TEST(FragmentTrackerTest, denied_device_neither_takes_nor_removes_a_verdict) {
  this->cluster_.load_policy(make_chain_text("iifname wan drop; udp dport 443 accept"));
  for (const std::uint32_t denied_group : {1, 2}) {
    for (const auto& [spacing, client_index] :
         {std::pair(0ms, 0), {10ms, 0}, {10ms, 1}, {600ms, 1}}) {
      this->select_device("lan", 1);
      this->submit_fragment(kFirst);
      this->advance_time(spacing);
      this->select_device("wan", denied_group);
      this->submit_fragment(kRemainder, kOrphanFragmentVerdict, client_index);
      this->advance_time(spacing);
      this->select_device("lan", 1);
      this->submit_fragment(kRemainder);
      this->expect_datagram_verdicts();
    }
  }
}

TYPED_TEST(FragmentTrackerTest, datagram_can_use_devices_that_the_policy_treats_alike) {
  for (const int rule_count : {1, 100}) {
    std::string rules;
    for (int index = 0; index < rule_count; ++index) {
      rules += "iifname { lan0, lan2 } udp dport " + std::to_string(443 + 2 * index) + " accept\n";
    }
    this->cluster_.load_policy(make_chain_text(rules));
    this->select_device("lan0", 1);
    this->submit_fragment(kFirst);
    this->select_device("lan2", 1);
    this->submit_fragment(kMiddle);
    this->select_device("lan1", 1);
    this->submit_fragment(kLast, kOrphanFragmentVerdict);
    this->expect_datagram_verdicts();
  }
}

TYPED_TEST(FragmentTrackerTest, datagram_can_cross_the_firewall_twice) {
  for (const FragmentExtent& extent : {kFirst, kMiddle, kLast}) {
    for (const std::uint32_t group : {1, 2}) {
      this->select_device("", group);
      this->submit_fragment(extent, kAccepted, group - 1);
      this->advance_time(10ms);
    }
  }
  this->expect_datagram_verdicts();
}

TYPED_TEST(FragmentTrackerTest, only_a_fragment_that_continues_a_pending_one_has_a_predecessor) {
  FragmentClient& client = this->clients_[0];
  const auto find_predecessor = [&](FragmentExtent extent, Verdict verdict = kAccepted) {
    this->submit_fragment(extent, verdict);
    return client.tracker.get_preceding_packet_id();
  };
  client.stalled_kind = PacketKind::kFragmentVerdict;
  EXPECT_EQ(find_predecessor(kFirst), std::nullopt);
  EXPECT_EQ(find_predecessor(kMiddle), 0);
  this->advance_time(10ms);
  EXPECT_EQ(find_predecessor(kLast), 0);
  client.stalled_kind.reset();
  this->expect_datagram_verdicts();

  EXPECT_EQ(find_predecessor(kRemainder), std::nullopt);
  EXPECT_EQ(find_predecessor(kFirst), std::nullopt);
  EXPECT_EQ(find_predecessor(kRemainder, kOrphanFragmentVerdict), std::nullopt);
  this->expect_datagram_verdicts();
}

TYPED_TEST(FragmentTrackerTest, fragment_after_a_gap_or_of_another_datagram_has_no_predecessor) {
  this->submit_fragment(kFirst);
  this->submit_fragment(kLast);
  EXPECT_EQ(this->clients_[0].tracker.get_preceding_packet_id(), std::nullopt);
  ++this->fields_.fragment_id;
  this->submit_fragment(kMiddle);
  EXPECT_EQ(this->clients_[0].tracker.get_preceding_packet_id(), std::nullopt);
}

TYPED_TEST(FragmentTrackerTest, denied_orphan_does_not_delay_the_next_datagram) {
  this->submit_fragment(kFirst, kDenied);
  this->submit_fragment(kLast, kOrphanFragmentVerdict);
  this->advance_time(10ms);
  for (const FragmentExtent& extent : {kFirst, kMiddle, kLast}) {
    this->submit_fragment(extent);
    this->advance_time(10ms);
    EXPECT_TRUE(this->clients_[0].results.contains(this->datagram_verdicts_.size() - 1));
  }
  this->expect_datagram_verdicts();
}

TYPED_TEST(FragmentTrackerTest, repeated_first_fragments_do_not_accumulate) {
  this->cluster_delay_ = 3ms;
  for (int count = 0; count < 200; ++count) {
    this->submit_fragment(kFirst, kDenied);
    this->advance_time(1ms);
  }
  EXPECT_LT(this->clients_[0].tracker.get_pending_count(), 20);
  this->expect_datagram_verdicts();
}

TYPED_TEST(FragmentTrackerTest, failover_beyond_the_fragment_timeout_makes_no_orphan) {
  for (int round = 0; round < 60; ++round) {
    this->clients_[0].stalled_kind =
        round % 2 == 0 ? PacketKind::kData : PacketKind::kFragmentVerdict;
    for (const FragmentExtent& extent : this->draw_order()) {
      this->submit_fragment(extent);
      this->advance_time(5ms);
    }
    this->advance_time(800ms);
    this->clients_[0].stalled_kind.reset();
    this->expect_datagram_verdicts();
  }
}

TYPED_TEST(FragmentTrackerTest, long_max_hold_makes_no_orphan_after_an_identifier_is_reused) {
  this->clients_[0].max_hold = 3s;
  this->submit_fragment(kFirst);
  this->submit_fragment(kRemainder, kAccepted, 1);
  this->advance_time(3s);
  this->submit_fragment(kRemainder);
  this->submit_fragment(kFirst);
  this->advance_time(6s);
  this->expect_datagram_verdicts();
}

TYPED_TEST(FragmentTrackerTest, failed_deletion_leaves_no_verdict_for_the_next_datagram) {
  for (const int outage_ms : {100, 5000}) {
    FragmentClient& reader = this->clients_[1];
    reader.refused_kind = PacketKind::kDeleteFragmentRecord;
    this->submit_fragment(kFirst);
    this->submit_fragment(
        kRemainder,
        outage_ms == 100 ? kAccepted : make_verdict(Action::kTimeout, Reason::kTableFull), 1);
    for (int time_ms = 0; time_ms < outage_ms && reader.results.empty(); ++time_ms) {
      this->advance_time(1ms);
    }
    reader.refused_kind.reset();
    this->advance_time(100ms);
    this->submit_fragment(kRemainder, kDenied, 1);
    this->advance_time(10ms);
    this->submit_fragment(kFirst, kDenied);
    this->expect_datagram_verdicts();
  }
}

TYPED_TEST(FragmentTrackerTest, refused_duplicate_keeps_the_verdict_of_the_first_fragment) {
  this->submit_fragment(kFirst);
  this->advance_time(1ms);
  this->clients_[0].refused_kind = PacketKind::kData;
  this->submit_fragment(kFirst);
  this->submit_fragment(kRemainder);
  this->expect_datagram_verdicts();
}

TYPED_TEST(FragmentTrackerTest, repeated_fragment_does_not_renew_its_verdict) {
  this->submit_fragment(kFirst);
  for (int count = 0; count < 30; ++count) {
    this->submit_fragment(kMiddle);
    this->advance_time(200ms);
  }
  const std::vector<Verdict> verdicts = this->take_verdicts();
  EXPECT_THAT(std::vector(verdicts.begin(), verdicts.begin() + 10), Each(kAccepted));
  EXPECT_THAT(std::vector(verdicts.begin() + 12, verdicts.end()), Each(kOrphanFragmentVerdict));
}

TYPED_TEST(FragmentTrackerTest, orphans_are_limited_and_displace_no_ordered_fragment) {
  for (std::size_t count = 1; count < FragmentTracker::kMaxWaitingCount + 5000; ++count) {
    this->fields_ = {.fragment_id = static_cast<std::uint16_t>(count)};
    this->submit_fragment(kLast);
    this->advance_time(count % 1000 == 0 ? 1ms : 0ms);
  }
  this->fields_ = {};
  for (const FragmentExtent& extent : {kFirst, kMiddle, kLast}) {
    this->submit_fragment(extent);
    this->advance_time(10ms);
    EXPECT_EQ(this->clients_[0].results.at(this->datagram_verdicts_.size() - 1), kAccepted);
  }
  EXPECT_LE(this->clients_[0].tracker.get_pending_count(), FragmentTracker::kMaxWaitingCount);
}

TYPED_TEST(FragmentTrackerTest, undecided_first_fragment_is_not_polled) {
  FragmentClient& client = this->clients_[0];
  client.stalled_kind = PacketKind::kData;
  this->submit_fragment(kFirst);
  this->advance_time(10ms);
  EXPECT_GT(client.tracker.process_timeouts(this->now_, client.max_hold), this->now_ + 100ms);
  client.stalled_kind.reset();
  this->advance_time(3ms);
  EXPECT_EQ(client.results.size(), 1);
}

TYPED_TEST(FragmentTrackerTest, datagram_can_cross_two_firewalls_with_the_same_zone_and_groups) {
  for (const FragmentExtent& extent : {kFirst, kRemainder}) {
    for (const std::size_t client_index : {0, 1}) {
      this->submit_fragment(extent, kAccepted, client_index);
      this->advance_time(10ms);
    }
  }
  const std::vector<Verdict> verdicts = this->take_verdicts();
  EXPECT_THAT(verdicts, ElementsAre(kAccepted, kAccepted, kAccepted, testing::_));
  EXPECT_EQ(verdicts[3], kAccepted);
}

TYPED_TEST(FragmentTrackerTest, firewalls_in_series_keep_the_verdicts_of_a_reused_identifier) {
  for (int count = 0; count < 200; ++count) {
    const Verdict verdict = this->draw_verdict();
    for (const FragmentExtent& extent : {kFirst, kMiddle, kLast}) {
      for (const std::size_t client_index : {0, 1}) {
        this->submit_fragment(extent, verdict, client_index);
        this->advance_time(this->random_() % 3 * 5ms);
      }
    }
    this->advance_time(20ms);
  }
  this->expect_datagram_verdicts();
}

TYPED_TEST(FragmentTrackerTest, datagram_can_cross_parallel_firewalls_and_then_another) {
  FragmentClient next_firewall(this->cluster_, 1U << 19U);
  std::size_t client_index = 0;
  for (const FragmentExtent& extent : {kFirst, kRemainder}) {
    this->submit_fragment(extent, kAccepted, client_index++);
    this->advance_time(10ms);
    Bytes payload = make_udp_header(7, 443, 3000);
    payload.resize(extent.end - extent.begin);
    const ParsedPacket packet = parse_bytes(make_ip_packet<TypeParam>(this->fields_, payload));
    next_firewall.tracker.add_fragment({}, std::get<PacketSteps<TypeParam>>(packet), extent.begin);
    for (int time_ms = 0; time_ms < 600; ++time_ms) {
      this->advance_time(1ms);
      next_firewall.poll_cluster(this->now_);
    }
  }
  this->expect_datagram_verdicts();
  EXPECT_EQ(next_firewall.results.at(0), kAccepted);
  EXPECT_KNOWN_ISSUE(EXPECT_EQ(next_firewall.results.at(kRemainder.begin), kAccepted));
}

TYPED_TEST(FragmentTrackerTest, incomplete_datagram_is_no_second_firewall) {
  for (const auto& [extent, client_index] : {std::pair(kFirst, 1), {kFirst, 0}}) {
    this->submit_fragment(extent, kAccepted, client_index);
    this->advance_time(100ms);
  }
  FragmentClient third_firewall(this->cluster_, 1U << 19U);
  const ParsedPacket packet = parse_bytes(make_ip_packet<TypeParam>(
      {.fragment_offset = kFirst.end}, Bytes(kRemainder.end - kRemainder.begin)));
  third_firewall.tracker.add_fragment({}, std::get<PacketSteps<TypeParam>>(packet), 0);
  for (int time_ms = 0; time_ms < 10; ++time_ms) {
    this->advance_time(1ms);
    third_firewall.poll_cluster(this->now_);
  }
  ASSERT_EQ(third_firewall.results.at(0), kAccepted);
  this->submit_fragment(kRemainder, kDenied, 0);
  this->advance_time(10ms);
  this->submit_fragment(kFirst, kDenied, 1);
  this->expect_datagram_verdicts();
}

TYPED_TEST(FragmentTrackerTest, repeated_first_fragment_is_no_second_firewall) {
  for (const auto& [extent, client_index] : {std::pair(kFirst, 0), {kFirst, 0}, {kRemainder, 1}}) {
    this->submit_fragment(extent, kAccepted, client_index);
    this->advance_time(10ms);
  }
  this->submit_fragment(kRemainder, kDenied, 0);
  this->advance_time(10ms);
  this->submit_fragment(kFirst, kDenied, 1);
  this->expect_datagram_verdicts();
}

TYPED_TEST(FragmentTrackerTest, writer_does_not_keep_a_verdict_that_another_client_has_taken) {
  for (const std::size_t first_client_index : {0, 1}) {
    this->submit_fragment(kFirst, kAccepted, first_client_index);
    this->advance_time(10ms);
    this->submit_fragment(kRemainder, kAccepted, 1);
    this->advance_time(10ms);
  }
  this->submit_fragment(kRemainder, kDenied, 0);
  this->advance_time(10ms);
  this->submit_fragment(kFirst, kDenied, 1);
  this->expect_datagram_verdicts();
}

TYPED_TEST(FragmentTrackerTest, no_order_of_fragments_delays_a_flow_or_loses_a_result) {
  FragmentClient& client = this->clients_[0];
  const std::array extents = {kFirst, kFirst, kMiddle, kMiddle, kLast, kLast, kRemainder};
  for (int round = 0; round < 1000; ++round) {
    // The pending fragments that a bridge orders with their connection's other packets.
    std::map<std::uint64_t, TimePoint> submission_times;
    for (std::uint64_t packet_id = 0; packet_id < 30 || !submission_times.empty(); ++packet_id) {
      if (packet_id < 30) {
        const FragmentExtent extent = extents.at(this->random_() % extents.size());
        const std::size_t client_index = this->random_() % 4 / 3;
        const auto earlier_results = client.results;
        this->submit_fragment(extent, this->draw_verdict(), client_index);
        const auto preceding_id = client.tracker.get_preceding_packet_id();
        if (client_index == 0) {
          ASSERT_FALSE(preceding_id && earlier_results.contains(*preceding_id));
          if (extent.begin == 0 || (preceding_id && submission_times.contains(*preceding_id))) {
            submission_times[packet_id] = this->now_;
          }
        }
      }
      this->cluster_delay_ = round % 3 * 1ms;
      this->advance_time(this->random_() % 4 * 1ms);
      std::erase_if(submission_times,
                    [&](const auto& entry) { return client.results.contains(entry.first); });
      ASSERT_TRUE(submission_times.empty() || this->now_ - submission_times.begin()->second < 30ms)
          << "round " << round;
    }
    this->advance_time(2s);
    ASSERT_THAT(this->take_verdicts(), Each(Ne(kNotIpVerdict)));
  }
}

using Ipv6FragmentTrackerTest = FragmentTrackerTest<Ipv6Address>;

TEST_F(Ipv6FragmentTrackerTest, chosen_identifier_and_offset_find_no_record) {
  fields_ = {.fragment_id = 0};
  submit_fragment(kFirst);
  fields_.fragment_offset = kFirst.end - 256;
  fields_.has_more_fragments = false;
  auto steps =
      std::get<Ipv6PacketSteps>(parse_bytes(make_ip_packet<Ipv6Address>(fields_, Bytes(8))));
  steps.fragment.datagram_id ^= 0x01010101;
  clients_[0].tracker.add_fragment({}, steps, 1);
  advance_time(1s);
  EXPECT_EQ(clients_[0].results.at(1), kOrphanFragmentVerdict);
}

using Ipv4FragmentTrackerTest = FragmentTrackerTest<Ipv4Address>;

TEST_F(Ipv4FragmentTrackerTest, chosen_identifier_finds_no_record_of_another_device_group) {
  select_device("", 1);
  submit_fragment(kFirst);
  select_device("", 2);
  fields_ = {.fragment_offset = kFirst.end};
  auto steps =
      std::get<Ipv4PacketSteps>(parse_bytes(make_ip_packet<Ipv4Address>(fields_, Bytes(8))));
  steps.fragment.datagram_id ^= 2 * 0x9E3779B1U ^ 3 * 0x9E3779B1U;
  clients_[0].tracker.add_fragment({0, path_index_, 2}, steps, 1);
  advance_time(1s);
  EXPECT_EQ(clients_[0].results.at(1), kOrphanFragmentVerdict);
}

// Without a checksum, these are also the packets of a whole datagram and the next first fragment.
TYPED_TEST(FragmentTrackerTest, reordered_fragment_does_not_join_an_incomplete_older_datagram) {
  this->submit_fragment(kFirst);
  this->advance_time(10ms);
  this->submit_fragment(kRemainder, kDenied);
  this->submit_fragment(kFirst, kDenied);
  const std::vector<Verdict> verdicts = this->take_verdicts();
  EXPECT_THAT(verdicts, ElementsAre(kAccepted, testing::_, kDenied));
  EXPECT_KNOWN_ISSUE(EXPECT_EQ(verdicts[1], kDenied));
}

TYPED_TEST(FragmentTrackerTest, reordered_fragment_of_a_reused_identifier_survives_a_stall) {
  this->submit_fragment(kFirst);
  this->submit_fragment(kRemainder, kAccepted, 1);
  this->advance_time(1s);
  this->submit_fragment(kRemainder);
  this->submit_fragment(kFirst);
  this->advance_time(200ms);
  this->now_ += 400ms;
  this->cluster_.now_ms += 400;
  this->expect_datagram_verdicts();
}

TYPED_TEST(FragmentTrackerTest, old_orphan_does_not_wait_for_the_next_datagram) {
  this->submit_fragment(kFirst);
  this->submit_fragment(kRemainder, kAccepted, 1);
  this->advance_time(1s);
  this->submit_fragment(kRemainder, kDenied);
  this->advance_time(400ms);
  this->submit_fragment(kFirst);
  EXPECT_THAT(this->take_verdicts(),
              ElementsAre(kAccepted, kAccepted, kOrphanFragmentVerdict, kAccepted));
}

TYPED_TEST(FragmentTrackerTest, refused_datagram_inherits_no_verdict_from_an_incomplete_one) {
  this->submit_fragment(kFirst);
  this->submit_fragment(kMiddle);
  this->advance_time(20ms);
  this->clients_[0].refused_kind = PacketKind::kData;
  for (const FragmentExtent extent : {kMiddle, kFirst, kLast}) {
    this->submit_fragment(extent, kDenied);
  }
  const Verdict refusal = make_verdict(Action::kRefused, Reason::kTableFull);
  EXPECT_THAT(this->take_verdicts(), ElementsAre(kAccepted, kAccepted, refusal, refusal, refusal));
}

TYPED_TEST(FragmentTrackerTest, fragment_behind_an_orphaned_duplicate_reads_its_own_record) {
  this->submit_fragment(kFirst);
  this->submit_fragment(kMiddle);
  for (const FragmentExtent extent : {kMiddle, kLast}) {
    this->advance_time(20ms);
    this->submit_fragment(extent, kAccepted, 1);
  }
  EXPECT_EQ(this->take_verdicts().back(), kAccepted);
}

TYPED_TEST(FragmentTrackerTest, fragment_in_one_run_with_a_duplicate_reads_its_own_record) {
  this->submit_fragment(kFirst);
  this->submit_fragment(kMiddle);
  this->advance_time(20ms);
  this->submit_fragment(kMiddle, kAccepted, 1);
  this->submit_fragment(kLast, kAccepted, 1);
  EXPECT_EQ(this->take_verdicts().back(), kAccepted);
}

TYPED_TEST(FragmentTrackerTest, fragment_behind_several_duplicates_passes_its_verdict_on) {
  const auto submit_part = [&](std::uint32_t index, std::size_t client_index) {
    this->submit_fragment({index * 1480, (index + 1) * 1480, index != 5}, kAccepted, client_index);
  };
  for (const Duration spacing : {0ms, 5ms, 50ms}) {
    for (const std::uint32_t index : {0, 1, 2, 3, 5}) {
      submit_part(index, 0);
    }
    this->advance_time(10ms);
    for (const std::uint32_t index : {1, 2, 3, 4}) {
      submit_part(index, 1);
      this->advance_time(spacing);
    }
    const std::vector<Verdict> verdicts = this->take_verdicts();
    EXPECT_EQ(verdicts[4], kAccepted);
    EXPECT_EQ(verdicts.back(), kAccepted);
  }
}

TYPED_TEST(FragmentTrackerTest, complete_datagram_leaves_no_verdict_after_a_repeated_first) {
  for (const std::vector<FragmentExtent>& earlier_extents :
       {std::vector{kFirst}, {kFirst, kMiddle}}) {
    for (const bool repeats_middle : {false, true}) {
      for (const FragmentExtent& extent : earlier_extents) {
        this->submit_fragment(extent);
        this->advance_time(10ms);
      }
      this->submit_fragment(kFirst);
      if (repeats_middle || earlier_extents.size() == 1) {
        this->submit_fragment(kMiddle);
      }
      this->submit_fragment(kLast);
      this->advance_time(20ms);
      const FragmentExtent early_extent = repeats_middle ? kLast : kMiddle;
      this->submit_fragment(early_extent, kDenied);
      this->advance_time(10ms);
      this->submit_fragment({0, early_extent.begin, true}, kDenied);
      this->expect_datagram_verdicts();
    }
  }
}

TYPED_TEST(FragmentTrackerTest, no_timing_of_a_repeated_first_fragment_leaves_a_verdict) {
  for (int round = 0; round < 4 * 16 * 16; ++round) {
    this->cluster_delay_ = round / 256 * 1ms;
    for (const Duration spacing : {round % 16 * 1ms, round / 16 % 16 * 1ms}) {
      this->submit_fragment(kFirst);
      this->advance_time(spacing);
    }
    this->submit_fragment(kRemainder);
    this->advance_time(50ms);
    this->submit_fragment(kRemainder, kDenied);
    this->advance_time(10ms);
    this->submit_fragment(kFirst, kDenied);
    ASSERT_THAT(this->take_verdicts(),
                ElementsAre(kAccepted, kAccepted, kAccepted, kDenied, kDenied))
        << "round " << round;
  }
}

TYPED_TEST(FragmentTrackerTest, failed_first_fragment_inherits_no_verdict_that_was_returned) {
  this->submit_fragment(kFirst);
  this->submit_fragment(kRemainder, kAccepted, 1);
  this->advance_time(20ms);
  this->clients_[0].refused_kind = PacketKind::kData;
  this->submit_fragment(kLast);
  this->submit_fragment(kFirst);
  EXPECT_EQ(this->take_verdicts().back(), make_verdict(Action::kRefused, Reason::kTableFull));
}

TYPED_TEST(FragmentTrackerTest, next_datagram_deletes_no_verdict_that_a_fragment_awaits) {
  this->submit_fragment(kRemainder);
  this->advance_time(30ms);
  this->clients_[0].stalled_kind = PacketKind::kLaterFragment;
  this->submit_fragment(kFirst);
  this->advance_time(6ms);
  this->submit_fragment(kFirst);
  this->submit_fragment(kRemainder);
  this->advance_time(6ms);
  this->clients_[0].stalled_kind.reset();
  this->expect_datagram_verdicts();
}

TYPED_TEST(FragmentTrackerTest, run_ignores_an_older_datagrams_record_within_it) {
  this->submit_fragment(kFirst);
  this->submit_fragment(kMiddle);
  this->advance_time(20ms);
  this->submit_fragment(kMiddle, kDenied, 1);
  this->submit_fragment(kLast, kDenied, 1);
  this->advance_time(5ms);
  this->submit_fragment(kFirst, kDenied);
  this->expect_datagram_verdicts();
}

TYPED_TEST(FragmentTrackerTest, early_fragment_waits_for_its_first_among_many_orphans) {
  for (this->fields_.fragment_id = 1;
       this->fields_.fragment_id <= FragmentTracker::kMaxWaitingCount;
       ++this->fields_.fragment_id) {
    this->submit_fragment(kRemainder);
  }
  this->submit_fragment(kRemainder);
  this->advance_time(5ms);
  this->submit_fragment(kFirst, kAccepted, 1);
  this->advance_time(10ms);
  const Verdict verdict = this->clients_[0].results.at(FragmentTracker::kMaxWaitingCount);
  EXPECT_EQ(verdict, kAccepted);
}

}  // namespace
}  // namespace flowring::test_packets
