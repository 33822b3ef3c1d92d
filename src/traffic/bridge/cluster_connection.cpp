#include "traffic/bridge/cluster_connection.h"

#include <array>
#include <utility>

#include <fmt/core.h>

#include "packet/ip_protocol.h"

namespace flowring::bridge {
namespace {

constexpr std::chrono::milliseconds kCheckInterval(250);
constexpr std::chrono::seconds kOutageTimeout(2);
constexpr std::chrono::seconds kReconnectTimeout(1);
constexpr std::size_t kProbeCount = 32;

}  // namespace

ClusterConnection::ClusterConnection(std::filesystem::path directory, const ClientOptions& options,
                                     Steering steering,
                                     std::function<void(Client&)> configure_client)
    : directory_(std::move(directory)),
      options_(options),
      steering_(steering),
      configure_client_(std::move(configure_client)),
      credentials_(load_credentials()),
      client_(directory_, options, steering) {
  configure_client_(client_);
  options_.connect_timeout = kReconnectTimeout;
}

ClusterConnection::Credentials ClusterConnection::load_credentials() const {
  return {load_client_config(directory_), load_identity_key(directory_ / "cluster.key")};
}

bool ClusterConnection::run_check(TimePoint now) {
  next_check_time_ = now + kCheckInterval;
  if (std::exchange(has_answer_, false)) {
    silent_check_count_ = 0;
    set_outage_reason({});
    return false;
  }
  // A lookup changes no record. These reach many cards, so a partial overload refuses only some.
  std::array<Ipv4Descriptor, kProbeCount> probes{};
  for (Ipv4Descriptor& probe : probes) {
    probe.source_port = ++probe_port_;
    probe.protocol = ip_protocol::kUdp;
    probe.kind = PacketKind::kRelatedLookup;
  }
  client_.submit(0, std::span<const Ipv4Descriptor>(probes), kProbeId);
  if (++silent_check_count_ < kOutageTimeout / kCheckInterval) {
    return false;
  }
  try {
    // A cluster that was stopped and started has new ports, and may have a new key.
    if (load_credentials() != credentials_) {
      return true;
    }
    set_outage_reason(fmt::format(
        "no verdict for {} s: the cluster is not running or not reachable, or {} is not its key",
        kOutageTimeout.count(), (directory_ / "cluster.key").string()));
  } catch (const std::runtime_error& error) {
    set_outage_reason(error.what());
  }
  return false;
}

void ClusterConnection::replace_client() {
  try {
    Credentials credentials = load_credentials();
    Client client(directory_, options_, steering_);
    configure_client_(client);
    client_ = std::move(client);
    credentials_ = std::move(credentials);
    has_answer_ = true;
  } catch (const std::runtime_error& error) {
    set_outage_reason(error.what());
    // Frames that need no verdict are forwarded between the attempts.
    next_check_time_ = Clock::now() + kReconnectTimeout;
  }
}

std::string ClusterConnection::get_outage_reason() const {
  const std::lock_guard lock(mutex_);
  return outage_reason_;
}

void ClusterConnection::set_outage_reason(std::string reason) {
  // Only this thread writes, so it never waits for the lock while the state is unchanged.
  if (reason != outage_reason_) {
    const std::lock_guard lock(mutex_);
    outage_reason_ = std::move(reason);
  }
}

}  // namespace flowring::bridge
