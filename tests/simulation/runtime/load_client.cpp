#include "simulation/runtime/load_client.h"

#include <bit>

#include "packet/ip_protocol.h"

namespace flowring::simulation {
namespace {

constexpr Duration kSubmissionInterval = 250us;
constexpr std::uint64_t kPacketsPerNewConnection = 150;
constexpr std::uint64_t kPacketsPerFloodReply = 200;

ClientCoreConfig make_core_config(const Cluster& cluster, const Process& client,
                                  std::size_t window) {
  return {.seed_addresses = {cluster.make_address(kFirstInterfaceCardId)},
          .max_pending_packet_count = window,
          .preferred_host = client.address.host,
          .embedded_card = cluster.make_embedded_config(client),
          .nonce_seed = client.address.port};
}

/// An embedded client steers as fast as a standalone interface card.
std::uint64_t compute_max_burst_size(const Cluster& cluster, const Process& client) {
  return cluster.make_embedded_config(client)
             ? kSubmissionInterval / cluster.config.cpu_costs.steering
             : UINT64_MAX;
}

}  // namespace

LoadReport& LoadReport::operator+=(const LoadReport& other) {
  accepted_packet_count += other.accepted_packet_count;
  failed_saved_packet_count += other.failed_saved_packet_count;
  failed_connection_count += other.failed_connection_count;
  max_saved_delay = std::max(max_saved_delay, other.max_saved_delay);
  return *this;
}

LoadClient::LoadClient(Cluster& cluster, std::uint16_t port, std::size_t window)
    : Process(cluster.network, fmt::format("client {}", port), cluster.make_address(port)),
      core_(make_core_config(cluster, *this, window), *this),
      max_burst_size_(compute_max_burst_size(cluster, *this)) {
  schedule_submission();
}

void LoadClient::open_connections(std::uint32_t count) {
  constexpr std::size_t kOpeningWindow = 64;
  const auto wait_for_pending_count = [&](std::size_t limit) {
    if (!environment_.run_until(
            [&] { return core_.is_connected() && core_.get_pending_count() <= limit; }, 5s)) {
      throw Violation("{} could not open its connections", name);
    }
  };
  for (const bool is_reply : {false, true}) {
    for (std::uint32_t index = 0; index < count; ++index) {
      wait_for_pending_count(kOpeningWindow);
      submit_packet(index, is_reply, is_reply ? Purpose::kSaved : Purpose::kOpening,
                    environment_.get_time());
    }
    wait_for_pending_count(0);
  }
  saved_count_ = opened_count_ = count;
  unreplied_indexes_.clear();
  if (take_report().accepted_packet_count != std::uint64_t{2} * count) {
    throw Violation("{} had connections refused before its load started", name);
  }
}

void LoadClient::set_packet_rate(double packets_per_second) {
  packet_interval_ = std::chrono::ceil<Duration>(1.0s / packets_per_second);
  next_due_time_ = environment_.get_time();
}

void LoadClient::start_flood(double packets_per_second) {
  is_flooding_ = true;
  set_packet_rate(packets_per_second);
}

void LoadClient::start_reset_flood(double packets_per_second, std::uint32_t tuple_count) {
  is_flooding_ = true;
  flood_tuple_count_ = tuple_count;
  set_packet_rate(packets_per_second);
}

LoadReport LoadClient::take_report() {
  const TimePoint now = environment_.get_time();
  report_ += {.max_saved_delay = now - std::min(now, next_due_time_)};
  return std::exchange(report_, {});
}

void LoadClient::schedule_submission() {
  environment_.schedule_event(kSubmissionInterval, [this] {
    post_action([this](TimePoint) { submit_due_packets(); });
    schedule_submission();
  });
}

void LoadClient::submit_due_packets() {
  Random& random = environment_.random;
  const std::uint64_t initial_count = submitted_count_;
  for (; next_due_time_ <= environment_.get_time() &&
         submitted_count_ - initial_count < max_burst_size_;
       next_due_time_ += packet_interval_) {
    const bool is_opening = is_flooding_ ? submitted_count_ % kPacketsPerFloodReply != 0
                                         : submitted_count_ % kPacketsPerNewConnection == 0;
    const bool is_first_reply = !is_opening && is_flooding_ && !unreplied_indexes_.empty();
    if (!(is_opening && flood_tuple_count_ != 0
              ? submit_flood_segment(opened_count_ % flood_tuple_count_, Purpose::kFloodSyn)
          : is_opening ? submit_packet(opened_count_, false, Purpose::kOpening, next_due_time_)
          : is_first_reply
              ? submit_packet(unreplied_indexes_.extract(unreplied_indexes_.begin()).value(), true,
                              Purpose::kSaved, next_due_time_)
              : submit_packet(random.draw_integer(0, saved_count_ - 1), random.draw_boolean(0.5),
                              Purpose::kSaved, next_due_time_))) {
      return;
    }
    opened_count_ += is_opening ? 1 : 0;
    ++submitted_count_;
  }
}

bool LoadClient::submit_packet(std::uint32_t connection_index, bool is_reply, Purpose purpose,
                               TimePoint due_time) {
  Ipv4Descriptor descriptor{};
  descriptor.source_address = std::bit_cast<Ipv4Address>(connection_index << 8U | 10U);
  descriptor.destination_address = std::bit_cast<Ipv4Address>(connection_index << 8U | 20U);
  if (is_reply) {
    std::swap(descriptor.source_address, descriptor.destination_address);
  }
  descriptor.source_port = descriptor.destination_port = address.port;
  descriptor.protocol = ip_protocol::kUdp;
  const std::uint64_t packet_id =
      kPurposeCount * due_time.time_since_epoch().count() + static_cast<std::uint64_t>(purpose);
  if (purpose == Purpose::kOpening) {
    opening_indexes_[packet_id] = connection_index;
  }
  return core_.submit((connection_index + (is_reply ? 1 : 0)) % core_.get_ingress_count(),
                      std::span(&std::as_const(descriptor), 1), packet_id, read_clock()) == 1;
}

bool LoadClient::submit_flood_segment(std::uint32_t tuple_index, Purpose purpose) {
  Ipv4Descriptor descriptor{};
  descriptor.source_address = std::bit_cast<Ipv4Address>(tuple_index << 8U | 30U);
  descriptor.destination_address = std::bit_cast<Ipv4Address>(tuple_index << 8U | 40U);
  descriptor.kind = PacketKind::kTcpSyn;
  if (purpose == Purpose::kFloodReset) {
    std::swap(descriptor.source_address, descriptor.destination_address);
    descriptor.kind = PacketKind::kTcpRstAck;
  }
  descriptor.source_port = descriptor.destination_port = address.port;
  descriptor.protocol = ip_protocol::kTcp;
  return core_.submit(
             tuple_index % core_.get_ingress_count(), std::span(&std::as_const(descriptor), 1),
             kPurposeCount * tuple_index + static_cast<std::uint64_t>(purpose), read_clock()) == 1;
}

void LoadClient::finish_cycle() {
  PacketResult result{};
  while (core_.take_results({&result, 1}) != 0) {
    record_result(result);
  }
}

void LoadClient::record_result(const PacketResult& result) {
  const auto purpose = static_cast<Purpose>(result.packet_id % kPurposeCount);
  const Action action = get_action(result.verdict);
  if (purpose == Purpose::kFloodSyn && action == Action::kAccept) {
    post_action([this, tuple_index = result.packet_id / kPurposeCount](TimePoint) {
      submit_flood_segment(tuple_index, Purpose::kFloodReset);
    });
  }
  if (purpose >= Purpose::kFloodSyn) {
    return;
  }
  const bool is_saved = purpose == Purpose::kSaved;
  const TimePoint due_time{Duration(result.packet_id / kPurposeCount)};
  if (const auto opening = opening_indexes_.extract(result.packet_id);
      opening && action == Action::kAccept) {
    unreplied_indexes_.insert(opening.mapped());
  }
  if (action == Action::kRefused || action == Action::kTimeout) {
    ++(is_saved ? report_.failed_saved_packet_count : report_.failed_connection_count);
  } else if (result.verdict ==
             make_verdict(Action::kAccept, is_saved ? Reason::kEstablished : Reason::kNew)) {
    report_ += {.accepted_packet_count = 1,
                .max_saved_delay = is_saved ? environment_.get_time() - due_time : Duration{}};
  } else {
    throw Violation("{} got {}/{} for a packet with is_saved={}", name, to_string(action),
                    to_string(get_reason(result.verdict)), is_saved);
  }
}

}  // namespace flowring::simulation
