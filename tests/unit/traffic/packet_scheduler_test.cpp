#include <gtest/gtest.h>

#include <deque>
#include <map>
#include <random>

#include "support/map_tracker.h"
#include "support/packet_builder.h"
#include "traffic/replay/packet_scheduler.h"

namespace flowring::test_packets {
namespace {

MapTracker make_tracker() {
  return MapTracker(make_chain_text(
      "ct state established,related accept\nct state invalid drop\nth dport 443 accept"));
}

Verdict decide_steps(MapTracker& tracker, Ipv4PacketSteps steps) {
  std::optional<Verdict> verdict;
  while (!verdict) {
    verdict = steps.apply_verdict(tracker.apply_descriptor(steps.get_descriptor()).verdict);
  }
  return *verdict;
}

class PacketSchedulerTest : public testing::Test {
 protected:
  void append_packet(const IpFields& fields, const Bytes& payload) {
    frames_.resize(packets_.size());
    frames_.push_back(make_ip_packet<Ipv4Address>(fields, payload));
    packets_.push_back(std::get<Ipv4PacketSteps>(parse_bytes(frames_.back())));
  }

  /// Replays through three ingress queues that advance in random order.
  std::vector<Verdict> replay_packets() {
    MapTracker tracker = make_tracker();
    std::vector<Verdict> verdicts(packets_.size(), kNotIpVerdict);
    std::array<std::deque<PacketScheduler::SlotIndex>, 3> ingress_queues;
    std::size_t read_count = 0;
    for (std::size_t decided_count = 0; decided_count < packets_.size();) {
      for (int count = random_() % 8 == 0 ? 16 : 0; count > 0 && read_count < packets_.size();
           --count, ++read_count) {
        scheduler_.stage_packet({101, std::as_bytes(std::span(frames_[read_count]))}, read_count);
      }
      scheduler_.enqueue_staged_packets();
      for (; scheduler_.has_ready_packet(); scheduler_.pop_ready_packet()) {
        const auto slot_index = scheduler_.peek_ready_packet();
        submission_order_.push_back(scheduler_.get_slot(slot_index).packet_index);
        ingress_queues.at(scheduler_.get_slot(slot_index).get_ingress_index() % 3)
            .push_back(slot_index);
      }
      max_active_count_ = std::max(max_active_count_, scheduler_.get_active_count());
      if (auto& queue = ingress_queues.at(random_() % 3); !queue.empty()) {
        const auto& slot = scheduler_.get_slot(queue.front());
        verdicts[slot.packet_index] = decide_steps(tracker, std::get<Ipv4PacketSteps>(slot.packet));
        scheduler_.complete_packet(queue.front(), verdicts[slot.packet_index]);
        queue.pop_front();
      }
      while (decided_count < read_count && verdicts[decided_count] != kNotIpVerdict) {
        ++decided_count;
      }
    }
    return verdicts;
  }

  void expect_sequential_verdicts() {
    MapTracker tracker = make_tracker();
    std::vector<Verdict> expected_verdicts;
    for (const Ipv4PacketSteps& steps : packets_) {
      expected_verdicts.push_back(decide_steps(tracker, steps));
    }
    EXPECT_EQ(replay_packets(), expected_verdicts);
  }

  std::vector<Bytes> frames_;
  std::vector<Ipv4PacketSteps> packets_;
  PacketScheduler scheduler_;
  std::vector<std::uint64_t> submission_order_;
  std::size_t max_active_count_ = 0;
  std::mt19937 random_{1};
};

TEST_F(PacketSchedulerTest, parallel_replay_equals_sequential_replay) {
  constexpr std::array<std::uint8_t, 6> kFlags = {0x02, 0x12, 0x10, 0x10, 0x11, 0x04};
  for (int count = 0; count < 20000; ++count) {
    const auto port = static_cast<std::uint16_t>(1000 + count / 20 + random_() % 50);
    const std::uint8_t flags = kFlags.at(random_() % kFlags.size());
    if (random_() % 8 == 0) {
      append_packet({1, 9, 1}, join_bytes({Bytes(8, 3), make_ip_packet<Ipv4Address>(
                                                            {6}, make_tcp_segment(port, 443, 0))}));
    } else if (random_() % 2 == 0) {
      append_packet({6, 1, 2}, make_tcp_segment(port, 443, flags));
    } else {
      append_packet({6, 2, 1}, make_tcp_segment(443, port, flags));
    }
  }
  expect_sequential_verdicts();
  EXPECT_GT(max_active_count_, 100);
}

TEST_F(PacketSchedulerTest, busy_connection_sends_both_directions_at_once_with_the_same_verdicts) {
  constexpr std::array<std::uint8_t, 5> kControlFlags = {0x02, 0x12, 0x11, 0x04, 0x04};
  for (std::uint16_t port = 1000; port < 4000; ++port) {
    const std::uint8_t protocol = port % 4 == 0 ? 17 : 6;
    // The first packets queue behind this ICMP error.
    append_packet({1, 9, 1},
                  join_bytes({Bytes(8, 3), make_ip_packet<Ipv4Address>(
                                               {protocol}, make_udp_header(port, 443))}));
    for (std::size_t index = 0; index < 60; ++index) {
      const bool is_handshake = index < 2 && port % 4 > 1;
      const bool is_reply = (is_handshake ? index : random_() % 2) != 0;
      const std::size_t flags_index = is_handshake ? index : random_() % 100;
      const std::uint8_t flags = flags_index < 5 ? kControlFlags.at(flags_index) : 0x10;
      // Also a valid UDP header. An RST is slightly ahead of the acknowledgements.
      Bytes segment = make_tcp_segment(is_reply ? 443 : port, is_reply ? port : 443, flags);
      segment[5] = 20;
      segment[9] = 19;
      append_packet(is_reply ? IpFields{protocol, 2, 1} : IpFields{protocol, 1, 2}, segment);
    }
  }
  expect_sequential_verdicts();

  packets_.clear();
  max_active_count_ = 0;
  for (int count = 0; count < 500; ++count) {
    append_packet({17, 1, 2}, make_udp_header(1, 443));
    append_packet({17, 2, 1}, make_udp_header(443, 1));
  }
  expect_sequential_verdicts();
  EXPECT_GT(max_active_count_, 100);
}

TEST_F(PacketSchedulerTest, fragments_keep_their_order_and_follow_their_first) {
  for (int count = 0; count < 20000; ++count) {
    const auto port = static_cast<std::uint16_t>(1000 + random_() % 20);
    const auto offset = static_cast<std::uint16_t>(random_() % 8 == 0 ? 8 : 0);
    if (random_() % 2 == 0) {
      append_packet(
          {17, 1, 2, static_cast<std::uint16_t>(random_() % 3), offset, random_() % 8 == 0},
          make_udp_header(port, 443));
    } else {
      append_packet({17, 2, 1}, make_udp_header(443, port));
    }
  }
  replay_packets();
  ASSERT_FALSE(std::ranges::is_sorted(submission_order_));
  std::map<std::uint32_t, std::uint64_t> last_indexes;
  std::map<std::pair<int, int>, std::uint64_t> last_indexes_by_ports;
  for (const std::uint64_t index : submission_order_) {
    if (const Ipv4Descriptor& packet = packets_[index].get_descriptor();
        packet.kind != PacketKind::kLaterFragment) {
      ASSERT_LE(std::exchange(last_indexes_by_ports[{packet.source_port, packet.destination_port}],
                              index),
                index);
    }
    if (packets_[index].is_fragment()) {
      ASSERT_LE(std::exchange(last_indexes[packets_[index].fragment.datagram_id], index), index);
    }
  }
}

TEST_F(PacketSchedulerTest, first_fragments_get_the_verdicts_of_a_sequential_replay) {
  for (int count = 0; count < 20000; ++count) {
    const auto port = static_cast<std::uint16_t>(1000 + count / 20 + random_() % 20);
    const auto identifier = static_cast<std::uint16_t>(random_() % 5);
    if (const bool is_fragment = random_() % 2 == 0; random_() % 2 == 0) {
      append_packet({17, 1, 2, identifier, 0, is_fragment}, make_udp_header(port, 443));
    } else {
      append_packet({17, 2, 1, identifier, 0, is_fragment}, make_udp_header(443, port));
    }
  }
  expect_sequential_verdicts();
}

TEST_F(PacketSchedulerTest, fragments_of_a_datagram_are_submitted_together_in_any_order) {
  constexpr std::uint64_t kRoundSize = 16;  // As many as replay_packets() reads at once.
  for (int round = 0; round < 1000; ++round) {
    const auto port = static_cast<std::uint16_t>(1000 + random_() % 3);
    for (std::uint64_t index = 0; index < kRoundSize - 3; ++index) {
      append_packet(
          index % 2 == 0 ? IpFields{6, 1, 2} : IpFields{6, 2, 1},
          index % 2 == 0 ? make_tcp_segment(port, 443, 0x11) : make_tcp_segment(443, port, 0x11));
    }
    std::array<std::uint16_t, 3> offsets = {0, 24, 48};
    std::ranges::shuffle(offsets, random_);
    const auto identifier = static_cast<std::uint16_t>(random_() % 3);
    for (const std::uint16_t offset : offsets) {
      append_packet({6, 1, 2, identifier, offset, offset != 48},
                    join_bytes({make_tcp_segment(port, 443, 0x10), Bytes(4)}));
    }
  }
  replay_packets();
  std::vector<std::ptrdiff_t> positions(packets_.size());
  for (std::ptrdiff_t position = 0; position < std::ssize(submission_order_); ++position) {
    positions[submission_order_[position]] = position;
  }
  for (std::size_t end = kRoundSize; end <= positions.size(); end += kRoundSize) {
    ASSERT_LT(positions[end - 3], positions[end - 2]);
    ASSERT_LT(positions[end - 2], positions[end - 1]);
    ASSERT_LE(positions[end - 1] - positions[end - 3], 10) << end;
  }
}

TEST_F(PacketSchedulerTest, interleaved_datagrams_of_many_hosts_keep_their_order) {
  constexpr std::size_t kKeyCount = 3000;
  for (int round = 0; round < 2; ++round) {
    for (const std::uint16_t offset : {0, 24}) {
      for (std::size_t key = 0; key < kKeyCount; ++key) {
        // A SYN waits for its connection's previous packet, and so do the fragments behind it.
        append_packet({6, static_cast<std::uint8_t>(1 + key % 100),
                       static_cast<std::uint8_t>(101 + key / 100), 0, offset, offset == 0},
                      join_bytes({make_tcp_segment(1000, 443, 0x02), Bytes(4)}));
      }
    }
  }
  for (std::size_t index = 0; index < frames_.size(); ++index) {
    scheduler_.stage_packet({101, std::as_bytes(std::span(frames_[index]))}, index);
  }
  scheduler_.enqueue_staged_packets();
  std::vector<std::size_t> submitted_counts(kKeyCount);
  while (scheduler_.has_ready_packet()) {
    const auto slot_index = scheduler_.peek_ready_packet();
    const std::uint64_t index = scheduler_.get_slot(slot_index).packet_index;
    ASSERT_EQ(index / kKeyCount, submitted_counts[index % kKeyCount]++) << index;
    scheduler_.pop_ready_packet();
    scheduler_.complete_packet(slot_index, make_verdict(Action::kAccept, Reason::kNew));
    scheduler_.enqueue_staged_packets();
  }
  EXPECT_EQ(submitted_counts, std::vector<std::size_t>(kKeyCount, 4));
}

TEST_F(PacketSchedulerTest, memory_for_datagrams_does_not_grow_with_the_capture) {
  constexpr std::uint32_t kPacketCount = 1U << 19U;
  for (std::uint32_t index = 0; index < kPacketCount; ++index) {
    const Bytes frame = make_ip_packet<Ipv4Address>(
        {17, static_cast<std::uint8_t>(index >> 16U), 200, static_cast<std::uint16_t>(index), 8},
        Bytes(8));
    scheduler_.stage_packet({101, std::as_bytes(std::span(frame))}, index);
    scheduler_.enqueue_staged_packets();
    ASSERT_TRUE(scheduler_.has_ready_packet());
    const auto slot_index = scheduler_.peek_ready_packet();
    scheduler_.pop_ready_packet();
    scheduler_.complete_packet(slot_index, make_verdict(Action::kDrop, Reason::kUnknown));
  }
  EXPECT_LE(scheduler_.get_datagram_count(), kPacketCount / 3);
}

TEST_F(PacketSchedulerTest, fragment_does_not_wait_for_another_connection) {
  for (std::uint16_t index = 0; index < 2000; ++index) {
    append_packet(
        index % 2 == 0 ? IpFields{6, 1, 2, index, 0, true} : IpFields{6, 2, 1, index, 0, true},
        index % 2 == 0 ? make_tcp_segment(7, 443, 0x11) : make_tcp_segment(443, 7, 0x11));
  }
  // Some of these share a DatagramBucket with a waiting fragment.
  for (std::uint16_t index = 0; index < 1000; ++index) {
    append_packet({17, 1, 3}, make_udp_header(1000 + index, 443));
    const auto identifier = static_cast<std::uint16_t>(61 * index);
    for (const bool is_first : {index % 2 == 0, index % 2 != 0}) {
      append_packet({17, 3, 1, identifier, static_cast<std::uint16_t>(is_first ? 0 : 8), is_first},
                    make_udp_header(443, 1000 + index));
    }
  }
  for (std::size_t index = 0; index < frames_.size(); ++index) {
    scheduler_.stage_packet({101, std::as_bytes(std::span(frames_[index]))}, index);
  }
  scheduler_.enqueue_staged_packets();
  while (scheduler_.has_ready_packet()) {
    const PacketScheduler::SlotIndex slot_index = scheduler_.peek_ready_packet();
    scheduler_.pop_ready_packet();
    if (scheduler_.get_slot(slot_index).packet_index >= 2000) {
      scheduler_.complete_packet(slot_index, make_verdict(Action::kAccept, Reason::kNew));
    }
  }
  EXPECT_EQ(scheduler_.get_allocated_count(), 2000);
}

class AlternatingFragmentTest : public PacketSchedulerTest {
 protected:
  static constexpr std::uint16_t kFragmentCount = 100;

  /// Replays first fragments of one flow in alternating directions, and gives each `verdict`.
  /// Returns the number of round trips.
  int count_round_trips(ChecksumMode checksum_mode, Verdict verdict) {
    for (std::uint16_t index = 0; index < kFragmentCount; ++index) {
      append_packet(
          index % 2 == 0 ? IpFields{17, 1, 2, index, 0, true} : IpFields{17, 2, 1, index, 0, true},
          index % 2 == 0 ? make_udp_header(7, 443, 16) : make_udp_header(443, 7, 16));
      EXPECT_EQ(scheduler_.stage_packet({.link_type = 101,
                                         .bytes = std::as_bytes(std::span(frames_.back())),
                                         .checksum_mode = checksum_mode},
                                        index),
                nullptr);
    }
    int round_trip_count = 0;
    for (scheduler_.enqueue_staged_packets(); scheduler_.has_ready_packet(); ++round_trip_count) {
      std::vector<PacketScheduler::SlotIndex> slot_indexes;
      for (; scheduler_.has_ready_packet(); scheduler_.pop_ready_packet()) {
        slot_indexes.push_back(scheduler_.peek_ready_packet());
      }
      for (const PacketScheduler::SlotIndex slot_index : slot_indexes) {
        scheduler_.complete_packet(slot_index, verdict);
      }
      scheduler_.enqueue_staged_packets();
    }
    EXPECT_EQ(scheduler_.get_allocated_count(), 0);
    return round_trip_count;
  }
};

TEST_F(AlternatingFragmentTest, first_fragments_of_both_directions_take_few_round_trips) {
  for (const ChecksumMode mode : {ChecksumMode::kIgnore, ChecksumMode::kVerifyUnlessOffloaded}) {
    EXPECT_LE(count_round_trips(mode, make_verdict(Action::kAccept, Reason::kEstablished)), 6);
  }
}

// An invalid fragment creates no record, so the order of the next two directions still matters.
TEST_F(AlternatingFragmentTest, invalid_first_fragments_keep_the_order_of_the_directions) {
  EXPECT_EQ(count_round_trips(ChecksumMode::kVerifyUnlessOffloaded, kMalformedVerdict),
            kFragmentCount);
}

TEST_F(PacketSchedulerTest, no_order_of_fragments_blocks_a_packet) {
  for (int count = 0; count < 20000; ++count) {
    const auto offset = static_cast<std::uint16_t>(random_() % 3 * 8);
    append_packet({17, 1, 2, static_cast<std::uint16_t>(random_() % 4), offset, offset != 16},
                  make_udp_header(7, 443));
    scheduler_.stage_packet({101, std::as_bytes(std::span(frames_.back()))}, count);
    if (random_() % 16 == 0) {
      do {
        scheduler_.enqueue_staged_packets();
        ASSERT_TRUE(scheduler_.has_ready_packet()) << "count=" << count;
        const PacketScheduler::SlotIndex slot_index = scheduler_.peek_ready_packet();
        scheduler_.pop_ready_packet();
        scheduler_.complete_packet(slot_index, make_verdict(Action::kAccept, Reason::kNew));
      } while (scheduler_.get_allocated_count() > random_() % 8);
    }
  }
}

TEST_F(PacketSchedulerTest, refused_fragments_of_a_datagram_can_be_submitted_again) {
  append_packet({17, 1, 2, 1, 0, true}, make_udp_header(7, 443));
  append_packet({17, 1, 2, 1, 8}, Bytes(8));
  replay_packets();
  EXPECT_TRUE(scheduler_.can_retry_packet(0) && scheduler_.can_retry_packet(1));
}

TEST_F(PacketSchedulerTest, fragment_is_not_submitted_again_after_its_identifier_was_reused) {
  for (const std::uint16_t port : {443, 23}) {
    append_packet({17, 1, 2, 1, 0, true}, make_udp_header(7, port));
    append_packet({17, 1, 2, 1, 8}, Bytes(8));
  }
  replay_packets();
  EXPECT_FALSE(scheduler_.can_retry_packet(0) || scheduler_.can_retry_packet(1));
  EXPECT_TRUE(scheduler_.can_retry_packet(2) && scheduler_.can_retry_packet(3));
}

}  // namespace
}  // namespace flowring::test_packets
