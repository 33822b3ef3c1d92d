#include "frames/frame_checker.h"

#include <gmock/gmock.h>

namespace flowring::frames {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr Verdict kAccept = make_verdict(Action::kAccept, Reason::kNew);
constexpr Verdict kDrop = make_verdict(Action::kDrop, Reason::kPolicy);

class FrameCheckerTest : public testing::Test {
 protected:
  std::vector<std::byte> add_frame(std::uint16_t port, Verdict verdict = kAccept) {
    Ipv6Descriptor descriptor{};
    descriptor.source_port = port;
    descriptor.protocol = 6;
    return concatenate_bytes({checker_.add_frame(descriptor, 0, {packet_id_++, verdict})});
  }

  std::vector<ResultGroup> get_results() {
    const std::span results = checker_.get_results().get_values();
    return {results.begin(), results.end()};
  }

  FrameChecker checker_;
  std::uint64_t packet_id_ = 0;
};

TEST_F(FrameCheckerTest, only_frames_of_different_flows_may_overtake) {
  const std::array frames = {add_frame(1), add_frame(2), add_frame(2)};
  EXPECT_EQ(checker_.check_frame(frames[2], 1), "");
  EXPECT_EQ(checker_.check_frame(frames[0], 1), "");
  EXPECT_THAT(get_results(), ElementsAre(ResultGroup{0, 0b101, kAccept}));
  EXPECT_THAT(checker_.check_frame(frames[1], 1), HasSubstr("overtaken"));
  EXPECT_EQ(get_results().back().first_packet_id, UINT64_MAX);
}

TEST_F(FrameCheckerTest, denied_repeated_and_reflected_frames_are_errors) {
  EXPECT_THAT(checker_.check_frame(add_frame(1, kDrop), 1), HasSubstr("denied"));
  EXPECT_THAT(checker_.check_frame(add_frame(1), 0), HasSubstr("entered"));
  const auto frame = add_frame(1);
  EXPECT_EQ(checker_.check_frame(frame, 1), "");
  EXPECT_THAT(checker_.check_frame(frame, 1), HasSubstr("twice"));
  add_frame(1);
  EXPECT_THAT(checker_.check_frame(frame, 1), HasSubstr("twice"));
}

TEST_F(FrameCheckerTest, every_changed_byte_is_an_error_or_a_loss) {
  constexpr std::size_t kMacAddressesSize = 12;
  for (std::size_t offset = 0; offset < 78; ++offset) {
    auto frame = add_frame(1);
    frame.at(offset) ^= std::byte{0x80};
    EXPECT_EQ(checker_.check_frame(frame, 1).empty(), offset < kMacAddressesSize);
  }
  checker_.get_results().pop_front(get_results().size());
  for (std::chrono::seconds time{}; time <= FrameChecker::kLossTimeout; ++time) {
    EXPECT_THAT(get_results(), ElementsAre());
    checker_.expire_frames(TimePoint(time));
  }
  EXPECT_EQ(get_results().at(0),
            (ResultGroup{0, (1U << kMacAddressesSize) - 1,
                         make_verdict(Action::kTimeout, Reason::kUnavailable)}));
}

}  // namespace
}  // namespace flowring::frames
