#pragma once

#include <netinet/in.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <string>
#include <utility>
#include <vector>

#include <fmt/format.h>

#include "base/check.h"
#include "store/metadata_store.h"

namespace flowring::store_testing {

class TemporaryDirectory {
 public:
  TemporaryDirectory() {
    std::string name = std::filesystem::temp_directory_path() / "flowring-store-XXXXXX";
    FLOWRING_CHECK(mkdtemp(name.data()) != nullptr);
    path_ = name;
  }
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  TemporaryDirectory& operator=(const TemporaryDirectory&) = delete;
  ~TemporaryDirectory() { std::filesystem::remove_all(path_); }

  std::filesystem::path get_path(const std::string& name) const { return path_ / name; }

 private:
  std::filesystem::path path_;
};

/// Returns distinct loopback ports that are free at the time of the call.
inline std::vector<int> find_free_ports(std::size_t count) {
  std::vector<int> sockets;
  std::vector<int> ports;
  while (ports.size() < count) {
    sockaddr_in address{};
    address.sin_family = AF_INET;
    address.sin_addr.s_addr = htonl(INADDR_LOOPBACK);
    socklen_t length = sizeof(address);
    sockets.push_back(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
    FLOWRING_CHECK(bind(sockets.back(), reinterpret_cast<sockaddr*>(&address), length) == 0);
    FLOWRING_CHECK(getsockname(sockets.back(), reinterpret_cast<sockaddr*>(&address), &length) ==
                   0);
    ports.push_back(ntohs(address.sin_port));
  }
  for (const int descriptor : sockets) {
    close(descriptor);
  }
  return ports;
}

/// Real etcd members on loopback, which end with this object or with the calling thread.
class EtcdCluster {
 public:
  explicit EtcdCluster(std::size_t member_count, std::vector<std::string> extra_arguments = {},
                       const std::string& scheme = "http")
      : extra_arguments_(std::move(extra_arguments)), pids_(member_count) {
    const std::vector<int> ports = find_free_ports(2 * member_count);
    std::vector<std::string> members;
    for (std::size_t index = 0; index < member_count; ++index) {
      endpoints_.push_back(fmt::format("{}://127.0.0.1:{}", scheme, ports[2 * index]));
      peer_urls_.push_back(fmt::format("http://127.0.0.1:{}", ports[2 * index + 1]));
      members.push_back(fmt::format("member{}={}", index, peer_urls_.back()));
    }
    extra_arguments_.push_back(fmt::format("--initial-cluster={}", fmt::join(members, ",")));
    for (std::size_t index = 0; index < member_count; ++index) {
      start_member(index);
    }
  }
  EtcdCluster(const EtcdCluster&) = delete;
  EtcdCluster& operator=(const EtcdCluster&) = delete;

  ~EtcdCluster() {
    for (std::size_t index = 0; index < pids_.size(); ++index) {
      kill_member(index);
    }
  }

  /// The retry timeout is long enough to wait for the members to start.
  EtcdConfig get_config() const {
    return {.endpoints = endpoints_, .retry_timeout = std::chrono::seconds(60)};
  }

  void start_member(std::size_t index) {
    const std::string name = fmt::format("member{}", index);
    std::vector<std::string> arguments{"etcd",
                                       "--name=" + name,
                                       "--data-dir=" + directory_.get_path(name).string(),
                                       "--listen-client-urls=" + endpoints_[index],
                                       "--advertise-client-urls=" + endpoints_[index],
                                       "--listen-peer-urls=" + peer_urls_[index],
                                       "--initial-advertise-peer-urls=" + peer_urls_[index],
                                       "--pre-vote",
                                       "--logger=zap",
                                       "--log-level=fatal"};
    arguments.insert(arguments.end(), extra_arguments_.begin(), extra_arguments_.end());
    std::vector<char*> pointers(arguments.size() + 1);
    for (std::size_t position = 0; position < arguments.size(); ++position) {
      pointers[position] = arguments[position].data();
    }
    pids_[index] = fork();
    FLOWRING_CHECK(pids_[index] >= 0);
    if (pids_[index] == 0) {
      prctl(PR_SET_PDEATHSIG, SIGKILL);
      execvp("etcd", pointers.data());
      std::perror("cannot run etcd");
      _exit(EXIT_FAILURE);
    }
  }

  void signal_member(std::size_t index, int signal_number) {
    if (pids_[index] > 0) {
      kill(pids_[index], signal_number);
    }
  }

  void kill_member(std::size_t index) {
    if (pids_[index] > 0) {
      signal_member(index, SIGKILL);
      waitpid(std::exchange(pids_[index], 0), nullptr, 0);
    }
  }

 private:
  TemporaryDirectory directory_;
  std::vector<std::string> extra_arguments_;
  std::vector<std::string> endpoints_;
  std::vector<std::string> peer_urls_;
  std::vector<pid_t> pids_;
};

/// Returns `size` bytes of every value, with a period that no chunk size shares.
inline std::string make_bytes(std::size_t size, unsigned seed = 0) {
  std::string bytes(size, '\0');
  for (std::size_t index = 0; index < size; ++index) {
    bytes[index] = static_cast<char>(seed + index + index / 257);
  }
  return bytes;
}

}  // namespace flowring::store_testing
