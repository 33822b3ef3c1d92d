// Routes IPv4 between the TUN devices tun1..tunN by the last address byte, with a fixed delay and
// a bandwidth limit for each host and direction. It queues without limit, and replaces netem.
// Usage: delay_router HOST_COUNT MEGABITS_PER_SECOND ONE_WAY_DELAY_US

#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <chrono>
#include <cstdio>
#include <map>
#include <string>
#include <vector>

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

struct Packet {
  std::string bytes;
  bool has_passed_downlink = false;
};

int main(int /*argc*/, char** argv) {
  const int host_count = std::stoi(argv[1]);
  const long megabit_rate = std::stol(argv[2]);
  const auto delay = std::stoi(argv[3]) * 1us;
  std::vector<pollfd> devices;
  for (int index = 0; index < host_count; ++index) {
    ifreq request{};
    request.ifr_flags = IFF_TUN | IFF_NO_PI;
    std::snprintf(request.ifr_name, IFNAMSIZ, "tun%d", index + 1);
    devices.push_back({::open("/dev/net/tun", O_RDWR | O_NONBLOCK), POLLIN, 0});
    if (::ioctl(devices.back().fd, TUNSETIFF, &request) != 0) return 1;
  }
  std::puts("ready");
  std::fflush(stdout);

  std::vector<Clock::time_point> uplink_times(host_count), downlink_times(host_count);
  std::multimap<Clock::time_point, Packet> packets;
  const auto occupy_link = [&](Clock::time_point& free_time, Clock::time_point now, long size) {
    return free_time = std::max(free_time, now) + size * 8000ns / megabit_rate;
  };
  for (char buffer[65536];;) {
    const timespec timeout{0, 50'000};
    ::ppoll(devices.data(), devices.size(), &timeout, nullptr);
    const Clock::time_point now = Clock::now();
    for (int index = 0; index < host_count; ++index) {
      for (long size; devices[index].revents != 0 &&
                      (size = ::read(devices[index].fd, buffer, sizeof buffer)) > 0;) {
        if (buffer[0] >> 4 == 4 && buffer[19] >= 1 && buffer[19] <= host_count) {
          packets.emplace(occupy_link(uplink_times[index], now, size) + delay,
                          Packet{std::string(buffer, size)});
        }
      }
    }
    while (!packets.empty() && packets.begin()->first <= now) {
      auto node = packets.extract(packets.begin());
      Packet& packet = node.mapped();
      const int index = packet.bytes[19] - 1;
      if (packet.has_passed_downlink) {
        (void)!::write(devices[index].fd, packet.bytes.data(), packet.bytes.size());
      } else {
        packet.has_passed_downlink = true;
        node.key() = occupy_link(downlink_times[index], node.key(), std::ssize(packet.bytes));
        packets.insert(std::move(node));
      }
    }
  }
}
