#pragma once

#include <fcntl.h>
#include <gtest/gtest.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <sched.h>
#include <sys/ioctl.h>

#include <cstdio>
#include <map>

#include "support/packet_builder.h"
#include "unit/policy/random_script.h"

namespace flowring::policy {

using test_packets::Bytes;

inline bool run_program(const std::string& command, std::string_view input = {}) {
  std::FILE* const pipe = popen(command.c_str(), "w");  // NOLINT(cert-env33-c)
  const bool is_written = input.empty() || std::fwrite(input.data(), input.size(), 1, pipe) == 1;
  return pclose(pipe) == 0 && is_written;
}

/// Gives the calling thread a new one. Returns false without root, /dev/net/tun or nft.
inline bool enter_network_namespace() {
  return unshare(CLONE_NEWNET) == 0 && access("/dev/net/tun", W_OK) == 0 &&
         run_program("nft list ruleset");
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

  /// Writes `packet` to the input device, and returns the packets on the output device. The kernel
  /// forwards or answers a packet within the call that writes it.
  std::vector<Bytes> exchange_packets(const DevicePath& path, const Bytes& packet) {
    EXPECT_GT(write(descriptors_[path.input.name], packet.data(), packet.size()), 0);
    std::vector<Bytes> packets;
    std::array<std::uint8_t, 2048> buffer{};
    for (ssize_t size = 0;
         (size = read(descriptors_[path.output.name], buffer.data(), buffer.size())) > 0;) {
      packets.emplace_back(buffer.begin(), buffer.begin() + size);
    }
    return packets;
  }

 private:
  std::map<decltype(Device::name), int> descriptors_;
};

}  // namespace flowring::policy
