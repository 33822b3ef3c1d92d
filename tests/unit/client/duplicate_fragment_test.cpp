#include <gtest/gtest.h>

#include "support/packet_builder.h"
#include "unit/client/fragment_client.h"

namespace flowring::test_packets {
namespace {

using namespace std::chrono_literals;

TEST(DuplicateFragmentTest, fragment_does_not_wait_behind_a_duplicate) {
  constexpr std::uint16_t kFragmentSize = 1480;
  constexpr std::uint16_t kFragmentCount = 4;
  constexpr Verdict kAccepted = make_verdict(Action::kAccept, Reason::kNew);
  MapTracker cluster{make_chain_text("udp dport 443 accept")};
  FragmentClient first_client(cluster);
  FragmentClient second_client(cluster, 1U << 20U);
  TimePoint now;
  const auto submit_fragment = [&](FragmentClient& client, std::uint16_t index) {
    IpFields fields;
    fields.fragment_offset = static_cast<std::uint16_t>(index * kFragmentSize);
    fields.has_more_fragments = index + 1 < kFragmentCount;
    Bytes payload = make_udp_header(7, 443, kFragmentCount * kFragmentSize);
    payload.resize(kFragmentSize);
    const ParsedPacket packet = parse_bytes(make_ip_packet<Ipv4Address>(fields, payload));
    client.tracker.add_fragment({0, 0, cluster.device_paths[0].input.group},
                                std::get<Ipv4PacketSteps>(packet), index);
    for (const TimePoint end_time = now + 40ms; now < end_time; now += 1ms) {
      ++cluster.now_ms;
      first_client.poll_cluster(now);
      second_client.poll_cluster(now);
    }
  };
  submit_fragment(first_client, 0);
  submit_fragment(first_client, 1);
  submit_fragment(first_client, 3);
  submit_fragment(second_client, 1);
  submit_fragment(second_client, 2);
  using Results = std::map<std::uint64_t, Verdict>;
  EXPECT_EQ(first_client.results, (Results{{0, kAccepted}, {1, kAccepted}, {3, kAccepted}}));
  EXPECT_EQ(second_client.results, (Results{{2, kAccepted}}));
}

}  // namespace
}  // namespace flowring::test_packets
