#include "controller/failure/slow_part.h"

#include <algorithm>
#include <limits>

#include <fmt/core.h>

#include "controller/placement/assignment_summary.h"

namespace flowring {
namespace {

/// A rate is low below either fraction: of what healthy cards decide now, or of what they can. The
/// second is needed because full client windows slow all cards to the rate of the slowest.
constexpr double kMinPresentRateFraction = 0.9;
constexpr double kMinPeakRateFraction = 0.7;
constexpr double kMaxUrgentRateFraction = 0.125;
/// A card with a backlog that is not severe is saturated only above this.
constexpr double kMinBusyFraction = 0.9;
/// Of `heartbeat_interval`.
constexpr double kMinStallFactor = 1.5;
constexpr double kMaxStallFactor = 2;

Duration to_duration(double seconds) {
  return std::chrono::round<Duration>(std::chrono::duration<double>(seconds));
}

double compute_median(std::vector<double> values) {
  const auto middle = values.begin() + std::ssize(values) / 2;
  std::nth_element(values.begin(), middle, values.end());
  return values.empty() ? 0 : *middle;
}

bool holds_last_complete_copy(const ClusterState& state, const Suspicions& cards) {
  return std::ranges::any_of(state.get_assignments().get_runs(), [&](const AssignmentRun& run) {
    const auto has_copy = [&](bool is_in_part) {
      const auto matches = [&](const Copy& copy) {
        return is_usable_copy(state.get_member_table(), copy) &&
               cards.contains(copy.holder) == is_in_part;
      };
      return matches(run.assignment.owner) || std::ranges::any_of(run.assignment.replicas, matches);
    };
    return has_copy(true) && !has_copy(false);
  });
}

}  // namespace

Suspicions SlowPartSelector::select_slow_part() const {
  std::map<MemberRole, HealthyRates> healthy_rates;
  std::map<NodeId, Slowness> cards;
  const Member* slowest = nullptr;
  for (const auto& [node, backlog] : backlogs.get_cards()) {
    if (!is_current(backlog.last_report_time)) {
      continue;
    }
    const Member& card = *state.find_member(node);
    if (!healthy_rates.contains(card.role)) {
      healthy_rates[card.role] = measure_healthy_rates(card.role);
    }
    const Slowness& slowness = cards[node] = measure_slowness(card, healthy_rates[card.role]);
    // The peers of a slow card wait for its leases, so the one that is furthest behind is the
    // cause.
    if (is_saturated(card, slowness) &&
        (slowest == nullptr || slowness.lost_time > cards[slowest->node_id].lost_time)) {
      slowest = &card;
    }
  }
  if (slowest == nullptr || !is_slow(*slowest, cards[slowest->node_id])) {
    return select_slow_path_end();
  }
  const Slowness& slowness = cards[slowest->node_id];
  if (Suspicions clients = list_clients_with_slow_link(*slowest);
      !clients.empty() && slowness.busy_fraction < kMinBusyFraction) {
    return clients;
  }
  Suspicions part{{slowest->node_id, make_suspicion(slowness.evidence)}};
  for (const auto& [node, card] : cards) {
    if (card.lost_time > 2 * get_slow_delay() && share_part(*slowest, *state.find_member(node))) {
      part.emplace(node, make_suspicion(format_member_name(*slowest) + " on its host is slow"));
    }
  }
  // A failover's successors stall too, so stalls replace no other part.
  const TimePoint first_report_time =
      slowness.has_stall ? TimePoint::min()
                         : backlogs.get_cards().at(slowest->node_id).first_report_time;
  return allows_failover(part, first_report_time) ? part : Suspicions{};
}

/// The backlog must be a queue at `card`, and not the latency of a card that keeps up. A paused
/// process reports no busy time.
bool SlowPartSelector::is_saturated(const Member& card, const Slowness& slowness) const {
  return slowness.busy_fraction >= kMinBusyFraction ||
         is_current(backlogs.get_cards().at(card.node_id).severe_report_time);
}

bool SlowPartSelector::is_slow(const Member& card, const Slowness& slowness) const {
  // The clients of a host that was slow make the interface cards that they moved to backlogged.
  if ((backlogs.is_overloaded() || backlogs.get_cards().at(card.node_id).shares_overload) &&
      !rejoins.was_recently_slow(card.node_id, now)) {
    return false;
  }
  return slowness.lost_time >= timeouts.get_max_lost_time() ||
         slowness.urgent_lost_time >= timeouts.get_max_urgent_lost_time();
}

SlowPartSelector::HealthyRates SlowPartSelector::measure_healthy_rates(MemberRole role) const {
  std::vector<double> present_rates;
  std::vector<double> peak_rates;
  std::vector<double> max_rates;
  int card_count = 0;
  for (const auto& [node, card] : backlogs.get_cards()) {
    card_count += state.find_member(node)->role == role ? 1 : 0;
    if (state.find_member(node)->role == role && !card.samples.empty() &&
        !is_current(card.last_report_time)) {
      const RateSample& sample = card.samples.front();
      present_rates.push_back(sample.rate);
      peak_rates.push_back(card.peak_rate);
      max_rates.push_back(sample.rate > 0 && sample.busy_fraction > 0
                              ? sample.rate / sample.busy_fraction
                              : std::numeric_limits<double>::infinity());
    }
  }
  return {compute_median(present_rates), compute_median(peak_rates), compute_median(max_rates),
          card_count};
}

SlowPartSelector::Slowness SlowPartSelector::measure_slowness(const Member& card,
                                                              const HealthyRates& healthy) const {
  if (hosts.is_distant(card.node_id, now) && backlogs.is_host_a_part(card)) {
    return {.lost_time = Duration::max(),
            .busy_fraction = 1,
            .evidence = "its host has a longer round trip than the others"};
  }
  const CardBacklog& backlog = backlogs.get_cards().at(card.node_id);
  // A rate that cards have reached, or a saturated network would make one look slow. The others
  // must also still have the time for it, or a change to costlier packets would.
  const double healthy_rate =
      std::min(std::max(backlog.peak_rate, healthy.peak_rate), healthy.max_rate);
  const double present_rate = is_current(backlog.severe_report_time) ? healthy.present_rate : 0;
  // The failover must gain more than it costs, which is one healthy card.
  const double low_rate =
      kMinPeakRateFraction * healthy_rate * (healthy.card_count - 1) / healthy.card_count;
  const TimePoint start_time =
      std::max(backlog.start_time - get_slow_delay(), backlog.lease_end_time);
  const double interval = to_seconds(state.get_settings().heartbeat_interval);
  double elapsed_seconds = 0;
  double seconds = 0;
  double packet_count = 0;
  double busy_seconds = 0;
  double urgent_seconds = 0;
  bool has_stall = false;
  for (const RateSample& sample : backlog.samples) {
    // Heartbeats can arrive in a burst, so the card's own clock dates the earlier ones. One stall,
    // however long, must not reach the limit.
    const double overlap =
        std::min({sample.seconds, kMaxStallFactor * interval,
                  to_seconds(backlog.samples.front().end_time - start_time) - elapsed_seconds});
    if (overlap <= 0 || packet_count + overlap * sample.rate >=
                            (seconds + overlap) * std::max(present_rate, low_rate)) {
      break;
    }
    has_stall |= sample.seconds > kMinStallFactor * interval;
    urgent_seconds += has_stall ? 0 : overlap * (1 - sample.rate / healthy_rate);
    elapsed_seconds += sample.seconds;
    seconds += overlap;
    packet_count += overlap * sample.rate;
    busy_seconds += overlap * sample.busy_fraction;
  }
  if (packet_count >= seconds * std::max(kMinPresentRateFraction * present_rate, low_rate)) {
    return {};
  }
  const double expected_rate = packet_count < seconds * low_rate ? healthy_rate : present_rate;
  const bool has_nearly_stopped =
      backlog.samples.front().rate < kMaxUrgentRateFraction * healthy_rate;
  const bool is_urgent = card.role == MemberRole::kServiceCard &&
                         is_current(backlog.severe_report_time) && has_nearly_stopped;
  return {to_duration(seconds - packet_count / expected_rate),
          to_duration(is_urgent ? urgent_seconds : 0), has_stall, busy_seconds / seconds,
          fmt::format("in {:.0f} ms it decided {:.0f}% of the packets that a healthy card does "
                      "(it was {:.0f}% busy; the others now decide {:.0f}%)",
                      1000 * seconds, 100 * packet_count / seconds / healthy_rate,
                      100 * busy_seconds / seconds, 100 * healthy.present_rate / healthy_rate)};
}

/// Those clients then use standalone cards, which report the backlog if `card` is its cause.
Suspicions SlowPartSelector::list_clients_with_slow_link(const Member& card) const {
  const CardBacklog& backlog = backlogs.get_cards().at(card.node_id);
  Suspicions clients;
  std::set<std::string_view> client_hosts;
  for (const auto& [node, reports] : backlog.reports) {
    if (reports.last_time < backlog.start_time) {
      continue;
    }
    const Member& reporter = *state.find_member(node);
    client_hosts.insert(reporter.address.host);
    if (!reporter.is_embedded() || client_hosts.size() > 1) {
      return {};
    }
    clients[node] = {
        SuspicionCause::kSlowClientLink,
        fmt::format("only clients of its host keep waiting for {}, which has idle time",
                    format_member_name(card))};
  }
  return clients;
}

/// Only writes wait for such a path, so its cards keep their rates. A slow card, a slow host or an
/// overload delays writes on several paths.
Suspicions SlowPartSelector::select_slow_path_end() const {
  constexpr int kMinSevereFactor = 3;
  std::set<std::string_view> end_hosts;
  const Member* owner = nullptr;
  const Member* replica = nullptr;
  for (const auto& [node, card] : backlogs.get_cards()) {
    for (const auto& [reporter, reports] : card.reports) {
      if (state.find_member(reporter)->role != MemberRole::kServiceCard) {
        continue;
      }
      end_hosts.insert(
          {state.find_member(node)->address.host, state.find_member(reporter)->address.host});
      if (is_current(reports.last_time) && !is_current(card.last_report_time) &&
          reports.severe_time.value_or(now) <= now - kMinSevereFactor * get_slow_delay()) {
        owner = state.find_member(reporter);
        replica = state.find_member(node);
      }
    }
  }
  const auto is_apart = [&](const Member& card) {
    return card.role == MemberRole::kServiceCard && card.is_available() &&
           !end_hosts.contains(card.address.host);
  };
  if (owner == nullptr || owner->address.host == replica->address.host || end_hosts.size() != 2 ||
      std::ranges::none_of(state.get_members(), is_apart)) {
    return {};
  }
  for (const auto& [end, peer] : {std::pair(replica, owner), {owner, replica}}) {
    Suspicions part;
    for (const Member& card : state.get_members()) {
      if (card.role == MemberRole::kServiceCard && card.is_reachable() && share_part(*end, card)) {
        part[card.node_id] = make_suspicion("writes wait only on the path between its host and " +
                                            peer->address.host);
      }
    }
    if (backlogs.is_host_a_part(*end) && allows_failover(part, TimePoint::min())) {
      return part;
    }
  }
  return {};
}

/// A part that is out has no load and may have recovered, so `part` replaces it. Two parts that are
/// slow together must not alternate, because each failover adds a repair.
bool SlowPartSelector::allows_failover(const Suspicions& part, TimePoint first_report_time) const {
  const Member& card = *state.find_member(part.begin()->first);
  const auto stays_out = [&](const Member& other) {
    return is_suspected_for_slowness(other) && !share_part(card, other) &&
           (hosts.is_distant(other.node_id, now) || rejoins.was_recently_slow(card.node_id, now) ||
            first_report_time <= rejoins.get_transition_time(other.node_id));
  };
  return (card.role != MemberRole::kServiceCard ||
          count_reachable_service_cards(state.get_members()) > 2) &&
         std::ranges::none_of(state.get_members(), stays_out) &&
         !holds_last_complete_copy(state, part);
}

Suspicion SlowPartSelector::make_suspicion(const std::string& evidence) const {
  return {SuspicionCause::kSlowness,
          fmt::format("packets kept waiting over {} ms for it, and {}",
                      get_slow_delay() / std::chrono::milliseconds(1), evidence)};
}

}  // namespace flowring
