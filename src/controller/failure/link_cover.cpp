#include "controller/failure/link_cover.h"

#include <algorithm>
#include <map>
#include <optional>
#include <set>
#include <tuple>

#include "controller/placement/assignment_summary.h"

namespace flowring {
namespace {

using RoleCounts = std::map<MemberRole, int>;

std::set<NodeId> list_last_copy_holders(const AssignmentTable& assignments,
                                        const MemberTable& members,
                                        const std::set<NodeId>& new_suspects) {
  std::set<NodeId> holders;
  for (const AssignmentRun& run : assignments.get_runs()) {
    int copy_count = 0;
    NodeId holder = kNoNode;
    const auto count_copy = [&](const Copy& copy) {
      if (is_usable_copy(members, copy) && !new_suspects.contains(copy.holder)) {
        ++copy_count;
        holder = copy.holder;
      }
    };
    count_copy(run.assignment.owner);
    std::ranges::for_each(run.assignment.replicas, count_copy);
    if (copy_count == 0) {
      std::ranges::for_each(run.assignment.retired_copies, count_copy, &RetiredCopy::copy);
    }
    if (copy_count == 1) {
      holders.insert(holder);
    }
  }
  return holders;
}

std::set<std::string_view> list_hosts_with_link_suspects(const MemberTable& members,
                                                         const std::set<NodeId>& new_suspects) {
  std::set<std::string_view> hosts;
  for (const Member& member : members.get_members()) {
    if (new_suspects.contains(member.node_id) ||
        member.is_suspected_for(SuspicionCause::kFailedLink)) {
      hosts.insert(member.address.host);
    }
  }
  return hosts;
}

/// Returns the hosts that have all live copies of some partition.
std::set<std::string_view> list_sole_holder_hosts(const AssignmentTable& assignments,
                                                  const MemberTable& members) {
  std::set<std::string_view> hosts;
  for (const auto& [range, assignment] : assignments.get_runs()) {
    const Member* owner = members.find_member(assignment.owner.holder);
    const auto is_beside_owner = [&](const Copy& copy) {
      const Member* holder = members.find_member(copy.holder);
      return holder != nullptr && holder->address.host == owner->address.host;
    };
    if (owner != nullptr && !assignment.replicas.empty() &&
        std::ranges::all_of(assignment.replicas, is_beside_owner)) {
      hosts.insert(owner->address.host);
    }
  }
  return hosts;
}

/// Returns the hosts without which the cluster would lack an interface card or a second service
/// card.
std::set<std::string_view> list_required_hosts(const MemberTable& members) {
  RoleCounts total_counts;
  std::map<std::string_view, RoleCounts> counts_by_host;
  for (const Member& member : members.get_members()) {
    if (member.state != MemberState::kDead) {
      ++total_counts[member.role];
      ++counts_by_host[member.address.host][member.role];
    }
  }
  std::set<std::string_view> hosts;
  for (auto& [host, counts] : counts_by_host) {
    if (total_counts[MemberRole::kServiceCard] - counts[MemberRole::kServiceCard] < 2 ||
        total_counts[MemberRole::kInterfaceCard] == counts[MemberRole::kInterfaceCard]) {
      hosts.insert(host);
    }
  }
  return hosts;
}

/// Returns whether a service card outside the hosts of two cards can copy records between them.
bool has_third_service_host(const MemberTable& members, const Member& first, const Member& second) {
  return std::ranges::any_of(members.get_members(), [&](const Member& card) {
    return card.role == MemberRole::kServiceCard && card.state != MemberState::kDead &&
           card.address.host != first.address.host && card.address.host != second.address.host;
  });
}

std::optional<LinkSuspect> select_next_suspect(const std::vector<FailedLink>& links,
                                               const MemberTable& members,
                                               const AssignmentTable& assignments,
                                               const std::set<NodeId>& new_suspects,
                                               RoleCounts& reachable_counts) {
  if (std::ranges::none_of(links, &FailedLink::is_confirmed)) {
    return std::nullopt;
  }
  std::map<NodeId, std::set<NodeId>> neighbours;
  for (const FailedLink& link : links) {
    if (link.is_confirmed || !link.has_stalled_peer) {
      neighbours[link.reporter].insert(link.peer);
    }
    neighbours[link.peer].insert(link.reporter);
  }
  const MemberRole preferred_role = reachable_counts[MemberRole::kInterfaceCard] > 1
                                        ? MemberRole::kInterfaceCard
                                        : MemberRole::kServiceCard;
  // The card id makes a lasting cut suspect the same card each time, so its back-off grows.
  const auto get_rank = [&](const Member& member) {
    return std::tuple(neighbours[member.node_id].size(), member.role == preferred_role,
                      member.card_id);
  };
  const std::set<NodeId> last_copy_holders =
      list_last_copy_holders(assignments, members, new_suspects);
  const std::set<std::string_view> suspected_hosts =
      list_hosts_with_link_suspects(members, new_suspects);
  const std::set<std::string_view> sole_holder_hosts = list_sole_holder_hosts(assignments, members);
  std::set<std::string_view> required_hosts = list_required_hosts(members);
  required_hosts.insert(sole_holder_hosts.begin(), sole_holder_hosts.end());
  const auto is_required = [&](const Member& member) {
    return member.role == MemberRole::kServiceCard && reachable_counts[member.role] <= 2;
  };
  const auto is_spared = [&](const Member& member, const Member& peer, bool is_lasting) {
    // Failed links to several hosts show that the fault is the card's own.
    if (member.address.host == peer.address.host ||
        std::ranges::any_of(neighbours[member.node_id], [&](NodeId node) {
          return members.find_member(node)->address.host != peer.address.host;
        })) {
      return false;
    }
    if (member.role == MemberRole::kInterfaceCard && reachable_counts[member.role] == 1 &&
        required_hosts.contains(member.address.host) &&
        !required_hosts.contains(peer.address.host)) {
      return true;
    }
    const auto has_one_end = [&](const std::set<std::string_view>& hosts) {
      return hosts.contains(member.address.host) != hosts.contains(peer.address.host);
    };
    if (has_one_end(sole_holder_hosts) && has_one_end(required_hosts) && !is_required(peer) &&
        !has_third_service_host(members, member, peer)) {
      return sole_holder_hosts.contains(member.address.host);
    }
    const auto get_side_rank = [&](const Member& card) {
      return std::pair(!required_hosts.contains(card.address.host),
                       suspected_hosts.contains(card.address.host));
    };
    const bool has_last_copy = last_copy_holders.contains(member.node_id);
    if (has_last_copy != last_copy_holders.contains(peer.node_id) ||
        (has_last_copy && !is_lasting)) {
      return has_last_copy;
    }
    return !is_required(peer) && get_side_rank(peer) > get_side_rank(member);
  };
  const Member* best = nullptr;
  for (const FailedLink& link : links) {
    for (const auto& [node, peer] :
         {std::pair(link.reporter, link.peer), {link.peer, link.reporter}}) {
      const Member& member = *members.find_member(node);
      if (link.is_confirmed && !is_required(member) &&
          (best == nullptr || get_rank(member) > get_rank(*best)) &&
          !is_spared(member, *members.find_member(peer), link.is_lasting)) {
        best = &member;
      }
    }
  }
  if (best == nullptr) {
    return std::nullopt;
  }
  const std::set<NodeId>& peers = neighbours[best->node_id];
  return LinkSuspect{best->node_id, {peers.begin(), peers.end()}};
}

}  // namespace

std::vector<LinkSuspect> select_link_suspects(std::vector<FailedLink> links,
                                              const MemberTable& members,
                                              const AssignmentTable& assignments) {
  RoleCounts reachable_counts;
  for (const Member& member : members.get_members()) {
    // A draining card counts: a repair or a client uses it when no other is left.
    reachable_counts[member.role] += member.is_reachable() ? 1 : 0;
  }
  const auto is_standalone = [&](const FailedLink& link) {
    return !members.find_member(link.reporter)->is_embedded();
  };
  std::vector<FailedLink> embedded_links(
      std::stable_partition(links.begin(), links.end(), is_standalone), links.end());
  links.resize(links.size() - embedded_links.size());
  std::vector<LinkSuspect> suspects;
  std::set<NodeId> new_suspects;
  while (std::optional<LinkSuspect> suspect =
             select_next_suspect(links, members, assignments, new_suspects, reachable_counts)) {
    const NodeId node = suspect->node;
    new_suspects.insert(node);
    --reachable_counts[members.find_member(node)->role];
    std::erase_if(
        links, [&](const FailedLink& link) { return link.reporter == node || link.peer == node; });
    suspects.push_back(std::move(*suspect));
  }
  for (const FailedLink& link : embedded_links) {
    const auto explains_link = [&](const LinkSuspect& suspect) {
      return suspect.node == link.peer || suspect.node == link.reporter;
    };
    if (link.is_confirmed && std::ranges::none_of(suspects, explains_link)) {
      suspects.push_back({link.reporter, {link.peer}});
    }
  }
  return suspects;
}

}  // namespace flowring
