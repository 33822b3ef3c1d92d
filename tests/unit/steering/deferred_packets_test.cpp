#include "steering/deferred_packets.h"

#include <random>
#include <set>

#include <gtest/gtest.h>

namespace flowring {
namespace {

TEST(DeferredPacketsTest, matches_a_set_through_gaps_compaction_and_wraparound) {
  std::mt19937 random(testing::UnitTest::GetInstance()->random_seed());
  SCOPED_TRACE(testing::UnitTest::GetInstance()->random_seed());
  DeferredPackets packets;
  std::set<std::uint32_t> expected_numbers;
  static constexpr std::uint32_t kFirstNumber = UINT32_MAX - 50'000;
  const auto get_number = [](PendingPacket packet) -> std::uint32_t {
    return kFirstNumber + packet.get_batch_index();
  };
  for (std::uint32_t number = kFirstNumber; number != 50'000; ++number) {
    // Attempts are deferred in dense and in sparse runs.
    if (number / 1000 % 2 == 0 && random() % 4 != 0) continue;
    packets.insert_packet(number, PendingPacket(number - kFirstNumber, false));
    expected_numbers.insert(number);

    const std::uint32_t answered_number = number - random() % (1U << random() % 16);
    const PendingPacket packet = packets.take_packet(answered_number);
    ASSERT_EQ(!packet.is_cancelled(), expected_numbers.erase(answered_number) == 1);
    ASSERT_TRUE(packet.is_cancelled() || get_number(packet) == answered_number);
    packets.remove_answered_entries();

    if (random() % 20'000 == 0) {
      packets.take_packets([&](PendingPacket other) { return get_number(other) % 64 != 0; });
      std::erase_if(expected_numbers, [](std::uint32_t other) { return other % 64 != 0; });
    }
    ASSERT_EQ(packets.get_count(), expected_numbers.size());
  }
}

}  // namespace
}  // namespace flowring
