#include "traffic/generator/flood_clients.h"

#include <fmt/core.h>

#include <algorithm>

namespace flowring::generator {
namespace {

using namespace std::chrono_literals;

/// Between the firewall and a client. The server answers at once.
constexpr Duration kRoundTrip = 20ms;
constexpr Duration kInitialRetransmissionTimeout = 1s;
constexpr Duration kFastRetransmissionDelay = 10ms;

/// The low half of a client's packet ids, which no PendingBatch has. The high half is its index.
constexpr std::uint32_t kPacketIdMarker = 1U << 31U;

}  // namespace

void FloodClients::start_flood_stage(const FloodStage& stage, TimePoint start) {
  stop_starting_clients();
  if (stage.flood_rate > 0 && stage.flood_kind != FloodKind::kUdp &&
      options_.flood_client_rate > 0) {
    start_interval_ = to_duration(options_.worker_count / options_.flood_client_rate);
    next_start_time_ = start;
    last_start_time_ = start + to_duration(stage.duration_s) - kConnectTimeout;
    ipv6_fraction_ = stage.flood_ipv6_fraction;
  }
}

void FloodClients::send_due_packets(TimePoint now) {
  for (; next_start_time_ <= std::min(now, last_start_time_); next_start_time_ += start_interval_) {
    ipv6_credit_ += ipv6_fraction_;
    const bool is_ipv6 = ipv6_credit_ >= 1;
    ipv6_credit_ -= is_ipv6 ? 1 : 0;
    clients_[next_index_] = {next_start_time_, is_ipv6};
    timers_.emplace(next_start_time_, next_index_++);
    ++checker_.get_counters()[Counters::kFloodClient];
  }
  for (; !timers_.empty() && timers_.top().first <= now; timers_.pop()) {
    const std::uint32_t index = timers_.top().second;
    const Client& client = clients_.at(index);
    if (client.is_ipv6 ? !submit_packet<Ipv6Address>(index, client)
                       : !submit_packet<Ipv4Address>(index, client)) {
      return;
    }
    ++checker_.get_counters()[Counters::kSent];
  }
}

template <typename Address>
bool FloodClients::submit_packet(std::uint32_t index, const Client& client) {
  const Packet packet{index, ConnectionClass::kFloodClient, client.step};
  const unsigned side = get_side(packet);
  Descriptor<Address> descriptor = tuples_.make_descriptor<Address>(packet, side);
  if (client.is_answering) {
    descriptor.sequence = environment_.compute_syn_cookie(descriptor);
    descriptor.kind = PacketKind::kTcpRst;
  }
  const std::size_t ingress_index = ((index & ~1U) | side) % environment_.get_ingress_count();
  return environment_.submit(ingress_index, std::span<const Descriptor<Address>>(&descriptor, 1),
                             std::uint64_t{index} << 32U | kPacketIdMarker) != 0;
}

std::span<ResultGroup> FloodClients::take_results(std::span<ResultGroup> groups, TimePoint now) {
  if (clients_.size() == timers_.size()) [[likely]] {
    return groups;
  }
  const auto take_result = [&](const ResultGroup& group) {
    if (static_cast<std::uint32_t>(group.first_packet_id) != kPacketIdMarker) [[likely]] {
      return false;
    }
    const auto index = static_cast<std::uint32_t>(group.first_packet_id >> 32U);
    const auto found = clients_.find(index);
    if (found == clients_.end()) {
      return false;  // The VerdictChecker reports it.
    }
    check_verdict(index, found->second, group.verdict, now);
    if (const std::optional<TimePoint> time = advance_client(found->second, group.verdict, now)) {
      timers_.emplace(*time, index);
    } else {
      clients_.erase(found);
    }
    return true;
  };
  return {groups.begin(), std::remove_if(groups.begin(), groups.end(), take_result)};
}

void FloodClients::check_verdict(std::uint32_t index, const Client& client, Verdict verdict,
                                 TimePoint now) {
  Counters& counters = checker_.get_counters();
  counters.count_verdict(verdict);
  const Action action = get_action(verdict);
  const Verdict expected = get_expected_verdict(
      {index, client.is_answering ? ConnectionClass::kUnknown : ConnectionClass::kFloodClient,
       client.step});
  if (action == Action::kRefused && client.step != Step::kFirst) {
    ++counters[Counters::kRefusedSavedPacket];
  }
  // The half-open record of a late client may have expired.
  if (action <= Action::kDrop && verdict != expected && !client.has_timeout &&
      now - client.start_time <= kConnectTimeout) {
    checker_.report_wrong_verdict(fmt::format(
        "flood client {}, step {}: expected={}/{} actual={}/{}", index,
        static_cast<int>(client.step), to_string(get_action(expected)),
        to_string(get_reason(expected)), to_string(action), to_string(get_reason(verdict))));
  }
}

std::optional<TimePoint> FloodClients::advance_client(Client& client, Verdict verdict,
                                                      TimePoint now) {
  const auto get_retransmission_time = [&] {
    return client.start_time + ((1 << client.syn_count) - 1) * kInitialRetransmissionTimeout;
  };
  const TimePoint deadline = client.start_time + kConnectTimeout;
  const bool is_accepted = get_action(verdict) == Action::kAccept;
  client.has_timeout |= get_action(verdict) == Action::kTimeout;
  TimePoint next_time = now;
  if (client.step == Step::kReset) {
    return std::nullopt;
  }
  if (std::exchange(client.is_answering, false)) {
    // The fast retransmission takes the place of the one after 1 s.
    next_time = client.syn_count == 1 ? now + kFastRetransmissionDelay : get_retransmission_time();
  } else if (client.step == Step::kFirst && !is_accepted) {
    ++client.syn_count;
    client.is_answering = is_challenge(verdict);
    next_time = client.is_answering ? now + kRoundTrip : get_retransmission_time();
  } else if (!is_accepted) {
    next_time = now + kInitialRetransmissionTimeout;
  } else if (client.step == Step::kFirst) {
    client.step = Step::kFirstReply;
  } else if (client.step == Step::kFirstReply) {
    client.step = Step::kHandshakeAck;
    next_time = now + kRoundTrip;
  } else {
    if (now <= deadline) {
      ++checker_.get_counters()[Counters::kConnectedFloodClient];
      statistics_.connect_time_ns.record_value((now - client.start_time).count());
    }
    client.step = Step::kReset;
    return now;
  }
  return next_time < deadline ? std::optional(next_time) : std::nullopt;
}

}  // namespace flowring::generator
