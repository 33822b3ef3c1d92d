#include "steering/client_backlog_detector.h"

#include <gtest/gtest.h>

namespace flowring {
namespace {

bool run_cycles(ClientBacklogDetector& detector, int cycle_count, std::uint32_t packet_count) {
  bool has_backlog = false;
  for (int index = 0; index < cycle_count; ++index) {
    detector.record_packets(packet_count);
    has_backlog = detector.finish_cycle();
  }
  return has_backlog;
}

TEST(ClientBacklogDetectorTest, reports_a_standing_queue_but_not_a_burst) {
  ClientBacklogDetector detector;
  EXPECT_FALSE(run_cycles(detector, 100, 1000));
  EXPECT_FALSE(run_cycles(detector, 5, 2000));
  EXPECT_TRUE(run_cycles(detector, 20, 2000));
  EXPECT_FALSE(run_cycles(detector, 1, 1000));
}

}  // namespace
}  // namespace flowring
