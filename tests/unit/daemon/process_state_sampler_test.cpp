#include "daemon/process_state_sampler.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <thread>

namespace flowring {
namespace {

Member make_own_member() {
  Member member;
  member.address.host = "local";
  member.pid = static_cast<std::uint32_t>(::getpid());
  return member;
}

TEST(ProcessStateSamplerTest, running_process_counts_as_sleeping_after_repeated_sleeps) {
  ProcessStateSampler read_state("local");
  read_state(make_own_member());
  for (int count = 0; count < 20; ++count) {
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
  EXPECT_EQ(read_state(make_own_member()), ProcessState::kSleeping);
  EXPECT_EQ(read_state(make_own_member()), ProcessState::kRunnable);
}

TEST(ProcessStateSamplerTest, remote_or_exited_process_is_unknown) {
  Member member = make_own_member();
  EXPECT_EQ(ProcessStateSampler("remote")(member), ProcessState::kUnknown);
  member.pid = UINT32_MAX;
  EXPECT_EQ(ProcessStateSampler("local")(member), ProcessState::kUnknown);
}

}  // namespace
}  // namespace flowring
