#include "flowring/client.h"

#include <unistd.h>

#include <algorithm>
#include <bitset>
#include <cerrno>
#include <cstdio>
#include <stdexcept>
#include <utility>

#include <fmt/core.h>

#include "client/challenge_builder.h"
#include "client/client_config.h"
#include "client/client_core.h"
#include "client/client_transport.h"
#include "client/frame_submitter.h"
#include "client/submission_clock.h"
#include "transport/duty_cycle.h"

namespace flowring {
namespace {

/// How long the constructor waits for the other interface cards once one has answered.
constexpr Duration kRemainingCardsTimeout = std::chrono::milliseconds(100);

/// How long it waits for a controller to admit an embedded card.
constexpr std::chrono::milliseconds kJoinTimeout(1000);

/// After a longer gap between duty cycles, the input may say that an interface card is gone.
constexpr Duration kMaxBusyInterval = std::chrono::microseconds(100);

/// How often a client without a usable interface card reads client.toml again.
constexpr Duration kConfigReloadInterval = std::chrono::milliseconds(100);

/// Keeps a deadline from overflowing.
constexpr std::chrono::hours kMaxTimeout(24 * 365 * 100);

template <typename Timeout>
TimePoint compute_deadline(Timeout timeout) {
  return Clock::now() + std::clamp<Timeout>(timeout, Timeout::zero(), kMaxTimeout);
}

TransportConfig make_transport_config(const std::filesystem::path& key_file,
                                      const ClientConfig& config, Steering steering) {
  TransportConfig transport_config = make_client_transport_config(key_file, config);
  if (steering == Steering::kEmbedded) {
    transport_config.relay_port = config.relay_port;
    transport_config.relay_count = config.relay_count;
    transport_config.has_long_cycles = true;
  }
  return transport_config;
}

ClientIdentity make_identity(const ClientConfig& config) {
  return {.pid = static_cast<std::uint32_t>(::getpid()),
          .host = decltype(ClientIdentity::host)(config.host),
          .program = decltype(ClientIdentity::program)(program_invocation_short_name)};
}

}  // namespace

class Client::Implementation {
 public:
  Implementation(const ClientSource& source, const TransportConfig& transport_config,
                 const ClientConfig& config, const ClientOptions& options, Steering steering)
      : load_config(source.load_config),
        connect_timeout(options.connect_timeout),
        transport(transport_config),
        core({config.interface_cards, options.max_pending_packet_count,
              options.prefers_local_cards ? config.host : "",
              make_embedded_config(transport_config, steering), transport_config.node_id,
              make_identity(config)},
             transport),
        duty_cycle(transport, core, {.has_dedicated_core = options.has_dedicated_core}),
        challenges(derive_hash_key(transport_config.cluster_key)) {}

  std::optional<EmbeddedCardConfig> make_embedded_config(const TransportConfig& transport_config,
                                                         Steering steering) const {
    if (steering != Steering::kEmbedded) {
      return std::nullopt;
    }
    MemberConfig member;
    member.node_id = transport_config.node_id;
    member.address = transport.get_address();
    member.pid = static_cast<std::uint32_t>(::getpid());
    member.fill_process_statistics = [this](CardStatistics& statistics) {
      statistics.busy_seconds = to_seconds(duty_cycle.get_busy_time());
      statistics.gauges.merge(transport.get_gauges());
    };
    return EmbeddedCardConfig{member, derive_hash_key(transport_config.cluster_key)};
  }

  /// A busy client transmits first, so that neither its packets nor its results wait for the
  /// others.
  void run_duty_cycle() {
    submission_clock.discard_time();
    if (core.has_queued_packets()) {
      const TimePoint now = Clock::now();
      if (now - duty_cycle.get_time() < kMaxBusyInterval) {
        core.send_queued_packets(now);
        transport.transmit_output(now);
      }
    }
    do {
      duty_cycle.run_once();
    } while (core.consume_peer_event());
    while (duty_cycle.get_time() < core.get_min_poll_end_time()) [[unlikely]] {
        duty_cycle.run_or_wait_until(core.get_min_poll_end_time());
      }
    reload_seed_addresses();
  }

  /// All cards that the client knows may have been replaced while it had no session.
  void reload_seed_addresses() {
    if (core.has_usable_card() || duty_cycle.get_time() < next_reload_time) [[likely]] {
      return;
    }
    next_reload_time = duty_cycle.get_time() + kConfigReloadInterval;
    report_refusal();
    try {
      core.set_seed_addresses(load_config().interface_cards);
    } catch (const std::runtime_error&) {
      return;  // The previous addresses may still answer.
    }
  }

  /// A connected client learns of a refusal only if it had no session during the finalization. Its
  /// packets then fail as without a cluster, and poll() has no other way to say why.
  void report_refusal() {
    const ProtocolVersion version = core.get_refused_version();
    if (std::exchange(reported_version, version) != version && version != 0 &&
        core.is_connected()) {
      std::fprintf(stderr, "flowring: warning: %s\n",
                   format_protocol_mismatch(version, get_supported_protocols()).c_str());
    }
  }

  /// Runs at least one duty cycle, then more until `is_done()` or `deadline`.
  template <typename Predicate>
  bool wait_until(TimePoint deadline, const Predicate& is_done) {
    run_duty_cycle();
    while (!is_done() && duty_cycle.get_time() < deadline) {
      duty_cycle.run_or_wait_until(deadline);
      reload_seed_addresses();
    }
    return is_done();
  }

  void wait_for_results(std::chrono::nanoseconds timeout) {
    wait_until(compute_deadline(timeout), [&] { return core.get_result_count() != 0; });
  }

  TimePoint read_clock() {
    submission_clock.discard_time();
    return Clock::now();
  }

  std::function<ClientConfig()> load_config;
  TimePoint next_reload_time = TimePoint::min();
  ProtocolVersion reported_version = 0;
  std::chrono::milliseconds connect_timeout;
  Transport transport;
  ClientCore core;
  DutyCycle duty_cycle;
  ChallengeBuilder challenges;
  FrameSubmitter frames{core};
  SubmissionClock submission_clock;
  /// Index 0, and those that register_device_path() has returned. `core` also has the failed ones.
  std::bitset<kMaxDevicePathId + 1> registered_paths{1};
};

Client::Client(const std::filesystem::path& cluster_directory, const ClientOptions& options)
    : Client(cluster_directory, options, Steering::kStandalone) {}

Client::Client(const std::filesystem::path& cluster_directory, const ClientOptions& options,
               Steering steering)
    : Client(make_client_source(cluster_directory), options, steering) {}

Client::Client(const ClientSource& source, const ClientOptions& options, Steering steering) {
  if (options.max_pending_packet_count == 0) {
    throw std::invalid_argument("max_pending_packet_count=0 must be positive");
  }
  const ClientConfig config = source.load_config();
  implementation_ = std::make_unique<Implementation>(
      source, make_transport_config(source.key_file, config, steering), config, options, steering);
  const ClientCore& core = implementation_->core;
  implementation_->wait_until(compute_deadline(options.connect_timeout), [&] {
    return core.is_connected() || core.get_refused_version() != 0;
  });
  if (const ProtocolVersion version = core.get_refused_version(); version != 0) {
    throw std::runtime_error(format_protocol_mismatch(version, get_supported_protocols()));
  }
  if (!core.is_connected()) {
    const NodeAddress& address = config.interface_cards.front();
    throw std::runtime_error(fmt::format(
        "no interface card answered within {} ms (tried {}, starting with {} port {}): the "
        "cluster is not running or not reachable, or {} is not its key",
        options.connect_timeout.count(), config.interface_cards.size(), address.ip_address,
        address.port, source.key_file.string()));
  }
  implementation_->wait_until(compute_deadline(kRemainingCardsTimeout),
                              [&] { return core.is_fully_connected(); });
  if (steering == Steering::kEmbedded) {
    implementation_->wait_until(compute_deadline(std::min(kJoinTimeout, options.connect_timeout)),
                                [&] { return core.is_steering(); });
  }
}

Client::~Client() = default;
Client::Client(Client&&) noexcept = default;
Client& Client::operator=(Client&&) noexcept = default;

std::size_t Client::get_ingress_count() const { return implementation_->core.get_ingress_count(); }

bool Client::is_steering() const { return implementation_->core.is_steering(); }

std::size_t Client::get_pending_count() const { return implementation_->core.get_pending_count(); }

std::uint64_t Client::get_resent_count() const { return implementation_->core.get_resent_count(); }

std::size_t Client::register_device_path(const DeviceIdentity& input,
                                         const DeviceIdentity& output) {
  static_assert(DeviceIdentity::kNoGroup == kNoDeviceGroup);
  ClientCore& core = implementation_->core;
  const std::size_t path_index = core.add_device_path(
      {make_device(input.name, input.group), make_device(output.name, output.group)});
  implementation_->wait_until(compute_deadline(implementation_->connect_timeout), [&] {
    return core.get_device_path_status(path_index) != DevicePathStatus::kPending;
  });
  const DevicePathStatus status = core.get_device_path_status(path_index);
  if (status == DevicePathStatus::kRegistered) {
    implementation_->registered_paths.set(path_index);
    return path_index;
  }
  throw std::runtime_error(fmt::format(
      "cannot register the path from device '{}' to '{}': {}", input.name, output.name,
      status == DevicePathStatus::kRefused
          ? fmt::format("the cluster has had {} other paths since it started, which is the maximum",
                        kMaxDevicePathId)
          : fmt::format("no controller committed it within {} ms",
                        implementation_->connect_timeout.count())));
}

void Client::select_device_path(std::size_t path_index) {
  if (path_index > kMaxDevicePathId || !implementation_->registered_paths[path_index]) {
    throw std::invalid_argument(fmt::format("path_index={} is not registered", path_index));
  }
  implementation_->core.select_device_path(path_index);
}

std::size_t Client::submit(std::size_t ingress_index, std::span<const Ipv4Descriptor> descriptors,
                           std::uint64_t first_packet_id) {
  return implementation_->core.submit(ingress_index, descriptors, first_packet_id,
                                      implementation_->read_clock());
}

std::size_t Client::submit(std::size_t ingress_index, std::span<const Ipv6Descriptor> descriptors,
                           std::uint64_t first_packet_id) {
  return implementation_->core.submit(ingress_index, descriptors, first_packet_id,
                                      implementation_->read_clock());
}

std::size_t Client::submit(std::size_t ingress_index, std::span<const RawFrame> frames,
                           std::uint64_t first_packet_id) {
  return implementation_->frames.submit_frames(ingress_index, frames, first_packet_id,
                                               implementation_->read_clock());
}

bool Client::submit(std::size_t ingress_index, const RawFrame& frame, std::uint64_t packet_id) {
  return implementation_->frames.submit_frame(ingress_index, frame, packet_id,
                                              implementation_->submission_clock.get_time());
}

bool Client::submit(std::size_t ingress_index, const ParsedPacket& packet,
                    std::uint64_t packet_id) {
  return implementation_->core.submit(ingress_index, packet, packet_id,
                                      implementation_->submission_clock.get_time());
}

std::span<const std::uint64_t> Client::get_completed_fragment_ids() const {
  return implementation_->core.get_fragment_tracker().get_completed_packet_ids();
}

void Client::set_checksum_mode(ChecksumMode mode) {
  implementation_->frames.set_checksum_mode(mode);
}

ChecksumMode Client::get_checksum_mode() const {
  return implementation_->frames.get_checksum_mode();
}

void Client::enable_replies() { implementation_->core.enable_replies(); }

std::uint32_t Client::compute_syn_cookie(const Ipv4Descriptor& syn) const {
  return implementation_->challenges.compute_cookie(syn);
}

std::uint32_t Client::compute_syn_cookie(const Ipv6Descriptor& syn) const {
  return implementation_->challenges.compute_cookie(syn);
}

std::optional<std::uint32_t> Client::compute_syn_cookie(const RawFrame& syn) const {
  return implementation_->challenges.compute_cookie(
      parse_packet({.link_type = syn.link_type,
                    .bytes = syn.bytes,
                    .original_length = syn.original_length,
                    .zone = syn.zone}));
}

void Client::flush() { implementation_->run_duty_cycle(); }

std::size_t Client::poll(std::span<PacketResult> results) {
  flush();
  return implementation_->core.take_results(results);
}

std::size_t Client::wait(std::span<PacketResult> results, std::chrono::nanoseconds timeout) {
  implementation_->wait_for_results(timeout);
  return implementation_->core.take_results(results);
}

std::size_t Client::poll(std::span<ResultGroup> groups) {
  flush();
  return implementation_->core.take_result_groups(groups);
}

std::size_t Client::wait(std::span<ResultGroup> groups, std::chrono::nanoseconds timeout) {
  implementation_->wait_for_results(timeout);
  return implementation_->core.take_result_groups(groups);
}

}  // namespace flowring
