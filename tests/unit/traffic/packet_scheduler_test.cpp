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
        scheduler_.complete_packet(queue.front());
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

}  // namespace
}  // namespace flowring::test_packets
