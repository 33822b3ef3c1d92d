#include "controller/failure/slow_part.h"

#include <algorithm>

#include <fmt/core.h>

#include "controller/placement/assignment_summary.h"

namespace flowring {
namespace {

/// Returns how many more of the unsuspected cards with `role` match than do not.
template <typename Predicate>
int count_majority(const ClusterState& state, MemberRole role, const Predicate& matches) {
  int majority = 0;
  for (const Member& member : state.get_members()) {
    if (member.role == role && member.is_reachable()) {
      majority += matches(member) ? 1 : -1;
    }
  }
  return majority;
}

Suspicion make_slowness_suspicion(const ClusterState& state, const std::string& evidence) {
  return {SuspicionCause::kSlowness,
          fmt::format("packets kept waiting over {} ms for it, and {}",
                      state.get_settings().slow_delay / std::chrono::milliseconds(1), evidence)};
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

/// In an overloaded cluster, the clients' windows move from one card's queue to another's.
/// The others then still have short backlogs, so the overload has ended once none has any.
bool is_rest_overloaded(const ClusterState& state, const Suspicions& part,
                        const SlowCardMonitor& monitor, bool is_extended, TimePoint now) {
  constexpr int kMaxBackloggedDivisor = 4;
  int card_count = 0;
  int backlogged_count = 0;
  bool have_all_kept_up = true;
  for (const Member& card : state.get_members()) {
    if (card.role != MemberRole::kController && card.is_reachable() &&
        !part.contains(card.node_id)) {
      ++card_count;
      backlogged_count += monitor.has_recent_backlog(card.node_id, is_extended, now) ? 1 : 0;
      have_all_kept_up = have_all_kept_up && monitor.has_kept_up(card.node_id, now);
    }
  }
  return !have_all_kept_up && kMaxBackloggedDivisor * backlogged_count > card_count;
}

/// Returns none if another part stays suspected for slowness.
Suspicions list_part(const ClusterState& state, const SlowCardMonitor& monitor,
                     const Member& slow_card, const std::string& reason,
                     const std::vector<NodeId>& backlogged_nodes, TimePoint now) {
  const bool is_host = is_host_a_part(state, slow_card.address.host);
  // The low rate of a card that is filling or draining says nothing about its host.
  const bool implicates_host = !is_below_share(state, slow_card);
  Suspicions part{{slow_card.node_id, make_slowness_suspicion(state, reason)}};
  for (const Member& member : state.get_members()) {
    if (is_host && member.address.host == slow_card.address.host) {
      if (implicates_host && std::ranges::binary_search(backlogged_nodes, member.node_id)) {
        part.emplace(member.node_id,
                     make_slowness_suspicion(state, fmt::format("{} on its host is slow",
                                                                format_member_name(slow_card))));
      }
    } else if (is_suspected_for_slowness(member) &&
               !monitor.displaces_card(slow_card.node_id, member.node_id, now)) {
      return {};
    }
  }
  return part;
}

/// They then use standalone cards, which report the backlog if `node` is its cause.
Suspicions suspect_clients(const ClusterState& state, const std::vector<NodeId>& clients,
                           NodeId node) {
  Suspicions suspicions;
  for (const NodeId client : clients) {
    if (state.is_reachable(client)) {
      suspicions[client] = {
          SuspicionCause::kSlowClientLink,
          fmt::format("only clients of its host keep waiting for {}, which has idle time",
                      format_member_name(*state.find_member(node)))};
    }
  }
  return suspicions;
}

}  // namespace

bool is_host_a_part(const ClusterState& state, const std::string& host) {
  return count_majority(state, MemberRole::kServiceCard,
                        [&](const Member& member) { return member.address.host == host; }) < 0;
}

Suspicions select_slow_part(const ClusterState& state, const SlowCardMonitor& monitor,
                            const ReportVerifier& verifier, TimePoint now) {
  const std::vector<NodeId> nodes = monitor.list_backlogged_cards(now);
  const auto is_backlogged = [&](const Member& member) {
    return std::ranges::binary_search(nodes, member.node_id);
  };
  if (nodes.empty() || count_majority(state, MemberRole::kServiceCard, is_backlogged) >= 0) {
    return {};
  }
  for (const NodeId node : nodes) {
    const std::string slowness = monitor.find_slowness(node, now);
    if (slowness.empty() ||
        (verifier.shares_cpu_shortage(*state.find_member(node),
                                      monitor.measure_cpu_wait_fraction(node), now) &&
         !monitor.answers_late_with_cpu(node))) {
      continue;
    }
    if (const auto clients = monitor.list_clients_with_slow_link(node, now); !clients.empty()) {
      if (Suspicions part = suspect_clients(state, clients, node); !part.empty()) {
        return part;
      }
      continue;
    }
    Suspicions part = list_part(state, monitor, *state.find_member(node), slowness, nodes, now);
    // The clients of a host that was slow make the interface cards that they moved to backlogged.
    const bool is_overload =
        !monitor.was_recently_slow(node, now) &&
        (is_rest_overloaded(state, part, monitor, /*is_extended=*/!monitor.has_longer_path(node),
                            now) ||
         count_majority(state, MemberRole::kInterfaceCard, is_backlogged) > 0);
    if (!part.empty() && !is_overload && !holds_last_complete_copy(state, part)) {
      return part;
    }
  }
  return {};
}

Suspicions select_slow_path_end(const ClusterState& state, const SlowCardMonitor& monitor,
                                TimePoint now) {
  const std::optional<SlowPathMonitor::Path> path = monitor.find_slow_path(now);
  if (!path) {
    return {};
  }
  for (const auto& [peer_host, host] : {*path, {path->second, path->first}}) {
    Suspicions part;
    bool is_allowed = is_host_a_part(state, host);
    for (const Member& card : state.get_members()) {
      if (card.address.host != host) {
        is_allowed = is_allowed && !is_suspected_for_slowness(card);
      } else if (card.role == MemberRole::kServiceCard && card.is_reachable()) {
        part[card.node_id] = make_slowness_suspicion(
            state, fmt::format("writes wait only on the path between its host and {}", peer_host));
      }
    }
    if (is_allowed && !holds_last_complete_copy(state, part)) {
      return part;
    }
  }
  return {};
}

}  // namespace flowring
