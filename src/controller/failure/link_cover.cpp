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

/// The two sides of a link are failure domains, or hosts if the link is within a domain.
using SideGetter = const std::string& (*)(const Member&);

const std::string& get_host(const Member& member) { return member.address.host; }
const std::string& get_domain(const Member& member) { return member.get_failure_domain(); }

std::set<std::string_view> list_sides_with_link_suspects(const MemberTable& members,
                                                         const std::set<NodeId>& new_suspects,
                                                         SideGetter get_side) {
  std::set<std::string_view> sides;
  for (const Member& member : members.get_members()) {
    if (new_suspects.contains(member.node_id) ||
        member.is_suspected_for(SuspicionCause::kFailedLink)) {
      sides.insert(get_side(member));
    }
  }
  return sides;
}

/// Returns the sides that have all live copies of some partition.
std::set<std::string_view> list_sole_holder_sides(const AssignmentTable& assignments,
                                                  const MemberTable& members, SideGetter get_side) {
  std::set<std::string_view> sides;
  for (const auto& [range, assignment] : assignments.get_runs()) {
    const Member* owner = members.find_member(assignment.owner.holder);
    const auto is_beside_owner = [&](const Copy& copy) {
      const Member* holder = members.find_member(copy.holder);
      return holder != nullptr && get_side(*holder) == get_side(*owner);
    };
    if (owner != nullptr && !assignment.replicas.empty() &&
        std::ranges::all_of(assignment.replicas, is_beside_owner)) {
      sides.insert(get_side(*owner));
    }
  }
  return sides;
}

/// Returns the sides without which the cluster would lack an interface card or a second service
/// card.
std::set<std::string_view> list_required_sides(const MemberTable& members, SideGetter get_side) {
  RoleCounts total_counts;
  std::map<std::string_view, RoleCounts> counts_by_side;
  for (const Member& member : members.get_members()) {
    if (member.state != MemberState::kDead) {
      ++total_counts[member.role];
      ++counts_by_side[get_side(member)][member.role];
    }
  }
  std::set<std::string_view> sides;
  for (auto& [side, counts] : counts_by_side) {
    if (total_counts[MemberRole::kServiceCard] - counts[MemberRole::kServiceCard] < 2 ||
        total_counts[MemberRole::kInterfaceCard] == counts[MemberRole::kInterfaceCard]) {
      sides.insert(side);
    }
  }
  return sides;
}

/// Returns whether a service card outside the sides of two cards can copy records between them.
bool has_third_service_side(const MemberTable& members, const Member& first, const Member& second,
                            SideGetter get_side) {
  return std::ranges::any_of(members.get_members(), [&](const Member& card) {
    return card.role == MemberRole::kServiceCard && card.state != MemberState::kDead &&
           get_side(card) != get_side(first) && get_side(card) != get_side(second);
  });
}

struct Sides {
  SideGetter get_side;
  std::set<std::string_view> suspected_sides;
  std::set<std::string_view> sole_holder_sides;
  std::set<std::string_view> required_sides;
};

Sides classify_sides(const MemberTable& members, const AssignmentTable& assignments,
                     const std::set<NodeId>& new_suspects, SideGetter get_side) {
  Sides sides{get_side, list_sides_with_link_suspects(members, new_suspects, get_side),
              list_sole_holder_sides(assignments, members, get_side),
              list_required_sides(members, get_side)};
  sides.required_sides.insert(sides.sole_holder_sides.begin(), sides.sole_holder_sides.end());
  return sides;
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
  const Sides hosts = classify_sides(members, assignments, new_suspects, get_host);
  const Sides domains = classify_sides(members, assignments, new_suspects, get_domain);
  const auto is_required = [&](const Member& member) {
    return member.role == MemberRole::kServiceCard && reachable_counts[member.role] <= 2;
  };
  const auto is_spared = [&](const Member& member, const Member& peer, bool is_lasting) {
    const Sides& sides = get_separation(member, peer) == Separation::kOtherDomain ? domains : hosts;
    const SideGetter get_side = sides.get_side;
    // Failed links to several sides show that the fault is the card's own.
    if (get_side(member) == get_side(peer) ||
        std::ranges::any_of(neighbours[member.node_id], [&](NodeId node) {
          return get_side(*members.find_member(node)) != get_side(peer);
        })) {
      return false;
    }
    if (member.role == MemberRole::kInterfaceCard && reachable_counts[member.role] == 1 &&
        sides.required_sides.contains(get_side(member)) &&
        !sides.required_sides.contains(get_side(peer))) {
      return true;
    }
    const auto has_one_end = [&](const std::set<std::string_view>& names) {
      return names.contains(get_side(member)) != names.contains(get_side(peer));
    };
    if (has_one_end(sides.sole_holder_sides) && has_one_end(sides.required_sides) &&
        !is_required(peer) && !has_third_service_side(members, member, peer, get_side)) {
      return sides.sole_holder_sides.contains(get_side(member));
    }
    const auto get_side_rank = [&](const Member& card) {
      return std::pair(!sides.required_sides.contains(get_side(card)),
                       sides.suspected_sides.contains(get_side(card)));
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
