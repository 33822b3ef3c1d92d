#include <gmock/gmock.h>

#include <cmath>
#include <numeric>
#include <set>

#include "traffic/generator/pending_batches.h"
#include "traffic/generator/rank_sampler.h"
#include "traffic/generator/session_window.h"
#include "traffic/generator/tuple_space.h"

namespace flowring::generator {
namespace {

TEST(GeneratorOptionsTest, RejectsInvalidValuesByName) {
  GeneratorOptions options;
  for (const double duration_s : {-1.0, std::nan(""), 1e30}) {
    options.duration_s = duration_s;
    EXPECT_THAT([&] { validate_options(options); },
                testing::ThrowsMessage<std::invalid_argument>(testing::HasSubstr("--duration=")));
  }
}

TEST(PendingBatchTest, DueMaskMatchesTheDueTimeOfEachPacket) {
  PendingBatch batch;
  for (const std::int64_t due_interval : {0, 1, 255, 256, 3000}) {
    batch.due_interval = due_interval;
    for (TimePoint time; time < TimePoint(Duration(800)); time += Duration(1)) {
      for (std::uint32_t offset = 0; offset < PacketBatch::kCapacity; ++offset) {
        ASSERT_EQ((batch.get_due_mask(time) >> offset & 1U) != 0,
                  batch.get_due_time(offset) <= time);
      }
    }
  }
}

TEST(RankSamplerTest, MatchesTheExactMixtureOfZipfAndUniform) {
  constexpr std::uint32_t kRankCount = 500'000;
  constexpr std::uint32_t kHotCount = 5000;
  constexpr int kDrawCount = 2'000'000;
  for (const double rank_offset : {1.0, 0.175}) {
    RankSampler sampler(kRankCount, kHotCount, rank_offset, /*seed=*/1);
    std::vector<double> frequencies(kRankCount);
    for (int draw = 0; draw < kDrawCount; draw += kLaneCount) {
      const Lanes ranks = sampler.draw_ranks();
      for (std::uint32_t lane = 0; lane < kLaneCount; ++lane) {
        frequencies.at(ranks[lane]) += 1.0 / kDrawCount;
      }
    }
    std::vector<double> weights(kRankCount);
    for (std::uint32_t rank = 0; rank < kHotCount; ++rank) {
      weights[rank] = std::pow(rank + rank_offset, -0.8);
    }
    const double total_weight = std::accumulate(weights.begin(), weights.end(), 0.0);
    double expected = 0;
    double actual = 0;
    for (std::uint32_t rank = 0; rank < kRankCount; ++rank) {
      expected += 0.6 * weights[rank] / total_weight + 0.4 / kRankCount;
      actual += frequencies[rank];
      ASSERT_NEAR(actual, expected, 0.0015) << "rank=" << rank;
    }
  }
}

TEST(TupleSpaceTest, SeedsRunsWorkersAndClassesHaveDistinctTuples) {
  std::set<std::tuple<Ipv4Address, Ipv4Address, std::uint16_t>> tuples;
  for (std::uint32_t variant = 0; variant < 27; ++variant) {
    GeneratorOptions options;
    options.seed = variant % 3;
    options.run_id = variant / 3 % 3;
    const TupleSpace space(options, variant / 9);
    for (std::uint32_t index = 0; index < 7000; ++index) {
      const Packet packet = {index / 7, static_cast<ConnectionClass>(index % 7), Step::kFirst};
      const auto descriptor = space.make_descriptor<Ipv4Address>(packet, get_side(packet));
      tuples.emplace(descriptor.source_address, descriptor.destination_address,
                     descriptor.source_port);
    }
  }
  EXPECT_EQ(tuples.size(), 27U * 7000);
}

/// Polls more often than the two epoch changes that a close needs.
std::optional<std::uint32_t> poll_closable_session(SessionWindow& window) {
  std::optional<std::uint32_t> index;
  for (int attempt = 0; attempt < 5 && !index; ++attempt) {
    index = window.take_closable_session();
  }
  return index;
}

TEST(SessionWindowTest, ClosesASessionOnlyAfterEarlierBatchesHaveFinished) {
  SessionWindow window(/*session_count=*/3, /*hot_count=*/1);
  for (int count = 0; count < 3; ++count) {
    window.finish_opening(window.start_opening());
  }
  const std::uint8_t epoch = window.acquire_epoch();
  window.finish_opening(window.start_opening());
  EXPECT_EQ(window.get_index(0U), 0U);
  EXPECT_EQ(window.get_index(1U), 2U);
  EXPECT_EQ(poll_closable_session(window), std::nullopt);

  window.release_epoch(epoch);
  EXPECT_EQ(poll_closable_session(window), 1U);
  EXPECT_FALSE(window.has_retired_sessions());
}

TEST(SessionWindowTest, AnUnfinishedHandshakeBlocksLaterSessionsAndFailuresAreForgotten) {
  SessionWindow window(/*session_count=*/1, /*hot_count=*/0);
  const std::uint32_t first_index = window.start_opening();
  window.finish_opening(window.start_opening());
  EXPECT_EQ(window.get_open_end(), 0U);

  window.mark_failed(first_index);
  window.finish_opening(first_index);
  EXPECT_EQ(window.get_open_end(), 2U);
  EXPECT_EQ(poll_closable_session(window), std::nullopt);
  EXPECT_FALSE(window.has_failures());
}

}  // namespace
}  // namespace flowring::generator
