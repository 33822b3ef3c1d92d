// Forwards packets between TUN devices in a new network namespace, under the same policies.
// FLOWRING_POLICY_SEED_COUNT sets the number of policies.

#include <fcntl.h>
#include <gtest/gtest.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <sched.h>
#include <sys/ioctl.h>

#include <cstdio>
#include <future>
#include <map>

#include "policy/policy_source.h"
#include "unit/policy/random_script.h"

namespace flowring::policy {
namespace {

using Bytes = std::vector<std::uint8_t>;

constexpr std::uint8_t kUntrackedHopLimit = 99;
constexpr std::string_view kTrackingRules = R"(table inet tracking { chain raw {
  type filter hook prerouting priority raw; ip ttl 99 notrack; ip6 hoplimit 99 notrack; }; })";

bool run_program(const std::string& command, std::string_view input = {}) {
  std::FILE* const pipe = popen(command.c_str(), "w");  // NOLINT(cert-env33-c)
  const bool is_written = input.empty() || std::fwrite(input.data(), input.size(), 1, pipe) == 1;
  return pclose(pipe) == 0 && is_written;
}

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

/// Configures the calling thread's network namespace.
class KernelRouter {
 public:
  KernelRouter() {
    std::string script = R"(cd /proc/sys/net
      for name in ipv4/ip_forward ipv6/conf/all/forwarding; do echo 1 > $name; done
      for name in ipv4/conf/all/rp_filter ipv4/conf/default/rp_filter; do echo 0 > $name; done
      nft 'table t { chain c { ct state new; }; }'
      echo 0 > netfilter/nf_conntrack_checksum
    )";
    for (std::size_t index = 0; index < kDeviceNames.size(); ++index) {
      const Device device = make_device(kDeviceNames[index], 0);
      ifreq request{};
      std::ranges::copy(device.name, request.ifr_name);
      request.ifr_flags = IFF_TUN | IFF_NO_PI;
      descriptors_[device.name] = open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC);
      EXPECT_EQ(ioctl(descriptors_[device.name], TUNSETIFF, &request), 0);
      script += fmt::format(
          "ip link set {0} up group {1}\nip route add 10.0.0.{2}/28 dev {0}\n"
          "ip route add fd00::{2:x}/124 dev {0}\ntc qdisc replace dev {0} root noqueue\n",
          kDeviceNames[index], index % 3, 16 * index);
    }
    EXPECT_TRUE(run_program("sh -e", script));
  }

  ~KernelRouter() {
    for (const auto& [name, descriptor] : descriptors_) {
      close(descriptor);
    }
  }

  /// The kernel forwards a packet within the call that writes it.
  template <typename Address>
  bool forwards_packet(const PolicyQuery<Address>& query) {
    const Bytes packet = build_packet(query);
    EXPECT_GT(write(descriptors_[query.device_path->input.name], packet.data(), packet.size()), 0);
    Bytes received(2048);
    for (ssize_t size = 0; size >= 0;) {
      size = read(descriptors_[query.device_path->output.name], received.data(), received.size());
      if (size == std::ssize(packet) &&
          std::equal(packet.begin() + 12, packet.end(), &received[12])) {
        return true;
      }
    }
    return false;
  }

 private:
  std::map<decltype(Device::name), int> descriptors_;
};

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
    EXPECT_EQ(match.is_accepted, router.forwards_packet(query))
        << fmt::format("packet={:02x} path={} rule_index={}", fmt::join(build_packet(query), ""),
                       query.device_path - generator.get_paths().data(), match.rule_index);
    accepted_count += match.is_accepted ? 1 : 0;
  }
  return accepted_count;
}

void compare_random_policies() {
  if (unshare(CLONE_NEWNET) != 0 || access("/dev/net/tun", W_OK) != 0 ||
      !run_program("nft list ruleset")) {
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
    const auto policy = seed % 3 != 0 ? compile_policy(text) : check_policy(text).policy;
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
