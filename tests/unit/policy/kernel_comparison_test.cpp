// Forwards packets between TUN devices in a new network namespace, under the same policies.
// FLOWRING_POLICY_SEED_COUNT sets the number of policies.

#include <gtest/gtest.h>

#include <future>
#include <map>

#include "policy/policy_source.h"
#include "unit/policy/kernel_router.h"
#include "unit/policy/random_script.h"

namespace flowring::policy {
namespace {

constexpr std::uint8_t kUntrackedHopLimit = 99;
constexpr std::string_view kTrackingRules = R"(table inet tracking { chain raw {
  type filter hook prerouting priority raw; ip ttl 99 notrack; ip6 hoplimit 99 notrack; }; })";

/// A TCP packet without flags is invalid.
template <typename Address>
Bytes build_packet(const PolicyQuery<Address>& query) {
  Bytes payload{0, static_cast<std::uint8_t>(query.source_port),
                0, static_cast<std::uint8_t>(query.destination_port),
                0, 20};
  payload.resize(20);
  payload[12] = 0x50;
  payload[13] = query.state == TrackingState::kInvalid ? 0 : 2;
  const std::uint8_t hop_limit = query.state == TrackingState::kUntracked ? kUntrackedHopLimit : 64;
  Bytes packet = sizeof(Address) == 4
                     ? Bytes{0x45, 0, 0, 40, 0, 0, 0, 0, hop_limit, query.protocol, 0, 0}
                     : Bytes{0x60, 0, 0, 0, 0, 20, query.protocol, hop_limit};
  std::ranges::copy(query.source_address, std::back_inserter(packet));
  std::ranges::copy(query.destination_address, std::back_inserter(packet));
  if (sizeof(Address) == 4) {
    unsigned sum = 0;
    for (std::size_t offset = 0; offset < packet.size(); offset += 2) {
      sum += packet[offset] * 256U + packet[offset + 1];
    }
    packet[10] = ~(sum % 0xFFFF) >> 8U;
    packet[11] = ~(sum % 0xFFFF);
  }
  std::ranges::copy(payload, std::back_inserter(packet));
  return packet;
}

template <typename Address>
bool forwards_packet(KernelRouter& router, const PolicyQuery<Address>& query) {
  const Bytes packet = build_packet(query);
  return std::ranges::any_of(
      router.exchange_packets(*query.device_path, packet), [&](const Bytes& received) {
        return std::ranges::equal(std::span(packet).subspan(12), std::span(received).subspan(12));
      });
}

/// Token buckets that gain no token.
struct BurstCounter final : StatementHandler {
  explicit BurstCounter(const Policy& policy) : limits(policy.get_limits()) {}

  bool is_limit_exceeded(std::uint32_t limit_index, LimitKey key) override {
    return ++packet_counts[{limit_index, key}] > limits[limit_index].burst;
  }
  void log_packet(std::uint32_t /*log_index*/) override {}

  std::vector<Limit> limits;
  std::map<std::pair<std::uint32_t, LimitKey>, std::uint32_t> packet_counts;
};

/// Returns the number of accepted packets.
template <typename Address>
int compare_packets(const Policy& policy, int packet_count, RandomScript& generator,
                    KernelRouter& router, BurstCounter& counter) {
  int accepted_count = 0;
  for (int index = 0; index < packet_count && !testing::Test::HasFailure(); ++index) {
    auto query = generator.generate_query<Address>();
    if (query.state != TrackingState::kUntracked &&
        (query.state != TrackingState::kInvalid || query.protocol != IPPROTO_TCP)) {
      query.state = TrackingState::kNew;
    }
    const PolicyMatch match = policy.evaluate(query, &counter);
    EXPECT_EQ(match.is_accepted, forwards_packet(router, query))
        << fmt::format("packet={:02x} path={} rule_index={}", fmt::join(build_packet(query), ""),
                       query.device_path - generator.get_paths().data(), match.rule_index);
    accepted_count += match.is_accepted ? 1 : 0;
  }
  return accepted_count;
}

void compare_random_policies() {
  if (!enter_network_namespace()) {
    GTEST_SKIP() << "requires root, /dev/net/tun and nft";
  }
  constexpr int kPacketCount = 500;
  const char* const count_text = std::getenv("FLOWRING_POLICY_SEED_COUNT");
  const int seed_count = count_text != nullptr ? std::stoi(count_text) : 100;
  KernelRouter router;
  int accepted_count = 0;
  for (int seed = 0; seed < seed_count; ++seed) {
    RandomScript generator(seed, /*has_statements=*/seed % 3 != 0);
    const std::string text =
        generator.generate_text(seed % 10 == 1 ? 200 : 0, seed % 20 == 2 ? 21'800 : 0);
    SCOPED_TRACE(fmt::format("seed={}\n{:.10000}", seed, text));
    ASSERT_TRUE(run_program("nft -f -", fmt::format("{}{}\n", text, kTrackingRules)));
    const auto policy = check_policy(text).policy;
    BurstCounter counter(*policy);
    accepted_count +=
        compare_packets<Ipv4Address>(*policy, kPacketCount, generator, router, counter);
    accepted_count +=
        compare_packets<Ipv6Address>(*policy, kPacketCount, generator, router, counter);
    ASSERT_FALSE(testing::Test::HasFailure());
  }
  EXPECT_NEAR(accepted_count / (2.0 * kPacketCount * seed_count), 0.5, 0.25);
}

TEST(KernelComparisonTest, random_policies_get_the_kernel_verdicts) {
  std::async(std::launch::async, compare_random_policies).get();
}

}  // namespace
}  // namespace flowring::policy
