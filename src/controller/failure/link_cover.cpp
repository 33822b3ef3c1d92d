#include "controller/failure/link_cover.h"

#include <algorithm>
#include <map>
#include <optional>
#include <set>
#include <tuple>

namespace flowring {
namespace {

using RoleCounts = std::map<MemberRole, int>;

std::optional<LinkSuspect> select_next_suspect(const std::vector<FailedLink>& links,
                                               const MemberTable& members,
                                               RoleCounts& reachable_counts) {
  std::map<NodeId, std::set<NodeId>> neighbours;
  for (const FailedLink& link : links) {
    neighbours[link.reporter].insert(link.peer);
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
  const Member* best = nullptr;
  for (const FailedLink& link : links) {
    for (const NodeId node : {link.reporter, link.peer}) {
      const Member& member = *members.find_member(node);
      const bool is_required =
          member.role == MemberRole::kServiceCard && reachable_counts[member.role] <= 2;
      if (link.is_confirmed && !is_required &&
          (best == nullptr || get_rank(member) > get_rank(*best))) {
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
                                              const MemberTable& members) {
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
  while (std::optional<LinkSuspect> suspect =
             select_next_suspect(links, members, reachable_counts)) {
    const NodeId node = suspect->node;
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
