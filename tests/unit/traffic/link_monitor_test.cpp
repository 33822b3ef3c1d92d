#include "traffic/bridge/link_monitor.h"

#include <gtest/gtest.h>

#include <random>

namespace flowring::bridge {
namespace {

using namespace std::chrono_literals;

/// Has a carrier once it has been intact, with both ends enabled, for 30 steps.
struct Cable {
  void advance_step() {
    step_count = is_intact && is_enabled[0] && is_enabled[1] ? step_count + 1 : 0;
  }
  bool has_carrier() const { return step_count >= 30; }

  bool is_intact = true;
  std::array<bool, 2> is_enabled = {true, true};
  int step_count = 0;
};

class CableEnd final : public DeviceLink {
 public:
  CableEnd(Cable& cable, std::size_t index) : cable_(cable), index_(index) {}
  const std::string& get_name() const override { return name_; }
  bool has_carrier() const override { return cable_.has_carrier(); }
  void set_enabled(bool is_enabled) override { cable_.is_enabled[index_] = is_enabled; }

 private:
  Cable& cable_;
  std::size_t index_;
  std::string name_;
};

TEST(LinkMonitor, two_bridges_in_series_signal_every_failure_and_recover) {
  std::array<Cable, 3> cables;
  std::array<CableEnd, 4> ends = {{{cables[0], 1}, {cables[1], 0}, {cables[1], 1}, {cables[2], 0}}};
  LinkMonitor first({&ends.at(0), &ends.at(1)}, true);
  LinkMonitor second({&ends.at(2), &ends.at(3)}, true);
  std::mt19937 random_engine(1);
  TimePoint now;
  for (int round = 0; round < 2000; ++round) {
    const bool is_reachable = random_engine() % 4 != 0;
    bool is_path_intact = is_reachable;
    for (Cable& cable : cables) {
      cable.is_intact = random_engine() % 4 != 0;
      is_path_intact &= cable.is_intact;
    }
    // Half of the rounds end before the links have settled.
    const int step_count = static_cast<int>(random_engine() % 800);
    for (int step = 0; step < step_count; ++step, now += 100ms) {
      std::for_each(cables.begin(), cables.end(), std::mem_fn(&Cable::advance_step));
      first.update_links(is_reachable, now);
      second.update_links(true, now);
      if (step >= 400) {
        ASSERT_EQ(cables[0].has_carrier(), is_path_intact) << "round=" << round;
        ASSERT_EQ(cables[2].has_carrier(), is_path_intact) << "round=" << round;
      }
    }
  }
}

}  // namespace
}  // namespace flowring::bridge
