#include <gmock/gmock.h>

#include <map>
#include <random>

#include "support/packet_builder.h"
#include "traffic/bridge/cluster_connection.h"
#include "traffic/bridge/frame_classifier.h"
#include "traffic/bridge/pending_frames.h"
#include "traffic/bridge/socket_frame.h"
#include "traffic/bridge/transmit_backlog.h"

namespace flowring::bridge {
namespace {

using namespace test_packets;

/// `words` are the VLAN tags and the EtherType.
std::vector<std::byte> make_ethernet_frame(std::initializer_list<std::uint64_t> words,
                                           const Bytes& payload = Bytes(46)) {
  const Bytes bytes = join_bytes({Bytes(12, 2), encode_integers(2, words), payload});
  return concatenate_bytes({std::as_bytes(std::span(bytes))});
}

std::vector<std::byte> make_icmpv6_frame(std::uint8_t type, IpFields fields,
                                         bool is_multicast = false) {
  fields.protocol = 58;
  Bytes packet = make_ip_packet<Ipv6Address>(fields, join_bytes({{type}, Bytes(23)}));
  packet[24] = is_multicast ? 0xFF : packet[24];
  return make_ethernet_frame({0x86DD}, packet);
}

bool bypasses_policy(ByteSpan frame, const ClassifierOptions& options = {}) {
  const ParsedPacket packet = classify_frame(frame, ChecksumMode::kIgnore, options);
  const auto* verdict = std::get_if<Verdict>(&packet);
  return verdict != nullptr && get_action(*verdict) == Action::kAccept;
}

TEST(FrameClassifier, only_arp_and_listed_ether_types_bypass_the_policy) {
  for (std::uint64_t type = 0; type <= UINT16_MAX; ++type) {
    ASSERT_EQ(bypasses_policy(make_ethernet_frame({type})), type == 0x0806);
    ASSERT_EQ(bypasses_policy(make_ethernet_frame({0x88A8, 1, 0x8100, 2, type}), {{0x88CC}}),
              type == 0x0806 || type == 0x88CC);
  }
  EXPECT_FALSE(bypasses_policy({}));
  EXPECT_THROW(check_classifier_options({{0x8100}}), std::invalid_argument);
}

TEST(FrameClassifier, only_on_link_discovery_bypasses_the_policy) {
  for (std::uint8_t type = 1; type != 0; ++type) {
    EXPECT_EQ(bypasses_policy(make_icmpv6_frame(type, {.hop_limit = 255})),
              type >= 133 && type <= 136);
    EXPECT_EQ(bypasses_policy(make_icmpv6_frame(type, {.hop_limit = 1}, true)),
              (type >= 130 && type <= 132) || type == 143);
    EXPECT_FALSE(bypasses_policy(make_icmpv6_frame(type, {.hop_limit = 1})));
    EXPECT_FALSE(bypasses_policy(make_icmpv6_frame(type, {.hop_limit = 254}, true)));
    EXPECT_FALSE(
        bypasses_policy(make_icmpv6_frame(type, {.has_more_fragments = true, .hop_limit = 255})));
    EXPECT_FALSE(bypasses_policy(make_icmpv6_frame(type, {.hop_limit = 255}),
                                 {.passed_ether_types = {}, .filters_neighbor_discovery = true}));
  }
}

TEST(ClusterConnection, refused_probe_is_no_answer) {
  const auto is_answer = [](Action action, Reason reason) {
    return ClusterConnection::is_service_card_answer(
        {ClusterConnection::kProbeId, 1, make_verdict(action, reason)});
  };
  EXPECT_TRUE(is_answer(Action::kDrop, Reason::kUnknown));
  EXPECT_FALSE(is_answer(Action::kRefused, Reason::kOverload));
  EXPECT_FALSE(is_answer(Action::kTimeout, Reason::kOverload));
  EXPECT_FALSE(is_answer(Action::kTimeout, Reason::kUnavailable));
}

TEST(TransmitBacklog, only_a_backlog_that_does_not_shrink_expires) {
  // The device takes 10 frames in each millisecond.
  for (const std::size_t arrival_count : {7, 12}) {
    TransmitBacklog backlog;
    std::size_t waiting_count = 10'000;
    std::size_t total_expired_count = 0;
    for (std::chrono::milliseconds time{}; time < std::chrono::seconds(10); ++time) {
      waiting_count += arrival_count;
      const std::size_t sent_count = std::min<std::size_t>(waiting_count, 10);
      backlog.remove_frames(sent_count);
      const std::size_t expired_count =
          backlog.take_expired_count(waiting_count - sent_count, TimePoint{} + time);
      waiting_count -= sent_count + expired_count;
      total_expired_count += expired_count;
    }
    EXPECT_EQ(total_expired_count == 0, arrival_count < 10);
    EXPECT_LT(waiting_count, 3000);
  }
}

TEST(TransmitBacklog, backlog_that_waits_for_the_thread_does_not_expire) {
  TransmitBacklog backlog;
  // Verdicts arrive faster than the thread transmits, and the device refuses one call in 20.
  for (std::size_t time_ms = 1; time_ms < 1000; ++time_ms) {
    const TimePoint now = TimePoint{} + std::chrono::milliseconds(time_ms);
    if (time_ms % 20 != 0) {
      backlog.skip_interval(now);
    } else {
      ASSERT_EQ(backlog.take_expired_count(100 * time_ms, now), 0);
    }
  }
}

TEST(SocketFrame, restored_vlan_tag_moves_the_offload_offsets) {
  const OffloadHeader offload{OffloadHeader::kNeedsChecksumFlag, 1, 66, 1448, 34, 16};
  const SocketFrame frame =
      make_socket_frame(offload, make_ethernet_frame({0x0800}), VlanTag{0x8100, 0xA00A});
  EXPECT_EQ(frame.bytes, make_ethernet_frame({0x8100, 0xA00A, 0x0800}));
  EXPECT_EQ(frame.offload.header_length, 70);
  EXPECT_EQ(frame.offload.checksum_start, 38);
  EXPECT_EQ(frame.offload.checksum_offset, 16);
}

/// These tests identify a frame by its size.
PendingFrame make_sized_frame(std::uint32_t size) { return {nullptr, size, 0}; }

TEST(PendingFrames, accepted_frames_leave_in_flow_order) {
  constexpr std::size_t kFlowCount = 7;
  std::mt19937 random_engine(1);
  PendingFrames pending(100'000);
  for (int round = 0; round < 50; ++round) {
    std::map<std::size_t, std::vector<std::size_t>> expected_sizes;
    std::vector<std::pair<PendingFrames::FrameId, bool>> verdicts;
    for (std::size_t size = 0; size < 200; ++size) {
      const bool is_accepted = random_engine() % 4 != 0;
      verdicts.emplace_back(pending.add_frame(make_sized_frame(size), 1 + size % kFlowCount),
                            is_accepted);
      if (is_accepted) {
        expected_sizes[size % kFlowCount].push_back(size);
      }
    }
    std::shuffle(verdicts.begin(), verdicts.end(), random_engine);
    decltype(expected_sizes) sizes;
    for (const auto& [id, is_accepted] : verdicts) {
      pending.set_outcome(id, is_accepted ? Outcome::kForwarded : Outcome::kDropped,
                          [&](const PendingFrame& frame, Outcome outcome) {
                            if (outcome == Outcome::kForwarded) {
                              sizes[frame.memory_size % kFlowCount].push_back(frame.memory_size);
                            }
                          });
    }
    ASSERT_EQ(pending.get_count(), 0);
    ASSERT_EQ(sizes, expected_sizes);
  }
}

TEST(PendingFrames, order_survives_growing_and_shrinking_the_index) {
  constexpr std::uint32_t kFlowCount = 50'000;
  PendingFrames pending(SIZE_MAX);
  std::vector<PendingFrames::FrameId> ids;
  for (std::uint32_t size = 0; size < 4 * kFlowCount; ++size) {
    ids.push_back(
        pending.add_frame(make_sized_frame(size), (1 + size % kFlowCount) * 0x9E3779B97F4A7C15));
    pending.adjust_index_size();
  }
  std::shuffle(ids.begin(), ids.end(), std::mt19937(1));
  std::vector<std::uint32_t> released_counts(kFlowCount);
  for (const PendingFrames::FrameId id : ids) {
    pending.set_outcome(id, Outcome::kForwarded, [&](const PendingFrame& frame, Outcome) {
      ASSERT_EQ(released_counts[frame.memory_size % kFlowCount]++, frame.memory_size / kFlowCount);
    });
    pending.adjust_index_size();
  }
  EXPECT_THAT(released_counts, testing::Each(4));
}

TEST(PendingFrames, undecided_flow_and_orphan_fragments_delay_no_other_flow) {
  PendingFrames pending(100'000);
  const auto has_room = [&](std::uint32_t size, PendingFrames::DirectionHash hash) {
    return pending.add_frame(make_sized_frame(size), hash) != PendingFrames::kNoFrame;
  };
  EXPECT_TRUE(has_room(20'000, PendingFrames::kNoFlow));
  EXPECT_FALSE(has_room(20'000, PendingFrames::kNoFlow));
  EXPECT_TRUE(has_room(50'000, 1));
  EXPECT_FALSE(has_room(50'000, 1));
  std::vector<std::uint32_t> sizes;
  pending.set_outcome(
      pending.add_frame(make_sized_frame(60), 2), Outcome::kForwarded,
      [&](const PendingFrame& frame, Outcome) { sizes.push_back(frame.memory_size); });
  EXPECT_THAT(sizes, testing::ElementsAre(60));
}

TEST(PendingFrames, denied_frame_frees_its_buffer_while_its_flow_waits) {
  PendingFrames pending(100'000);
  pending.add_frame(make_sized_frame(1500), 1);
  int released_count = 0;
  for (int count = 0; count < 1000; ++count) {
    const PendingFrames::FrameId id = pending.add_frame(make_sized_frame(1500), 1);
    ASSERT_NE(id, PendingFrames::kNoFrame);
    pending.set_outcome(id, Outcome::kDropped,
                        [&](const PendingFrame&, Outcome) { ++released_count; });
  }
  EXPECT_EQ(released_count, 1000);
}

TEST(PendingFrames, oldest_fragment_without_a_flow_is_evicted) {
  PendingFrames pending(12'500);
  std::vector<std::pair<std::uint32_t, Outcome>> releases;
  const auto release_frame = [&](const PendingFrame& frame, Outcome outcome) {
    releases.emplace_back(frame.memory_size, outcome);
  };
  const auto add_frame = [&](std::uint32_t size, PendingFrames::DirectionHash hash) {
    pending.evict_fragments(make_sized_frame(size), hash, release_frame);
    return pending.add_frame(make_sized_frame(size), hash);
  };
  for (int round = 0; round < 100; ++round) {
    std::vector ids = {add_frame(1000, 1), add_frame(1001, PendingFrames::kNoFlow)};
    pending.join_flow(ids[1], 1);
    for (std::uint32_t size = 1002; size <= 1005; ++size) {
      ids.push_back(add_frame(size, PendingFrames::kNoFlow));
    }
    for (const std::size_t index : {1, 4, 2, 5, 3, 0}) {
      pending.set_outcome(ids[index], Outcome::kForwarded, release_frame);
    }
    using enum Outcome;
    const decltype(releases) expected_releases = {{1002, kBufferFull}, {1004, kForwarded},
                                                  {1005, kForwarded},  {1003, kForwarded},
                                                  {1000, kForwarded},  {1001, kForwarded}};
    ASSERT_EQ(std::exchange(releases, {}), expected_releases);
  }
  EXPECT_NE(add_frame(12'500, 1), PendingFrames::kNoFrame);
}

}  // namespace
}  // namespace flowring::bridge
