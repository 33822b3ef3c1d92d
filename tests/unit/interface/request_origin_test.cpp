#include <random>

#include "unit/interface/router_fixture.h"

namespace flowring {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::SizeIs;

/// Sends all packets to card A, and decodes their origins as a service card does.
class RequestOriginTest : public RouterTest {
 protected:
  struct Origin {
    std::uint64_t packet_number;
    DevicePathId device_path_id;
    std::uint16_t wait_ms;
    std::uint16_t attempt_age_ms;

    bool operator==(const Origin&) const = default;
  };

  static constexpr std::uint16_t kMinWaitMs = kMaxHold / 32 / 1ms;

  RequestOriginTest() {
    repair_partition(2, kCardA);
    repair_partition(3, kCardA);
    publish_assignments();
  }

  template <typename Address = Ipv4Address>
  void submit_batch(ClientHeader header, PacketKind kind = PacketKind::kData) {
    std::vector<Descriptor<Address>> descriptors(header.count);
    for (Descriptor<Address>& descriptor : descriptors) {
      descriptor.kind = kind;
      descriptor.sequence = 1;
    }
    router.route_packets<Address>(descriptors, 0, header, now);
  }

  std::vector<Origin> receive_origins() {
    router.send_requests(now);
    std::vector<Origin> origins;
    run_counts.clear();
    for (const MessageBytes& message : sink.take_messages(kCardA)) {
      EXPECT_LE(message.size(), kMaxMessageSize);
      ByteReader reader(message);
      const RequestsHeader& header = *reader.read_value<RequestsHeader>();
      RequestRuns decoded = RequestRuns::read_runs(header, reader).value();
      EXPECT_TRUE(read_request_columns(reader, header.count));
      decoded.read_details(header, reader);
      EXPECT_FALSE(reader.is_truncated());
      for (std::uint32_t index = 0; index < header.count; ++index) {
        const std::size_t run_index = decoded.find_run(index);
        const auto get_field = [&](const std::uint16_t* column, std::uint16_t default_value) {
          return column == nullptr ? default_value : column[run_index];
        };
        origins.push_back(
            {decoded.get_packet_number(run_index, index), get_field(decoded.device_path_ids, 0),
             get_field(decoded.waits_ms, kMinWaitMs), get_field(decoded.attempt_ages_ms, 0)});
      }
      run_counts.push_back(decoded.runs.size());
    }
    return origins;
  }

  /// Of the messages that receive_origins() has read last.
  std::vector<std::size_t> run_counts;
};

TEST_F(RequestOriginTest, each_request_has_the_number_path_and_times_of_its_batch) {
  std::mt19937_64 random(1);
  std::vector<Origin> expected;
  ClientHeader header;
  while (expected.size() < 600) {
    // One field changes at a time, so that equal origins and each kind of difference occur.
    switch (random() % 6) {
      case 0:
        header.first_number = (random() >> 1U | 0x7FFFU) - random() % 200;
        break;
      case 1:
        header.device_path_id = random() % 3;
        break;
      case 2:
        header.submission_ns = to_clock_ns(now - (100 + random() % 3) * 1ms);
        break;
      case 3:
        header.first_send_delay_ms = random() % 2 == 0 ? ClientHeader::kNotResent : 7;
        break;
      default:
        break;
    }
    header.submission_ns = std::min(header.submission_ns, to_clock_ns(now - 100ms));
    header.first_number += ClientHeader::kMaxCount;
    header.count = 1 + random() % (expected.size() < kMaxRequestsPerMessage ? 4 : 1);
    // The second message has a run for each request.
    header.first_number += expected.size() < kMaxRequestsPerMessage ? 0 : RequestRun::kNumberRange;
    header.number_mask = random() % 2 == 0 ? UINT64_MAX : 0x8000'0100'0000'0012;
    submit_batch(header, static_cast<PacketKind>(FlowKey<Ipv4Address>::kResentFlag));
    const auto wait_ms =
        static_cast<std::uint16_t>((now - TimePoint(Duration(header.submission_ns))) / 1ms);
    for (std::uint32_t offset = 0; offset < header.count; ++offset) {
      expected.push_back(
          {PacketNumbers{header.number_mask, header.first_number}.get_number(offset),
           header.device_path_id, wait_ms,
           static_cast<std::uint16_t>(header.first_send_delay_ms == 7 ? wait_ms - 7 : 0)});
    }
  }
  EXPECT_EQ(receive_origins(), expected);
  EXPECT_THAT(run_counts, ElementsAre(testing::Lt(kMaxRequestsPerMessage / 2),
                                      expected.size() - kMaxRequestsPerMessage));
}

TEST_F(RequestOriginTest, batch_keeps_its_numbers_across_the_end_of_their_range) {
  submit_batch({.header = {}, .count = 2, .first_number = 0xFFFF});
  EXPECT_THAT(receive_origins(),
              ElementsAre(Origin{0xFFFF, 0, kMinWaitMs, 0}, Origin{0x10000, 0, kMinWaitMs, 0}));
}

TEST_F(RequestOriginTest, recent_batches_of_one_ingress_form_one_run) {
  for (std::uint64_t first_number = 0; first_number < 640; first_number += 64) {
    now += 1ms;
    submit_batch({.header = {}, .count = 3, .first_number = first_number});
  }
  EXPECT_THAT(receive_origins(), SizeIs(30));
  EXPECT_THAT(run_counts, ElementsAre(1));
}

TEST_F(RequestOriginTest, second_attempt_has_the_age_of_its_own_first_one) {
  submit_batch({.header = {}, .count = 1, .first_number = 0});
  now += 50ms;
  EXPECT_THAT(receive_origins(), SizeIs(1));
  now += 20ms;
  submit_batch({.header = {}, .count = 1, .first_number = 64});
  router.reset_link(kCardA);
  EXPECT_THAT(receive_origins(), ElementsAre(Origin{0, 0, 70, 20}, Origin{64, 0, kMinWaitMs, 0}));
}

TEST_F(RequestOriginTest, largest_requests_with_a_run_each_are_split_over_messages) {
  for (std::uint64_t index = 0; index < kMaxRequestsPerMessage; ++index) {
    submit_batch<Ipv6Address>({.header = {}, .count = 1, .first_number = index << 32U},
                              PacketKind::kSctpTaggedInitAck);
  }
  const std::vector<Origin> origins = receive_origins();
  ASSERT_THAT(origins, SizeIs(kMaxRequestsPerMessage));
  EXPECT_EQ(origins.back().packet_number, (kMaxRequestsPerMessage - 1) << 32U);
  EXPECT_THAT(run_counts, SizeIs(2));
}

TEST(RequestRunsTest, runs_must_ascend_to_the_request_count) {
  const auto is_valid = [](const std::vector<std::uint64_t>& words) {
    ByteReader reader(std::as_bytes(std::span(words)));
    const RequestsHeader header{{.flags = RequestsHeader::kNumberOffsetsFlag}, 0, 3};
    return RequestRuns::read_runs(header, reader).has_value();
  };
  EXPECT_TRUE(is_valid({1, 3}));
  EXPECT_FALSE(is_valid({}));
  EXPECT_FALSE(is_valid({2}));
  EXPECT_FALSE(is_valid({4}));
  EXPECT_FALSE(is_valid({2, 2, 3}));
}

}  // namespace
}  // namespace flowring
